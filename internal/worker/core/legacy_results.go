package core

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
)

// HasLegacyResult reports whether a result with IsLegacy is retained.
func (h *Host) HasLegacyResult() bool { return h.store.legacyBytes > 0 }

// GetLegacyBytes returns the size of the retained results with IsLegacy.
func (h *Host) GetLegacyBytes() int { return h.store.legacyBytes }

// TakeFetchedLegacyKeys returns the keys of the results with IsLegacy that were fetched since its last call.
func (h *Host) TakeFetchedLegacyKeys() (keys []resultcache.Key) {
	keys, h.store.fetchedLegacyKeys = h.store.fetchedLegacyKeys, nil
	return keys
}

// RemoveLegacyCopies takes the keys of results that clients have fetched from any worker. It keeps copies with readers.
func (h *Host) RemoveLegacyCopies(fetchedKeys []resultcache.Key) {
	for _, key := range fetchedKeys {
		if stored := h.store.outputs[key]; stored != nil && stored.isLegacy && len(stored.readers) == 0 {
			h.store.remove(stored)
		}
	}
}

// removeForeignResult removes a result with IsLegacy whose tenant, token counts or age contradict read. It belongs to a
// ticket with the same ID in another cluster, or in a period that a restore has lost.
func (s *outputStore) removeForeignResult(now protocol.Time, read *protocol.Read) {
	stored := s.outputs[resultcache.Key{Shard: read.Shard, Ticket: read.Ticket}]
	if stored != nil && stored.isLegacy && (stored.Tenant != read.Tenant || stored.predatesTicket(now, read) ||
		stored.Outcome.PromptTokens != read.PromptTokens || stored.Outcome.CompletionTokens != read.CompletionTokens) {
		s.remove(stored)
	}
}

// predatesTicket reports whether read.Window starts after legacySavedAt, even if this worker's wall clock lagged
// cluster time then as it does at now.
func (o *output) predatesTicket(now protocol.Time, read *protocol.Read) bool {
	return read.Window.Start() > o.legacySavedAt+max(read.SentAt-now, 0)
}
