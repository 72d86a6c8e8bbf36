package pebblearchive

import (
	"bytes"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// probe is one key of a Lookup that may be on disk.
type probe struct {
	key   protocol.RequestKey
	index int
}

// Lookup sets entries[i] to the latest entry with keys[i], or to the zero Entry, over
// all generations up to the returned one. An entry behind the prune watermark is absent.
// embedded[i] is the creation time that the request ID carries, or 0 if it has none or
// the caller does not know it. Only one goroutine may call Lookup.
func (a *Archive) Lookup(
	keys []protocol.RequestKey,
	embedded []protocol.Window,
	entries []requestid.Entry,
) (uint64, error) {
	a.storeMutex.RLock()
	defer a.storeMutex.RUnlock()

	a.mutex.Lock()
	recent := a.recent
	latest := a.latest
	durable := a.durable
	pruneThrough := a.pruneThrough
	err := a.err
	a.probes = a.probes[:0]
	for index, key := range keys {
		if a.mayBeOnlyOnDiskLocked(embedded[index]) {
			a.probes = append(a.probes, probe{key, index})
		}
	}
	a.mutex.Unlock()
	if err != nil {
		return 0, err
	}

	entries = entries[:len(keys)]
	clear(entries)
	for _, candidate := range slices.Backward(recent) {
		if candidate.number <= durable && len(a.probes) == len(keys) {
			break // The disk lookup covers this generation and the older ones.
		}
		candidate.table.FillMissing(keys, entries)
	}
	a.probes = slices.DeleteFunc(a.probes, func(p probe) bool { return entries[p.index].Ticket != 0 })
	if len(a.probes) > 0 && durable > 0 {
		slices.SortFunc(a.probes, func(x, y probe) int { return bytes.Compare(x.key[:], y.key[:]) })
		// An ingest that finished meanwhile may add entries above latest. They are committed too.
		if err := a.store.lookup(a.probes, entries); err != nil {
			a.markDamaged(err)
			return 0, a.Err()
		}
	}
	for index := range entries {
		if entry := &entries[index]; entry.Ticket != 0 && getExpiryWindow(entry) <= pruneThrough {
			*entry = requestid.Entry{}
		}
	}
	return latest, nil
}

func (a *Archive) mayBeOnlyOnDiskLocked(embedded protocol.Window) bool {
	if embedded == 0 || embedded <= max(a.openedEmbedded, a.pruneThrough) {
		return true
	}
	_, found := a.diskWindows[embedded]
	return found
}

// getExpiryWindow returns the lowest prune watermark at which entry is forgotten.
func getExpiryWindow(entry *requestid.Entry) protocol.Window {
	return max(entry.Window, entry.EmbeddedWindow)
}
