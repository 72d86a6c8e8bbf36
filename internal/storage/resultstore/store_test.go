package resultstore

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/s3server"
)

var testName = Name{Window: 1_800_000_050, Tenant: 3, Shard: 2, Ticket: 1 << 50}

func newOutput(byteCount int) Output {
	data := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	output := Output{Blocks: [][]byte{data}, Length: uint64(byteCount), IsStream: byteCount%2 == 1}
	if byteCount > 0 {
		output.Blocks = slices.Collect(slices.Chunk(data, protocol.OutputBlockBytes))
	}
	return output
}

func newPreparedStore(t testing.TB, url, owner string) *Store {
	store := New(url, owner)
	require.NoError(t, store.Prepare(t.Context()))
	return store
}

func listNames(t *testing.T, store *Store) (names []Name) {
	require.NoError(t, store.VisitNames(t.Context(), func(name Name) { names = append(names, name) }))
	return names
}

func TestDirectory(t *testing.T) { checkStore(t, FormatDirectoryURL(t.TempDir())) }

func TestS3(t *testing.T) {
	url := s3server.Start(t).URL
	checkStore(t, url)
	requireUnavailable(t, strings.Replace(url, "results", "missing-bucket", 1))
}

func checkStore(t *testing.T, url string) {
	requireUnavailable(t, url)
	ctx, store := t.Context(), newPreparedStore(t, url, "cluster")
	const block = protocol.OutputBlockBytes
	for _, byteCount := range []int{0, 1, block - 1, block, block + 1, 3 * block, 300*block + 7} {
		written := newOutput(byteCount)
		require.NoError(t, store.Write(ctx, testName, written))
		read, err := store.Read(ctx, testName, 0, AllBlocks)
		require.NoError(t, err)
		require.Equal(t, written, read)
		for _, first := range []int{0, len(written.Blocks) / 2, len(written.Blocks) - 1} {
			read, err = store.Read(ctx, testName, uint64(first), 2)
			require.NoError(t, err)
			require.Equal(t, written.Blocks[first:min(first+2, len(written.Blocks))], read.Blocks)
			require.Equal(t, written.Length, read.Length)
		}
	}
	_, err := newPreparedStore(t, url, "cluster-2").Read(ctx, testName, 0, 1)
	require.ErrorIs(t, err, ErrAbsent)

	names := []Name{
		{Window: testName.Window - 1000},
		{Window: testName.Window - 1},
		testName,
		{Window: testName.Window + 1},
	}
	for _, name := range names {
		require.NoError(t, store.Write(ctx, name, newOutput(1)))
	}
	require.Equal(t, names, listNames(t, store))
	require.NoError(t, store.RemoveExpired(ctx, testName.Window))
	require.Equal(t, names[2:], listNames(t, store))
	for range 2 {
		require.NoError(t, store.Remove(ctx, testName))
	}
	_, err = store.Read(ctx, testName, 0, 1)
	require.ErrorIs(t, err, ErrAbsent)
}

func requireUnavailable(t *testing.T, url string) {
	store := New(url, "cluster")
	_, err := store.Read(t.Context(), testName, 0, 1)
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrAbsent)
}

func TestMissingDirectoryIsUnavailable(t *testing.T) {
	url := FormatDirectoryURL(filepath.Join(t.TempDir(), "unmounted"))
	requireUnavailable(t, url)
	store := New(url, "cluster")
	require.Error(t, store.Write(t.Context(), testName, newOutput(1)))
}

// A bucket's lifecycle rule, or a cleanup by age, removes the marker with the old results.
func TestRemovedMarkerIsWrittenAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newPreparedStore(t, FormatDirectoryURL(t.TempDir()), "cluster")
		require.NoError(t, os.Remove(store.GetPath(markerKey)))
		time.Sleep(MaxSweepInterval)
		require.NoError(t, store.Prepare(t.Context()))
		_, err := store.Read(t.Context(), testName, 0, 1)
		require.ErrorIs(t, err, ErrAbsent)
	})
}

func TestDamagedOrMisplacedObjectIsDetected(t *testing.T) {
	url := FormatDirectoryURL(t.TempDir())
	store := newPreparedStore(t, url, "cluster")
	require.NoError(t, store.Write(t.Context(), testName, newOutput(2*protocol.OutputBlockBytes+5)))
	intact, err := os.ReadFile(store.GetPath(testName.String()))
	require.NoError(t, err)
	requireDamaged := func(target *Store, name Name, content []byte) {
		require.NoError(t, target.Write(t.Context(), name, newOutput(0)))
		require.NoError(t, os.WriteFile(target.GetPath(name.String()), content, 0o600))
		_, err := target.Read(t.Context(), name, 0, AllBlocks)
		require.ErrorIs(t, err, ErrDamaged)
	}
	for _, offset := range []int{0, 1, storedBlockBytes - trailerBytes, storedBlockBytes - 1, storedBlockBytes, len(intact) - 1} {
		requireDamaged(store, testName, intact[:offset])
		flipped := bytes.Clone(intact)
		flipped[offset] ^= 1
		requireDamaged(store, testName, flipped)
	}
	requireDamaged(store, testName,
		slices.Concat(intact[storedBlockBytes:][:storedBlockBytes], intact[:storedBlockBytes], intact[2*storedBlockBytes:]))
	requireDamaged(newPreparedStore(t, url, "other"), testName, intact)
	others := []Name{testName, testName, testName, testName}
	others[0].Window++
	others[1].Tenant++
	others[2].Shard++
	others[3].Ticket++
	for _, name := range others {
		requireDamaged(store, name, intact)
	}
}

func TestSweepRemovesTheFilesOfInterruptedWrites(t *testing.T) {
	store := newPreparedStore(t, FormatDirectoryURL(t.TempDir()), "cluster")
	require.NoError(t, store.Write(t.Context(), testName, newOutput(1)))
	path := store.GetPath(testName.String())
	require.NoError(t, os.Rename(path, path+".18c.tmp"))
	require.Empty(t, listNames(t, store))
	require.NoError(t, store.RemoveExpired(t.Context(), testName.Window+windowsPerDirectory))
	require.NoDirExists(t, filepath.Dir(path))
}

func FuzzDecodeBlocks(f *testing.F) {
	var encoded bytes.Buffer
	require.NoError(f, encodeBlocks(&encoded, "key", newOutput(5)))
	f.Add(encoded.Bytes())
	f.Fuzz(func(t *testing.T, stored []byte) {
		if output, err := decodeBlocks(stored, "key", uint64(len(stored)), 0); err == nil {
			require.Equal(t, newOutput(5), output)
		}
	})
}

func BenchmarkWriteToDirectory(b *testing.B) {
	store, output := newPreparedStore(b, FormatDirectoryURL(b.TempDir()), "cluster"), newOutput(2048)
	for name := testName; b.Loop(); name.Ticket++ {
		require.NoError(b, store.Write(b.Context(), name, output))
	}
}

func TestConcurrentSweepsOfADirectoryDoNotFail(t *testing.T) {
	url := FormatDirectoryURL(t.TempDir())
	store, name := newPreparedStore(t, url, "owner"), testName
	require.NoError(t, os.MkdirAll(filepath.Dir(store.GetPath(name.String())), 0o700))
	for range 3 * listPageSize {
		name.Ticket++
		require.NoError(t, os.WriteFile(store.GetPath(name.String()), nil, 0o600))
	}
	var sweeps errgroup.Group
	for range 8 {
		sweeps.Go(func() error { return New(url, "owner").RemoveExpired(t.Context(), name.Window+1) })
	}
	require.NoError(t, sweeps.Wait())
	require.Empty(t, listNames(t, store))
}
