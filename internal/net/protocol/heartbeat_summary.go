package protocol

import (
	"iter"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// HeartbeatSummary has the heartbeats that one guard has received since its previous summary.
type HeartbeatSummary struct {
	// Sequence ascends, also across restarts of the guard.
	Sequence  uint64
	Processes []Heartbeats
}

// Code implements codec.Codable.
func (s *HeartbeatSummary) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &s.Sequence)
	codec.Slice(c, &s.Processes)
}

// SummaryAnswer is the control leader's answer to a HeartbeatSummary. Its size does not depend on the count of workers
// whose lease is NewPlainLease.
type SummaryAnswer struct {
	Sequence uint64
	// Common has the fields that are the same for every process.
	Common     Leases
	Exceptions []LeaseException // in order of Index
}

// Code implements codec.Codable.
func (a *SummaryAnswer) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &a.Sequence)
	a.Common.Code(c)
	codec.Slice(c, &a.Exceptions)
}

// LeaseException is the lease for the Heartbeat at Index, counted over all processes of the summary.
type LeaseException struct {
	Index uint32
	Lease
}

// Code implements codec.Codable.
func (e *LeaseException) Code(c *codec.Coder) {
	codec.Uint(c, &e.Index)
	e.Lease.Code(c)
}

// NewPlainLease returns the lease of a healthy worker in service.
func NewPlainLease(incarnation Incarnation) Lease {
	return Lease{Incarnation: incarnation, State: LeaseGranted, Health: WorkerHealthy}
}

// ListLeases yields the answer for each process of summary. Each is valid until the next.
func (a *SummaryAnswer) ListLeases(summary *HeartbeatSummary) iter.Seq[*Leases] {
	return func(yield func(*Leases) bool) {
		leases, exceptions, index := a.Common, a.Exceptions, uint32(0)
		leases.Workers = nil
		for position := range summary.Processes {
			process := &summary.Processes[position]
			leases.Process, leases.Workers, leases.Padding = process.Process, leases.Workers[:0], nil
			if process.RequestsPadding {
				leases.Padding = LinkPadding
			}
			for position := range process.Workers {
				lease := NewPlainLease(process.Workers[position].Incarnation)
				if len(exceptions) > 0 && exceptions[0].Index == index {
					lease, exceptions = exceptions[0].Lease, exceptions[1:]
				}
				leases.Workers = append(leases.Workers, lease)
				index++
			}
			if !yield(&leases) {
				return
			}
		}
	}
}
