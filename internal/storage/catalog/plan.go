package catalog

import (
	"cmp"
	"iter"
	"math"
	"sort"
	"time"
	"unsafe"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// DefaultMaxRequestBytes is the size limit of a contract that states none.
	DefaultMaxRequestBytes = 1 << 20
	// ReservationLease is how long after a catalog's Time a shard may count against its reservations.
	ReservationLease = 2 * time.Second
)

// Contract is a tenant's floor for one model, and the part of it that live capacity backs.
type Contract struct {
	Tenant protocol.TenantID
	Model  protocol.ModelID
	// FloorRPS, Burst and ReservedRPS are 0 for a token floor.
	FloorRPS uint32
	// FloorBytesPerSecond is the sum of a window's bodies for which gateways reserve memory.
	// 0 selects the default of allowance.GetByteRate.
	FloorBytesPerSecond uint32
	Deadline            time.Duration
	Burst               uint32
	MaxRequestBytes     uint32
	MaxRequestTokens    uint32 // 0 is no limit
	ReservedRPS         uint32

	// FloorTokens and ReservedTokens are weighted tokens a second, and BurstTokens limits the balance.
	// They and Weights, a copy of the pool's, are 0 for a request floor.
	FloorTokens, ReservedTokens, BurstTokens uint32
	Weights                                  TokenWeights
	// MaxConcurrency limits the open assured tickets. Only a request floor may have 0, which is no limit.
	MaxConcurrency uint32
	// MinOutputTokensPerSecond is the rate of an assured stream (P10), or 0.
	MinOutputTokensPerSecond uint32
	// RejectsOverflow refuses the requests that would be best-effort, unless they give up the floor themselves.
	RejectsOverflow bool
	// StartsAt is the first window, and EndsAt the one after the last. 0 is no bound.
	// A Plan has only the contracts that are in force, so its readers need not compare them.
	StartsAt, EndsAt protocol.Window
}

// IsTokenFloor reports whether the floor is in weighted tokens.
func (t *Contract) IsTokenFloor() bool { return t.FloorTokens != 0 }

// The values of a contract's overflow in the tenants file.
const (
	OverflowSpill  = "spill"
	OverflowReject = "reject"
)

// GetOverflowName returns OverflowSpill or OverflowReject.
func (t *Contract) GetOverflowName() string {
	if t.RejectsOverflow {
		return OverflowReject
	}
	return OverflowSpill
}

// IsInForce reports whether window is between the contract's start and end.
func (t *Contract) IsInForce(window protocol.Window) bool {
	return t.StartsAt <= window && (t.EndsAt == 0 || window < t.EndsAt)
}

// GetDefaultBurst returns the larger of floor/10 and 3*sqrt(floor), at most the floor.
func GetDefaultBurst(floorRPS uint32) uint32 {
	floor := float64(floorRPS)
	return uint32(math.Ceil(min(max(floor/10, 3*math.Sqrt(floor)), floor)))
}

// Covers reports whether a request is within the contract's size limits, and has not given up the floor.
func (t *Contract) Covers(size protocol.RequestSize) bool {
	return size.BodyBytes <= t.MaxRequestBytes && !size.IsFlex &&
		(t.MaxRequestTokens == 0 || uint64(size.GetMinPromptTokens())+uint64(size.MaxTokens) <= uint64(t.MaxRequestTokens))
}

// Code implements codec.Codable.
func (t *Contract) Code(c *codec.Coder) {
	codec.Uint(c, &t.Tenant)
	codec.Uint(c, &t.Model)
	codec.Uint(c, &t.FloorRPS)
	codec.Duration(c, &t.Deadline)
	codec.Uint(c, &t.Burst)
	t.codeByteLimits(c)
	codec.Uint(c, &t.MaxRequestTokens)
	hasExtension := t.FloorTokens|t.MaxConcurrency|t.MinOutputTokensPerSecond != 0 || t.StartsAt|t.EndsAt != 0 ||
		t.RejectsOverflow
	if codec.FlaggedUint(c, &t.ReservedRPS, &hasExtension); hasExtension {
		codec.Uint(c, &t.FloorTokens)
		codec.Uint(c, &t.ReservedTokens)
		codec.Uint(c, &t.BurstTokens)
		t.Weights.Code(c)
		codec.Uint(c, &t.MaxConcurrency)
		codec.Uint(c, &t.MinOutputTokensPerSecond)
		codec.Flags(c, &t.RejectsOverflow)
		codec.Int(c, &t.StartsAt)
		codec.Int(c, &t.EndsAt)
	}
}

// codeByteLimits codes both limits as one integer, so an earlier format's MaxRequestBytes decodes with a rate of 0.
func (t *Contract) codeByteLimits(c *codec.Coder) {
	limits := uint64(t.FloorBytesPerSecond)<<32 | uint64(t.MaxRequestBytes)
	codec.Uint(c, &limits)
	if c.IsDecoding() {
		t.FloorBytesPerSecond = uint32(limits >> 32)
		t.MaxRequestBytes = uint32(limits)
	}
}

// CompareContracts orders contracts by tenant, then model.
func CompareContracts(a, b Contract) int {
	return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Model, b.Model))
}

// Plan is the whole set of contracts from one window until the next plan's.
type Plan struct {
	From      protocol.Window
	Contracts []Contract // in CompareContracts order

	sums *PlanSums // may be nil
}

// Code implements codec.Codable.
func (p *Plan) Code(c *codec.Coder) {
	codec.Int(c, &p.From)
	codec.Slice(c, &p.Contracts)
}

// getKey is in CompareContracts order.
func (t *Contract) getKey() uint64 { return uint64(t.Tenant)<<32 | uint64(t.Model) }

// findPosition returns the index of the first contract with key or a higher one.
func (p *Plan) findPosition(key uint64) (index int, isFound bool) {
	// It runs for every request, and slices.BinarySearchFunc would copy two contracts for each comparison.
	index = sort.Search(len(p.Contracts), func(index int) bool { return p.Contracts[index].getKey() >= key })
	return index, index < len(p.Contracts) && p.Contracts[index].getKey() == key
}

// FindContract returns the tenant's contract for the model, or nil.
func (p *Plan) FindContract(tenant protocol.TenantID, model protocol.ModelID) *Contract {
	if index, isFound := p.findPosition(uint64(tenant)<<32 | uint64(model)); isFound {
		return &p.Contracts[index]
	}
	return nil
}

// FindContracts returns the tenant's contracts.
func (p *Plan) FindContracts(tenant protocol.TenantID) []Contract {
	first := sort.Search(len(p.Contracts), func(index int) bool { return p.Contracts[index].Tenant >= tenant })
	rest := p.Contracts[first:]
	count := 0
	for count < len(rest) && rest[count].Tenant == tenant {
		count++
	}
	return rest[:count]
}

// Plans are the recent, current and scheduled plans, in order of From.
type Plans []Plan

// FindIndex returns the index of the plan in force in window, or -1.
func (p Plans) FindIndex(window protocol.Window) int {
	index := len(p) - 1
	for index >= 0 && p[index].From > window {
		index--
	}
	return index
}

var emptyPlan Plan

// FindPlan returns the plan in force in window; it is empty before the first.
func (p Plans) FindPlan(window protocol.Window) *Plan {
	if index := p.FindIndex(window); index >= 0 {
		return &p[index]
	}
	return &emptyPlan
}

// GetLatest returns the last scheduled plan.
func (p Plans) GetLatest() *Plan { return p.FindPlan(math.MaxInt64) }

// PendingDecrease is capacity that a shard may still count against, because it has not
// acknowledged a decrease. It ends with that acknowledgement or with the lease.
//
// One without a PlansVersion is a lease limit, and takes no capacity: the decrease is
// about to be committed, and the shard's lease is not renewed past Until.
type PendingDecrease struct {
	Shard        protocol.ShardID
	Model        protocol.ModelID
	Reserved     Rates  // the shard's sum before the decrease
	PlansVersion uint64 // that made the decrease
	Until        protocol.Time
}

// Code implements codec.Codable.
func (d *PendingDecrease) Code(c *codec.Coder) {
	codec.Uint(c, &d.Shard)
	hasTokens := d.Reserved.Tokens != 0
	if codec.FlaggedUint(c, &d.Model, &hasTokens); hasTokens {
		codec.Uint(c, &d.Reserved.Tokens)
	}
	codec.Uint(c, &d.Reserved.Requests)
	codec.Uint(c, &d.PlansVersion)
	codec.Int(c, &d.Until)
}

// IsLeaseLimit reports whether the decrease is not committed yet.
func (d *PendingDecrease) IsLeaseLimit() bool { return d.PlansVersion == 0 }

// GetLeaseEnd returns the time until which the shard may count against this catalog's
// reservations. It is never earlier in a later catalog.
func (c *Catalog) GetLeaseEnd(shard protocol.ShardID) protocol.Time {
	end := c.Time.Add(ReservationLease)
	for _, decrease := range c.PendingDecreases {
		if decrease.Shard == shard && decrease.IsLeaseLimit() {
			end = min(end, decrease.Until)
		}
	}
	return end
}

// ListContracts returns the contracts of the latest plan and those that start later, in CompareContracts order.
// The caller must not modify them.
func (c *Catalog) ListContracts() []Contract {
	return c.Plans.GetLatest().WithContracts(c.FutureContracts).Contracts
}

// Changes yields, in order, each contract that differs from that of previous, as it was and as it is. One is nil if
// the contract is in only one plan.
func (p *Plan) Changes(previous *Plan) iter.Seq2[*Contract, *Contract] {
	return func(yield func(before, after *Contract) bool) {
		earlier, later := previous.Contracts, p.Contracts
		for !IsSameList(earlier, later) {
			var before, after *Contract
			switch {
			case len(earlier) > 0 && len(later) > 0 && earlier[0] == later[0]:
				count := countEqualPrefix(earlier, later)
				earlier, later = earlier[count:], later[count:]
				continue
			case len(later) == 0 || len(earlier) > 0 && CompareContracts(earlier[0], later[0]) < 0:
				before, earlier = &earlier[0], earlier[1:]
			case len(earlier) == 0 || CompareContracts(earlier[0], later[0]) > 0:
				after, later = &later[0], later[1:]
			default:
				before, after, earlier, later = &earlier[0], &later[0], earlier[1:], later[1:]
			}
			if !yield(before, after) {
				return
			}
		}
	}
}

// countEqualPrefix returns a count of leading contracts that a and b have in common, and 0 only if there are none.
// It compares blocks as bytes, which is several times faster than by field. Padding that differs ends that early.
func countEqualPrefix(a, b []Contract) (count int) {
	const blockLength = 32
	getBytes := func(contracts []Contract) string {
		return unsafe.String((*byte)(unsafe.Pointer(&contracts[count])), blockLength*unsafe.Sizeof(Contract{}))
	}
	length := min(len(a), len(b))
	for count+blockLength <= length && getBytes(a) == getBytes(b) {
		count += blockLength
	}
	for end := min(count+blockLength, length); count < end && a[count] == b[count]; {
		count++
	}
	return count
}
