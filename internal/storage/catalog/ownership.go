package catalog

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// NoWindow is the window of a request that uses no floor, such as a lookup.
const NoWindow protocol.Window = math.MaxInt64

// MinHandoverTime is the least time for which a former owner passes on a balance, and so an idle tenant's debt.
const MinHandoverTime = 10 * time.Minute

// MovingShard stands for both shards of the tenant that is moving, in the arithmetic of reservations.
const MovingShard protocol.ShardID = math.MaxUint16

// OwnerState is how far a shard's ownership of a tenant has ended. It only rises.
type OwnerState uint8

// The states.
const (
	// OwnerActive decides the new requests that no earlier owner decides.
	OwnerActive OwnerState = iota
	// OwnerSealing decides no new request once its own log has this state.
	OwnerSealing
	// OwnerSealed has committed that, and has reported Owner.LastWindow and Owner.LastEmbeddedWindow.
	OwnerSealed
	// OwnerExpired has been sealed for longer than request_id_retention, and than its results are kept.
	OwnerExpired
)

// Owner is one period in which a shard decides a tenant's new requests. Its tickets, request IDs and bills stay there.
type Owner struct {
	Sequence uint32
	Shard    protocol.ShardID
	State    OwnerState
	// From OwnerSealed on, LastWindow bounds the windows of the owner's decisions, and LastEmbeddedWindow
	// the creation times in its request IDs. With a MaxConcurrency, LastWindow also bounds those of its outcomes.
	LastWindow, LastEmbeddedWindow protocol.Window
}

// Code implements codec.Codable.
func (o *Owner) Code(c *codec.Coder) {
	codec.Uint(c, &o.Sequence)
	codec.Uint(c, &o.Shard)
	codec.Uint(c, &o.State)
	codec.Int(c, &o.LastWindow)
	codec.Delta(c, &o.LastEmbeddedWindow, o.LastWindow)
}

// IsRequiredFor reports whether a request must pass this owner, because it may have counts of the request's window,
// or its request ID. embedded is the creation time in that ID, or 0. An expired owner still refuses its old
// timestamped IDs, whatever the retention is by then.
func (o *Owner) IsRequiredFor(window, embedded protocol.Window) bool {
	switch {
	case o.State < OwnerSealed || window <= o.LastWindow:
		return true
	case embedded != 0:
		return embedded <= o.LastEmbeddedWindow
	default:
		return o.State != OwnerExpired
	}
}

// Ownership lists the owners of a tenant for which a move was ever started.
type Ownership struct {
	Tenant protocol.TenantID
	// PlansVersion and ChangedAt are those of the change that last modified Owners.
	PlansVersion uint64
	ChangedAt    protocol.Time
	// Owners ascend by Sequence, and the last is active. A shard is listed twice only during a move back to it.
	Owners []Owner
}

// Code implements codec.Codable.
func (o *Ownership) Code(c *codec.Coder) {
	codec.Uint(c, &o.Tenant)
	codec.Uint(c, &o.PlansVersion)
	codec.Int(c, &o.ChangedAt)
	codec.Slice(c, &o.Owners)
}

// GetMove returns the two owners of a move in progress, or nil.
func (o *Ownership) GetMove() (source, target *Owner) {
	if count := len(o.Owners); count > 1 && o.Owners[count-2].State < OwnerSealed {
		return &o.Owners[count-2], &o.Owners[count-1]
	}
	return nil, nil
}

// Ownerships is in order of Tenant.
type Ownerships []Ownership

// Find returns the tenant's ownership, or nil if it has never moved.
func (o Ownerships) Find(tenant protocol.TenantID) *Ownership {
	index := sort.Search(len(o), func(index int) bool { return o[index].Tenant >= tenant })
	if index == len(o) || o[index].Tenant != tenant {
		return nil
	}
	return &o[index]
}

// FindMoving returns the ownership of the tenant that is moving, or nil. One tenant moves at a time.
func (o Ownerships) FindMoving() *Ownership {
	for index := range o {
		if source, _ := o[index].GetMove(); source != nil {
			return &o[index]
		}
	}
	return nil
}

// GetOwners returns the tenant's owners, or nil if it has never moved.
func (o Ownerships) GetOwners(tenant protocol.TenantID) []Owner {
	if len(o) == 0 {
		return nil
	}
	return o.findOwners(tenant)
}

func (o Ownerships) findOwners(tenant protocol.TenantID) []Owner {
	if ownership := o.Find(tenant); ownership != nil {
		return ownership.Owners
	}
	return nil
}

// IsFormerOwner reports whether the tenant has moved, and the shard is none of its active owners.
func (o Ownerships) IsFormerOwner(tenant protocol.TenantID, shard protocol.ShardID) bool {
	owners := o.GetOwners(tenant)
	return owners != nil &&
		!slices.ContainsFunc(owners, func(owner Owner) bool { return owner.Shard == shard && owner.State == OwnerActive })
}

// IsHandingOver reports whether the shard is a former owner of the tenant that every request of window must pass.
func (o Ownerships) IsHandingOver(tenant protocol.TenantID, shard protocol.ShardID, window protocol.Window) bool {
	return slices.ContainsFunc(o.GetOwners(tenant), func(owner Owner) bool {
		return owner.Shard == shard && owner.State != OwnerActive && owner.IsRequiredFor(window, NoWindow)
	})
}

// ListShards returns the distinct shards of owners, in ascending order.
func ListShards(owners []Owner) (shards []protocol.ShardID) {
	for _, owner := range owners {
		shards = append(shards, owner.Shard)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// ListOwners returns the owners of any tenant: one for a tenant that has never moved.
func (c *Catalog) ListOwners(tenant *Tenant) []Owner {
	if owners := c.Ownerships.GetOwners(tenant.ID); owners != nil {
		return owners
	}
	return []Owner{{Shard: tenant.Shard}}
}

// HasOwner reports whether the shard is an owner of the tenant, in a state up to maxState.
func (c *Catalog) HasOwner(tenant *Tenant, shard protocol.ShardID, maxState OwnerState) bool {
	return tenant.Shard == shard || slices.ContainsFunc(c.Ownerships.GetOwners(tenant.ID), func(owner Owner) bool {
		return owner.Shard == shard && owner.State <= maxState
	})
}
