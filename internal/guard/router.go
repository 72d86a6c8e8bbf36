package guard

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

// allowedFrames is what each role may send to a guard.
var allowedFrames = map[pki.Role][]protocol.Frame{
	pki.RoleGateway: {protocol.FrameShardRequest, protocol.FramePing, protocol.FrameSubscribe, protocol.FrameUnsubscribe},
	pki.RoleWorker:  {protocol.FrameHeartbeats, protocol.FramePing},
	pki.RoleGuard: {
		protocol.FrameRaft,
		protocol.FrameShardRequest,
		protocol.FrameShardReply,
		protocol.FrameHeartbeats,
		protocol.FrameLeases,
		protocol.FramePing,
		protocol.FrameSubscribe,
		protocol.FrameShardReport,
		protocol.FrameStop,
		protocol.FrameStopReply,
	},
}

// router serves the incoming connections, and is the routing.Process of its Router.
type router struct {
	routing.Router
	node     *Node
	leaders  atomic.Pointer[routing.Leaders]
	gateways gatewayTracker

	mutex   sync.RWMutex // serializes changes of leaders, and protects the maps
	clients map[clientKey]*client
	// leaderWatchers are the connections of gateways and guards, which are notified of new leaders.
	// A value is the protocol.Ping.MutesAnnouncements of the connection's last Ping.
	leaderWatchers map[*transport.Conn]*atomic.Bool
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
	r := &router{node: node, clients: map[clientKey]*client{}, leaderWatchers: map[*transport.Conn]*atomic.Bool{}}
	r.Router = routing.Router{Self: node.self, Process: r}
	r.leaders.Store(new(routing.Leaders))
	return r
}

// recordLeaders keeps the leader of each group's highest term, and announces changes.
func (r *router) recordLeaders(reported ...protocol.Leader) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if leaders, changedGroups := r.leaders.Load().Merge(reported...); len(changedGroups) > 0 {
		for id, host := range *r.node.shards.Load() {
			if slices.Contains(changedGroups, id.Group()) {
				host.inbox.discardRequests()
			}
		}
		r.leaders.Store(&leaders)
		pong := r.newPong(protocol.Ping{})
		for conn, isMuted := range r.leaderWatchers {
			if !isMuted.Load() && routing.NeedsAnnouncement(conn.Peer.Role == pki.RoleGuard, changedGroups) {
				conn.Send(protocol.FramePong, pong)
			}
		}
	}
}

func (r *router) muteAnnouncements(conn *transport.Conn, isMuted bool) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if watcher := r.leaderWatchers[conn]; watcher != nil {
		watcher.Store(isMuted)
	}
}

func (r *router) newPong(ping protocol.Ping) *protocol.Pong {
	node := r.node
	return &protocol.Pong{Member: node.self, Sent: ping.Sent, Time: node.Now(), Wall: node.time.getWall(),
		CatalogTime: node.GetCatalog().Time, Leaders: *r.leaders.Load()}
}

func (r *router) serveConn(conn *transport.Conn) {
	key := clientKey{conn.Peer.Role == pki.RoleWorker, conn.PeerIncarnation}
	isPeer := conn.Peer.Role == pki.RoleGuard
	r.mutex.Lock()
	if !isPeer {
		r.clients[key] = &client{Conn: conn}
	}
	if !key.isWorker {
		r.leaderWatchers[conn] = new(atomic.Bool)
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
		return routing.HandleMessage(payload, func(message *raftFrame) {
			if group := node.GetGroup(message.group); group != nil {
				group.Receive(via, message.message)
			}
		})
	case protocol.FramePing:
		return routing.HandleMessage(payload, func(ping *protocol.Ping) {
			r.muteAnnouncements(conn, ping.MutesAnnouncements)
			conn.Enqueue(protocol.FramePong, r.newPong(*ping))
			conn.Flush()
		})
	case protocol.FrameSubscribe:
		return routing.HandleMessage(
			payload,
			func(request *protocol.Subscribe) { node.control.subscribe(conn, request.Version) },
		)
	case protocol.FrameUnsubscribe:
		node.control.unsubscribe(conn)
		return nil
	default:
		return r.RouteFrame(via, frame, payload)
	}
}

func (r *router) getClient(key clientKey) *client {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.clients[key]
}
