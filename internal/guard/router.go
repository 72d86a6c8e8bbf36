package guard

import (
	"errors"
	"time"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// router connects a routing.Server to the network, and is its routing.ServerProcess.
type router struct {
	*routing.Server[*acceptedConn]
	node     *Node
	gateways gatewayTracker

	unflushedPeers, unflushedGateways relayQueue
	summaryPacer                      flushPacer
}

// acceptedConn is the connection of a gateway, a worker process or a peer.
type acceptedConn struct{ relayConn }

// Send drops the frame if the connection's epoch has ended, so that no subscriber receives a later epoch's catalog.
func (c *acceptedConn) Send(frame protocol.Frame, message codec.Codable) {
	if !c.HasEpochEnded() {
		c.Conn.Send(frame, message)
	}
}

func newRouter(node *Node) *router {
	r := &router{node: node}
	r.Server = routing.NewServer[*acceptedConn](node.self, r)
	return r
}

func (r *router) serveConn(conn *transport.Conn) {
	connection := r.AddConnection(&acceptedConn{relayConn{Conn: conn}}, conn.Peer, conn.PeerIncarnation)
	defer r.RemoveConnection(connection)
	limits := workerLimits{conn.GetPeerLimits(), map[protocol.Incarnation]bool{}}
	getCatalog := func() (*catalog.Catalog, bool) { return r.node.GetCatalog(), r.node.IsCatalogFresh() }
	handle := func(frame protocol.Frame, payload []byte) error {
		if frame == protocol.FramePing || frame == protocol.FrameHeartbeats {
			conn.RecordContact()
		}
		err := limits.checkFrame(frame, payload, getCatalog)
		if errors.Is(err, errUncheckedWorker) {
			return nil
		} else if err == nil {
			err = r.HandleFrame(connection, frame, payload)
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
				record.recordProfile(payload)
			}
			if frame == protocol.FrameShardRequest && r.node.isOfEndedEpoch(conn) {
				return nil // The connection closes once the catalog has the new epoch.
			}
			return handle(frame, payload)
		})
		return
	}
	for {
		frame, payload, err := conn.Read()
		if err != nil || handle(frame, payload) != nil {
			return
		}
	}
}
