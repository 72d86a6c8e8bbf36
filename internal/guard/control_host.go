package guard

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// controlHost is the control group's replication.StateMachine. It also streams
// the catalog to its subscribers.
type controlHost struct {
	replica
	node       *Node
	catalog    atomic.Pointer[catalog.Catalog]
	leadership atomic.Pointer[controlLeadership]
	appliedAt  time.Duration // monotonic; owned by the apply goroutine

	mutex       sync.Mutex // orders changes of catalog with subscriptions
	subscribers map[*transport.Conn]struct{}
	history     routing.CatalogHistory
}

func newControlHost(node *Node) *controlHost {
	host := &controlHost{
		replica:     newReplica(),
		node:        node,
		appliedAt:   -time.Hour,
		subscribers: map[*transport.Conn]struct{}{},
	}
	host.catalog.Store(new(catalog.Catalog))
	return host
}

func (h *controlHost) Apply(index uint64, data []byte) {
	next, err := h.catalog.Load().ApplyEncoded(data)
	if err != nil {
		panic(fmt.Sprintf("control log entry %d cannot be read by this release: %v", index, err))
	}
	h.appliedAt = h.node.time.getMonotonic()
	h.node.time.advanceTo(next.Time)
	h.publish(next, protocol.FrameCatalogChange, data)
	if leadership := h.leadership.Load(); leadership != nil {
		leadership.applied <- next
	}
}

func (h *controlHost) publish(next *catalog.Catalog, frame protocol.Frame, payload []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.catalog.Store(next)
	h.history.AddUpdate(frame, payload)
	for conn := range h.subscribers {
		conn.Send(frame, transport.Raw(payload))
	}
}

func (h *controlHost) subscribe(conn *transport.Conn, version uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.subscribers[conn] = struct{}{}
	frame, payloads := h.history.ListUpdates(h.catalog.Load(), version)
	for _, payload := range payloads {
		conn.Send(frame, transport.Raw(payload))
	}
}

func (h *controlHost) unsubscribe(conn *transport.Conn) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.subscribers, conn)
}

func (h *controlHost) Lead(epoch uint64) { h.leadership.Store(startControlLeadership(h, epoch)) }

func (h *controlHost) StepDown() {
	if leadership := h.leadership.Swap(nil); leadership != nil {
		leadership.stop()
	}
}

func (h *controlHost) Snapshot() func(io.Writer) error {
	current := h.catalog.Load()
	return func(writer io.Writer) error {
		_, err := writer.Write(codec.Append(nil, current.Snapshot()))
		return err
	}
}

func (h *controlHost) Restore(reader io.Reader) error {
	data, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	restored, err := new(catalog.Catalog).ApplyEncoded(data)
	if err == nil {
		h.publish(restored, protocol.FrameCatalogSnapshot, data)
	}
	return err
}

// The control group keeps nothing outside its snapshots.
func (h *controlHost) ExportBulk(io.Writer) error { return nil }
func (h *controlHost) ImportBulk(io.Reader) error { return nil }
