package resultstore

import (
	"context"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func newTestLog(t testing.TB) (*Log, *Store) {
	store := newPreparedStore(t, FormatDirectoryURL(t.TempDir()), "worker")
	log := NewLog(store)
	t.Cleanup(func() { _ = log.Close(t.Context()) })
	return log, store
}

func makeName(ticket int) Name {
	name := testName
	name.Ticket += protocol.DecisionID(ticket)
	return name
}

func listSegments(t *testing.T, store *Store) []string {
	paths, err := filepath.Glob(store.GetPath(logDirectory + "/*"))
	require.NoError(t, err)
	return paths
}

func recoverLog(t *testing.T, store *Store) {
	require.NoError(t, NewLog(store).Recover(t.Context(), func(name Name, _ Output) { t.Errorf("%s is unmoved", name) }))
}

func TestLoggedResultsSurviveACrashAndRemovedOnesDoNot(t *testing.T) {
	log, store := newTestLog(t)
	sizes := []int{0, 1, 2000, protocol.OutputBlockBytes, protocol.OutputBlockBytes + 1}
	for ticket := range 4 * len(sizes) {
		require.NoError(t, log.Write(t.Context(), makeName(ticket), newOutput(sizes[ticket%len(sizes)])))
	}
	for ticket := 0; ticket < 4*len(sizes); ticket += 2 {
		require.NoError(t, log.Remove(t.Context(), makeName(ticket)))
	}
	recoverLog(t, store)
	require.Empty(t, listSegments(t, store))
	require.Len(t, listNames(t, store), 2*len(sizes))
	for ticket := 1; ticket < 4*len(sizes); ticket += 2 {
		output, err := store.Read(t.Context(), makeName(ticket), 0, AllBlocks)
		require.NoError(t, err)
		require.Equal(t, newOutput(sizes[ticket%len(sizes)]), output)
		require.NoError(t, log.Remove(t.Context(), makeName(ticket)))
	}
	require.Empty(t, listNames(t, store), "the writer also removes the objects of a claimed segment")
}

func TestOnlyAResultThatOutlastsTwoCheckpointsBecomesAnObject(t *testing.T) {
	log, store := newTestLog(t)
	for ticket := range 2 {
		require.NoError(t, log.Write(t.Context(), makeName(ticket), newOutput(5)))
	}
	require.NoError(t, log.Checkpoint(t.Context()))
	require.NoError(t, log.Recover(t.Context(), nil))
	require.Empty(t, listNames(t, store))
	require.NoError(t, log.Remove(t.Context(), makeName(0)))
	require.NoError(t, log.Checkpoint(t.Context()))
	require.Equal(t, []Name{makeName(1)}, listNames(t, store))
	require.Empty(t, listSegments(t, store))
	require.Empty(t, log.positions)
	require.NoError(t, log.Remove(t.Context(), makeName(1)))
	require.Empty(t, listNames(t, store))
}

func TestConcurrentRecoveriesAndCheckpointsLoseNoWrite(t *testing.T) {
	log, store := newTestLog(t)
	const writerCount, writeCount = 20, 10
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var writers, maintenance errgroup.Group
	for _, operation := range []func() error{
		func() error { return log.Checkpoint(t.Context()) },
		func() error { return NewLog(store).Recover(t.Context(), func(Name, Output) {}) },
	} {
		maintenance.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = operation()
			}
			return err
		})
	}
	for writer := range writerCount {
		writers.Go(func() (err error) {
			for index := 0; err == nil && index < writeCount; index++ {
				err = log.Write(t.Context(), makeName(writer*writeCount+index), newOutput(5))
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	stop()
	require.NoError(t, maintenance.Wait())
	recoverLog(t, store)
	require.Len(t, listNames(t, store), writerCount*writeCount)
}

func TestFailedCheckpointKeepsItsSegmentReadable(t *testing.T) {
	log, store := newTestLog(t)
	require.NoError(t, log.Write(t.Context(), testName, newOutput(5)))
	obstacle := store.GetPath(path.Dir(testName.String()))
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
	require.NoError(t, log.Checkpoint(t.Context()))
	require.Error(t, log.Checkpoint(t.Context()))
	require.Error(t, log.Close(t.Context()))
	var unmoved []Name
	require.Error(t, NewLog(store).Recover(t.Context(), func(name Name, _ Output) { unmoved = append(unmoved, name) }))
	require.Equal(t, []Name{testName}, unmoved)
	require.NoError(t, os.Remove(obstacle))
	recoverLog(t, store)
	require.Equal(t, unmoved, listNames(t, store))
}

func TestRemovalAfterAPartialCheckpointLeavesNoCopy(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		log, store := newTestLog(t)
		unwritable := makeName(1)
		unwritable.Window += 1000
		names := []Name{testName, unwritable}
		for _, name := range names {
			require.NoError(t, log.Write(t.Context(), name, newOutput(5)))
		}
		obstacle := store.GetPath(path.Dir(unwritable.String()))
		require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
		if hasRestarted {
			log = NewLog(store)
			require.Error(t, log.Recover(t.Context(), func(Name, Output) {}))
		} else {
			require.NoError(t, log.Checkpoint(t.Context()))
			require.Error(t, log.Checkpoint(t.Context()))
		}
		require.NoError(t, os.Remove(obstacle))
		for _, name := range names {
			require.NoError(t, log.Remove(t.Context(), name))
		}
		require.NoError(t, log.Checkpoint(t.Context()))
		assert.Empty(t, listSegments(t, store), "hasRestarted=%t", hasRestarted)
		recoverLog(t, store)
		assert.Empty(t, listNames(t, store), "hasRestarted=%t", hasRestarted)
	}
}

func TestFullOrClosedLogWritesObjects(t *testing.T) {
	log, store := newTestLog(t)
	require.NoError(t, log.Write(t.Context(), makeName(0), newOutput(5)))
	log.active.usedBytes = maxSegmentBytes
	require.NoError(t, log.Write(t.Context(), makeName(1), newOutput(5)))
	require.Equal(t, []Name{makeName(1)}, listNames(t, store))
	require.NoError(t, log.Close(t.Context()))
	require.NoError(t, log.Write(t.Context(), makeName(2), newOutput(5)))
	require.Len(t, listNames(t, store), 3)
	require.Empty(t, listSegments(t, store))
}

func TestDamagedSegmentYieldsNoWrongResult(t *testing.T) {
	first := appendRecord(nil, "worker", record{makeName(0), newOutput(5)})
	content := appendRecord(first, "worker", record{makeName(1), newOutput(6)})
	intact := decodeRecords(content, "worker")
	require.Len(t, intact, 2)
	require.Empty(t, decodeRecords(content, "other"))
	for offset := range content {
		require.Subset(t, intact[:1], decodeRecords(content[:offset], "worker"))
		content[offset] ^= 1
		decoded := decodeRecords(content, "worker")
		require.Subset(t, intact, decoded)
		if isFirstLength := offset >= checksumBytes && offset < recordHeaderBytes; !isFirstLength {
			require.Len(t, decoded, 1, offset)
		}
		content[offset] ^= 1
	}
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(appendRecord(nil, "worker", record{testName, newOutput(5)}))
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, decoded := range decodeRecords(content, "worker") {
			require.Equal(t, testName, decoded.name)
			require.Equal(t, newOutput(5).Blocks, decoded.output.Blocks)
		}
	})
}

// BenchmarkWriteAndRemove has as many concurrent writes as a worker.
func BenchmarkWriteAndRemove(b *testing.B) {
	log, store := newTestLog(b)
	for kind, target := range map[string]interface {
		Write(context.Context, Name, Output) error
		Remove(context.Context, Name) error
	}{"objects": store, "log": log} {
		b.Run(kind, func(b *testing.B) {
			var ticket atomic.Int64
			var group errgroup.Group
			group.SetLimit(32)
			for output := newOutput(512); b.Loop(); {
				group.Go(func() error {
					name := makeName(int(ticket.Add(1)))
					if err := target.Write(b.Context(), name, output); err != nil {
						return err
					}
					return target.Remove(b.Context(), name)
				})
			}
			require.NoError(b, group.Wait())
		})
	}
}
