package guard

import (
	"iter"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

// The methods in this file implement routing.ServerProcess.

// flushesPerGoroutine balances the wake-up of a thread against the delay of the last reply.
const flushesPerGoroutine = 32

func (r *router) ReadClocks() (clusterTime, wall protocol.Time) {
	return r.node.Now(), r.node.time.getWall()
}

func (r *router) IsMember(id protocol.MemberID, name string) bool {
	peer := r.node.peers.get(id)
	return peer != nil && peer.member.Name == name
}

// findDestination returns the local replica of the message's group, or nil.
func (r *router) findDestination(message *routing.RaftMessage) *replication.Group {
	if !r.node.GetCatalog().HasGroup(message.Group, message.CreationEpoch) {
		return nil
	}
	return r.node.GetGroup(message.Group)
}

func (r *router) DeliverRaftMessage(from protocol.MemberID, message *routing.RaftMessage) {
	if group := r.findDestination(message); group != nil {
		group.Receive(from, message.Data)
	}
}

func (r *router) DeliverRelayedRaftMessage(from protocol.MemberID, message *routing.RaftMessage) {
	if group := r.findDestination(message); group != nil {
		group.ReceiveRelayed(from, message.Data)
	}
}

func (r *router) GetLinkStatus(id protocol.MemberID) routing.LinkStatus {
	if peer := r.node.peers.get(id); peer != nil {
		return peer.raft.GetStatus()
	}
	return routing.LinkStatus{}
}

func (r *router) DiscardRequests(id protocol.ShardID) {
	if host := r.node.getShard(id); host != nil {
		host.inbox.DiscardRequests()
	}
}

func (r *router) ListPeers() []protocol.MemberID { return r.node.peers.listIDs() }

func (r *router) GetShardRole(id protocol.ShardID) (isHosted, isLeading bool) {
	host := r.node.getShard(id)
	return host != nil, host != nil && host.leadership.Load() != nil
}

func (r *router) RelayFrame(to protocol.MemberID, frame protocol.Frame, message codec.Codable) bool {
	return r.node.peers.relay(to, frame, message)
}

func (r *router) FlushRelays() {
	conns := r.unflushedPeers.take()
	if len(conns) > 0 {
		go flushRelayConns(r.node.time.getMonotonic(), conns)
	}
}

func (r *router) SendReplies(replies []shard.Reply) {
	clients := make([]*acceptedConn, 0, len(replies))
	for _, reply := range replies {
		if gateway, isConnected := r.GetReplyRoute(pki.RoleGateway, reply.Gateway); isConnected {
			gateway.Enqueue(protocol.FrameShardReply, transport.Raw(reply.Payload))
			clients = append(clients, gateway)
		}
	}
	for group := range slices.Chunk(clients, flushesPerGoroutine) {
		go func() {
			for _, gateway := range group {
				gateway.Flush()
			}
		}()
	}
}

func (r *router) ForwardReply(incarnation protocol.Incarnation, payload []byte) {
	if gateway, isConnected := r.GetReplyRoute(pki.RoleGateway, incarnation); isConnected {
		gateway.Enqueue(protocol.FrameShardReply, transport.Raw(payload))
		// A gateway that had no reply in the last round is unlikely to get a second one in this round.
		if !gateway.flushIfIdle(
			r.node.time.getMonotonic(),
			2*r.node.config.CoalesceInterval,
		) {
			r.unflushedGateways.add(&gateway.relayConn)
			r.node.gatewayLoop.RequestRound()
		}
	}
}

func (r *router) SendStop(stop *protocol.Stop) { r.node.workers.sendStop(stop) }

func (r *router) EnqueueRequest(id protocol.ShardID, via protocol.MemberID, payload []byte) (bool, error) {
	host := r.node.getShard(id)
	if host == nil { // The replica has closed since GetShardRole.
		return false, nil
	}
	isAdded, err := host.inbox.AddRequest(time.Now(), via, payload)
	if via == r.Self {
		r.node.gatewayLoop.RequestRound() // The step starts when the round has read every gateway.
	} else {
		host.inbox.SignalInput()
	}
	return isAdded, err
}

func (r *router) ScheduleSummaries() {
	r.summaryPacer.scheduleFlush(routing.SummaryInterval, func() { r.SendSummaries(r.node.time.getMonotonic()) })
}

func (r *router) SendLeases(answers iter.Seq[*protocol.Leases]) {
	var conns []*relayConn
	for leases := range answers {
		if worker, isConnected := r.GetReplyRoute(pki.RoleWorker, leases.Process); isConnected && !worker.HasEpochEnded() {
			worker.Enqueue(protocol.FrameLeases, leases)
			conns = append(conns, &worker.relayConn)
		}
	}
	go func() { // One goroutine leaves the other cores to requests.
		for _, conn := range conns {
			conn.Flush()
		}
	}()
}

func (r *router) DeliverSummary(via protocol.MemberID, summary *protocol.HeartbeatSummary) bool {
	return r.node.control.handleSummary(via, summary)
}

func (r *router) DeliverShardReport(report *protocol.ShardReport) bool {
	return r.node.control.handleShardReport(report)
}

func (r *router) DeliverGatewayRegistration(registration *protocol.GatewayRegistration) bool {
	l := r.node.control.leadership.Load()
	if l != nil {
		l.update(func() { l.sequencer.HandleGatewayRegistration(*registration) })
	}
	return l != nil
}

func (r *router) DeliverStopReply(reply *protocol.StopReply) bool {
	host := r.node.getShard(reply.Shard)
	if host == nil || host.leadership.Load() == nil {
		return false
	}
	host.inbox.AddStopReply(reply)
	r.node.gatewayLoop.RequestRound()
	return true
}
