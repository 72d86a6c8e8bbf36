package wal

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func buildEntries(firstIndex, lastIndex uint64) (entries []Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, buildBatch(index, 100).Entries...)
	}
	return entries
}

// createHistory returns a store with three segments of five entries and an unsealed tail of two.
func createHistory(t *testing.T) *Store {
	store := createStore(t, buildOptions(nil, t.TempDir()), 17)
	t.Cleanup(func() { assert.NoError(t, store.Close()) })
	require.NoError(t, store.Append(t.Context(), Batch{State: buildBatch(17, 0).State}))
	for previous := (Checkpoint{}); previous.Index < 15; {
		var err error
		previous, err = store.Seal(t.Context(), previous, buildEntries(previous.Index+1, previous.Index+5))
		require.NoError(t, err)
	}
	return store
}

func getSegmentPath(path string, firstIndex uint64) string {
	return filepath.Join(path, segmentRange{firstIndex, firstIndex + 4}.formatName())
}

func encodeSegment(t testing.TB, header segmentHeader, entries []Entry) []byte {
	var buffer bytes.Buffer
	require.NoError(
		t,
		encodeFile(&buffer, magicSegment, header, func(body io.Writer) error { return encodeSegmentBody(body, entries) }),
	)
	return buffer.Bytes()
}

// forgeSegment changes the entries of a segment and gives it valid checksums, and with rehash a
// valid chain from its predecessor too.
func forgeSegment(t *testing.T, store *Store, firstIndex uint64, rehash bool, change func([]Entry)) error {
	_, header, entries, err := store.readSegment(segmentRange{firstIndex, firstIndex + 4})
	require.NoError(t, err)
	change(entries)
	if rehash {
		header.Last = header.Previous.Extend(entries)
	}
	return os.WriteFile(getSegmentPath(store.path, firstIndex), encodeSegment(t, header, entries), 0o600)
}

func TestReaderReturnsCommittedApplicationEntries(t *testing.T) {
	store := createHistory(t)
	uncommitted := Batch{
		Entries: []Entry{{Index: 18, Term: 1, Kind: KindEmpty}, {Index: 19, Term: 1, Kind: KindApplication}},
		State:   State{Commit: 18},
	}
	require.NoError(t, store.Append(t.Context(), uncommitted))
	reader, err := OpenReader(store.path)
	require.NoError(t, err)
	var history []Entry
	for _, segment := range reader.Segments {
		entries, readError := segment.Read()
		first, found, firstError := segment.ReadFirstEntry()
		require.NoError(t, errors.Join(readError, firstError))
		require.True(t, found)
		assert.Equal(t, entries[0], first)
		history = append(history, entries...)
	}
	assert.Equal(t, buildEntries(1, 17), history)
	assert.EqualValues(t, 1, reader.UncommittedCount)

	report, err := Verify(t.Context(), store.path)
	require.NoError(t, err)
	hash := Checkpoint{}.Extend(append(history, uncommitted.Entries[0])).Hash
	assert.Equal(t, Report{FirstIndex: 1, LastIndex: 18, SegmentCount: 4, EntryCount: 17, Hash: hash}, report)
}

func TestVerifyFindsTampering(t *testing.T) {
	alter := func(entries []Entry) { entries[2].Data = []byte("altered") }
	reorder := func(entries []Entry) { entries[1].Data, entries[2].Data = entries[2].Data, entries[1].Data }
	for name, tamper := range map[string]func(*testing.T, *Store) error{
		"entry altered":              func(t *testing.T, s *Store) error { return forgeSegment(t, s, 6, false, alter) },
		"entry altered and rehashed": func(t *testing.T, s *Store) error { return forgeSegment(t, s, 6, true, alter) },
		"last segment rehashed":      func(t *testing.T, s *Store) error { return forgeSegment(t, s, 11, true, alter) },
		"entries reordered":          func(t *testing.T, s *Store) error { return forgeSegment(t, s, 1, false, reorder) },
		"first segment removed":      func(_ *testing.T, s *Store) error { return os.Remove(getSegmentPath(s.path, 1)) },
		"middle segment removed":     func(_ *testing.T, s *Store) error { return os.Remove(getSegmentPath(s.path, 6)) },
		"last segment removed":       func(_ *testing.T, s *Store) error { return os.Remove(getSegmentPath(s.path, 11)) },
		"head removed":               func(_ *testing.T, s *Store) error { return os.Remove(s.getPath(headName)) },
		"segment truncated":          func(_ *testing.T, s *Store) error { return os.Truncate(getSegmentPath(s.path, 6), 250) },
		"hot file truncated":         func(_ *testing.T, s *Store) error { return os.Truncate(s.getPath(formatHotName(1)), 2000) },
		"hot files removed":          func(_ *testing.T, s *Store) error { return os.RemoveAll(s.getPath(hotDirectory)) },
		"segments swapped": func(_ *testing.T, s *Store) error {
			a, b := getSegmentPath(s.path, 1), getSegmentPath(s.path, 6)
			return errors.Join(os.Rename(a, a+"~"), os.Rename(b, a), os.Rename(a+"~", b))
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := createHistory(t)
			require.NoError(t, tamper(t, store))
			_, err := Verify(t.Context(), store.path)
			require.ErrorIs(t, err, ErrCorrupt)
		})
	}
}

func TestEveryBitFlipInASegmentIsFound(t *testing.T) {
	entries := buildEntries(1, 5)
	data := encodeSegment(t, segmentHeader{Last: Checkpoint{}.Extend(entries)}, entries)
	for bit := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, _, err := decodeSegment(damaged)
		require.ErrorIs(t, err, ErrCorrupt, "bit %d", bit)
	}
}

func TestPruneRemovesOnlyArchivedSegments(t *testing.T) {
	store, archive := createHistory(t), filepath.Join(t.TempDir(), "archive")
	ctx := t.Context()
	_, err := Prune(ctx, store.path, archive)
	require.ErrorContains(t, err, "not an archive")
	_, err = Prune(ctx, store.path, store.path)
	require.ErrorContains(t, err, "the replication directory itself")
	expected, err := Verify(ctx, store.path)
	require.NoError(t, err)

	for _, expectedCount := range []int{3, 0} {
		count, err := Archive(ctx, store.path, archive)
		require.NoError(t, err)
		assert.Equal(t, expectedCount, count)
	}
	_, err = store.Seal(ctx, store.head, buildEntries(16, 16))
	require.NoError(t, err)

	require.NoError(t, os.Truncate(getSegmentPath(archive, 6), 250))
	count, err := Prune(ctx, store.path, archive)
	require.ErrorIs(t, err, ErrCorrupt)
	assert.Equal(t, 1, count, "the segment with a corrupt copy must stay")
	_, err = Verify(ctx, store.path, archive)
	require.ErrorIs(t, err, ErrCorrupt)

	require.NoError(t, os.Remove(getSegmentPath(archive, 6)))
	_, err = Archive(ctx, store.path, archive)
	require.NoError(t, err)
	count, err = Prune(ctx, store.path, archive)
	require.NoError(t, err)
	assert.Equal(t, 3, count)

	pruned, err := Verify(ctx, store.path)
	require.NoError(t, err)
	assert.EqualValues(t, 17, pruned.FirstIndex)
	merged, err := Verify(ctx, store.path, archive)
	require.NoError(t, err)
	assert.Equal(t, []any{expected.Hash, expected.EntryCount}, []any{merged.Hash, merged.EntryCount})
	gaps, err := store.ListGaps()
	require.NoError(t, err)
	assert.Empty(t, gaps)
}

func TestArchiveAndImportRefuseAnotherHistory(t *testing.T) {
	store := createHistory(t)
	other := createHistory(t)
	archive := t.TempDir()
	_, err := Archive(t.Context(), store.path, archive)
	require.NoError(t, err)
	require.NoError(t, forgeSegment(t, other, 11, true, func(entries []Entry) { entries[0].Term++ }))
	_, err = Archive(t.Context(), other.path, archive)
	require.ErrorIs(t, err, ErrCorrupt)

	require.NoError(t, os.Remove(getSegmentPath(store.path, 11)))
	gaps, err := store.ListGaps()
	require.NoError(t, err)
	require.Equal(t, []Gap{{FirstIndex: 11, LastIndex: 15}}, gaps)
	_, err = other.ExportSegments(gaps[0], func(data []byte) error { return store.ImportSegment(t.Context(), data) })
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestSealReplacesSegmentsOfAnotherHistory(t *testing.T) {
	store := createHistory(t)
	last, err := store.Seal(t.Context(), Checkpoint{}.Extend(buildEntries(1, 5)), buildEntries(6, 8))
	require.NoError(t, err)
	assert.Equal(t, last, store.head)
	quarantined, err := store.listFiles(damagedDirectory, "")
	require.NoError(t, err)
	assert.Len(t, quarantined, 2)
	_, err = Verify(t.Context(), store.path)
	require.NoError(t, err)
}

func FuzzDecodeSegment(f *testing.F) {
	entries := buildEntries(1, 3)
	var body bytes.Buffer
	require.NoError(f, encodeSegmentBody(&body, entries))
	f.Add(body.Bytes())
	f.Fuzz(func(t *testing.T, body []byte) {
		var file bytes.Buffer
		require.NoError(
			t,
			encodeFile(&file, magicSegment, segmentHeader{Last: Checkpoint{}.Extend(entries)}, func(writer io.Writer) error {
				_, err := writer.Write(body)
				return err
			}),
		)
		if _, decoded, err := decodeSegment(file.Bytes()); err == nil {
			require.Equal(t, entries, decoded)
		} else {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

func FuzzReplayHotFile(f *testing.F) {
	options := buildOptions(vfs.NewMem(), "/data")
	options.MaxHotBytes = 1 << 10
	data, err := createStore(f, options, 3).readAll(formatHotName(1))
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var replay hotReplay
		if replay.replayFile(formatHotName(1), data) == nil {
			for i, entry := range replay.log.Entries {
				require.Equal(t, replay.log.Offset+uint64(i)+1, entry.Index)
			}
		}
	})
}
