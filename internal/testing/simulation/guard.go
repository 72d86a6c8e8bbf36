package simulation

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/clock"
	guardprocess "github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// guard is a guard process.
type guard struct {
	*process
	clock    clock.GuardClock
	control  *controlHost
	shards   []*shardHost // nil where it hosts no replica
	replicas []*replica   // by group
	*routing.Server[*socket]

	peers       []peer // by member ID - 1
	workerLinks routing.WorkerLinks[*socket]
	// lastAccepted has each process's last accepted connection, for ReplyOnLastAccepted.
	lastAccepted map[protocol.Incarnation]*socket
	summarizedAt time.Duration
}

type peer struct {
	raft, relay routing.PeerLink[*socket]
	catalogTime protocol.Time
}

func (s *simulation) bootGuard(p *process) {
	g := &guard{
		process:      p,
		shards:       make([]*shardHost, s.ShardCount),
		replicas:     make([]*replica, s.ShardCount+1),
		peers:        make([]peer, s.GuardCount),
		lastAccepted: map[protocol.Incarnation]*socket{},
	}
	g.Server = routing.NewServer[*socket](uint64(p.index+1), g)
	s.guards[p.index] = g
	p.incarnation = protocol.Incarnation(g.Self)
	p.accept = g.acceptSocket
	p.onExit = func() { g.forEachReplica((*replica).crash) }
	g.control = &controlHost{guard: g, appliedAt: -time.Hour}
	g.control.replica = g.openReplica(protocol.ControlGroup, g.control)
	for index, other := range s.machines[roleGuard] {
		if to := &g.peers[index]; other != p.machine {
			to.relay.MutesAnnouncements = true
			g.connectPeer(to, &to.raft, other)
			g.connectPeer(to, &to.relay, other)
		}
	}
	p.repeat(routing.PingInterval, g.pingPeers)
	p.repeat(guardprocess.SuperviseInterval, g.superviseShards)
}

func (g *guard) readClusterTime() protocol.Time { return g.clock.Now(g.readMonotonic()) }

func (g *guard) forEachReplica(visit func(*replica)) {
	for _, r := range g.replicas {
		if r != nil {
			visit(r)
		}
	}
}

func (g *guard) connectPeer(to *peer, link *routing.PeerLink[*socket], other *machine) {
	g.maintainConnection(other, func(connected *socket) {
		connected.onFrame = func(_ protocol.Frame, payload []byte) {
			pong := decode[protocol.Pong](payload)
			link.HandlePong(pong)
			to.catalogTime = pong.CatalogTime
			g.RecordLeaders(pong.Leaders...)
			g.clock.ObservePong(g.readMonotonic(), g.readWallClock(), pong, g.GetClockSource())
		}
		link.HandleConnect(g.readMonotonic(), connected)
	}, func() {
		link.HandleClose()
		if link == &to.raft {
			g.forEachReplica(func(r *replica) {
				r.step(func(now time.Duration) { r.node.ReportDisconnect(now, uint64(other.index+1)) })
			})
		}
	})
}

func (g *guard) pingPeers() {
	for index := range g.peers {
		now := g.readMonotonic()
		routing.PingPeer(&g.peers[index].raft, &g.peers[index].relay, now, int(now/routing.PingInterval))
	}
}

func (g *guard) acceptSocket(accepted *socket) {
	remote := accepted.peer.owner
	role := [...]pki.Role{roleGuard: pki.RoleGuard, roleGateway: pki.RoleGateway, roleWorker: pki.RoleWorker}[remote.role]
	connection := g.AddConnection(accepted, pki.Identity{Role: role, Name: remote.name}, remote.incarnation)
	g.lastAccepted[remote.incarnation] = accepted
	accepted.onClose = func() { g.RemoveConnection(connection) }
	accepted.onFrame = func(frame protocol.Frame, payload []byte) {
		if frame == protocol.FrameSubscribe && g.drawPercent(20) { // A run is too short to exceed the history.
			g.Catalog.DiscardHistory()
		}
		mustSucceed(g.HandleFrame(connection, frame, payload))
	}
}

// SendStop implements routing.Process.
func (g *guard) SendStop(stop *protocol.Stop) {
	worker := g.Catalog.Get().GetWorker(stop.Worker)
	if worker == nil {
		return
	}
	link := g.workerLinks.SendStop(g.readMonotonic(), worker.Address, stop)
	if link == nil {
		return
	}
	g.dial(g.machinesByName[link.Address], routing.WorkerLinkTimeout, func(connected *socket) {
		if connected == nil {
			g.workerLinks.HandleDialFailure(g.readMonotonic(), link)
			return
		}
		connected.onClose = func() { g.workerLinks.HandleClose(link) }
		connected.onFrame = func(_ protocol.Frame, payload []byte) {
			g.RouteStopReply(decode[protocol.StopReply](payload))
			g.workerLinks.HandleReply(g.readMonotonic(), link)
		}
		g.workerLinks.HandleConnect(link, connected)
	})
}

// superviseShards opens the replicas that the catalog names, and applies their handover policy.
func (g *guard) superviseShards() {
	g.workerLinks.CloseExpired(g.readMonotonic())
	for _, placement := range g.Catalog.Get().Shards {
		host := g.shards[placement.ID]
		if host == nil && slices.Contains(placement.Replicas, g.Self) {
			g.openShard(placement.ID)
		}
		if host == nil || host.leadership == nil {
			continue
		}
		node, now := host.replica.node, g.readMonotonic()
		node.IsIdle = host.state.SampleIdleness(now)
		successor, _ := host.handover.ChooseSuccessor(
			&routing.LeadershipState{
				Self:            g.Self,
				Shard:           host.id,
				Tenure:          host.leadership.tenure,
				Commit:          node.GetStatus().Commit,
				Replicas:        node.ListReplicas(now),
				Monotonic:       now,
				Now:             g.readClusterTime(),
				Catalog:         g.Catalog.Get(),
				OpenTicketCount: host.state.GetOpenTicketCount(),
				GetStealPercent: func(protocol.MemberID) int { return 0 },
				GetWorkRate:     func(protocol.MemberID) uint64 { return 0 }, // Virtual processors are equally fast.
				GetLeader:       g.GetLeader,
				HasControlLink:  g.HasControlLink,
				GetCatalogTime:  func(id protocol.MemberID) protocol.Time { return g.peers[id-1].catalogTime },

				IsAwaitingGateways: host.leadership.IsAwaitingGateways.Load(),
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
