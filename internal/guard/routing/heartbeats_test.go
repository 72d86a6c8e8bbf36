package routing_test

import (
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// summaryProcess leads the control group, and has one peer, to which a gateway is connected.
type summaryProcess struct {
	isolatedProcess
	summaries []*protocol.HeartbeatSummary
	answers   []protocol.Leases
}

func (*summaryProcess) ReadClocks() (clusterTime, wall protocol.Time) { return 1, 1 }
func (*summaryProcess) FlushRelays()                                  {}
func (*summaryProcess) ListPeers() []protocol.MemberID                { return []protocol.MemberID{2} }
func (*summaryProcess) GetLinkStatus(protocol.MemberID) routing.LinkStatus {
	return routing.LinkStatus{HasGateway: true}
}

func (p *summaryProcess) DeliverSummary(_ protocol.MemberID, summary *protocol.HeartbeatSummary) bool {
	p.summaries = append(p.summaries, summary)
	return true
}

func (p *summaryProcess) SendLeases(answers iter.Seq[*protocol.Leases]) {
	for leases := range answers {
		p.answers = append(p.answers, *leases)
		p.answers[len(p.answers)-1].Workers = slices.Clone(leases.Workers)
	}
}

func TestGuardAnswersHeartbeatsOnceTheirSummaryIsConfirmed(t *testing.T) {
	process := new(summaryProcess)
	server := routing.NewServer[namedConn](1, process)
	for _, heartbeats := range []protocol.Heartbeats{
		{Process: 1, Workers: []protocol.Heartbeat{{Incarnation: 11}}},
		{Process: 2, Workers: []protocol.Heartbeat{{Incarnation: 21, Register: true}}},
		{Process: 3, Workers: []protocol.Heartbeat{{Incarnation: 31}, {Incarnation: 32}}},
	} {
		connection := server.AddConnection(namedConn{}, pki.Identity{Role: pki.RoleWorker}, heartbeats.Process)
		require.NoError(t, server.HandleFrame(connection, protocol.FrameHeartbeats, codec.Append(nil, &heartbeats)))
	}
	server.SendSummaries(0)
	require.Len(t, process.summaries, 2, "a registration delays no renewal")
	require.Empty(t, process.answers)

	unknown := protocol.Lease{Incarnation: 31, State: protocol.LeaseUnknown}
	for range 2 {
		server.RouteSummaryAnswer(1, &protocol.SummaryAnswer{Sequence: process.summaries[0].Sequence,
			Common: protocol.Leases{Elapsed: 5}, Exceptions: []protocol.LeaseException{{Index: 1, Lease: unknown}}})
	}
	require.Equal(t, []protocol.Leases{
		{Process: 1, Elapsed: 5, HasGateway: true, Workers: []protocol.Lease{protocol.NewPlainLease(11)}},
		{Process: 3, Elapsed: 5, HasGateway: true, Workers: []protocol.Lease{unknown, protocol.NewPlainLease(32)}},
	}, process.answers)
}

func newCellCatalog(cellCount int) *catalog.Catalog {
	current := new(catalog.Catalog)
	for id := range uint64(30) {
		current.Members = append(current.Members, catalog.Member{ID: id + 1, Address: fmt.Sprint(id + 1)})
	}
	for id := range uint64(cellCount) {
		current.Shards = append(current.Shards,
			catalog.Shard{ID: protocol.ShardID(id), Replicas: []protocol.MemberID{3*id + 1, 3*id + 2, 3*id + 3}})
	}
	return current
}

func TestWorkersSpreadOverCellsAndOnlyANewCellsShareMoves(t *testing.T) {
	require.Empty(t, routing.BuildGuardList(newCellCatalog(1), 1).Preferred)
	countsByCell := map[string]int{}
	for process := range protocol.Incarnation(10_000) {
		before := routing.BuildGuardList(newCellCatalog(9), process).Preferred
		after := routing.BuildGuardList(newCellCatalog(10), process).Preferred
		require.Len(t, after, 4)
		require.NotContains(t, after[:3], after[3])
		if after[0] != "28" {
			require.Equal(t, before, after)
		}
		countsByCell[after[0]]++
	}
	for _, count := range countsByCell {
		require.InDelta(t, 1000, count, 100)
	}
}

// silentLeaderProcess has only a wall clock, and its peer is silent.
type silentLeaderProcess struct {
	summaryProcess
	elapsed time.Duration
}

func (p *silentLeaderProcess) ReadClocks() (clusterTime, wall protocol.Time) {
	return 0, protocol.Time(1).Add(p.elapsed)
}

func (*silentLeaderProcess) GetLinkStatus(protocol.MemberID) routing.LinkStatus {
	return routing.LinkStatus{IsSilent: true}
}

type pongConn struct {
	namedConn
	pong *protocol.Pong
}

func (c pongConn) Enqueue(_ protocol.Frame, message codec.Codable) {
	*c.pong = *message.(*protocol.Pong)
}

// A guard with one worker sends summaries only once in a HeartbeatInterval.
func TestOnlyWorkerIsNotToldToStayAfterItsGuardHasLostTheLeader(t *testing.T) {
	process, conn := new(silentLeaderProcess), pongConn{pong: new(protocol.Pong)}
	server := routing.NewServer[pongConn](1, process)
	connection := server.AddConnection(conn, pki.Identity{Role: pki.RoleWorker}, 1)
	var advice []bool
	for index := range 4 {
		process.elapsed += protocol.HeartbeatInterval
		heartbeats := codec.Append(nil, &protocol.Heartbeats{})
		require.NoError(t, server.HandleFrame(connection, protocol.FrameHeartbeats, heartbeats))
		require.NoError(t, server.HandleFrame(connection, protocol.FramePing, codec.Append(nil, &protocol.Ping{})))
		advice = append(advice, conn.pong.ShouldWorkerStay)
		server.SendSummaries(process.elapsed)
		if index == 0 {
			server.RouteSummaryAnswer(1, &protocol.SummaryAnswer{Sequence: process.summaries[0].Sequence})
		}
	}
	require.Equal(t, []bool{false, false}, advice[2:], "the worker pings from its second unanswered heartbeat")
}
