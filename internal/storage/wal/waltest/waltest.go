// Package waltest writes replication directories for tests of their readers.
package waltest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// WriteLog creates a replication directory of committed application entries: one sealed segment
// for each element of sealed, then the unsealed tail. Like a real log, it also has entries of
// other kinds, so the application entries' indexes start at 2 and skip one after each segment.
func WriteLog(t testing.TB, directory string, group uint32, sealed [][][]byte, tail [][]byte) {
	t.Helper()
	WriteLogInTerm(t, directory, group, 1, sealed, tail)
}

// WriteLogInTerm is WriteLog with all entries in term.
func WriteLogInTerm(t testing.TB, directory string, group uint32, term uint64, sealed [][][]byte, tail [][]byte) {
	t.Helper()
	options := wal.Options{Directory: directory, Group: group, Member: 1}
	entries := []wal.Entry{{Index: 1, Term: term, Kind: wal.KindEmpty}}
	firstBatch := wal.Batch{Entries: entries, State: wal.State{Term: term, Commit: 1}}
	require.NoError(t, wal.Create(t.Context(), options, firstBatch))
	store, _, err := wal.Open(t.Context(), options)
	require.NoError(t, err)
	appendEntries := func(kind wal.Kind, payloads ...[]byte) {
		for _, data := range payloads {
			entries = append(entries, wal.Entry{Index: uint64(len(entries) + 1), Term: term, Kind: kind, Data: data})
		}
	}
	var checkpoint wal.Checkpoint
	for _, payloads := range sealed {
		appendEntries(wal.KindApplication, payloads...)
		appendEntries(wal.KindSeal, nil)
		checkpoint, err = store.Seal(t.Context(), checkpoint, entries[checkpoint.Index:])
		require.NoError(t, err)
	}
	appendEntries(wal.KindApplication, tail...)
	// The last seal entry is the oldest that the hot files must hold. The second frame proves the
	// first durable, as after a clean shutdown.
	state := wal.State{Term: term, Commit: uint64(len(entries))}
	require.NoError(t, store.Append(t.Context(), wal.Batch{Entries: entries[max(checkpoint.Index, 1)-1:], State: state}))
	require.NoError(t, store.Append(t.Context(), wal.Batch{State: state}))
	require.NoError(t, store.Close())
}

// LoseSegment deletes the sealed segment at index from a directory of WriteLog, and records its range as lost.
func LoseSegment(t testing.TB, path string, group uint32, index int) {
	t.Helper()
	reader, err := wal.OpenReaderWithLostGaps(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(reader.Segments[index].Path))
	store, _, err := wal.Open(t.Context(), wal.Options{Directory: path, Group: group, Member: 1})
	require.NoError(t, err)
	gaps, err := store.ListGaps()
	require.NoError(t, err)
	require.NoError(t, store.RecordLostRanges(t.Context(), gaps))
	require.NoError(t, store.Close())
}
