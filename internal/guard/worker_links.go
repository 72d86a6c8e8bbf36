package guard

import (
	"context"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

const (
	// WorkerLinkTimeout closes a connection on which the worker has sent nothing,
	// whether it is idle or dead. The leader repeats every Stop.
	WorkerLinkTimeout = 3 * time.Second
	// workerRedialDelay follows a failed dial, so that the Stops for hundreds of dead workers cost few packets.
	workerRedialDelay = 400 * time.Millisecond
	maxWorkerLinks    = 4096
	maxPendingStops   = 4096
)

// workerLinks sends Stops over connections that exist only while they are in use.
type workerLinks struct {
	node  *Node
	mutex sync.Mutex // protects links and their fields
	links map[string]*workerLink
}

type workerLink struct {
	conn           *transport.Conn // nil while dialing
	pending        []protocol.Stop
	lastReceivedAt time.Time
	cancel         context.CancelFunc
}

func newWorkerLinks(node *Node) *workerLinks {
	return &workerLinks{node: node, links: map[string]*workerLink{}}
}

func (w *workerLinks) sendStop(stop *protocol.Stop) {
	worker := w.node.GetCatalog().GetWorker(stop.Worker)
	if worker == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch link := w.links[worker.Address]; {
	case link == nil && len(w.links) < maxWorkerLinks:
		ctx, cancel := context.WithCancel(w.node.ctx)
		link = &workerLink{pending: []protocol.Stop{*stop}, lastReceivedAt: time.Now(), cancel: cancel}
		w.links[worker.Address] = link
		go w.serveLink(ctx, worker.Address, link)
	case link == nil:
	case link.conn != nil:
		link.conn.Send(protocol.FrameStop, stop)
	case len(link.pending) < maxPendingStops:
		link.pending = append(link.pending, *stop)
	}
}

func (w *workerLinks) serveLink(ctx context.Context, address string, link *workerLink) {
	defer func() {
		link.cancel()
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.links, address)
	}()
	conn, err := w.node.endpoint.Dial(ctx, address, pki.RoleWorker)
	if err != nil {
		wait.Sleep(ctx, workerRedialDelay)
		return
	}
	context.AfterFunc(ctx, conn.Close)
	w.mutex.Lock()
	for index := range link.pending {
		conn.Send(protocol.FrameStop, &link.pending[index])
	}
	link.conn, link.pending = conn, nil
	w.mutex.Unlock()
	for {
		frame, payload, err := conn.Read()
		if err != nil || frame != protocol.FrameStopReply ||
			routing.HandleMessage(payload, w.node.router.RouteStopReply) != nil {
			return
		}
		w.mutex.Lock()
		link.lastReceivedAt = time.Now()
		w.mutex.Unlock()
	}
}

func (w *workerLinks) closeIdle() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, link := range w.links {
		if time.Since(link.lastReceivedAt) > WorkerLinkTimeout {
			link.cancel()
		}
	}
}
