package protocol

import (
	"net/http"
	"time"
)

// This file defines how a contract's requests are counted, so that the live counts and the audit report agree.

// Timeliness is how a ticket ended, relative to its deadline.
type Timeliness uint8

// The kinds of ending.
const (
	// OnTime completed, or delivered a stream's first token, by the deadline.
	OnTime Timeliness = iota
	// Late completed after the deadline, or was cancelled after it had waited longer than that.
	Late
	// Failed ended with an error of the service.
	Failed
	// Invalid failed by the client's doing: the model server rejected it, or its output exceeded the tenant's limits.
	Invalid
	// Cancelled was cancelled before both its first token and its deadline.
	Cancelled
)

// IsMiss reports whether the ticket counts against its contract's deadline.
func (t Timeliness) IsMiss() bool { return t == Late || t == Failed }

// GetLatency returns the time from a ticket's arrival to its outcome at end, or to a stream's first token.
// For a stream both sources are upper bounds: the outcome may be logged long after the worker finished,
// and the reporting gateway may be that of a retry.
func (o *Outcome) GetLatency(arrival, end Time) time.Duration {
	arrival = arrival.Add(o.SkippedTime)
	latency := end.Sub(arrival)
	if o.FirstToken > 0 {
		latency -= o.Execution - o.FirstToken
	}
	if o.FirstContentTime != 0 {
		latency = min(latency, o.FirstContentTime.Sub(arrival))
	}
	return max(latency, 0)
}

// IsTransientRefusal reports whether a model server has refused or aborted the request because of its load or state.
func (o *Outcome) IsTransientRefusal() bool {
	return o.BackendStatus == http.StatusTooManyRequests || o.BackendStatus == http.StatusServiceUnavailable
}

// GetTimeliness classifies a ticket with the result of GetLatency.
func (o *Outcome) GetTimeliness(latency, deadline time.Duration) Timeliness {
	isClientError := o.BackendStatus/100 == 4 && o.BackendStatus != http.StatusTooManyRequests
	switch {
	case isClientError, o.Cause.IsCausedByOutput(), o.Cause == CodeResultStorageFull:
		return Invalid
	case o.Cause != CodeNone && o.Cause != CodeCancelled:
		return Failed
	case latency > deadline:
		return Late
	case o.Cause == CodeCancelled && o.FirstToken == 0:
		return Cancelled
	default:
		return OnTime
	}
}

// MayBeInFloor reports whether the requests count toward a floor: a gateway refuses as overloaded only what cannot
// be in-floor. If they may, and have no model, they count against each contract of their tenant.
func (s *Shed) MayBeInFloor() bool { return s.Cause == CodeGuardUnavailable && !s.IsOversized }

// FloorCounts counts one contract's requests in one window.
type FloorCounts struct {
	// Eligible counts the offered requests that may be in-floor, and Assured those admitted as such.
	Eligible, Assured uint64
	// Unconfirmed counts the shed attempts that belong in Eligible unless they are duplicates.
	Unconfirmed uint64
}

// GetMissedCount returns how far Assured is below min(Eligible, floorRPS).
func (c FloorCounts) GetMissedCount(floorRPS uint32) uint64 {
	return max(min(c.Eligible, uint64(floorRPS)), c.Assured) - c.Assured
}

// GetUnknownCount returns the most requests, beyond GetMissedCount, that may be in-floor and got no ticket. Assured
// does not lower it: an admission that committed after its gateway's timeout reached no client.
func (c FloorCounts) GetUnknownCount(floorRPS uint32) uint64 {
	return min(c.Unconfirmed, uint64(floorRPS)-c.GetMissedCount(floorRPS))
}

// Add adds other to c.
func (c *FloorCounts) Add(other FloorCounts) {
	c.Eligible += other.Eligible
	c.Assured += other.Assured
	c.Unconfirmed += other.Unconfirmed
}

// GetCounts returns the count of distinct requests that s proves, and what it adds to the FloorCounts of its window.
func (s *Shed) GetCounts() (offeredCount uint64, floor FloorCounts) {
	if !s.MayBeDuplicate {
		offeredCount = uint64(s.Count)
	}
	if s.MayBeInFloor() {
		floor = FloorCounts{Eligible: offeredCount, Unconfirmed: uint64(s.Count) - offeredCount}
	}
	return offeredCount, floor
}

// IsInvalidRequest reports whether the worker or its model server has refused the request for its content.
func (o *Outcome) IsInvalidRequest() bool {
	return o.Cause == CodeWorkerError && (o.BackendStatus == http.StatusBadRequest ||
		o.BackendStatus == http.StatusRequestEntityTooLarge || o.BackendStatus == http.StatusUnprocessableEntity)
}
