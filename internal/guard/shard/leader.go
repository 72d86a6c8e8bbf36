// Package shard is the shard leader's deterministic logic. It joins admission,
// the scheduler and the gateways' sessions into log entries and replies.
//
// The leader works on its own copy of the ledger, which runs ahead of the commit:
// each record passes that copy before it is logged, and each reply waits for the
// entries before it. A leader is dropped when its leadership ends.
package shard

import (
	"context"
	"time"

	"github.com/floorguard/floorguard/internal/base/taskqueue"
	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/admission"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const (
	// TickInterval is the longest time between steps while tickets are open.
	TickInterval = 5 * time.Millisecond
	// IdleTickInterval is the longest time between steps otherwise.
	IdleTickInterval = 50 * time.Millisecond
	// DefaultGenerationSize is the count of closed tickets that triggers an eviction.
	DefaultGenerationSize = 250_000

	// BusyTicketCount is the count of open tickets from which a change of leader is expensive.
	BusyTicketCount = 1024

	// maxElapsedStep caps the advance of the leader's timers in one step, so that
	// its own pause is not taken for a gateway's silence.
	maxElapsedStep = 100 * time.Millisecond
	// evictionInterval lets a quiet shard advance its prune watermark.
	evictionInterval = 10 * time.Minute

	// A leader that inherits at least BusyTicketCount open tickets is about to get a large backlog.
	// It admits no best-effort request for recoveryTimePerTicket each, up to maxRecoveryTime, so that
	// its own time and the workers' slots go to the in-floor part of that backlog.
	recoveryTimePerTicket = 10 * time.Microsecond
	maxRecoveryTime       = 400 * time.Millisecond
)

// Config configures a Leader.
type Config struct {
	Shard          protocol.ShardID
	Seed           uint64
	GenerationSize int
	// SectionItems is the count of attempts and reports that ends a section, or 0 for the default. Tests lower it.
	SectionItems int
	// Spare is memory that the leader takes over. It changes no decision.
	Spare Spare
}

// Leader is the working state of one leadership. A step is Begin, any count of
// Handle calls, then End.
type Leader struct {
	// ShedBestEffort makes the leader refuse all best-effort requests, to protect
	// the floors from a nearly full disk.
	ShedBestEffort bool
	// IsCongested does the same, and makes the gateways shed those requests and limit the others.
	IsCongested bool

	config     Config
	ledger     *ledger.Ledger
	admitter   *admission.Admitter
	scheduling deferredScheduler
	catalog    *catalog.Catalog
	output     outputBuilder
	section    section

	sessions     map[protocol.Incarnation]*session
	sessionOrder []*session
	ticketBlocks []*[ticketsPerBlock]ticket // by ledger slot
	workers      []workerState              // by worker ID

	hasLease     bool
	elapsed      time.Duration // the time base of all timers
	sweepSlot    int
	lastEviction time.Duration
	recoveryEnd  time.Duration
}

// NewLeader takes ownership of working, a clone of the committed ledger.
func NewLeader(config Config, working *ledger.Ledger) *Leader {
	l := &Leader{
		config:   config,
		ledger:   working,
		admitter: admission.New(working),
		output:   outputBuilder{Draft: &config.Spare.draft, previous: &config.Spare.previous},
		scheduling: deferredScheduler{
			scheduler: dispatch.New(dispatch.Config{Shard: config.Shard, Seed: config.Seed}),
			tasks:     taskqueue.New(),
			freeJobs:  config.Spare.jobs,
		},
		sessions:     map[protocol.Incarnation]*session{},
		ticketBlocks: config.Spare.ticketBlocks,
	}
	if count := working.OpenTicketCount(); count >= BusyTicketCount {
		l.recoveryEnd = min(time.Duration(count)*recoveryTimePerTicket, maxRecoveryTime)
	}
	return l
}

// GetScheduler returns the scheduler, for its feed and its reports between steps.
// It is nil until the first step that has a lease.
func (l *Leader) GetScheduler() *dispatch.Scheduler {
	if l.catalog == nil {
		return nil
	}
	return l.scheduling.acquire()
}

// RunHelper does the scheduler's part of large steps on the calling goroutine, until ctx ends.
// It changes no result, and gains nothing without a core of its own.
func (l *Leader) RunHelper(ctx context.Context) { l.scheduling.tasks.RunHelper(ctx) }

// IsIdle reports whether no ticket is open.
func (l *Leader) IsIdle() bool { return l.ledger.OpenTicketCount() == 0 }

// Begin starts a step at cluster time now (0 if unknown), sinceLastStep after the
// previous one, with the local replica's catalog. Without a lease on the
// reservations, the step logs nothing and resets every session that sends a message.
func (l *Leader) Begin(now protocol.Time, sinceLastStep time.Duration, current *catalog.Catalog) {
	l.beginDraft()
	header := record.Header{Time: max(now, l.ledger.Time), LeaseUntil: l.ledger.LeaseUntil}
	isCurrent := current.PlansVersion >= l.ledger.PlansVersion
	if isCurrent {
		header.LeaseUntil = max(header.LeaseUntil, current.GetLeaseEnd(l.config.Shard))
	}
	l.hasLease = now != 0 && current.Version != 0 && header.Time <= header.LeaseUntil
	if !l.hasLease {
		return
	}
	step := min(sinceLastStep, maxElapsedStep)
	l.elapsed += step
	l.ledger.Begin(header)
	l.scheduling.beginStep(l.ledger.Time)
	l.beginEntry()
	if current.PlansVersion > l.ledger.PlansVersion {
		l.log(&record.Plans{Version: current.PlansVersion, Plans: selectPlans(current, l.config.Shard)})
	}
	if current != l.catalog {
		l.setCatalog(current)
	}
	l.expireSessions()
	l.sweepTickets(step)
}

// End finishes the step and returns what to log and send.
func (l *Leader) End() *Draft {
	if l.hasLease {
		l.scheduling.deferTick()
		l.assignPlacedJobs(l.scheduling.deferDrain(&l.section.placed))
		for job, cause := l.scheduling.acquire().NextExpired(l.ledger.Time); job != nil; job, cause = l.scheduling.acquire().NextExpired(l.ledger.Time) {
			l.failTicket(l.getTicket(job.Index), cause)
		}
		if fallback, reason := l.scheduling.acquire().GetLearnerMode(); fallback != l.ledger.LearnerFallback {
			l.log(&record.LearnerMode{Fallback: fallback, Reason: reason})
		}
		if l.ledger.ClosedTickets().Len() > 0 && l.elapsed-l.lastEviction > evictionInterval {
			l.evictRequestIDs()
		}
	}
	return l.takeDraft()
}

func (l *Leader) evictRequestIDs() {
	l.lastEviction = l.elapsed
	l.log(&record.Evict{PruneThrough: l.admitter.GetPruneWatermark()})
}

func (l *Leader) setCatalog(current *catalog.Catalog) {
	previous := l.catalog
	l.catalog, l.admitter.Retention = current, current.Settings.RequestIDRetention
	l.scheduling.acquire().SetCatalog(l.ledger.Time, current)
	if previous == nil {
		l.scheduling.acquire().SetFallback(l.ledger.LearnerFallback)
		l.restoreTickets()
	} else if !catalog.IsSameList(previous.Workers, current.Workers) {
		for id := range l.workers {
			if worker := &l.workers[id]; worker.watermark != 0 {
				worker.isLost = current.IsWorkerLost(protocol.WorkerID(id))
			}
		}
	}
}

// selectPlans returns the plans with only the contracts of one shard's tenants.
func selectPlans(current *catalog.Catalog, shard protocol.ShardID) catalog.Plans {
	plans := make(catalog.Plans, len(current.Plans))
	for index, plan := range current.Plans {
		plans[index].From = plan.From
		for _, contract := range plan.Contracts {
			if current.GetTenant(contract.Tenant).Shard == shard {
				plans[index].Contracts = append(plans[index].Contracts, contract)
			}
		}
	}
	return plans
}
