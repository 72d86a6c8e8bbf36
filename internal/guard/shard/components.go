package shard

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// stepState is what the components read of the current step. Only the Leader writes it.
type stepState struct {
	catalog         *catalog.Catalog // nil until the first step that has a lease
	now             protocol.Time    // the ledger's cluster time
	elapsed         time.Duration    // the time base of all timers
	shedsBestEffort bool             // see Leader.ShedBestEffort
	// minStreamTimeoutAt gives the assigned streams from before the catalog's TimeoutDecrease its whole margin, up to
	// its PreviousTimeout.
	minStreamTimeoutAt time.Duration
}

func (s *stepState) getTimeLeft(state *ledger.Ticket) time.Duration {
	age := s.getAge(state.Arrival)
	timeLeft := s.catalog.Settings.RequestTimeout - age
	decrease := &s.catalog.TimeoutDecrease
	if s.elapsed < s.minStreamTimeoutAt && state.Stream && state.Assignment != 0 && state.Arrival <= decrease.Time {
		return max(timeLeft, min(s.minStreamTimeoutAt-s.elapsed, decrease.PreviousTimeout-age))
	}
	return timeLeft
}

// getMarginTimeLeft returns the Stop.TimeLeft of an assigned ticket.
func (s *stepState) getMarginTimeLeft(state *ledger.Ticket) time.Duration {
	if state.Stream {
		if timeLeft := s.getTimeLeft(state); timeLeft <= protocol.GetTimeoutMargin(s.catalog.Settings.RequestTimeout) {
			return max(timeLeft, 0)
		}
	}
	return 0
}

// getAge returns the cluster time since start, without its recent steps and its corrections.
func (s *stepState) getAge(start protocol.Time) time.Duration {
	return s.catalog.Clocks.GetAge(start, s.now)
}

// volatileState is what an election, or a fault of the scheduler, loses.
type volatileState struct {
	step      stepState
	scheduler *isolatedScheduler
	sessions  sessionTable
	tickets   ticketTable
	workers   workerTable

	// Each component refers only to earlier ones, and none to the Leader.
	outages    outageTracker
	outputs    outputEstimator
	evictor    evictor
	settler    settler
	redirector redirector
	restorer   restorer
	notifier   notifier
	assigner   assigner
	holders    holderReviewer
	reviewer   reviewer
	holds      holdHandler
	reports    reportHandler
	queries    queryHandler
	decider    decider
	prefetcher prefetcher
}

// resetVolatileState empties the tables, and connects new components to them and to the supervisor's scheduler.
func (l *Leader) resetVolatileState() {
	l.volatileState = volatileState{
		scheduler: l.supervisor.isolated,
		sessions: sessionTable{log: &l.log, byGateway: map[protocol.Incarnation]*session{},
			lastContacts: map[protocol.Incarnation]lastContact{}},
		tickets: ticketTable{ledger: l.ledger},
	}
	l.outages = outageTracker{step: &l.step, sessions: &l.sessions}
	l.outputs = outputEstimator{tickets: &l.tickets}
	l.evictor = evictor{
		shard: l.config.Shard, step: &l.step, ledger: l.ledger, admitter: l.admitter, log: &l.log,
		generationSize: l.config.GenerationSize,
	}
	l.settler = settler{
		step: &l.step, ledger: l.ledger, log: &l.log, sessions: &l.sessions, evictor: &l.evictor, outages: &l.outages,
		holders: map[protocol.WorkerID]resultHolder{}, barriers: map[protocol.DecisionID]barrier{},
		echoes: map[protocol.Incarnation]uint64{}, keyless: keylessChecks{barriers: map[protocol.DecisionID]uint64{}},
	}
	l.redirector = redirector{ledger: l.ledger, sessions: &l.sessions}
	l.restorer = restorer{
		step: &l.step, ledger: l.ledger, scheduler: l.scheduler, tickets: &l.tickets, workers: &l.workers,
	}
	l.notifier = notifier{step: &l.step, sessions: &l.sessions, tickets: &l.tickets, workers: &l.workers}
	l.assigner = assigner{
		step: &l.step, ledger: l.ledger, log: &l.log, scheduler: l.scheduler, tickets: &l.tickets, workers: &l.workers,
		evictor: &l.evictor, notifier: &l.notifier, outputs: &l.outputs,
	}
	l.holders = holderReviewer{step: &l.step, sessions: &l.sessions, tickets: &l.tickets}
	l.reviewer = reviewer{
		shard: l.config.Shard, step: &l.step, ledger: l.ledger, log: &l.log, scheduler: l.scheduler,
		tickets: &l.tickets, workers: &l.workers, assigner: &l.assigner, holders: &l.holders, outages: &l.outages,
		deferredByAccount: map[uint32][]protocol.DecisionID{},
	}
	l.holds = holdHandler{
		step: &l.step, admitter: l.admitter, log: &l.log, sessions: &l.sessions, tickets: &l.tickets,
		notifier: &l.notifier, reviewer: &l.reviewer, settler: &l.settler,
	}
	l.reports = reportHandler{
		step: &l.step, scheduler: l.scheduler, tickets: &l.tickets, workers: &l.workers, notifier: &l.notifier,
		assigner: &l.assigner, reviewer: &l.reviewer,
	}
	l.queries = queryHandler{
		step: &l.step, ledger: l.ledger, admitter: l.admitter, log: &l.log, sessions: &l.sessions, tickets: &l.tickets,
		notifier: &l.notifier, reviewer: &l.reviewer, redirector: &l.redirector, settler: &l.settler,
	}
	l.decider = decider{
		step: &l.step, ledger: l.ledger, admitter: l.admitter, log: &l.log, scheduler: l.scheduler,
		sessions: &l.sessions, tickets: &l.tickets, notifier: &l.notifier, assigner: &l.assigner, holds: &l.holds,
		restorer: &l.restorer, redirector: &l.redirector, settler: &l.settler, outputs: &l.outputs,
	}
	l.prefetcher = prefetcher{
		ledger: l.ledger, scheduler: l.scheduler, sessions: &l.sessions, tickets: &l.tickets, workers: &l.workers,
	}
}
