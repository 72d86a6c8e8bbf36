package stats_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
)

func TestShardLacksNoGatewayThatStoppedBeforeItsCreation(t *testing.T) {
	r := newReplica(t)
	r.advance(20 * time.Second)
	added := r.counts.GetSilences(start + 20)
	hasMissingGateway := func(lifetimes coverage.Lifetimes) bool {
		return added.HasMissingGateway(stats.Silences{Lifetimes: lifetimes}, start+20)
	}
	running := coverage.Range{First: start - 10, Last: start + 19}
	stoppedBefore := coverage.Range{First: start - 10, Last: start - 3}
	stoppedAfter := coverage.Range{First: start - 10, Last: start + 3}
	require.False(t, hasMissingGateway(coverage.Lifetimes{1: running, 2: stoppedBefore}))
	require.True(t, hasMissingGateway(coverage.Lifetimes{1: running, 2: stoppedAfter}))
	require.True(t, hasMissingGateway(coverage.Lifetimes{2: stoppedBefore}), "the shard may have had no leader")
	added.FirstWindow = start + 10
	require.True(t, hasMissingGateway(coverage.Lifetimes{1: running, 2: stoppedAfter}), "gateway 1 saw the shard late")
}
