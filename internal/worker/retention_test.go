package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestRetentionOfAFullWorkerExcludesEveryOutage(t *testing.T) {
	config := newClusterConfig(t, "", "cluster", "w")
	config.Limits.MaxUnfetchedBytes, config.Limits.ResultRetention = 1024, time.Minute
	a, now := openAgent(t, config), protocol.Time(1)
	a.host.RestoreResult(now, newResult("body"))
	isKeptAfter := func(duration time.Duration, leases *protocol.Leases, hasGatewayFrames bool) bool {
		for range duration / protocol.HeartbeatInterval {
			if leases != nil {
				a.retention.recordLeases(now, leases)
			}
			if hasGatewayFrames {
				a.retention.lastGatewayFrameAt = now
			}
			a.runTimersLocked(now)
			now = now.Add(protocol.HeartbeatInterval)
		}
		return a.host.GetUnfetchedBytes() > 0
	}
	healthy := &protocol.Leases{HasGateway: true}
	require.True(t, isKeptAfter(time.Hour, nil, true), "no guard")
	require.True(t, isKeptAfter(time.Hour, &protocol.Leases{}, true), "no gateway at the guards")
	require.True(t, isKeptAfter(time.Hour, &protocol.Leases{HasGateway: true, SilentShards: []protocol.ShardID{1}}, true))
	require.True(t, isKeptAfter(time.Hour, &protocol.Leases{HasGateway: true, AreKeysSuspended: true}, true))
	require.True(t, isKeptAfter(time.Hour, healthy, false), "no gateway at the worker")
	require.True(t, isKeptAfter(50*time.Second, healthy, true))
	require.False(t, isKeptAfter(15*time.Second, healthy, true))
}
