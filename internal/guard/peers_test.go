package guard

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/pkitest"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

type emptyMachine struct{}

func (emptyMachine) Apply(uint64, []byte) error      { return nil }
func (emptyMachine) Lead(uint64)                     {}
func (emptyMachine) StepDown()                       {}
func (emptyMachine) Snapshot() func(io.Writer) error { return func(io.Writer) error { return nil } }
func (emptyMachine) Restore(io.Reader) error         { return nil }
func (emptyMachine) ExportBulk(io.Writer) error      { return nil }
func (emptyMachine) ImportBulk(io.Reader) error      { return nil }

// sendFunc is a replication.Network without streams.
type sendFunc func(message []byte)

func (send sendFunc) Send(_ protocol.MemberID, message []byte) { send(bytes.Clone(message)) }

func (sendFunc) OpenStream(context.Context, protocol.MemberID) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}

// newNodeWithPeer returns member 1, which has no outgoing link to its peer, member 2.
func newNodeWithPeer(t *testing.T) (*Node, *peer) {
	node := &Node{self: 1, time: newClusterTime(), ctx: t.Context()}
	node.router, node.control, node.peers = newRouter(node), newControlHost(node), newPeerSet(node, &identity{})
	node.shards.Store(&map[protocol.ShardID]*shardHost{})
	other := &peer{member: catalog.Member{ID: 2, Name: "guard-2"}}
	node.peers.peers.Store(&map[protocol.MemberID]*peer{2: other})
	return node, other
}

func TestEndOfTheLeadersOwnConnectionMakesItSuspected(t *testing.T) {
	node, other := newNodeWithPeer(t)
	logger, authority := slog.New(slog.DiscardHandler), pkitest.NewAuthority(t)
	newEndpoint := func(name string, id protocol.Incarnation) *transport.Endpoint {
		return &transport.Endpoint{Credentials: authority.Issue(pki.RoleGuard, name), Incarnation: id, Logger: logger}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go newEndpoint("guard-1", 1).Serve(t.Context(), listener,
		transport.Server{Roles: []pki.Role{pki.RoleGuard}, HandleConn: node.router.serveConn})
	conn, err := newEndpoint(other.member.Name, 2).Dial(t.Context(), listener.Addr().String(), pki.RoleGuard)
	require.NoError(t, err)
	defer conn.Close()

	openGroup := func(self protocol.MemberID, tuning core.Tuning, send sendFunc) *replication.Group {
		directory := t.TempDir()
		require.NoError(t, replication.Bootstrap(directory, replication.BootstrapConfig{
			Self: self, Voters: []protocol.MemberID{2}, NonVoters: []protocol.MemberID{1}, FirstEntry: []byte("first"),
		}))
		group, err := replication.Open(replication.Config{
			Self: self, Directory: directory, StateMachine: emptyMachine{}, Network: send, Logger: logger, Tuning: tuning,
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, group.Close()) })
		return group
	}
	leader := openGroup(2, core.Tuning{}, func(message []byte) {
		conn.Send(protocol.FrameRaft, &routing.RaftMessage{Data: message})
	})
	follower := openGroup(1, core.Tuning{MinSilence: time.Hour}, func(message []byte) { go leader.Receive(1, message) })
	node.control.group.Store(follower)
	waitForLeader := func(expected protocol.MemberID) {
		require.Eventually(t, func() bool { return follower.GetStatus().Leader == expected },
			30*time.Second, time.Millisecond, "leader %d", expected)
	}
	waitForLeader(2)
	conn.Close()
	waitForLeader(0)
}

func TestStallingGuardIgnoresAPeersRateFromBeforeTheStall(t *testing.T) {
	node, other := newNodeWithPeer(t)
	other.workRate.Store(100)
	other.pingSentAt.Store(1)
	for range 100 {
		node.addSpeedSample(routing.SpeedSampleInterval, time.Microsecond, 0)
	}
	fullRate := uint64(time.Second / time.Microsecond)
	node.addSpeedSample(50*time.Millisecond, time.Microsecond, 0)
	require.InDelta(t, 0.64*float64(fullRate), node.router.WorkRate.Load(), 0.01*float64(fullRate))
	require.EqualValues(t, 100, node.peers.getWorkRate(2))

	node.addSpeedSample(50*time.Millisecond, time.Microsecond, 0)
	require.Zero(t, node.peers.getWorkRate(2))
	other.pingSentAt.Store(int64(node.time.getMonotonic()))
	require.EqualValues(t, 100, node.peers.getWorkRate(2))
}
