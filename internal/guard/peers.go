package guard

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// maxInlineFlushBytes is the largest Raft message that costs less to write than to pass to another thread.
	maxInlineFlushBytes = 48 << 10
	// maxPeerBacklogBytes is the unsent output past which messages to a peer are dropped.
	maxPeerBacklogBytes = 32 << 20
)

type link = routing.PeerLink[*relayConn]

// getWritableConn returns the link's connection if that can take more output, or nil.
func getWritableConn(l *link) *relayConn {
	if conn, isConnected := l.GetConn(); isConnected && conn.GetBacklog() < maxPeerBacklogBytes {
		return conn
	}
	return nil
}

// peer is another guard. Raft has its own link, so relayed traffic cannot delay a heartbeat.
type peer struct {
	member           catalog.Member
	raft, relay      link
	catalogTime      atomic.Int64  // from its last pong
	workRate         atomic.Uint64 // likewise
	stealPercent     atomic.Uint32 // likewise
	decisionCapacity atomic.Uint64 // likewise
	processCapacity  atomic.Uint64 // likewise
	disconnect       context.CancelFunc
}

// peerSet keeps links to the current members.
type peerSet struct {
	node     *Node
	peers    atomic.Pointer[map[protocol.MemberID]*peer] // replaced, never changed
	identity *identity                                   // owned by followMembers
	records  memberRecords
	// amendment is the identity's at the start, or nil.
	amendment *amendment
}

func newPeerSet(node *Node, identity *identity) *peerSet {
	set := &peerSet{node: node, identity: identity, amendment: identity.Amendment}
	set.records.introduced, set.records.completeAt = map[string]string{}, time.Now().Add(introductionTimeout)
	set.peers.Store(&map[protocol.MemberID]*peer{})
	return set
}

func (s *peerSet) get(id protocol.MemberID) *peer { return (*s.peers.Load())[id] }

func (s *peerSet) listIDs() []protocol.MemberID { return slices.Sorted(maps.Keys(*s.peers.Load())) }

func (s *peerSet) findID(name string) protocol.MemberID {
	for id, peer := range *s.peers.Load() {
		if peer.member.Name == name {
			return id
		}
	}
	return 0
}

// getCatalogTime returns the time of a peer's catalog, from its last pong, or 0.
func (s *peerSet) getCatalogTime(id protocol.MemberID) protocol.Time {
	if peer := s.get(id); peer != nil {
		return protocol.Time(peer.catalogTime.Load())
	}
	return 0
}

// getWorkRate returns a peer's speed, from its last pong, or 0.
func (s *peerSet) getWorkRate(id protocol.MemberID) uint64 {
	if peer := s.get(id); peer != nil {
		return peer.workRate.Load()
	}
	return 0
}

// getStealPercent returns that of a peer's last pong, or 0.
func (s *peerSet) getStealPercent(id protocol.MemberID) int {
	if peer := s.get(id); peer != nil {
		return int(peer.stealPercent.Load())
	}
	return 0
}

// connect makes the links match the identity's members.
func (s *peerSet) connect() {
	s.records.setMembers(s.identity.Members)
	previous, next := *s.peers.Load(), map[protocol.MemberID]*peer{}
	for _, member := range s.identity.Members {
		if existing := previous[member.ID]; existing != nil && existing.member.Address == member.Address && !member.Removed {
			next[member.ID] = existing
		} else if member.ID != s.node.self && !member.Removed {
			ctx, cancel := context.WithCancel(s.node.ctx)
			added := &peer{member: member, disconnect: cancel}
			added.relay.MutesAnnouncements = true
			next[member.ID] = added
			for _, link := range []*link{&added.raft, &added.relay} {
				s.node.goroutines.Go(func() {
					s.node.endpoint.Maintain(
						ctx,
						member.Address,
						pki.RoleGuard,
						func(conn *transport.Conn) { s.serveLink(added, link, conn) },
					)
				})
			}
		}
	}
	s.peers.Store(&next)
	for id, existing := range previous {
		if next[id] != existing {
			existing.disconnect()
		}
	}
}

func (s *peerSet) serveLink(to *peer, link *link, conn *transport.Conn) {
	node := s.node
	if conn.PeerIncarnation != protocol.Incarnation(to.member.ID) {
		node.config.Logger.Error(
			"another guard answers at a member's address",
			"member",
			to.member.Name,
			"answered",
			conn.Peer.Name,
		)
		time.Sleep(time.Second)
		return
	}
	link.HandleConnect(node.time.getMonotonic(), &relayConn{Conn: conn})
	if link == &to.raft && to.member.ID < node.self {
		node.goroutines.Go(func() { s.introduceSelf(to) })
	}
	var pong protocol.Pong
	for {
		frame, payload, err := conn.Read()
		if err != nil || frame != protocol.FramePong || codec.Decode(payload, &pong) != nil {
			break
		}
		link.HandlePong(&pong)
		node.cacheSecret.adoptIfOlder(pong.CacheSecret)
		to.catalogTime.Store(int64(pong.CatalogTime))
		to.decisionCapacity.Store(pong.DecisionCapacity)
		to.processCapacity.Store(pong.ProcessCapacity)
		to.workRate.Store(pong.WorkRate)
		to.stealPercent.Store(uint32(pong.StealPercent))
		node.router.RecordLeaders(slices.DeleteFunc(pong.Leaders, func(leader protocol.Leader) bool {
			return !node.GetCatalog().HasGroup(leader.Group, leader.CreationEpoch) // The next pong repeats it.
		})...)
		node.time.observe(&pong, node.router.GetClockSource())
	}
	link.HandleClose()
	if link == &to.raft && node.ctx.Err() == nil {
		for _, number := range node.listGroups() {
			if group := node.GetGroup(number); group != nil {
				group.ReportDisconnect(to.member.ID)
			}
		}
	}
}

// run pings every peer, for the clock, the leaders and dead connections.
func (s *peerSet) run() {
	for round := 0; wait.SleepAligned(s.node.ctx, routing.PingInterval); round++ {
		for _, peer := range *s.peers.Load() {
			routing.PingPeer(&peer.raft, &peer.relay, s.node.time.getMonotonic(), round)
		}
	}
}

// followMembers tracks the member list. While the local catalog is stale it asks
// the peers, because the control leader may be a member that joined meanwhile.
func (s *peerSet) followMembers() {
	node, lastFresh := s.node, time.Now()
	for {
		if !wait.SleepAligned(node.ctx, routing.PingInterval) {
			return
		}
		node.adoptIfConfirmed(s.identity)
		// A higher version does not prove the resumption, because it may be that of a peer's later backup.
		isFresh, pending := node.IsCatalogFresh(), s.identity.Amendment
		current := node.GetCatalog()
		if isFresh {
			lastFresh, pending = time.Now(), nil
		} else if time.Since(lastFresh) > 2*time.Second {
			addresses := append(s.records.listIntroducedAddresses(), node.config.Peers...)
			for _, peer := range *s.peers.Load() {
				addresses = append(addresses, peer.member.Address)
			}
			slices.Sort(addresses)
			current = fetchCatalog(node.ctx, node.endpoint, slices.Compact(addresses))
			lastFresh = time.Now()
		}
		if pending != nil {
			current = pending.amendCatalog(current)
		}
		isChanged := s.identity.Amendment != pending || !slices.Equal(current.Members, s.identity.Members)
		if current.Version > s.identity.CatalogVersion && isChanged {
			s.identity.CatalogVersion, s.identity.Members, s.identity.Amendment = current.Version, current.Members, pending
			s.connect()
			if err := s.identity.save(node.config.DataDirectory); err != nil {
				node.config.Logger.Warn("saving the member list failed", "error", err)
			}
		}
	}
}

// relay sends a frame to a peer. An idle guard does so at once, and a busy one merges the frames of a round.
func (s *peerSet) relay(to protocol.MemberID, frame protocol.Frame, message codec.Codable) bool {
	peer := s.get(to)
	if peer == nil {
		return false
	}
	conn := getWritableConn(&peer.relay)
	if conn == nil {
		return false
	}
	conn.Enqueue(frame, message)
	s.node.router.unflushedPeers.add(conn)
	s.node.gatewayLoop.RequestRound()
	return true
}

// groupNetwork is one group's replication.Network.
type groupNetwork struct {
	peers         *peerSet
	group         uint32
	creationEpoch protocol.ClusterEpoch
}

func (g groupNetwork) Send(to protocol.MemberID, message []byte) {
	if peer := g.peers.get(to); peer != nil {
		raftMessage := &routing.RaftMessage{Group: g.group, CreationEpoch: g.creationEpoch, Data: message}
		g.peers.node.router.RelayRaftMessage(to, raftMessage)
		if conn := getWritableConn(&peer.raft); conn != nil {
			conn.Enqueue(protocol.FrameRaft, raftMessage)
			if len(message) <= maxInlineFlushBytes {
				conn.Flush()
			} else {
				conn.FlushSoon()
			}
		}
	}
}

func (g groupNetwork) OpenStream(ctx context.Context, to protocol.MemberID) (net.Conn, error) {
	if g.group == protocol.ControlGroup {
		return g.peers.node.openControlStream(ctx, to)
	}
	peer := g.peers.get(to)
	if peer == nil {
		return nil, errors.New("unknown member")
	}
	return g.peers.node.endpoint.DialStream(ctx, peer.member.Address, pki.RoleGuard, g.group+1)
}
