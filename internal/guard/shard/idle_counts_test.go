package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestIdleCountsNeedNoSessionAndHideNoRefusal(t *testing.T) {
	const gateway = 7
	f := newFixture(t, 1000)
	first := f.now.Window() - 10
	sendIdleCounts := func(through protocol.Window) {
		f.step(nil, &shard.Request{ShardRequest: protocol.ShardRequest{
			SessionHeader: protocol.NewIdleCountsHeader(0, gateway),
			Counts:        []protocol.Counts{{From: first, Through: through}},
		}})
	}
	f.lastReply = protocol.ShardReply{}
	for _, through := range []protocol.Window{first, first + 3, first + 1} { // One is lost, and one is late.
		sendIdleCounts(through)
	}
	require.Zero(t, f.lastReply.Gateway, "idle counts get no reply")
	require.Equal(t, first+3, f.committed.FindGateway(gateway).CountedThrough)

	refusals := []protocol.Shed{{Window: first + 5, Tenant: 1, Count: 1, Cause: protocol.CodeGuardUnavailable}}
	f.send(gateway, protocol.ShardRequest{Counts: []protocol.Counts{{From: first, Through: first + 5, Shed: refusals}}})
	require.Equal(t, first+5, f.lastReply.CountedThrough)
}
