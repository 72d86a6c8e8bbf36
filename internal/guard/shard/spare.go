package shard

import (
	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// spareDraftRecords is the count of records of each kind that a Spare's drafts hold. A full step has about as many.
const spareDraftRecords = 6144

// Spare is memory that a follower touches in advance for its next leadership. A failover at the peak would
// otherwise wait for thousands of page faults (journal/election-recovery.md). The zero value is empty.
type Spare struct {
	ticketBlocks    []*[ticketsPerBlock]ticket
	jobs            []*dispatch.Job
	draft, previous Draft
}

// Grow adds some of the memory that a ledger with ticketCount tickets and its backlog need. Each call takes little time.
func (s *Spare) Grow(ticketCount int) {
	switch needed := ticketCount + ticketCount/2; {
	case ticketCount < BusyTicketCount:
	case len(s.jobs) < needed:
		s.jobs = appendJobBlock(s.jobs)
		for _, job := range s.jobs[len(s.jobs)-jobsPerBlock:] {
			*job = dispatch.Job{}
		}
	case len(s.ticketBlocks)*ticketsPerBlock < needed:
		s.ticketBlocks = append(
			s.ticketBlocks,
			(*[ticketsPerBlock]ticket)(makeTouched[ticket](ticketsPerBlock)[:ticketsPerBlock]),
		)
	case s.draft.decisions == nil:
		s.draft.touchRecords()
	case s.previous.decisions == nil:
		s.previous.touchRecords()
	}
}

func (d *Draft) touchRecords() {
	d.records = makeTouched[record.Record](3 * spareDraftRecords)
	d.decisions = makeTouched[record.Decision](spareDraftRecords)
	d.assigns = makeTouched[record.Assign](spareDraftRecords)
	d.outcomes = makeTouched[record.Outcome](spareDraftRecords)
}

// makeTouched returns an empty slice whose capacity is resident.
func makeTouched[T any](capacity int) []T {
	list := make([]T, capacity)
	clear(list)
	return list[:0]
}
