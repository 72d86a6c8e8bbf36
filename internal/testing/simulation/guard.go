package simulation

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/clock"
	guardprocess "github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The timing of package guard, whose goroutines and sockets this file replaces.
const (
	pingInterval       = guardprocess.PingInterval
	maxUnansweredPings = guardprocess.MaxUnansweredPings
	superviseInterval  = guardprocess.SuperviseInterval
	workerLinkTimeout  = guardprocess.WorkerLinkTimeout
)

// guard is a guard process.
type guard struct {
	*process
	self     protocol.MemberID
	clock    clock.GuardClock
	control  *controlHost
	shards   []*shardHost // nil where it hosts no replica
	replicas []*replica   // by group
	leaders  routing.Leaders
	router   routing.Router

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
}

type workerLink struct {
	socket         *socket // nil while dialing
	pending        []*protocol.Stop
	lastReceivedAt time.Duration
}

func (s *simulation) bootGuard(p *process) {
	g := &guard{
		process:     p,
		self:        uint64(p.index + 1),
		shards:      make([]*shardHost, s.ShardCount),
		replicas:    make([]*replica, s.ShardCount+1),
		peers:       make([]peer, s.GuardCount),
		clients:     map[protocol.Incarnation]*socket{},
		workerLinks: map[*machine]*workerLink{},
	}
	g.router = routing.Router{Self: g.self, Process: g}
	s.guards[p.index], p.accept = g, g.acceptSocket
	p.onExit = func() { g.forEachReplica((*replica).crash) }
	g.control = &controlHost{guard: g, catalog: new(catalog.Catalog), appliedAt: -time.Hour}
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
			to.unanswered++
			if to.unanswered > maxUnansweredPings {
				to.socket.close()
			}
			to.socket.send(protocol.FramePing, &protocol.Ping{Sent: g.readMonotonic()})
		}
	}
}

func (g *guard) handlePong(from *peer, pong *protocol.Pong) {
	from.unanswered, from.catalogTime = 0, pong.CatalogTime
	g.recordLeaders(pong.Leaders...)
	g.clock.ObservePong(g.readMonotonic(), g.readWallClock(), pong, g.GetLeader(protocol.ControlGroup))
}

func (g *guard) recordLeaders(reported ...protocol.Leader) {
	if leaders, changedGroups := g.leaders.Merge(reported...); len(changedGroups) > 0 {
		for _, host := range g.shards {
			if host != nil && slices.Contains(changedGroups, host.id.Group()) {
				host.requests = nil
			}
		}
		g.leaders = leaders
		for _, watcher := range g.leaderWatchers {
			if !watcher.mutesAnnouncements && routing.NeedsAnnouncement(watcher.peer.owner.role == roleGuard, changedGroups) {
				g.sendPong(watcher, 0)
			}
		}
	}
}

func (g *guard) sendPong(to *socket, sent time.Duration) {
	to.send(
		protocol.FramePong,
		&protocol.Pong{Member: g.self, Sent: sent, Time: g.readClusterTime(), Wall: g.readWallClock(),
			CatalogTime: g.control.catalog.Time, Leaders: g.leaders},
	)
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
			g.leaderWatchers, g.control.subscribers = removeSocket(
				g.leaderWatchers,
				accepted,
			), removeSocket(
				g.control.subscribers,
				accepted,
			)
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
	case protocol.FramePing:
		ping := decode[protocol.Ping](payload)
		from.mutesAnnouncements = ping.MutesAnnouncements
		g.sendPong(from, ping.Sent)
	case protocol.FrameSubscribe:
		g.control.addSubscriber(from, decode[protocol.Subscribe](payload).Version)
	case protocol.FrameUnsubscribe:
		g.control.subscribers = removeSocket(g.control.subscribers, from)
	default:
		mustSucceed(g.router.RouteFrame(via, frame, payload))
	}
}

// SendStop implements routing.Process.
func (g *guard) SendStop(stop *protocol.Stop) {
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
	link.socket = connected
	if connected == nil {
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
	connected.onFrame = func(_ protocol.Frame, payload []byte) {
		link.lastReceivedAt = g.now
		g.router.RouteStopReply(decode[protocol.StopReply](payload))
	}
	for _, stop := range link.pending {
		connected.send(protocol.FrameStop, stop)
	}
	closeIfIdle()
}

// superviseShards opens the replicas that the catalog names, and applies their handover policy.
func (g *guard) superviseShards() {
	for _, placement := range g.control.catalog.Shards {
		host := g.shards[placement.ID]
		if host == nil && slices.Contains(placement.Replicas, g.self) {
			g.openShard(placement.ID)
		}
		if host == nil || host.leadership == nil {
			continue
		}
		node, now := host.replica.node, g.readMonotonic()
		successor, _ := host.handover.ChooseSuccessor(
			&routing.LeadershipState{
				Self:            g.self,
				Shard:           host.id,
				Epoch:           host.leadership.epoch,
				Commit:          node.GetStatus().Commit,
				Replicas:        node.ListReplicas(now),
				Monotonic:       now,
				Now:             g.readClusterTime(),
				Catalog:         g.control.catalog,
				OpenTicketCount: host.ledger.OpenTicketCount(),
				GetLeader:       g.GetLeader,
				GetCatalogTime:  func(id protocol.MemberID) protocol.Time { return g.peers[id-1].catalogTime },
			},
		)
		if successor != 0 {
			host.replica.transferLeadership(successor)
		}
	}
}

func (r *replica) transferLeadership(to protocol.MemberID) {
	r.step(func(now time.Duration) {
		r.logf("%s transfers group %d to member %d: %v", r.name, r.group, to, r.node.TransferLeadership(now, to))
	})
}
