package control

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/reservation"
)

// updateReservations ends the pending decreases that are acknowledged or over, and recomputes the reservations.
func (l *Leader) updateReservations(change *catalog.Change, leaseLimits []catalog.PendingDecrease) {
	decreases := slices.DeleteFunc(slices.Clone(l.catalog.PendingDecreases), func(decrease catalog.PendingDecrease) bool {
		if decrease.IsLeaseLimit() {
			return decrease.Until.Sub(change.Time) < minLimitedLease || slices.Contains(leaseLimits, decrease)
		}
		return l.getAcknowledgedVersion(decrease.Shard) >= decrease.PlansVersion || change.Time > decrease.Until
	})
	change.PendingDecreases = slices.Concat(decreases, leaseLimits)
	change.ChecksReservations = !l.catalog.ChecksReservations
	l.RunUnlocked(func() { reservation.Reserve(l.catalog, change) })
}

// Applied is the result of a committed entry.
type Applied struct {
	Catalog *catalog.Catalog
	// Change is the encoded change for gateways: the entry, corrected, and without its checkpoint and worker cells.
	Change []byte
	// Violation is why the entry's reservations were corrected. It is a bug.
	Violation error
}

// ApplyEntry applies a committed entry of the control log. It fails only if the entry cannot be decoded.
func ApplyEntry(current *catalog.Catalog, entry []byte) (Applied, error) {
	var change catalog.Change
	if err := codec.Decode(entry, &change); err != nil {
		return Applied{}, err
	}
	if err := current.ResolvePlans(&change); err != nil {
		return Applied{}, err
	}
	applied := Applied{Change: entry}
	applied.Catalog, applied.Violation = reservation.Apply(current, &change)
	if applied.Violation != nil || change.Checkpoint.TotalBytes > 0 || len(change.WorkerCells) > 0 {
		change.Checkpoint, change.WorkerCells = catalog.CheckpointPart{}, nil
		applied.Change = current.EncodeChange(&change)
	}
	return applied, nil
}
