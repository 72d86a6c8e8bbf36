package guard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/codec"
	"github.com/floorguard/floorguard/internal/protocol"
)

func TestNewTermDiscardsQueuedRequests(t *testing.T) {
	node, host := &Node{self: 1, time: newClusterTime()}, new(shardHost)
	node.router, node.control = newRouter(node), newControlHost(node)
	node.shards.Store(&map[protocol.ShardID]*shardHost{0: host})
	leader := protocol.Leader{Group: protocol.ShardID(0).Group(), Term: 1, Member: node.self}
	node.router.recordLeaders(leader)
	require.NoError(t, node.router.RouteFrame(2, protocol.FrameShardRequest, codec.Append(nil, &protocol.ShardRequest{SessionHeader: protocol.SessionHeader{Epoch: 1}})))
	node.router.recordLeaders(leader, protocol.Leader{Group: protocol.ControlGroup, Term: 5, Member: 2})
	require.Len(t, host.inbox.requests, 1)
	leader.Term++
	node.router.recordLeaders(leader)
	require.Empty(t, host.inbox.requests)
}
