package routing

import (
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// maxHistoryChanges is about 100 s of changes, or 10 s while workers register.
	maxHistoryChanges = 1024
	maxHistoryBytes   = 8 << 20
)

// CatalogHistory holds the latest encoded changes, so that gateways which all
// move to other guards at once need no snapshots.
type CatalogHistory struct {
	changes   [][]byte // consecutive, ending at the current catalog
	byteCount int
	snapshot  []byte // of the current catalog, or nil until one is needed
}

// AddUpdate takes the change or snapshot that yields the next catalog, and retains payload.
func (h *CatalogHistory) AddUpdate(frame protocol.Frame, payload []byte) {
	if frame == protocol.FrameCatalogSnapshot {
		*h = CatalogHistory{snapshot: payload}
		return
	}
	h.changes = append(h.changes, payload)
	h.byteCount = h.byteCount + len(payload)
	h.snapshot = nil
	for len(h.changes) > maxHistoryChanges || h.byteCount > maxHistoryBytes {
		h.byteCount -= len(h.changes[0])
		h.changes[0], h.changes = nil, h.changes[1:]
	}
}

// ListUpdates returns the frames that bring a subscriber from version to current.
func (h *CatalogHistory) ListUpdates(current *catalog.Catalog, version uint64) (protocol.Frame, [][]byte) {
	missingCount := current.Version - min(version, current.Version)
	if version != 0 && missingCount <= uint64(len(h.changes)) {
		return protocol.FrameCatalogChange, h.changes[len(h.changes)-int(missingCount):]
	}
	if h.snapshot == nil {
		h.snapshot = codec.Append(nil, current.Snapshot())
	}
	return protocol.FrameCatalogSnapshot, [][]byte{h.snapshot}
}
