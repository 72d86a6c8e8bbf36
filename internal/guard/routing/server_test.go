package routing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// namedConn is a connection on which nothing is sent.
type namedConn struct {
	*testConn
	name string
}

type testConn struct{}

func (*testConn) Enqueue(protocol.Frame, codec.Codable) {}
func (*testConn) Send(protocol.Frame, codec.Codable)    {}
func (*testConn) Flush()                                {}
func (*testConn) Close()                                {}

// isolatedProcess leads no group and has no peer.
type isolatedProcess struct{ routing.ServerProcess }

func (isolatedProcess) GetLeader(uint32) protocol.MemberID                       { return 0 }
func (isolatedProcess) GetShardRole(protocol.ShardID) (isHosted, isLeading bool) { return false, false }
func (isolatedProcess) RelayFrame(protocol.MemberID, protocol.Frame, codec.Codable) bool {
	return false
}
func (isolatedProcess) ScheduleSummaries() {}

func TestRepliesFollowTheLastRequestAcrossOverlappingConnections(t *testing.T) {
	const incarnation = 7
	for _, testCase := range []struct {
		role    pki.Role
		frame   protocol.Frame
		request codec.Codable
	}{
		{pki.RoleWorker, protocol.FrameHeartbeats, &protocol.Heartbeats{Process: incarnation}},
		{pki.RoleGateway, protocol.FrameShardRequest, &protocol.ShardRequest{}},
	} {
		server := routing.NewServer[namedConn](1, isolatedProcess{})
		connections := map[string]*routing.Connection[namedConn]{}
		for _, name := range []string{"first", "second", "third"} {
			connections[name] = server.AddConnection(namedConn{name: name}, pki.Identity{Role: testCase.role}, incarnation)
		}
		requireRoute := func(expected string) {
			t.Helper()
			conn, isConnected := server.GetReplyRoute(testCase.role, incarnation)
			require.Equal(t, expected, conn.name, testCase.role)
			require.Equal(t, expected != "", isConnected, testCase.role)
		}
		for _, name := range []string{"third", "first", "second"} {
			require.NoError(t, server.HandleFrame(connections[name], testCase.frame, codec.Append(nil, testCase.request)))
			requireRoute(name)
		}
		server.RemoveConnection(connections["third"])
		requireRoute("second")
		server.RemoveConnection(connections["second"])
		requireRoute("first")
		server.RemoveConnection(connections["first"])
		requireRoute("")
	}
}
