package routing

import (
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// WorkerLinkTimeout ends a link on which the worker has sent nothing, whether it is idle or dead.
	// The leader repeats every Stop.
	WorkerLinkTimeout = 3 * time.Second
	// workerRedialDelay follows a failed dial, so that the Stops for hundreds of dead workers cost few packets.
	workerRedialDelay = 400 * time.Millisecond
	// maxWorkerLinks and maxPendingStops bound the descriptors, and the memory of one link.
	maxWorkerLinks  = 4096
	maxPendingStops = 4096
)

// WorkerLinks sends Stops over connections that exist only while they are in use. Each time.Duration
// is a reading of the monotonic clock. The zero value is ready, and safe for concurrent use.
type WorkerLinks[C Conn] struct {
	mutex     sync.Mutex // protects the fields below, and those of the links
	links     []*WorkerLink[C]
	byAddress map[string]*WorkerLink[C]
}

// WorkerLink is one dial of a worker process, and the connection that it yields.
type WorkerLink[C Conn] struct {
	Address string

	conn        C
	isConnected bool
	pending     []protocol.Stop // until isConnected
	expiresAt   time.Duration
}

// SendStop sends or queues a Stop for the process at address. If it returns a link, the caller dials
// that, for at most WorkerLinkTimeout, and calls HandleConnect or HandleDialFailure.
func (w *WorkerLinks[C]) SendStop(now time.Duration, address string, stop *protocol.Stop) *WorkerLink[C] {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch link := w.byAddress[address]; {
	case link == nil && len(w.links) < maxWorkerLinks:
		if w.byAddress == nil {
			w.byAddress = map[string]*WorkerLink[C]{}
		}
		link = &WorkerLink[C]{Address: address, pending: []protocol.Stop{*stop}, expiresAt: now + WorkerLinkTimeout}
		w.byAddress[address] = link
		w.links = append(w.links, link)
		return link
	case link == nil:
	case link.isConnected:
		link.conn.Send(protocol.FrameStop, stop)
	case len(link.pending) < maxPendingStops:
		link.pending = append(link.pending, *stop)
	}
	return nil
}

// HandleDialFailure takes the failure of the link's dial.
func (w *WorkerLinks[C]) HandleDialFailure(now time.Duration, link *WorkerLink[C]) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	link.expiresAt = now + workerRedialDelay
}

// HandleConnect takes the link's connection. HandleClose must follow.
func (w *WorkerLinks[C]) HandleConnect(link *WorkerLink[C], conn C) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byAddress[link.Address] != link { // It expired during the dial.
		conn.Close()
		return
	}
	for index := range link.pending {
		conn.Send(protocol.FrameStop, &link.pending[index])
	}
	link.conn = conn
	link.isConnected = true
	link.pending = nil
}

// HandleReply takes the arrival of a protocol.StopReply on the link.
func (w *WorkerLinks[C]) HandleReply(now time.Duration, link *WorkerLink[C]) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	link.expiresAt = now + WorkerLinkTimeout
}

// HandleClose takes the end of the link's connection.
func (w *WorkerLinks[C]) HandleClose(link *WorkerLink[C]) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byAddress[link.Address] == link {
		delete(w.byAddress, link.Address)
		w.links = removeElement(w.links, link)
	}
}

// CloseExpired removes the links that have expired, and closes their connections.
func (w *WorkerLinks[C]) CloseExpired(now time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	kept := w.links[:0]
	for _, link := range w.links {
		if now < link.expiresAt {
			kept = append(kept, link)
			continue
		}
		delete(w.byAddress, link.Address)
		if link.isConnected {
			link.conn.Close()
		}
	}
	clear(w.links[len(kept):])
	w.links = kept
}
