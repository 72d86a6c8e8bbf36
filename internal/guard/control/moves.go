package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A move is three changes, each of which the shards copy into their logs with the plans:
//
//  1. MoveTenant adds the target as a second active owner. It gets the contracts, but no request yet.
//  2. Once the target has committed that, the source becomes OwnerSealing, and redirects new requests to the target.
//  3. Once the source has committed that, it becomes OwnerSealed, and requests that it cannot know skip it.
//
// Requests are decided in every state, and no step depends on a clock. The catalog has all state of a move,
// so any control leader continues it. See journal/tenant-moves.md.
const (
	// PrepareTimeout is the time after which a move whose target has not answered is cancelled.
	PrepareTimeout = 5 * time.Second
	// MaxOwners limits the owners of all moved tenants, which each Plans record of a shard lists.
	MaxOwners = 10_000
)

// MoveTenant starts to move a tenant to the target shard. It changes nothing if the tenant is there or on its way.
// It fails with ErrDeferred while another move or a transfer of reservations is in progress.
func MoveTenant(name string, target protocol.ShardID) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		tenant := findActiveTenant(current, name)
		if tenant == nil {
			return fmt.Errorf("tenant %q does not exist", name)
		}
		if !current.IsCell(target) {
			return fmt.Errorf("shard %d does not exist, is removed or is still being created", target)
		}
		if moving := current.Ownerships.FindMoving(); moving != nil {
			if _, next := moving.GetMove(); moving.Tenant == tenant.ID && next.Shard == target {
				return nil
			}
			return fmt.Errorf("%w: tenant %q is moving", ErrDeferred, current.GetTenant(moving.Tenant).Name)
		}
		if tenant.Shard == target {
			return nil
		}
		if len(current.PendingDecreases) > 0 {
			return fmt.Errorf("%w: a decrease of reservations is not acknowledged", ErrDeferred)
		}
		owners := slices.Clone(current.ListOwners(tenant))
		isReturning := current.HasOwner(tenant, target, catalog.OwnerExpired)
		if count := countOwners(current); !isReturning && count+2 > MaxOwners {
			return fmt.Errorf("moved tenants have %d current and former shards; the limit is %d", count, MaxOwners)
		}
		owners = append(owners, catalog.Owner{Sequence: owners[len(owners)-1].Sequence + 1, Shard: target})
		setOwners(current, change, tenant.ID, owners)
		return nil
	}
}

func countOwners(current *catalog.Catalog) (count int) {
	for index := range current.Ownerships {
		count += len(current.Ownerships[index].Owners)
	}
	return count
}

func setOwners(current *catalog.Catalog, change *catalog.Change, tenant protocol.TenantID, owners []catalog.Owner) {
	change.Ownerships = append(change.Ownerships, catalog.Ownership{
		Tenant: tenant, PlansVersion: current.PlansVersion + 1, ChangedAt: change.Time, Owners: owners,
	})
}

// updateOwnerships takes the next step of the move in progress or, without one, expires former owners.
func (l *Leader) updateOwnerships(change *catalog.Change) {
	if len(change.Ownerships)+len(change.Tenants) > 0 { // A command has changed what a step would overwrite.
		return
	}
	if moving := l.catalog.Ownerships.FindMoving(); moving != nil {
		l.advanceMove(change, moving)
	} else {
		l.expireOwners(change)
	}
}

func (l *Leader) advanceMove(change *catalog.Change, moving *catalog.Ownership) {
	next := catalog.Ownership{Owners: slices.Clone(moving.Owners)}
	source, target := next.GetMove()
	seal := l.reports[source.Shard].Seal
	// The end of a move changes the partition of the tenant's reservations (reservation.Partition).
	canEnd := len(l.catalog.PendingDecreases) == 0
	switch {
	case source.State == catalog.OwnerActive && l.reports[target.Shard].PlansVersion >= moving.PlansVersion:
		source.State = catalog.OwnerSealing
		tenant := *l.catalog.GetTenant(moving.Tenant)
		tenant.Shard = target.Shard
		change.Tenants = append(change.Tenants, tenant)
	case source.State == catalog.OwnerActive && canEnd && change.Time.Sub(moving.ChangedAt) > PrepareTimeout:
		next.Owners = next.Owners[:len(next.Owners)-1]
	case source.State == catalog.OwnerSealing && canEnd && seal.PlansVersion == moving.PlansVersion:
		source.State = catalog.OwnerSealed
		source.LastWindow, source.LastEmbeddedWindow = seal.LastWindow, seal.LastEmbeddedWindow
		isLimited := func(contract catalog.Contract) bool {
			return contract.Tenant == moving.Tenant && contract.MaxConcurrency != 0
		}
		// The source's open tickets count until they end.
		hasLimits := l.catalog.ClusterVersion > 0 && !l.catalog.GetTenant(moving.Tenant).Limits.IsZero()
		if hasLimits || slices.ContainsFunc(l.catalog.ListContracts(), isLimited) {
			handoverTime := max(l.catalog.Settings.RequestTimeout, catalog.MinHandoverTime)
			source.LastWindow = seal.LastWindow.Start().Add(handoverTime).Window() + 1
		}
		// The target's ledger answers for its own earlier period.
		active := *target
		next.Owners = slices.DeleteFunc(next.Owners, func(owner catalog.Owner) bool {
			return owner.Shard == active.Shard && owner != active
		})
	default:
		return
	}
	setOwners(l.catalog, change, moving.Tenant, next.Owners)
}

// expireOwners marks the sealed owners whose request IDs are all past the retention, and whose results are past
// theirs: no lookup passes an expired owner.
func (l *Leader) expireOwners(change *catalog.Change) {
	watermark := l.catalog.GetRetentionWatermark(change.Time)
	isDue := func(owner catalog.Owner) bool {
		return owner.State == catalog.OwnerSealed && owner.LastWindow < watermark &&
			owner.LastWindow < l.getResultWatermark(watermark)
	}
	for _, ownership := range l.catalog.Ownerships {
		if index := slices.IndexFunc(ownership.Owners, isDue); index >= 0 {
			owners := slices.Clone(ownership.Owners)
			owners[index].State = catalog.OwnerExpired
			setOwners(l.catalog, change, ownership.Tenant, owners)
		}
	}
}

// getResultWatermark is the retention watermark with the longest life of an unfetched result as the retention.
func (l *Leader) getResultWatermark(retentionWatermark protocol.Window) protocol.Window {
	var resultRetention time.Duration
	for worker := range l.catalog.Workers.All() {
		resultRetention = max(resultRetention, worker.ResultRetention)
	}
	settings := &l.catalog.Settings
	oldestCompletion := retentionWatermark.Start().Add(settings.RequestIDRetention - resultRetention)
	if oldestCompletion <= l.catalog.TimeoutDecrease.GetLatestMarginEnd() { // Its ticket may be of any window.
		return 0
	}
	return oldestCompletion.Add(-settings.RequestTimeout).Window()
}

// getAcknowledgedVersion returns the latest version of the plans that a shard has reported as committed.
// For catalog.MovingShard, both shards of the move must have it.
func (l *Leader) getAcknowledgedVersion(shard protocol.ShardID) uint64 {
	if shard != catalog.MovingShard {
		return l.reports[shard].PlansVersion
	}
	moving := l.catalog.Ownerships.FindMoving()
	if moving == nil {
		return 0
	}
	source, target := moving.GetMove()
	return min(l.reports[source.Shard].PlansVersion, l.reports[target.Shard].PlansVersion)
}

// lowersMovingFloor reports whether plan lowers a floor of the tenant that is moving. No lease limit covers
// both of its shards, so such a plan waits for the end of the move.
func lowersMovingFloor(current *catalog.Catalog, plan *catalog.Plan) bool {
	moving := current.Ownerships.FindMoving()
	return moving != nil && slices.ContainsFunc(current.Plans.GetLatest().Contracts, func(before catalog.Contract) bool {
		after := plan.FindContract(before.Tenant, before.Model)
		return before.Tenant == moving.Tenant && (after == nil || before.GetFloor().Exceeds(after.GetFloor()))
	})
}
