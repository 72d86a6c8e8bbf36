package archive

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// faultyFileSystem fails the operations for which shouldFail reports true.
type faultyFileSystem struct {
	vfs.FS
	shouldFail atomic.Pointer[func(errorfs.Op) bool]
}

func newFaultyFileSystem(fault error) *faultyFileSystem {
	result := new(faultyFileSystem)
	result.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if shouldFail := result.shouldFail.Load(); shouldFail != nil && (*shouldFail)(operation) {
			return fault
		}
		return nil
	}))
	return result
}

func (f *faultyFileSystem) setFault(shouldFail func(errorfs.Op) bool) {
	f.shouldFail.Store(&shouldFail)
}
func (f *faultyFileSystem) clearFault() { f.shouldFail.Store(nil) }

// repeatOnce calls operation again if it fails, as its caller would after an I/O error.
func repeatOnce(operation func() error) error {
	if operation() == nil {
		return nil
	}
	return operation()
}

// runFaultWorkload writes, merges, scrubs, reads, imports and exports.
func runFaultWorkload(archive *Archive, model *history, export []byte) error {
	for number := uint64(1); number <= 9; number++ {
		model.addThrough(archive, number)
		if err := archive.Sync(number); err != nil {
			return err
		}
	}
	archive.store.merges.Wait()
	for _, operation := range []func() error{
		func() error { return archive.Verify(context.Background()) },
		func() error {
			keys := []protocol.RequestKey{model.tables[0].CopyEntries()[0].Key}
			_, err := archive.Lookup(keys, []protocol.Window{0}, make([]requestid.Entry, 1))
			return err
		},
		func() error { return archive.Import(bytes.NewReader(export)) },
		func() error { return archive.Export(new(bytes.Buffer)) },
	} {
		if err := repeatOnce(operation); err != nil {
			return err
		}
	}
	return nil
}

func TestIOErrorAtEachOperationIsNoDamage(t *testing.T) {
	model, source := newHistory(10, 100), openArchive(t, "ids", vfs.NewMem())
	model.addThrough(source, 10)
	var export bytes.Buffer
	require.NoError(t, source.Export(&export))
	runWithFault := func(fault error, faultIndex int64) (*Archive, int64, error) {
		fileSystem := newFaultyFileSystem(fault)
		archive := openArchive(t, "ids", fileSystem)
		var operationCount atomic.Int64
		fileSystem.setFault(func(errorfs.Op) bool { return operationCount.Add(1) == faultIndex })
		defer fileSystem.clearFault()
		err := runFaultWorkload(archive, model, export.Bytes())
		return archive, operationCount.Load(), err
	}
	_, operationCount, err := runWithFault(nil, 0)
	require.NoError(t, err)
	require.Greater(t, operationCount, int64(200))
	faults := []error{syscall.EMFILE, syscall.EIO, syscall.ENOSPC, syscall.EROFS, syscall.ENOMEM}
	var runs errgroup.Group
	runs.SetLimit(16)
	archives := make([]*Archive, operationCount)
	for index := range archives {
		runs.Go(func() (err error) {
			archives[index], _, err = runWithFault(faults[index%len(faults)], int64(index+1))
			assert.NoError(t, err, "%v at operation %d", faults[index%len(faults)], index+1)
			return err
		})
	}
	require.NoError(t, runs.Wait())
	for _, archive := range archives {
		model.requireContent(t, archive, 10)
	}
}

func TestFailingWritesFailTrySyncAndReportABlockedAdd(t *testing.T) {
	fileSystem := newFaultyFileSystem(syscall.ENOSPC)
	archive := openArchive(t, "ids", fileSystem)
	fileSystem.setFault(func(errorfs.Op) bool { return true })
	archive.Add(1, requestid.NewTable(0), 0)
	require.ErrorContains(t, archive.TrySync(1), "being retried")
	require.False(t, archive.IsBlocked())

	const lastGeneration = 2 * maxCombinedGenerations
	var adder sync.WaitGroup
	adder.Go(func() {
		for number := uint64(2); number <= lastGeneration; number++ {
			archive.Add(number, requestid.NewTable(0), 0)
		}
	})
	require.Eventually(t, archive.IsBlocked, time.Minute, time.Millisecond)
	fileSystem.clearFault()
	adder.Wait()
	require.NoError(t, archive.Sync(lastGeneration))
	require.False(t, archive.IsBlocked())
}

func TestImportOfAnEarlierGenerationChangesNothing(t *testing.T) {
	model := newHistory(6, 100)
	source, target := openArchive(t, "ids", vfs.NewMem()), openArchive(t, "ids", vfs.NewMem())
	model.addThrough(source, 2)
	model.addThrough(target, 5)
	var export bytes.Buffer
	require.NoError(t, source.Export(&export))
	require.NoError(t, target.Import(&export))
	require.EqualValues(t, 5, target.GetGeneration())
	model.addThrough(target, 6)
	model.requireContent(t, target, 6)
}

func TestRewoundArchiveStoresAndExportsTheNewHistory(t *testing.T) {
	model, fileSystem := newHistory(9, 100), vfs.NewMem()
	archive := openArchive(t, "ids", fileSystem)
	model.addAsSeparateRuns(t, archive, 9)
	require.NoError(t, archive.Sync(9))
	require.NoError(t, archive.Close())
	archive = openArchive(t, "ids", fileSystem)
	archive.Rewind(3)

	peer := openArchive(t, "ids", vfs.NewMem())
	var export bytes.Buffer
	require.NoError(t, archive.Export(&export))
	require.NoError(t, peer.Import(&export))
	for _, replica := range []*Archive{archive, peer} {
		expected, table := newEntry(1_000_000, 4), requestid.NewTable(0)
		table.Put(&expected)
		replica.Add(4, table, 0)
		require.NoError(t, replica.Sync(4))
		entries := make([]requestid.Entry, 1)
		latest, err := replica.Lookup([]protocol.RequestKey{expected.Key}, []protocol.Window{0}, entries)
		require.NoError(t, err)
		require.EqualValues(t, 4, latest)
		require.Equal(t, expected, entries[0])
	}
}

func TestFailedReadMakesTheArchiveUnreadableUntilARecheckSucceeds(t *testing.T) {
	for fault, isUnreadable := range map[error]bool{syscall.EIO: true, syscall.ENOMEM: false} {
		model, fileSystem := newHistory(1, 100), newFaultyFileSystem(fault)
		archive := openArchive(t, "ids", fileSystem)
		model.addThrough(archive, 1)
		require.NoError(t, archive.Sync(1))
		lookUp := func() error {
			keys := []protocol.RequestKey{model.tables[0].CopyEntries()[0].Key}
			_, err := archive.Lookup(keys, []protocol.Window{0}, make([]requestid.Entry, 1))
			return err
		}
		for _, read := range []func() error{lookUp, func() error { return archive.Scrub(t.Context()) }} {
			fileSystem.setFault(func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileReadAt })
			require.ErrorIs(t, read(), fault)
			require.Equal(t, isUnreadable, archive.IsUnreadable(), fault)
			require.ErrorIs(t, archive.Recheck(t.Context()), fault)
			require.Equal(t, isUnreadable, archive.IsUnreadable(), fault)
			fileSystem.clearFault()
			require.NoError(t, archive.Recheck(t.Context()))
			require.False(t, archive.IsUnreadable())
		}
		model.requireContent(t, archive, 1)
	}
}
