package guard

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shardhost"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/pkitest"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

func TestNewTermDiscardsQueuedRequests(t *testing.T) {
	node, host := &Node{
		self: 1,
		time: newClusterTime(),
	}, &shardHost{
		inbox: shardhost.NewInbox(shardhost.DefaultInboxLimits),
	}
	node.router, node.control = newRouter(node), newControlHost(node)
	node.shards.Store(&map[protocol.ShardID]*shardHost{0: host})
	leader := protocol.Leader{Group: protocol.ShardID(0).Group(), Term: 1, Member: node.self}
	node.router.RecordLeaders(leader)
	// countRemainingRequests queues one request, records leaders, and empties the inbox.
	countRemainingRequests := func(leaders ...protocol.Leader) int {
		request := &protocol.ShardRequest{SessionHeader: protocol.SessionHeader{Generation: 1}}
		require.NoError(t, node.router.RouteFrame(2, protocol.FrameShardRequest, codec.Append(nil, request)))
		node.router.RecordLeaders(leaders...)
		var next shardhost.Step
		host.inbox.TakeInput(&next)
		return len(next.Batch.Requests)
	}
	require.Equal(t, 1, countRemainingRequests(leader, protocol.Leader{Group: protocol.ControlGroup, Term: 5, Member: 2}))
	leader.Term++
	require.Zero(t, countRemainingRequests(leader))
}

func TestGatewayIsToldOnlyOfShardElectionsThatItHasNotMuted(t *testing.T) {
	node := &Node{self: 1, time: newClusterTime()}
	node.router, node.control = newRouter(node), newControlHost(node)
	node.shards.Store(&map[protocol.ShardID]*shardHost{})
	loop, err := eventloop.New(0)
	require.NoError(t, err)
	go loop.Run(t.Context(), node.finishRound)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	authority := pkitest.NewAuthority(t)
	newEndpoint := func(role pki.Role) *transport.Endpoint {
		return &transport.Endpoint{
			Credentials: authority.Issue(role, string(role)+"-1"),
			Incarnation: 7,
			Logger:      slog.New(slog.DiscardHandler),
		}
	}
	go newEndpoint(pki.RoleGuard).Serve(t.Context(), listener, transport.Server{Roles: []pki.Role{pki.RoleGateway},
		HandleConn: node.router.serveConn, Loops: map[pki.Role]*eventloop.Loop{pki.RoleGateway: loop}})
	conn, err := newEndpoint(pki.RoleGateway).Dial(t.Context(), listener.Addr().String(), pki.RoleGuard)
	require.NoError(t, err)
	defer conn.Close()

	// countAnnouncements pings, and counts the unasked pongs that precede the answer.
	countAnnouncements := func(isMuted bool) (count int) {
		conn.Send(protocol.FramePing, &protocol.Ping{Sent: 1, MutesAnnouncements: isMuted})
		for pong := (protocol.Pong{}); pong.Sent == 0; count++ {
			_, payload, err := conn.Read()
			require.NoError(t, err)
			require.NoError(t, codec.Decode(payload, &pong))
		}
		return count - 1
	}
	shardGroup := protocol.ShardID(0).Group()
	for index, testCase := range []struct {
		group         uint32
		isMuted       bool
		expectedCount int
	}{{shardGroup, false, 1}, {shardGroup, true, 0}, {protocol.ControlGroup, false, 0}} {
		countAnnouncements(testCase.isMuted)
		node.router.RecordLeaders(protocol.Leader{Group: testCase.group, Term: uint64(index + 1), Member: 2})
		require.Equal(t, testCase.expectedCount, countAnnouncements(false), "%+v", testCase)
	}
}
