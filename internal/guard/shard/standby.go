package shard

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// Standby is the working state of a follower's next leadership, kept up to date from the committed log. Building
// that state after an election takes time for each open ticket, and promoting a Standby does not (journal/standby.md).
//
// Invariant: between two calls of Apply, its ledger equals the committed one, each open ticket has a job, and
// the scheduler has exactly the jobs of the assigned tickets.
type Standby struct {
	leader  *Leader
	decoder record.Decoder
	// tickedAt is the cluster time of the scheduler's last Tick.
	tickedAt protocol.Time
}

// NewStandby takes ownership of working, a clone of the committed ledger.
func NewStandby(config Config, working *ledger.Ledger) *Standby {
	return &Standby{leader: NewLeader(config, working)}
}

// RestoreTickets does the work for each open ticket that the first Apply would do. Its error is as that of Apply.
func (s *Standby) RestoreTickets(current *catalog.Catalog) error {
	return s.leader.supervisor.containFaults(func() { s.leader.setCatalog(current) })
}

// Apply takes the next committed entry, which must be well-formed. current is the catalog of the local replica.
// The error is a fault of the scheduler, after which the Standby must be discarded.
func (s *Standby) Apply(entry []byte, current *catalog.Catalog) error {
	l := s.leader
	return l.supervisor.containFaults(func() {
		header, _ := s.decoder.Begin(entry)
		l.ledger.Begin(header)
		l.setCatalog(current)
		for records := s.decoder.NextBatch(); len(records) > 0; records = s.decoder.NextBatch() {
			l.ledger.Prefetch(records)
			for _, next := range records {
				s.applyRecord(next)
			}
		}
		if l.ledger.Time.Sub(s.tickedAt) >= IdleTickInterval {
			s.tickedAt = l.ledger.Time
			l.scheduler.call(tickAndDiscardFeed)
		}
	})
}

func tickAndDiscardFeed(scheduler Scheduler, now protocol.Time) {
	scheduler.Tick(now)
	scheduler.TakeFeed(now)
}

// applyRecord ignores a void record, as the committed ledger does.
func (s *Standby) applyRecord(next record.Record) {
	l := s.leader
	nextIndex := l.ledger.GetNextTicketIndex()
	var closed *ticket
	if outcome, isOutcome := next.(*record.Outcome); isOutcome {
		closed = l.tickets.find(outcome.Ticket)
	}
	if l.ledger.Apply(next) != nil {
		return
	}
	switch next := next.(type) {
	case *record.Decision:
		if next.Cause == protocol.CodeNone {
			l.restorer.restoreJob(l.restorer.restoreTicket(nextIndex))
		}
	case *record.Assign:
		open := l.tickets.find(next.Ticket)
		l.restorer.restoreAssignment(open)
		l.workers.addAssignment(next.Worker, next.Assignment)
		l.restorer.restorePlacement(open)
	case *record.Unassign:
		open := l.tickets.find(next.Ticket)
		l.scheduler.deferFinish(open.job, &protocol.Outcome{Cause: protocol.CodeCancelled, NeverStarted: true})
		l.restorer.restoreJob(l.restorer.restoreTicket(open.index))
	case *record.Cancel:
		l.tickets.find(next.Ticket).requestCancellation(protocol.StopCancel)
	case *record.Outcome:
		l.scheduler.deferFinish(closed.job, &next.Outcome)
		closed.clearAssignment()
	}
}

// Promote returns the leader. The Standby must not be used afterwards.
func (s *Standby) Promote() *Leader {
	l := s.leader
	if l.step.catalog != nil {
		// The previous leader may have assigned to a worker that this catalog had lost.
		l.workers.setCatalog(nil, l.step.catalog)
		// A fault stays pending for the first Step.
		_ = l.supervisor.containFaults(func() {
			l.scheduler.call(tickAndDiscardFeed)
			l.restorer.restoreLearnerMode()
		})
	}
	return l
}
