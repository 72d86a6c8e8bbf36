package audit_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// interceptedSource passes the entries of each read of the first shard through intercept.
type interceptedSource struct {
	audit.Source
	intercept func(position int, entries []wal.Entry) ([]wal.Entry, error)
}

func (s interceptedSource) ListSegments(ctx context.Context, group uint32) ([]audit.Segment, error) {
	segments, err := s.Source.ListSegments(ctx, group)
	if group != 1 {
		return segments, err
	}
	for position, segment := range segments {
		segments[position].Read = func(ctx context.Context) ([]wal.Entry, error) {
			entries, err := segment.Read(ctx)
			if err != nil {
				return nil, err
			}
			return s.intercept(position, entries)
		}
	}
	return segments, err
}

func TestReplayReadsEachSegmentOnceAndStopsAtAnyFailure(t *testing.T) {
	directory := t.TempDir()
	newLoadedHistory(t).Write(t, directory, 8<<10)
	replay := func(ctx context.Context, intercept func(int, []wal.Entry) ([]wal.Entry, error)) error {
		log, err := audit.Open(ctx, interceptedSource{audit.Directories{directory}, intercept})
		require.NoError(t, err)
		result, err := log.Replay(ctx)
		if err != nil {
			return err
		}
		return result.Err()
	}

	var mutex sync.Mutex
	readCounts := make(map[int]int)
	require.NoError(t, replay(t.Context(), func(position int, entries []wal.Entry) ([]wal.Entry, error) {
		mutex.Lock()
		defer mutex.Unlock()
		readCounts[position]++
		return entries, nil
	}))
	last := len(readCounts) - 1
	require.Greater(t, last, 10)
	for position := range readCounts {
		require.Equal(t, 1, readCounts[position])
	}

	readErr := errors.New("read failed")
	for _, failing := range []int{0, 1, last / 2, last} {
		failAt := func(fail func([]wal.Entry) ([]wal.Entry, error)) func(int, []wal.Entry) ([]wal.Entry, error) {
			return func(position int, entries []wal.Entry) ([]wal.Entry, error) {
				if position == failing {
					return fail(entries)
				}
				return entries, nil
			}
		}
		require.ErrorIs(
			t,
			replay(t.Context(), failAt(func([]wal.Entry) ([]wal.Entry, error) { return nil, readErr })),
			readErr,
		)
		require.ErrorContains(t, replay(t.Context(), failAt(func([]wal.Entry) ([]wal.Entry, error) {
			return []wal.Entry{{Index: 7, Data: []byte{0xff}}}, nil
		})), "entry 7")
		ctx, cancel := context.WithCancel(t.Context())
		require.ErrorIs(t, replay(ctx, failAt(func(entries []wal.Entry) ([]wal.Entry, error) {
			cancel()
			return entries, nil
		})), context.Canceled)
	}
}

// ComputeUsage reads the last segment of an archive twice.
func TestReplayOfAnArchiveAlone(t *testing.T) {
	directory, archive := t.TempDir(), t.TempDir()
	newLoadedHistory(t).Write(t, directory, 8<<10)
	_, err := audit.Archive(t.Context(), directory, archive)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	replay, err := openDirectories(t, archive).Replay(ctx)
	require.NoError(t, err)
	require.NoError(t, replay.Err())
	require.Positive(t, replay.Shards[0].Completed)
}
