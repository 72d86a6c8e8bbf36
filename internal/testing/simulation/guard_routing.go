package simulation

import (
	"iter"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The methods in this file implement routing.ServerProcess.

// roundInterval is the time between two rounds of a busy guard's event loop.
const roundInterval = 2 * time.Millisecond

func (g *guard) ReadClocks() (clusterTime, wall protocol.Time) {
	return g.readClusterTime(), g.readWallClock()
}

func (g *guard) IsMember(id protocol.MemberID, name string) bool {
	return g.machines[roleGuard][id-1].name == name
}

func (g *guard) DeliverRaftMessage(from protocol.MemberID, message *routing.RaftMessage) {
	if r := g.replicas[message.Group]; r != nil {
		r.step(func(now time.Duration) { mustSucceed(r.node.Receive(now, from, message.Data)) })
	}
}

func (g *guard) DeliverRelayedRaftMessage(from protocol.MemberID, message *routing.RaftMessage) {
	if r := g.replicas[message.Group]; r != nil {
		r.step(func(now time.Duration) { mustSucceed(r.node.ReceiveRelayed(now, from, message.Data)) })
	}
}

func (g *guard) GetLinkStatus(id protocol.MemberID) routing.LinkStatus {
	return g.peers[id-1].raft.GetStatus()
}

func (g *guard) DiscardRequests(id protocol.ShardID) {
	if host := g.shards[id]; host != nil {
		host.inbox.DiscardRequests()
	}
}

func (g *guard) EnqueueRedirectRequest(request *protocol.RedirectRequest) {
	client, isConnected := g.GetReplyRoute(pki.RoleGateway, request.Gateway)
	if host := g.shards[request.Shard]; host != nil && isConnected {
		lookups := shard.NewRedirectBatch(request)
		host.archive.lookUp(lookups)
		client.Send(protocol.FrameRedirectReply, shard.AnswerRedirectRequest(host.state.GetLedger(), request, lookups))
	}
}

func (g *guard) ListPeers() (ids []protocol.MemberID) {
	for index := range g.peers {
		if index != g.index {
			ids = append(ids, uint64(index+1))
		}
	}
	return ids
}

func (g *guard) GetShardRole(id protocol.ShardID) (isHosted, isLeading bool) {
	return g.shards[id] != nil, g.shards[id] != nil && g.shards[id].leadership != nil
}

func (g *guard) RelayFrame(to protocol.MemberID, frame protocol.Frame, message codec.Codable) bool {
	if to == 0 {
		return false
	}
	target := &g.peers[to-1]
	connected, isConnected := target.relay.GetConn()
	if !isConnected {
		return false
	}
	connected.pacer.send(connected, roundInterval, frame, g.encode(message))
	return true
}

func (g *guard) FlushRelays() {
	for index := range g.peers {
		if connected, isConnected := g.peers[index].relay.GetConn(); isConnected {
			connected.pacer.flush(connected)
		}
	}
}

func (g *guard) SendReplies(replies []shard.Reply) {
	for _, reply := range replies {
		if client, isConnected := g.GetReplyRoute(pki.RoleGateway, reply.Gateway); isConnected {
			client.pacer.flush(client)
			client.sendPayload(protocol.FrameShardReply, reply.Payload)
		}
	}
}

func (g *guard) ForwardReply(gateway protocol.Incarnation, payload []byte) {
	if client, isConnected := g.GetReplyRoute(pki.RoleGateway, gateway); isConnected {
		client.pacer.send(
			client,
			roundInterval,
			protocol.FrameShardReply,
			slices.Clone(payload),
		)
	}
}

func (g *guard) ScheduleSummaries() {
	g.schedule(g.summarizedAt+routing.SummaryInterval-g.now, func() {
		g.summarizedAt = g.now
		g.SendSummaries(g.readMonotonic())
	})
}

func (g *guard) SendLeases(answers iter.Seq[*protocol.Leases]) {
	for leases := range answers {
		if last := g.lastAccepted[leases.Process]; g.Bug == ReplyOnLastAccepted && last != nil {
			last.Send(protocol.FrameLeases, leases)
		} else if client, isConnected := g.GetReplyRoute(pki.RoleWorker, leases.Process); isConnected {
			client.Send(protocol.FrameLeases, leases)
		}
	}
}

func (g *guard) EnqueueRequest(id protocol.ShardID, via protocol.MemberID, payload []byte) (bool, error) {
	host := g.shards[id]
	isAdded, err := host.inbox.AddRequest(time.Time{}, via, payload)
	host.inbox.SignalInput()
	host.wakeLeadership()
	return isAdded, err
}

func (g *guard) DeliverSummary(via protocol.MemberID, summary *protocol.HeartbeatSummary) bool {
	l := g.control.leadership
	if l == nil {
		return false
	}
	if answer := l.sequencer.AnswerSummary(g.readMonotonic(), via, summary); answer != nil {
		g.RouteSummaryAnswer(via, answer)
	}
	l.scheduleStep()
	return true
}

func (g *guard) DeliverShardReport(report *protocol.ShardReport) bool {
	l := g.control.leadership
	if l != nil {
		l.sequencer.HandleShardReport(*report)
		l.scheduleStep()
	}
	return l != nil
}

func (g *guard) DeliverGatewayRegistration(registration *protocol.GatewayRegistration) bool {
	l := g.control.leadership
	if l != nil {
		l.sequencer.HandleGatewayRegistration(*registration)
		l.scheduleStep()
	}
	return l != nil
}

func (g *guard) DeliverStopReply(reply *protocol.StopReply) bool {
	host := g.shards[reply.Shard]
	if host == nil || host.leadership == nil {
		return false
	}
	host.inbox.AddStopReply(reply)
	host.wakeLeadership()
	return true
}
