package guard

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// controlHost is the control group's replication.StateMachine.
type controlHost struct {
	replica
	node       *Node
	leadership atomic.Pointer[controlLeadership]
	appliedAt  time.Duration // monotonic; owned by the apply goroutine
}

func newControlHost(node *Node) *controlHost {
	return &controlHost{replica: newReplica(), node: node, appliedAt: -time.Hour}
}

func (h *controlHost) Apply(index uint64, data []byte) error {
	applied, err := control.ApplyEntry(h.node.GetCatalog(), data)
	if err != nil {
		return err
	}
	if applied.Violation != nil {
		h.node.correctedChanges.Add(1)
		h.node.config.Logger.Error("corrected the reservations of a change", "index", index, "error", applied.Violation)
	}
	next := applied.Catalog
	h.appliedAt = h.node.time.getMonotonic()
	h.node.time.advanceTo(next.Time)
	h.publishCatalog(next, protocol.FrameCatalogChange, applied.Change)
	if leadership := h.leadership.Load(); leadership != nil {
		leadership.applied <- next
	}
	return nil
}

// publishCatalog raises the handshake's epoch before it publishes next. A gateway of an earlier epoch must never
// receive next: its restore report would then describe the new history instead of the lost one.
func (h *controlHost) publishCatalog(next *catalog.Catalog, frame protocol.Frame, payload []byte) {
	if !catalog.IsSameList(next.Revocations, h.node.GetCatalog().Revocations) {
		h.node.config.Credentials.Revocations.Add(next.Revocations)
	}
	h.node.endpoint.Lineage.RaiseEpoch(next.Restore.Epoch)
	h.node.endpoint.GetVersions().Set(next.ClusterVersion)
	h.node.router.Catalog.Publish(next, frame, payload)
}

func (h *controlHost) Lead(tenure uint64) { h.leadership.Store(startControlLeadership(h, tenure)) }

func (h *controlHost) StepDown() {
	leadership := h.leadership.Swap(nil)
	if leadership != nil {
		leadership.stop()
	}
}

func (h *controlHost) Snapshot() func(io.Writer) error {
	current := h.node.GetCatalog()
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
		h.publishCatalog(restored, protocol.FrameCatalogSnapshot, data)
	}
	return err
}

// The control group keeps nothing outside its snapshots.
func (h *controlHost) ExportBulk(io.Writer) error { return nil }
func (h *controlHost) ImportBulk(io.Reader) error { return nil }
