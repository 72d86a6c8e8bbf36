package routing

import (
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// allowedFrames is what each role may send to a guard.
var allowedFrames = map[pki.Role][]protocol.Frame{
	pki.RoleGateway: {
		protocol.FrameShardRequest,
		protocol.FrameRedirectRequest,
		protocol.FramePing,
		protocol.FrameSubscribe,
		protocol.FrameUnsubscribe,
		protocol.FrameGatewayRegistration,
	},
	pki.RoleWorker: {protocol.FrameHeartbeats, protocol.FramePing, protocol.FrameStopReply},
	pki.RoleGuard: {
		protocol.FrameRaft,
		protocol.FrameRelayed,
		protocol.FrameShardRequest,
		protocol.FrameShardReply,
		protocol.FrameHeartbeatSummary,
		protocol.FrameSummaryAnswer,
		protocol.FramePing,
		protocol.FrameSubscribe,
		protocol.FrameShardReport,
		protocol.FrameGatewayRegistration,
		protocol.FrameStop,
		protocol.FrameStopReply,
	},
}

// Conn is one end of a framed connection, such as a transport.Conn. No method blocks.
type Conn interface {
	comparable
	// Enqueue buffers a frame, and Flush writes the buffer on the caller's goroutine.
	Enqueue(frame protocol.Frame, message codec.Codable)
	Flush()
	// Send is Enqueue and a Flush on another goroutine.
	Send(frame protocol.Frame, message codec.Codable)
	Close()
}

// ServerProcess is what a Server needs from its guard process.
type ServerProcess interface {
	Process
	// ReadClocks returns the cluster time and the wall clock.
	ReadClocks() (clusterTime, wall protocol.Time)
	// IsMember reports whether the peer with that ID has that certificate name.
	IsMember(id protocol.MemberID, name string) bool
	// DeliverRaftMessage passes a message to the local replica of its group, if there is one.
	DeliverRaftMessage(from protocol.MemberID, message *RaftMessage)
	// DeliverRelayedRaftMessage does so for a message that came through a third guard.
	DeliverRelayedRaftMessage(from protocol.MemberID, message *RaftMessage)
	// ScheduleSummaries arranges a call of Server.SendSummaries, at least SummaryInterval after the previous one.
	ScheduleSummaries()
	// SendLeases sends each answer to its worker process, if that is connected here.
	SendLeases(answers iter.Seq[*protocol.Leases])
	// DiscardRequests empties the input queue of the shard's local replica, if there is one.
	DiscardRequests(id protocol.ShardID)
	// EnqueueRedirectRequest passes request to the shard's local replica, if there is one.
	EnqueueRedirectRequest(request *protocol.RedirectRequest)
}

// RaftMessage is the payload of protocol.FrameRaft.
type RaftMessage struct {
	Group uint32
	// CreationEpoch is the epoch in which Group was added.
	CreationEpoch protocol.ClusterEpoch
	Data          []byte
}

// Code implements codec.Codable.
func (m *RaftMessage) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &m.Group)
	codec.Uint(c, &m.CreationEpoch)
	codec.Bytes(c, &m.Data)
}

// Server handles the connections that a guard process accepts. It is safe for concurrent use.
type Server[C Conn] struct {
	Router
	// Catalog is the local control replica's state, with its subscribers.
	Catalog CatalogFeed[C]

	// WorkRate is the protocol.Pong.WorkRate of this process.
	WorkRate atomic.Uint64
	// StealPercent is its protocol.Pong.StealPercent.
	StealPercent atomic.Uint32
	// DecisionCapacity and ProcessCapacity are those of its protocol.Pong.
	DecisionCapacity, ProcessCapacity atomic.Uint64
	// CacheSecret, unless nil, goes to guards and workers.
	CacheSecret atomic.Pointer[protocol.DatedCacheSecret]

	process    ServerProcess
	leaders    atomic.Pointer[Leaders]
	heartbeats heartbeatQueue
	stall      stallReporter

	mutex   sync.RWMutex // serializes changes of leaders, and protects the fields below
	clients map[clientKey]*client[C]
	// leaderWatchers are the connections of gateways and guards, which are notified of new leaders.
	leaderWatchers []*Connection[C]
}

// Connection is an accepted connection.
type Connection[C Conn] struct {
	conn C
	peer pki.Identity
	// via is the guard at which the connection's frames entered the cluster.
	via    protocol.MemberID
	client *client[C] // nil if the peer is a guard
	// isMuted is the protocol.Ping.MutesAnnouncements of the last Ping.
	isMuted atomic.Bool
	// announcedMembers and announcedShards are the lists behind the last protocol.GuardList.
	announcedMembers []catalog.Member
	announcedShards  []catalog.Shard
}

type clientKey struct {
	role        pki.Role
	incarnation protocol.Incarnation
}

// client is a gateway or worker process. Its dials can overlap, and the two ends can complete them in
// different orders, so the order of acceptance does not show which connection the process keeps.
type client[C Conn] struct {
	key clientKey
	// connections is never empty.
	connections []*Connection[C]
	// replyRoute is an element of connections: the one that delivered the last request, while that is open.
	replyRoute atomic.Pointer[Connection[C]]
}

// NewServer returns the Server of the guard self.
func NewServer[C Conn](self protocol.MemberID, process ServerProcess) *Server[C] {
	s := &Server[C]{Router: Router{Self: self, Process: process}, process: process, clients: map[clientKey]*client[C]{}}
	s.Catalogs = &s.Catalog
	s.leaders.Store(new(Leaders))
	return s
}

// AddConnection takes a connection after its handshake. A guard's incarnation is its member ID.
// RemoveConnection must follow the last HandleFrame.
func (s *Server[C]) AddConnection(conn C, peer pki.Identity, incarnation protocol.Incarnation) *Connection[C] {
	added := &Connection[C]{conn: conn, peer: peer, via: s.Self}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if peer.Role != pki.RoleWorker {
		s.leaderWatchers = append(s.leaderWatchers, added)
	}
	if peer.Role == pki.RoleGuard {
		added.via = protocol.MemberID(incarnation)
		return added
	}
	key := clientKey{peer.Role, incarnation}
	if s.clients[key] == nil {
		s.clients[key] = &client[C]{key: key}
		s.clients[key].replyRoute.Store(added)
	}
	added.client = s.clients[key]
	added.client.connections = append(added.client.connections, added)
	return added
}

// RemoveConnection takes the end of a connection.
func (s *Server[C]) RemoveConnection(removed *Connection[C]) {
	s.Catalog.Unsubscribe(removed.conn)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if removed.peer.Role != pki.RoleWorker {
		s.leaderWatchers = removeElement(s.leaderWatchers, removed)
	}
	owner := removed.client
	if owner == nil {
		return
	}
	owner.connections = removeElement(owner.connections, removed)
	if len(owner.connections) == 0 {
		delete(s.clients, owner.key)
		return
	}
	owner.replyRoute.CompareAndSwap(removed, owner.connections[len(owner.connections)-1])
}

func removeElement[T comparable](elements []T, removed T) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element == removed })
}

// GetReplyRoute returns the connection for replies to a gateway or worker process, if that has any.
func (s *Server[C]) GetReplyRoute(role pki.Role, incarnation protocol.Incarnation) (conn C, isConnected bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if found := s.clients[clientKey{role, incarnation}]; found != nil {
		return found.replyRoute.Load().conn, true
	}
	return conn, false
}

func (s *Server[C]) getCacheSecret() (secret protocol.DatedCacheSecret) {
	if current := s.CacheSecret.Load(); current != nil {
		return *current
	}
	return secret
}

// HandleFrame handles a connection's next frame. After an error the caller closes the connection.
func (s *Server[C]) HandleFrame(from *Connection[C], frame protocol.Frame, payload []byte) error {
	if !slices.Contains(allowedFrames[from.peer.Role], frame) {
		return fmt.Errorf("a %s may not send frame type %d", from.peer.Role, frame)
	}
	// A guard that is not yet a member may ping, and read the catalog.
	switch {
	case frame == protocol.FramePing:
		return HandleMessage(payload, func(ping *protocol.Ping) {
			from.isMuted.Store(ping.MutesAnnouncements)
			pong := s.newPong(ping.Sent)
			if from.peer.Role == pki.RoleGuard && !ping.MutesAnnouncements {
				pong.SilentPeers = s.listSilentPeers()
				pong.Routes = s.listRoutes(pong.SilentPeers)
				pong.CacheSecret, pong.HasGateway = s.getCacheSecret(), s.hasGateway()
			}
			pong.ShouldWorkerStay = from.peer.Role == pki.RoleWorker && s.adviseWorker(from.client.key.incarnation, ping)
			from.conn.Enqueue(protocol.FramePong, pong)
			from.conn.Flush()
		})
	case frame == protocol.FrameSubscribe:
		return HandleMessage(payload, func(request *protocol.Subscribe) { s.Catalog.Subscribe(from.conn, request.Version) })
	case frame == protocol.FrameUnsubscribe:
		s.Catalog.Unsubscribe(from.conn)
		return nil
	case frame == protocol.FrameRedirectRequest:
		from.client.replyRoute.Store(from)
		return HandleMessage(payload, s.process.EnqueueRedirectRequest)
	case from.client != nil:
		if from.client.replyRoute.Load() != from {
			from.client.replyRoute.Store(from)
		}
		if frame == protocol.FrameHeartbeats {
			s.announceGuards(from)
			return s.handleHeartbeats(payload)
		}
	case !s.process.IsMember(from.via, from.peer.Name):
		return nil
	case frame == protocol.FrameRaft:
		return HandleMessage(payload, func(message *RaftMessage) { s.process.DeliverRaftMessage(from.via, message) })
	case frame == protocol.FrameSummaryAnswer:
		return HandleMessage(payload, s.answerHeartbeats)
	case frame == protocol.FrameRelayed:
		return s.handleRelayedFrame(from, payload)
	}
	return s.RouteFrame(from.via, frame, payload)
}

func (s *Server[C]) newPong(sent time.Duration) *protocol.Pong {
	clusterTime, wall := s.process.ReadClocks()
	return &protocol.Pong{
		Member:           s.Self,
		Sent:             sent,
		Time:             clusterTime,
		Wall:             wall,
		CatalogTime:      s.Catalog.Get().Time,
		WorkRate:         s.WorkRate.Load(),
		StealPercent:     uint8(s.StealPercent.Load()),
		DecisionCapacity: s.DecisionCapacity.Load(),
		ProcessCapacity:  s.ProcessCapacity.Load(),
		Leaders:          *s.leaders.Load(),
	}
}

// GetLeader implements that method of Process.
func (s *Server[C]) GetLeader(group uint32) protocol.MemberID {
	return s.leaders.Load().GetLeader(group)
}

// RecordLeaders keeps the leader of each group's highest term, and announces changes.
func (s *Server[C]) RecordLeaders(reported ...protocol.Leader) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	leaders, changedGroups := s.leaders.Load().Merge(reported...)
	if len(changedGroups) == 0 {
		return
	}
	hasShardChanged := false
	for _, group := range changedGroups {
		if group != protocol.ControlGroup {
			hasShardChanged = true
			s.process.DiscardRequests(protocol.ShardID(group - 1))
		}
	}
	published := leaders // Only this copy escapes, so a call without a change does not allocate.
	s.leaders.Store(&published)
	pong := s.newPong(0)
	for _, watcher := range s.leaderWatchers {
		// No gateway sends to the control leader.
		if !watcher.isMuted.Load() && (hasShardChanged || watcher.peer.Role == pki.RoleGuard) {
			watcher.conn.Send(protocol.FramePong, pong)
		}
	}
}
