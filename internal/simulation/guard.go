package simulation

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/catalog"
	"github.com/floorguard/floorguard/internal/clock"
	"github.com/floorguard/floorguard/internal/codec"
	guardprocess "github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/protocol"
	"github.com/floorguard/floorguard/internal/replication/core"
)

// The timing of package guard, whose goroutines and sockets this file replaces.
const (
	pingInterval         = guardprocess.PingInterval
	maxUnansweredPings   = guardprocess.MaxUnansweredPings
	relayFlushInterval   = guardprocess.RelayFlushInterval
	requestFlushInterval = guardprocess.RequestFlushInterval
	superviseInterval    = guardprocess.SuperviseInterval
	catalogFreshness     = guardprocess.CatalogFreshness
	workerLinkTimeout    = guardprocess.WorkerLinkTimeout
	wallSampleLifetime   = time.Second
)

// guard is a guard process.
type guard struct {
	*process
	self     protocol.MemberID
	clock    clock.Clock
	control  *controlHost
	shards   []*shardHost // nil where it hosts no replica
	replicas []*replica   // by group
	leaders  []protocol.Leader

	peers          []peer // by member ID - 1
	clients        map[protocol.Incarnation]*socket
	leaderWatchers []*socket
	workerLinks    map[*machine]*workerLink
}

type peer struct {
	socket      *socket // nil while disconnected
	unanswered  int
	batchPacer  pacer
	catalogTime protocol.Time
	wall        protocol.Time
	wallReadAt  time.Duration
}

type workerLink struct {
	socket         *socket // nil while dialing
	pending        []*protocol.Stop
	lastReceivedAt time.Duration
}

func (s *simulation) bootGuard(p *process) {
	g := &guard{process: p, self: uint64(p.index + 1), shards: make([]*shardHost, s.ShardCount), replicas: make([]*replica, s.ShardCount+1),
		leaders: make([]protocol.Leader, s.ShardCount+1), peers: make([]peer, s.GuardCount),
		clients: map[protocol.Incarnation]*socket{}, workerLinks: map[*machine]*workerLink{}}
	s.guards[p.index], p.accept = g, g.acceptSocket
	p.onExit = func() { g.forEachReplica((*replica).crash) }
	g.control = &controlHost{guard: g, catalog: new(catalog.Catalog)}
	g.control.replica = g.openReplica(protocol.ControlGroup, g.control)
	for index, other := range s.machines[roleGuard] {
		if other != p.machine {
			g.connectPeer(&g.peers[index], other)
		}
	}
	p.repeat(pingInterval, g.pingPeers)
	p.repeat(superviseInterval, g.superviseShards)
}

func (g *guard) readClusterTime() protocol.Time { return g.clock.Now(g.readMonotonic()) }

func (g *guard) forEachReplica(visit func(*replica)) {
	for _, r := range g.replicas {
		if r != nil {
			visit(r)
		}
	}
}

func (g *guard) connectPeer(to *peer, other *machine) {
	g.maintainConnection(other, func(connected *socket) {
		to.socket, to.unanswered = connected, 0
		connected.onFrame = func(_ protocol.Frame, payload []byte) { g.handlePong(to, decode[protocol.Pong](payload)) }
		connected.send(protocol.FramePing, &protocol.Ping{Sent: g.readMonotonic()})
	}, func() {
		to.socket = nil
		g.forEachReplica(func(r *replica) {
			r.step(func(now time.Duration) { r.node.ReportDisconnect(now, uint64(other.index+1)) })
		})
	})
}

func (g *guard) pingPeers() {
	for index := range g.peers {
		if to := &g.peers[index]; to.socket != nil {
			if to.unanswered++; to.unanswered > maxUnansweredPings {
				to.socket.close()
			}
			to.socket.send(protocol.FramePing, &protocol.Ping{Sent: g.readMonotonic()})
		}
	}
}

func (g *guard) handlePong(from *peer, pong *protocol.Pong) {
	from.unanswered, from.catalogTime = 0, pong.CatalogTime
	for _, leader := range pong.Leaders {
		g.recordLeader(leader)
	}
	if now := g.readMonotonic(); pong.Sent != 0 {
		if pong.Member == g.leaders[protocol.ControlGroup].Member || g.clock.Now(now) == 0 {
			g.clock.Observe(pong.Sent, now, pong.Time)
		}
		from.wall, from.wallReadAt = pong.Wall, (pong.Sent+now)/2
	}
}

func (g *guard) recordLeader(leader protocol.Leader) {
	if leader.Member != 0 && leader.Term > g.leaders[leader.Group].Term {
		g.leaders[leader.Group] = leader
		for _, watcher := range g.leaderWatchers {
			g.sendPong(watcher, 0)
		}
	}
}

func (g *guard) sendPong(to *socket, sent time.Duration) {
	to.send(protocol.FramePong, &protocol.Pong{Member: g.self, Sent: sent, Time: g.readClusterTime(), Wall: g.readWallClock(),
		CatalogTime: g.control.catalog.Time, Leaders: g.leaders})
}

// relay reports whether there is a connection to the member.
func (g *guard) relay(to protocol.MemberID, frame protocol.Frame, payload []byte) bool {
	if to == 0 || g.peers[to-1].socket == nil {
		return false
	}
	switch target := &g.peers[to-1]; frame {
	case protocol.FrameRaft:
		target.socket.sendPayload(frame, payload)
	case protocol.FrameHeartbeats, protocol.FrameLeases, protocol.FrameStopReply:
		target.batchPacer.send(target.socket, relayFlushInterval, frame, payload)
	default:
		target.socket.pacer.send(target.socket, requestFlushInterval, frame, payload)
	}
	return true
}

func (g *guard) acceptSocket(accepted *socket) {
	via, remote := g.self, accepted.peer.owner
	if remote.role == roleGuard {
		via = uint64(remote.index + 1)
	} else {
		g.clients[remote.incarnation] = accepted
	}
	if remote.role != roleWorker {
		g.leaderWatchers = append(g.leaderWatchers, accepted)
		accepted.onClose = func() {
			g.leaderWatchers, g.control.subscribers = removeSocket(g.leaderWatchers, accepted), removeSocket(g.control.subscribers, accepted)
		}
	}
	accepted.onFrame = func(frame protocol.Frame, payload []byte) { g.handleFrame(accepted, via, frame, payload) }
}

func removeSocket(sockets []*socket, removed *socket) []*socket {
	return slices.DeleteFunc(sockets, func(other *socket) bool { return other == removed })
}

// handleFrame handles a frame that entered the cluster at the guard via.
func (g *guard) handleFrame(from *socket, via protocol.MemberID, frame protocol.Frame, payload []byte) {
	switch frame {
	case protocol.FrameRaft:
		if r := g.replicas[payload[0]]; r != nil {
			r.step(func(now time.Duration) { mustSucceed(r.node.Receive(now, via, payload[1:])) })
		}
	case protocol.FrameShardRequest:
		g.routeShardRequest(via, payload)
	case protocol.FrameShardReply:
		if client := g.clients[decodeSessionHeader(payload).Gateway]; client != nil {
			client.pacer.send(client, requestFlushInterval, frame, payload)
		}
	case protocol.FramePing:
		g.sendPong(from, decode[protocol.Ping](payload).Sent)
	case protocol.FrameSubscribe:
		g.control.addSubscriber(from, decode[protocol.Subscribe](payload).Version)
	case protocol.FrameUnsubscribe:
		g.control.subscribers = removeSocket(g.control.subscribers, from)
	case protocol.FrameHeartbeats:
		if leadership := g.control.leadership; leadership != nil {
			leadership.handleHeartbeats(via, decode[protocol.Heartbeats](payload))
		} else if via == g.self {
			g.relay(g.leaders[protocol.ControlGroup].Member, frame, payload)
		}
	case protocol.FrameLeases:
		g.sendToClient(g.self, decode[protocol.Leases](payload).Process, frame, payload)
	case protocol.FrameShardReport:
		g.control.handleShardReport(decode[protocol.ShardReport](payload))
	case protocol.FrameStop:
		g.sendStopToWorker(decode[protocol.Stop](payload))
	case protocol.FrameStopReply:
		g.deliverStopReply(decode[protocol.StopReply](payload))
	}
}

func decodeSessionHeader(payload []byte) (header protocol.SessionHeader) {
	decoder := codec.NewDecoder(payload)
	header.Code(&decoder)
	return header
}

func (g *guard) routeShardRequest(via protocol.MemberID, payload []byte) {
	header := decodeSessionHeader(payload)
	switch host, leader := g.shards[header.Shard], g.leaders[header.Shard.Group()].Member; {
	case host != nil && (leader == g.self || host.leadership != nil && leader == 0):
		host.requests = append(host.requests, &shard.Request{ShardRequest: *decode[protocol.ShardRequest](payload), Via: via})
		host.wakeLeadership()
	case via == g.self:
		g.relay(leader, protocol.FrameShardRequest, payload)
	default:
		g.sendToClient(via, header.Gateway, protocol.FrameShardReply, shard.NewResetReply(header, via).Payload)
	}
}

func (g *guard) sendToClient(via protocol.MemberID, client protocol.Incarnation, frame protocol.Frame, payload []byte) {
	switch {
	case via != g.self:
		g.relay(via, frame, payload)
	case g.clients[client] != nil:
		g.clients[client].pacer.flush(g.clients[client])
		g.clients[client].sendPayload(frame, payload)
	}
}

// routeStop sends a Stop straight to its worker, and every other retry through a peer.
func (g *guard) routeStop(stop *shard.Stop) {
	if stop.Retries%2 == 1 && g.GuardCount > 1 {
		via := uint64(stop.Retries/2%(g.GuardCount-1) + 1)
		if via >= g.self {
			via++
		}
		if g.relay(via, protocol.FrameStop, codec.Append(nil, &stop.Stop)) {
			return
		}
	}
	g.sendStopToWorker(&stop.Stop)
}

func (g *guard) sendStopToWorker(stop *protocol.Stop) {
	worker := g.control.catalog.GetWorker(stop.Worker)
	if worker == nil {
		return
	}
	target := g.machinesByName[worker.Address]
	link := g.workerLinks[target]
	if link == nil {
		link = &workerLink{lastReceivedAt: g.now}
		g.workerLinks[target] = link
		g.dial(target, func(connected *socket) { g.serveWorkerLink(target, link, connected) })
	}
	if link.socket == nil {
		link.pending = append(link.pending, stop)
	} else {
		link.socket.send(protocol.FrameStop, stop)
	}
}

func (g *guard) serveWorkerLink(target *machine, link *workerLink, connected *socket) {
	if link.socket = connected; connected == nil {
		delete(g.workerLinks, target)
		return
	}
	var closeIfIdle func()
	closeIfIdle = func() {
		if remaining := link.lastReceivedAt + workerLinkTimeout - g.now; remaining > 0 {
			g.schedule(remaining, closeIfIdle)
		} else {
			connected.close()
		}
	}
	connected.onClose = func() { delete(g.workerLinks, target) }
	connected.onFrame = func(frame protocol.Frame, payload []byte) {
		link.lastReceivedAt = g.now
		if reply := decode[protocol.StopReply](payload); !g.deliverStopReply(reply) {
			g.relay(g.leaders[reply.Shard.Group()].Member, frame, payload)
		}
	}
	for _, stop := range link.pending {
		connected.send(protocol.FrameStop, stop)
	}
	closeIfIdle()
}

// deliverStopReply reports whether this process leads the reply's shard.
func (g *guard) deliverStopReply(reply *protocol.StopReply) bool {
	host := g.shards[reply.Shard]
	if host == nil || host.leadership == nil {
		return false
	}
	host.stopReplies = append(host.stopReplies, reply)
	host.wakeLeadership()
	return true
}

// superviseShards opens the replicas that the catalog names, and hands a shard
// over when its leader has lost contact with the control leader.
func (g *guard) superviseShards() {
	now, current := g.readClusterTime(), g.control.catalog
	isFresh := now != 0 && now.Sub(current.Time) < catalogFreshness
	for _, placement := range current.Shards {
		host := g.shards[placement.ID]
		if host == nil && slices.Contains(placement.Replicas, g.self) {
			g.openShard(placement.ID)
		}
		if host == nil || host.leadership == nil || isFresh || host.lastHandover != 0 && g.now-host.lastHandover <= time.Second {
			continue
		}
		for _, other := range host.replica.node.ListReplicas(g.readMonotonic()) {
			if catalogTime := g.peers[other.ID-1].catalogTime; other.State == core.StateVoter &&
				catalogTime.Sub(current.Time) > catalogFreshness/2 && now.Sub(catalogTime) < catalogFreshness {
				host.lastHandover = g.now
				host.replica.transferLeadership(other.ID)
				break
			}
		}
	}
}

func (r *replica) transferLeadership(to protocol.MemberID) {
	r.step(func(now time.Duration) {
		r.logf("%s transfers group %d to member %d: %v", r.name, r.group, to, r.node.TransferLeadership(now, to))
	})
}
