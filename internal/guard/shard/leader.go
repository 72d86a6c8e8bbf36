// Package shard is the shard leader's deterministic logic. It joins admission,
// the scheduler and the gateways' sessions into log entries and replies.
//
// The leader works on its own copy of the ledger, which runs ahead of the commit:
// each record passes that copy before it is logged, and each reply waits for the
// entries before it. A leader is dropped when its leadership ends.
package shard

import (
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/ledgerstate"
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

	// maxElapsedStep caps the advance of the leader's timers in one step, so that
	// its own pause is not taken for a gateway's silence.
	maxElapsedStep = 100 * time.Millisecond
)

// Config configures a Leader.
type Config struct {
	Shard          protocol.ShardID
	Seed           uint64
	GenerationSize int
	// NewScheduler returns a scheduler without state. The default is dispatch.New.
	NewScheduler func() Scheduler
	// Watchdog ends a step whose scheduler hangs. Without one, the leader uses no goroutine and no clock.
	Watchdog *Watchdog
	// OverlapItems, unless 0, is the count of attempts and outcomes from which a step's scheduling overlaps the rest.
	OverlapItems int
}

// Leader is the working state of one leadership. It orders the work of a step, which its components do.
type Leader struct {
	// ShedBestEffort makes the leader refuse all best-effort requests, to protect
	// the floors from a nearly full disk.
	ShedBestEffort bool

	config     Config
	ledger     *ledger.Ledger
	admitter   *admission.Admitter
	log        logWriter
	reader     SchedulerReader
	supervisor supervisor
	// voidedPlansVersion is that of the latest plans that were reported as void.
	plans              planCopier
	voidedPlansVersion uint64

	fallbackReason atomic.Pointer[string]

	volatileState
}

// NewLeader takes ownership of working, a clone of the committed ledger.
func NewLeader(config Config, working *ledger.Ledger) *Leader {
	if config.NewScheduler == nil {
		config.NewScheduler = func() Scheduler {
			return dispatch.New(dispatch.Config{Shard: config.Shard, Seed: config.Seed})
		}
	}
	l := &Leader{
		config:   config,
		ledger:   working,
		admitter: admission.New(working),
		log:      logWriter{ledger: working, Draft: new(Draft), previous: new(Draft)},
		supervisor: supervisor{
			watchdog:     config.Watchdog,
			newScheduler: config.NewScheduler,
			isolated:     new(isolatedScheduler),
		},
	}
	l.reader.supervisor = &l.supervisor
	l.resetVolatileState()
	return l
}

// GetScheduler returns a reader of the scheduler. It is nil until the first step that has a lease.
func (l *Leader) GetScheduler() *SchedulerReader {
	if l.step.catalog == nil {
		return nil
	}
	return &l.reader
}

// IsIdle reports whether no ticket is open.
func (l *Leader) IsIdle() bool { return l.ledger.GetOpenTicketCount() == 0 }

// HasEnteredEpoch reports whether the ledger has an entry of epoch or a later one. It is true for epoch 0.
func (l *Leader) HasEnteredEpoch(epoch protocol.ClusterEpoch) bool {
	return uint64(l.ledger.LastDecision) >= epoch.GetBase()
}

// GetLoggedPlans returns the version and the ownerships of the ledger's plans.
func (l *Leader) GetLoggedPlans() (uint64, catalog.Ownerships) {
	return l.ledger.PlansVersion, l.ledger.Ownerships
}

// FindServedTenants returns the set of tenants that have bills or window counts in the ledger.
func (l *Leader) FindServedTenants() map[protocol.TenantID]bool {
	var unused ledgerstate.Account
	isServed, accounts := map[protocol.TenantID]bool{}, l.ledger.GetAccounts()
	for index := range accounts {
		if account := &accounts[index]; account.Usage != unused.Usage || account.Windows != unused.Windows {
			isServed[account.Tenant] = true
		}
	}
	return isServed
}

// ComputeSeal returns the bounds of the decisions so far for the tenant of ownership.
func (l *Leader) ComputeSeal(ownership *catalog.Ownership) protocol.Seal {
	return l.ledger.GetSeal(ownership)
}

// GetSeal returns the seal for the control leader, once the shard has committed it as the source of a move.
func (l *Leader) GetSeal(committedPlansVersion uint64) protocol.Seal {
	moving := l.ledger.Ownerships.FindMoving()
	if moving == nil || committedPlansVersion < moving.PlansVersion {
		return protocol.Seal{}
	}
	if source, _ := moving.GetMove(); source.Shard != l.config.Shard || source.State != catalog.OwnerSealing {
		return protocol.Seal{}
	}
	return l.ledger.GetSeal(moving)
}

// GetMedianRoundTrip returns the median protocol.ShardRequest.RoundTrip of the gateways.
func (l *Leader) GetMedianRoundTrip() time.Duration {
	return l.sessions.getMedian(func(s *session) time.Duration { return s.roundTrip })
}

// Input is the input of one step.
type Input struct {
	Now           protocol.Time // cluster time, or 0 if it is unknown
	SinceLastStep time.Duration
	LastStepTime  time.Duration    // how long the last step took
	ProcessShare  float64          // routing.Speed.BusyShare
	Catalog       *catalog.Catalog // of the local replica
	StopReplies   []*protocol.StopReply
	Batch         *Batch // prepared, and with its answers
}

// Step returns what to log and send. Without a lease on the reservations,
// it logs nothing and resets every session that sends a message.
func (l *Leader) Step(input Input) *Draft {
	l.log.beginDraft()
	l.reader.feed = protocol.Feed{}
	fault := l.supervisor.containFaults(func() { l.runStep(&input) })
	if fault != nil {
		l.restartAfterFault(fault, input.Batch)
	}
	l.sessions.issuer.addStep(&input)
	l.sessions.flushReplies(l.step.elapsed)
	return l.log.endDraft()
}

// restartAfterFault makes the gateways restate their requests, as they do after an election.
func (l *Leader) restartAfterFault(fault error, batch *Batch) {
	l.log.schedulerFault = fault
	l.sessions.resetAll(batch.Requests)
	l.supervisor.startFallback()
	l.resetVolatileState()
}

func (l *Leader) runStep(input *Input) {
	current := input.Catalog
	header := record.Header{
		ClusterVersion:    current.ClusterVersion,
		Time:              max(input.Now, l.ledger.Time),
		LeaseUntil:        l.ledger.LeaseUntil,
		ArchiveGeneration: input.Batch.ArchiveGeneration,
	}
	plans := l.selectPlans(current, header.Time)
	if plans != nil || current.PlansVersion == l.ledger.PlansVersion {
		header.LeaseUntil = max(header.LeaseUntil, current.GetLeaseEnd(l.config.Shard))
	}
	// The previous leader may have seen a step of cluster time that this replica's catalog still lacks.
	hasLease := input.Now != 0 && current.Version != 0 && header.Time <= header.LeaseUntil &&
		header.Time.Sub(current.Time) < catalog.MinClockStep
	if !hasLease {
		l.handleBatch(input.Batch, hasLease)
		return
	}
	elapsedStep := min(input.SinceLastStep, maxElapsedStep)
	l.step.elapsed += elapsedStep
	l.step.shedsBestEffort = l.ShedBestEffort
	// IDs count from the epoch's base, above those of any history that a restore has replaced.
	header.LastDecision = protocol.DecisionID(current.Restore.Epoch.GetBase())
	header.LastAssignment = protocol.AssignmentID(current.Restore.Epoch.GetBase())
	previousTime := l.ledger.Time
	l.ledger.Begin(header)
	l.log.archiveGeneration = header.ArchiveGeneration
	l.log.beginEntry()
	if plans != nil {
		l.log.append(plans)
	}
	l.startTimeoutMargin(&current.TimeoutDecrease, previousTime)
	l.setCatalog(current)
	if plans != nil {
		l.evictor.pruneExpiredOwners()
	}

	l.sessions.expireSessions(l.step.elapsed)
	l.outages.recordStep(l.ledger, previousTime)
	l.reviewer.sweepTickets(elapsedStep)
	itemCount := len(input.StopReplies) + len(input.Batch.attempts) + len(input.Batch.reports)
	if l.config.OverlapItems > 0 && itemCount >= l.config.OverlapItems {
		l.decider.beginOverlap(l.config.Watchdog != nil)
	}
	for index, reply := range input.StopReplies {
		prefetchOutcomes(&l.prefetcher, input.StopReplies[index:], getStopReplyTicket)
		l.reports.handleStopReply(reply)
		l.decider.advanceBlocks()
	}
	l.handleBatch(input.Batch, hasLease)
	l.decider.endOverlap()
	l.reviewer.reviewPendingTickets()
	l.settler.sweepTickets(elapsedStep)
	l.endStep()
}

// endStep runs the timers, and collects what the scheduler has to log or to tell the learner.
func (l *Leader) endStep() {
	l.scheduler.call(Scheduler.Tick)
	l.assigner.assignQueuedTickets()
	l.assigner.failExpiredTickets()
	var feed protocol.Feed
	var learnerMode record.LearnerMode
	l.scheduler.call(func(scheduler Scheduler, now protocol.Time) {
		feed = scheduler.TakeFeed(now)
		learnerMode.Fallback, learnerMode.Reason = scheduler.GetLearnerMode()
	})
	l.reader.feed = feed
	l.recordLearnerMode(learnerMode)
	l.evictor.evictIfDue()
}

// startTimeoutMargin starts the margin of a decrease that is new to this leader, unless an earlier one has outlasted
// it. previousTime is the ledger's before the step.
func (l *Leader) startTimeoutMargin(decrease *catalog.TimeoutDecrease, previousTime protocol.Time) {
	if previous := l.step.catalog; previous == nil && previousTime < decrease.GetLatestMarginEnd() ||
		previous != nil && previous.TimeoutDecrease != *decrease {
		l.step.minStreamTimeoutAt = l.step.elapsed + decrease.Margin
	}
}

// setCatalog brings the volatile state and the scheduler up to date with the step's catalog.
func (l *Leader) setCatalog(current *catalog.Catalog) {
	previous, previousTime := l.step.catalog, l.step.now
	l.step.catalog = current
	l.sessions.issuer.setCatalog(current)
	l.step.now = l.ledger.Time
	l.admitter.Retention = current.Settings.RequestIDRetention
	l.admitter.EarliestTime, l.admitter.LatestTime = current.GetTimeBounds()
	if previous == nil {
		l.restorer.restoreTickets()
	}
	if previous == nil || !previous.Workers.IsSame(current.Workers) {
		l.workers.setCatalog(previous, current)
		l.settler.workersVersion++
	}
	l.scheduler.now = l.ledger.Time
	// A scheduler holds cluster times, so a step of the clock needs a new one.
	hasStepped := l.step.shiftTime(previousTime) != previousTime
	isNew := l.supervisor.selectScheduler(l.step.elapsed, hasStepped)
	if isNew || current != previous {
		l.scheduler.call(func(scheduler Scheduler, now protocol.Time) { scheduler.SetCatalog(now, current) })
	}
	if isNew {
		l.restorer.restoreLearnerMode()
		l.restorer.restoreJobs()
	}
}

// selectPlans returns the catalog's plans if they are new and the ledger will accept them, and otherwise nil.
func (l *Leader) selectPlans(current *catalog.Catalog, now protocol.Time) *record.Plans {
	if current.PlansVersion <= l.ledger.PlansVersion {
		return nil
	}
	plans := l.plans.buildRecord(current, l.config.Shard, l.ledger.PlansVersion, l.ledger.Plans)
	if err := ledger.CheckPlans(plans, now); err != nil {
		// A leader whose time lags may still check a plan that control no longer updates, which is no bug.
		if now >= current.Time && plans.Version > l.voidedPlansVersion {
			l.voidedPlansVersion = plans.Version
			l.log.voided = append(l.log.voided, err)
		}
		return nil
	}
	return plans
}

// recordLearnerMode logs a switch of the mode, and publishes the reason, which also changes between switches.
func (l *Leader) recordLearnerMode(mode record.LearnerMode) {
	reason := mode.Reason[:min(len(mode.Reason), maxReasonBytes)]
	if mode.Fallback != l.ledger.LearnerFallback {
		l.log.append(&record.LearnerMode{Fallback: mode.Fallback, Reason: reason})
	}
	if reason != l.GetFallbackReason() {
		l.fallbackReason.Store(new(reason))
	}
}

// GetFallbackReason returns why the baseline policy is in charge now, or "". It is safe for concurrent use.
func (l *Leader) GetFallbackReason() string {
	if reason := l.fallbackReason.Load(); reason != nil {
		return *reason
	}
	return ""
}
