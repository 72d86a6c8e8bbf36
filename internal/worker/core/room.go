package core

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Limits.MaxUnfetchedBytes is divided by refusing jobs. Each kind of job may fill it up to its own ceiling, so that
// room remains for the more important kinds. Above a tenant's minimum, it may use no more than remains free. The
// minimum itself shrinks near the ceiling, so the sum is bounded however many tenants there are, and those with the
// least are refused last.

const (
	// A tenant's minimum is at most these fractions of Limits.MaxUnfetchedBytes.
	assuredMinimumDivisor    = 32
	bestEffortMinimumDivisor = 1024
	// awaitedMinimumDivisor sets the fraction that each tenant has in addition for the jobs of isAwaitedAssured.
	awaitedMinimumDivisor = 64
	// bestEffortLimitDivisor sets the fraction that best-effort jobs may fill above their tenants' minimums.
	bestEffortLimitDivisor = 2
	// freeMinimumDivisor bounds a minimum by a fraction of what is free below the ceiling.
	freeMinimumDivisor = 4

	// The ceilings, in 32nds. The result of an awaited job usually leaves within milliseconds.
	bestEffortCeiling, awaitedBestEffortCeiling, assuredCeiling, awaitedAssuredCeiling = 20, 22, 28, 30
	// Each kind of best-effort job has this many 32nds above its ceiling, so that no other kind takes all its room.
	bestEffortReserve = 1
)

// bestEffortKind indexes outputStore.bestEffortBytes.
type bestEffortKind uint8

const (
	notBestEffort bestEffortKind = iota
	unawaitedBestEffort
	awaitedBestEffort
	bestEffortKindCount
)

func getBestEffortKind(dispatch *protocol.Dispatch) bestEffortKind {
	switch {
	case dispatch.Assignment.Priority != protocol.PriorityBestEffort:
		return notBestEffort
	case dispatch.IsAwaited:
		return awaitedBestEffort
	default:
		return unawaitedBestEffort
	}
}

// getFreeBytes returns what is free below one of the ceilings, or a negative number.
func (s *outputStore) getFreeBytes(ceiling int) int { return s.maxBytes/32*ceiling - s.usedBytes }

func isWithinMinimum(tenantBytes, minimum, freeBytes int) bool {
	return freeBytes >= 0 && tenantBytes <= min(minimum, freeBytes/freeMinimumDivisor)
}

// hasRoom reports whether the tenant may start another job.
func (s *outputStore) hasRoom(tenant protocol.TenantID, kind bestEffortKind) bool {
	minimum, freeBytes := s.maxBytes/assuredMinimumDivisor, s.getFreeBytes(assuredCeiling)
	sharedBytes := min(s.maxBytes-s.usedBytes, 2*freeBytes)
	if kind != notBestEffort {
		minimum, sharedBytes = s.maxBytes/bestEffortMinimumDivisor, s.maxBytes/bestEffortLimitDivisor-s.usedBytes
		ceiling := bestEffortCeiling
		if kind == awaitedBestEffort {
			ceiling = awaitedBestEffortCeiling
		}
		freeBytes = max(s.getFreeBytes(ceiling), s.maxBytes/32*bestEffortReserve-s.bestEffortBytes[kind])
	}
	return s.usedBytes <= sharedBytes || s.tenantBytes[tenant] <= sharedBytes ||
		isWithinMinimum(s.tenantBytes[tenant], minimum, freeBytes)
}

// isAwaitedAssured reports whether the job is in its tenant's floor, and its client will fetch the output at once.
func isAwaitedAssured(dispatch *protocol.Dispatch) bool {
	return dispatch.IsAwaited && dispatch.Assignment.Priority != protocol.PriorityBestEffort
}

// hasRoomForJob is hasRoom, except that a job of isAwaitedAssured is refused only if the results of such jobs
// accumulate too. Other results never refuse it, even if running jobs have taken them past the bound.
func (s *outputStore) hasRoomForJob(dispatch *protocol.Dispatch) bool {
	if s.hasRoom(dispatch.Tenant, getBestEffortKind(dispatch)) {
		return true
	}
	reservedBytes := s.maxBytes / 32 * (awaitedAssuredCeiling - assuredCeiling)
	freeBytes := max(s.getFreeBytes(awaitedAssuredCeiling), reservedBytes-s.awaitedTotalBytes)
	return isAwaitedAssured(dispatch) &&
		isWithinMinimum(s.awaitedBytes[dispatch.Tenant], s.maxBytes/awaitedMinimumDivisor, freeBytes)
}

// ListFullTenants returns the tenants whose own results leave no room for a best-effort job, in ascending order.
func (h *Host) ListFullTenants() (tenants []protocol.TenantID) {
	for tenant, byteCount := range h.store.tenantBytes {
		if byteCount > 0 && !h.store.hasRoom(tenant, awaitedBestEffort) {
			tenants = append(tenants, tenant)
		}
	}
	slices.Sort(tenants)
	return tenants
}
