package bench

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

func TestAuditSlicesCoverEachShardOnce(t *testing.T) {
	run := &history.Run{
		Start: 1000 * history.Second, Phases: []history.Phase{{Seconds: 10}},
		ShardVoters: [][]string{{"a", "b", "c"}, {"c"}, {"d", "e", "f"}},
	}
	require.Equal(t, "c", selectReplayGuard(run))
	type row struct {
		shard    int
		guard    string
		from, to int64
	}
	var actual []row
	for _, slice := range listAuditSlices(run, "c") {
		actual = append(actual, row{int(slice.shard), slice.guard, slice.query.From.Unix(), max(slice.query.To.Unix(), 0)})
	}
	require.Equal(t, []row{
		{0, "a", 1000, 1005}, {0, "b", 1005, 0},
		{1, "c", 1000, 0},
		{2, "d", 1000, 1003}, {2, "e", 1003, 1006}, {2, "f", 1006, 0},
	}, actual)
}

type fixedSource struct {
	audit.Source
	segments []audit.Segment
	err      error
}

func (s fixedSource) ListSegments(context.Context, uint32) ([]audit.Segment, error) {
	return s.segments, s.err
}

func TestSourceIsOptionalOnlyIfTheAlternativeHasTheLog(t *testing.T) {
	failure := errors.New("no leader")
	var reported error
	source := optionalSource{
		Source: fixedSource{err: failure}, alternative: fixedSource{}, onError: func(err error) { reported = err },
	}
	_, err := source.ListSegments(t.Context(), 1)
	require.ErrorIs(t, err, failure)

	source.alternative = fixedSource{segments: make([]audit.Segment, 1)}
	_, err = source.ListSegments(t.Context(), 1)
	require.NoError(t, err)
	require.ErrorIs(t, reported, failure)
}
