package ledgerstate

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// GetClosedTickets returns the tickets closed since the last eviction.
func (s *State) GetClosedTickets() *requestid.Table { return s.closed }

// FindClosedTicket returns the latest closed ticket in memory with that request ID, or nil.
func (s *State) FindClosedTicket(key protocol.RequestKey) *requestid.Entry {
	entry := s.closed.Get(key)
	for index := len(s.retained) - 1; entry == nil && index >= 0; index-- {
		entry = s.retained[index].Get(key)
	}
	return entry
}

// EvictClosedTickets makes the closed tickets the next generation, which it retains and returns.
func (s *State) EvictClosedTickets() *requestid.Table {
	evicted := s.closed
	s.closed, s.spare = s.spare, nil
	if s.closed == nil {
		s.closed = requestid.NewTable(evicted.Len())
	}
	s.retained = append(s.retained, evicted)
	s.Generation++
	return evicted
}

// GetReleasedGeneration returns the latest generation that is not in memory any more.
func (s *State) GetReleasedGeneration() uint64 { return s.Generation - uint64(len(s.retained)) }

// ReleaseGenerations drops the retained generations up to last. It returns the table of one of them, or nil.
func (s *State) ReleaseGenerations(last uint64) (released *requestid.Table) {
	for len(s.retained) > 0 && s.GetReleasedGeneration() < last {
		released = s.retained[0]
		s.retained = slices.Delete(s.retained, 0, 1)
	}
	return released
}

// RecycleTable takes back an evicted table that nothing else uses any more, which saves allocating the next one.
func (s *State) RecycleTable(evicted *requestid.Table) {
	if !slices.Contains(s.retained, evicted) {
		evicted.Clear()
		s.spare = evicted
	}
}
