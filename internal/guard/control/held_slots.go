package control

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// MergeHeldSlots joins the HeldSlots of demands, which are nil for a shard that is down.
// It returns the model's new entry, or nothing if the one in current is unchanged.
func MergeHeldSlots(
	current *catalog.Catalog,
	model protocol.ModelID,
	demands []*protocol.Demand,
) []catalog.ModelHeldSlots {
	var previous, next []protocol.HeldSlots
	for _, entry := range current.HeldSlots {
		if entry.Model == model {
			previous = entry.Tenants
		}
	}
	for _, demand := range demands {
		if demand != nil {
			next = append(next, demand.HeldSlots...)
		}
	}
	if slices.Equal(next, previous) {
		return nil
	}
	return []catalog.ModelHeldSlots{{Model: model, Tenants: next}}
}
