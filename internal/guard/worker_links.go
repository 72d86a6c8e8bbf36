package guard

import (
	"context"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

// workerLinks connects a routing.WorkerLinks to the network.
type workerLinks struct {
	node  *Node
	links routing.WorkerLinks[*transport.Conn]
}

func newWorkerLinks(node *Node) *workerLinks { return &workerLinks{node: node} }

func (w *workerLinks) sendStop(stop *protocol.Stop) {
	worker := w.node.GetCatalog().GetWorker(stop.Worker)
	if worker == nil {
		return
	}
	link := w.links.SendStop(w.node.time.getMonotonic(), worker.Address, stop)
	if link != nil {
		go w.serveLink(link)
	}
}

func (w *workerLinks) serveLink(link *routing.WorkerLink[*transport.Conn]) {
	node := w.node
	ctx, cancel := context.WithTimeout(node.ctx, routing.WorkerLinkTimeout)
	conn, err := node.endpoint.Dial(ctx, link.Address, pki.RoleWorker)
	cancel()
	if err != nil {
		w.links.HandleDialFailure(node.time.getMonotonic(), link)
		return
	}
	defer conn.Close()
	defer context.AfterFunc(node.ctx, conn.Close)()
	w.links.HandleConnect(link, conn)
	defer w.links.HandleClose(link)
	for {
		frame, payload, err := conn.Read()
		if err != nil || frame != protocol.FrameStopReply {
			return
		}
		if err := routing.HandleMessage(payload, node.router.RouteStopReply); err != nil {
			return
		}
		w.links.HandleReply(node.time.getMonotonic(), link)
	}
}

func (w *workerLinks) closeIdle() { w.links.CloseExpired(w.node.time.getMonotonic()) }
