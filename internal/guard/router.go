package guard

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/codec"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/pki"
	"github.com/floorguard/floorguard/internal/protocol"
	"github.com/floorguard/floorguard/internal/transport"
)

// flushesPerGoroutine balances the wake-up of a thread against the delay of the last reply.
const flushesPerGoroutine = 32

// allowedFrames is what each role may send to a guard.
var allowedFrames = map[pki.Role][]protocol.Frame{
	pki.RoleGateway: {protocol.FrameShardRequest, protocol.FramePing, protocol.FrameSubscribe, protocol.FrameUnsubscribe},
	pki.RoleWorker:  {protocol.FrameHeartbeats, protocol.FramePing},
	pki.RoleGuard: {protocol.FrameRaft, protocol.FrameShardRequest, protocol.FrameShardReply, protocol.FrameHeartbeats, protocol.FrameLeases,
		protocol.FramePing, protocol.FrameSubscribe, protocol.FrameShardReport, protocol.FrameStop, protocol.FrameStopReply},
}

// router delivers each incoming frame to the local leader of its group, or relays
// it, once, to the process that leads. A reply returns through the same guard.
type router struct {
	node *Node
	// leaders is in group order. It is replaced, never changed.
	leaders  atomic.Pointer[[]protocol.Leader]
	gateways gatewayTracker

	mutex   sync.RWMutex // serializes changes of leaders, and protects the maps
	clients map[clientKey]*client
	// leaderWatchers are the connections of gateways and guards, which hear of new leaders.
	leaderWatchers map[*transport.Conn]struct{}
}

// client is the connection of a gateway or a worker process.
type client struct {
	*transport.Conn
	pacer flushPacer // of relayed replies
}

type clientKey struct {
	isWorker    bool
	incarnation protocol.Incarnation
}

func newRouter(node *Node) *router {
	r := &router{node: node, clients: map[clientKey]*client{}, leaderWatchers: map[*transport.Conn]struct{}{}}
	r.leaders.Store(new([]protocol.Leader))
	return r
}

func findLeader(leaders []protocol.Leader, group uint32) (int, bool) {
	return slices.BinarySearchFunc(leaders, group, func(leader protocol.Leader, group uint32) int { return int(leader.Group) - int(group) })
}

func (r *router) getLeader(group uint32) protocol.MemberID {
	leaders := *r.leaders.Load()
	if index, found := findLeader(leaders, group); found {
		return leaders[index].Member
	}
	return 0
}

// recordLeaders keeps the leader of each group's highest term, and announces changes.
func (r *router) recordLeaders(reported ...protocol.Leader) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	leaders, changed := *r.leaders.Load(), false
	for _, leader := range reported {
		index, found := findLeader(leaders, leader.Group)
		if leader.Member == 0 || found && leaders[index].Term >= leader.Term {
			continue
		}
		if leaders, changed = slices.Clone(leaders), true; found {
			leaders[index] = leader
		} else {
			leaders = slices.Insert(leaders, index, leader)
		}
	}
	if changed {
		r.leaders.Store(&leaders)
		pong := r.newPong(protocol.Ping{})
		for conn := range r.leaderWatchers {
			conn.Send(protocol.FramePong, pong)
		}
	}
}

func (r *router) newPong(ping protocol.Ping) *protocol.Pong {
	node := r.node
	return &protocol.Pong{Member: node.self, Sent: ping.Sent, Time: node.Now(), Wall: node.time.getWall(),
		CatalogTime: node.Catalog().Time, Leaders: *r.leaders.Load()}
}

func (r *router) serveConn(conn *transport.Conn) {
	key, isPeer := clientKey{conn.Peer.Role == pki.RoleWorker, conn.PeerIncarnation}, conn.Peer.Role == pki.RoleGuard
	r.mutex.Lock()
	if !isPeer {
		r.clients[key] = &client{Conn: conn}
	}
	if !key.isWorker {
		r.leaderWatchers[conn] = struct{}{}
	}
	r.mutex.Unlock()
	defer func() {
		r.node.control.unsubscribe(conn)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.leaderWatchers, conn)
		if current := r.clients[key]; current != nil && current.Conn == conn {
			delete(r.clients, key)
		}
	}()

	via, allowed := r.node.self, allowedFrames[conn.Peer.Role]
	if isPeer {
		via = protocol.MemberID(conn.PeerIncarnation)
	}
	handle := func(frame protocol.Frame, payload []byte) (err error) {
		if !slices.Contains(allowed, frame) {
			err = fmt.Errorf("a %s may not send frame type %d", conn.Peer.Role, frame)
		} else if isOpen := frame == protocol.FramePing || frame == protocol.FrameSubscribe; isOpen || !isPeer || r.isMember(via, conn.Peer.Name) {
			err = r.handleFrame(conn, via, frame, payload)
		}
		if err != nil {
			r.node.config.Logger.Warn("closing a connection", "peer", conn.Peer.Name, "frame", frame, "error", err)
		}
		return err
	}
	if conn.Peer.Role == pki.RoleGateway {
		record := r.gateways.addConnection(time.Now(), conn.Peer.Name)
		defer r.gateways.removeConnection(record)
		// handle logs its own errors; any other is the end of the connection.
		_ = conn.Serve(func(frame protocol.Frame, payload []byte) error {
			if frame == protocol.FramePing {
				record.recordPing(time.Now())
			}
			return handle(frame, payload)
		})
		return
	}
	for {
		if frame, payload, err := conn.Read(); err != nil || handle(frame, payload) != nil {
			return
		}
	}
}

func (r *router) isMember(id protocol.MemberID, name string) bool {
	peer := r.node.peers.get(id)
	return peer != nil && peer.member.Name == name
}

// handleFrame handles a frame that entered the cluster at the guard via.
func (r *router) handleFrame(conn *transport.Conn, via protocol.MemberID, frame protocol.Frame, payload []byte) error {
	node := r.node
	switch frame {
	case protocol.FrameRaft:
		return handleMessage(payload, func(message *raftFrame) {
			if group := node.GetGroup(message.group); group != nil {
				group.Receive(via, message.message)
			}
		})
	case protocol.FrameShardRequest:
		return r.routeShardRequest(via, payload)
	case protocol.FrameShardReply:
		header, err := decodeSessionHeader(payload)
		if gateway := r.getClient(clientKey{incarnation: header.Gateway}); gateway != nil {
			gateway.Enqueue(frame, transport.Raw(payload))
			gateway.pacer.scheduleFlush(gateway.Conn, RequestFlushInterval)
		}
		return err
	case protocol.FramePing:
		return handleMessage(payload, func(ping *protocol.Ping) {
			conn.Enqueue(protocol.FramePong, r.newPong(*ping))
			conn.Flush()
		})
	case protocol.FrameSubscribe:
		return handleMessage(payload, func(request *protocol.Subscribe) { node.control.subscribe(conn, request.Version) })
	case protocol.FrameUnsubscribe:
		node.control.unsubscribe(conn)
	case protocol.FrameHeartbeats:
		return handleMessage(payload, func(heartbeats *protocol.Heartbeats) {
			if !node.control.handleHeartbeats(via, heartbeats) && via == node.self {
				node.peers.relayBatched(r.getLeader(protocol.ControlGroup), frame, transport.Raw(payload))
			}
		})
	case protocol.FrameLeases:
		return handleMessage(payload, func(leases *protocol.Leases) { r.sendLeases(node.self, leases) })
	case protocol.FrameShardReport:
		return handleMessage(payload, func(report *protocol.ShardReport) { node.control.handleShardReport(report) })
	case protocol.FrameStop:
		return handleMessage(payload, node.workers.sendStop)
	case protocol.FrameStopReply:
		return handleMessage(payload, func(reply *protocol.StopReply) { r.deliverStopReply(reply) })
	default:
	}
	return nil
}

func handleMessage[T any, P interface {
	*T
	codec.Codable
}](payload []byte, handle func(P)) error {
	message := P(new(T))
	err := codec.Decode(payload, message)
	if err == nil {
		handle(message)
	}
	return err
}

func decodeSessionHeader(payload []byte) (header protocol.SessionHeader, err error) {
	decoder := codec.NewDecoder(payload)
	header.Code(&decoder)
	return header, decoder.Err()
}

func (r *router) routeShardRequest(via protocol.MemberID, payload []byte) error {
	node := r.node
	header, err := decodeSessionHeader(payload)
	if err != nil {
		return err
	}
	leader := r.getLeader(header.Shard.Group())
	if host := node.getShard(header.Shard); host != nil && (leader == node.self || host.leadership.Load() != nil && leader == 0) {
		if isAdded, err := host.inbox.addRequest(via, payload); isAdded || err != nil {
			if via == node.self {
				node.gatewayLoop.RequestRound() // The step starts when the round has read every gateway.
			} else {
				host.inbox.signalInput()
			}
			return err
		}
	} else if via == node.self && node.peers.relay(leader, protocol.FrameShardRequest, transport.Raw(payload)) {
		return nil
	} else if via == node.self {
		return nil // Silence makes the gateway try another guard.
	}
	r.sendReplies([]shard.Reply{shard.NewResetReply(header, via)})
	return nil
}

func (r *router) getClient(key clientKey) *client {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.clients[key]
}

func (r *router) sendReplies(replies []shard.Reply) {
	clients := make([]*client, 0, len(replies))
	for _, reply := range replies {
		if reply.Via != r.node.self {
			r.node.peers.relay(reply.Via, protocol.FrameShardReply, transport.Raw(reply.Payload))
		} else if gateway := r.getClient(clientKey{incarnation: reply.Gateway}); gateway != nil {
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

func (r *router) sendLeases(via protocol.MemberID, leases *protocol.Leases) {
	if via != r.node.self {
		r.node.peers.relayBatched(via, protocol.FrameLeases, leases)
	} else if conn := r.getClient(clientKey{isWorker: true, incarnation: leases.Process}); conn != nil {
		conn.Send(protocol.FrameLeases, leases)
	}
}

func (r *router) sendShardReport(report *protocol.ShardReport) {
	if !r.node.control.handleShardReport(report) {
		r.node.peers.relay(r.getLeader(protocol.ControlGroup), protocol.FrameShardReport, report)
	}
}

// sendStop sends a Stop straight to its worker, and every other retry through a peer.
func (r *router) sendStop(stop *shard.Stop) {
	if stop.Retries%2 == 1 {
		if peers := r.node.peers.listIDs(); len(peers) > 0 &&
			r.node.peers.relay(peers[stop.Retries/2%len(peers)], protocol.FrameStop, &stop.Stop) {
			return
		}
	}
	r.node.workers.sendStop(&stop.Stop)
}

// deliverStopReply reports whether this process leads the reply's shard.
func (r *router) deliverStopReply(reply *protocol.StopReply) bool {
	host := r.node.getShard(reply.Shard)
	if host == nil || host.leadership.Load() == nil {
		return false
	}
	host.inbox.addStopReply(reply)
	return true
}
