package shardhost

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Step is one shard.Leader step on its way through the stages: Inbox.Take, the lookups and proposals
// that its Batch needs, Leadership.Decide, and Leadership.Propose. It can be reused after the last.
type Step struct {
	Batch shard.Batch
	// OldestAt is when the first request arrived, or earlier.
	OldestAt time.Time
	Timer    StageTimer

	stopReplies []*protocol.StopReply
	isPartial   bool
	draft       *shard.Draft // once it is decided
}

// Leadership runs a shard.Leader for one tenure. Each stage may run on its own goroutine, so that
// consecutive steps overlap.
type Leadership struct {
	// IsDiskLow makes the leader refuse best-effort requests.
	IsDiskLow atomic.Bool
	// MedianRoundTrip is a recent result of shard.Leader.GetMedianRoundTrip.
	MedianRoundTrip atomic.Int64
	// IsOverloaded is a recent result of shard.Leader.IsOverloaded.
	IsOverloaded atomic.Bool
	// IsAwaitingGateways is a recent result of shard.Leader.IsAwaitingGateways.
	IsAwaitingGateways atomic.Bool
	// Confirmed is signalled when a step has committed, which may end IsPipelineFull.
	Confirmed chan struct{}
	// LastStepTime is how long the last Decide took. Its caller sets it.
	LastStepTime time.Duration

	id                    protocol.ShardID
	router                *routing.Router
	committedPlansVersion atomic.Uint64
	isIdle                atomic.Bool
	processShare          atomic.Uint64 // the bits of a float64

	// The fields below are owned by the caller of Decide. The times are monotonic.
	leader               *shard.Leader
	lastStep, nextReport time.Duration

	mutex        sync.Mutex // protects the fields below, and orders replies
	pipeline     shard.Pipeline
	commitTimers []StageTimer // of the steps in pipeline that have entries
}

// NewLeadership starts a leadership on the committed state.
func (s *State) NewLeadership(monotonic time.Duration, router *routing.Router) *Leadership {
	s.stats.EndReplay(s.ledger) // A leader applies only new entries, whatever its clock showed at the start.
	l := &Leadership{
		Confirmed: make(chan struct{}, 1),
		id:        s.id,
		router:    router,
		leader:    s.takeLeader(),
		lastStep:  monotonic,
	}
	l.pipeline.SendOutput = router.RouteOutput
	l.committedPlansVersion.Store(s.ledger.PlansVersion)
	return l
}

// GetLeader returns the leader, for the goroutine that calls Decide.
func (l *Leadership) GetLeader() *shard.Leader { return l.leader }

// SetProcessShare takes a recent routing.Speed.BusyShare.
func (l *Leadership) SetProcessShare(share float64) { l.processShare.Store(math.Float64bits(share)) }

// GetProcessShare returns the shard.Input.ProcessShare of the next step.
func (l *Leadership) GetProcessShare() float64 { return math.Float64frombits(l.processShare.Load()) }

// IsPipelineFull reports whether the next step must wait for Confirmed.
func (l *Leadership) IsPipelineFull() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pipeline.IsFull()
}

// GetTickInterval returns the time from the step last to the next one, unless input arrives first.
func (l *Leadership) GetTickInterval(last *Step) time.Duration {
	if l.isIdle.Load() && len(last.Batch.Features) == 0 {
		return shard.IdleTickInterval
	}
	return shard.TickInterval
}

// Decide runs the leader on a step's input, and returns the scheduler, or nil if there is none yet.
func (l *Leadership) Decide(
	next *Step,
	monotonic time.Duration,
	now protocol.Time,
	current *catalog.Catalog,
) *shard.SchedulerReader {
	l.leader.ShedBestEffort = l.IsDiskLow.Load()
	next.draft = l.leader.Step(shard.Input{
		Now:           now,
		LastStepTime:  l.LastStepTime,
		ProcessShare:  l.GetProcessShare(),
		SinceLastStep: monotonic - l.lastStep,
		Catalog:       current,
		StopReplies:   next.stopReplies,
		Batch:         &next.Batch,
	})
	l.lastStep = monotonic
	l.isIdle.Store(l.leader.IsIdle())
	scheduler := l.leader.GetScheduler()
	if scheduler != nil && monotonic >= l.nextReport {
		l.nextReport = monotonic + shard.ReportInterval
		l.IsOverloaded.Store(l.leader.IsOverloaded())
		l.IsAwaitingGateways.Store(l.leader.IsAwaitingGateways())
		l.MedianRoundTrip.Store(int64(l.leader.GetMedianRoundTrip()))
		plansVersion := l.committedPlansVersion.Load()
		unknownTenants, unknownModels := l.leader.ListUnknownIDs(current)
		l.router.RouteShardReport(&protocol.ShardReport{
			Shard: l.id, PlansVersion: plansVersion, Demand: scheduler.GetDemand(), Seal: l.leader.GetSeal(plansVersion),
			UnknownTenants: unknownTenants, UnknownModels: unknownModels, Epoch: current.Restore.Epoch,
		})
	}
	return scheduler
}

// Propose passes a decided step's entries to proposeEntry, and queues its messages for their commit.
// It returns the fields of shard.Output that report a bug.
func (l *Leadership) Propose(next *Step, proposeEntry func(entry []byte)) (voided []error, schedulerFault error) {
	entries := next.draft.EncodeEntries()
	next.Timer.EndStage("encode")
	l.queueOutput(shard.Output{Entries: entries, IsPartial: next.isPartial}, next.Timer)
	for _, entry := range entries {
		proposeEntry(entry)
	}
	// The replies are encoded during the commit.
	output := next.draft.EncodeMessages()
	l.queueOutput(output, StageTimer{})
	return output.Voided, output.SchedulerFault
}

func (l *Leadership) queueOutput(output shard.Output, timer StageTimer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(output.Entries) > 0 {
		l.commitTimers = append(l.commitTimers, timer)
	}
	l.pipeline.AddOutput(output)
}

// confirmEntry takes the commit of this tenure's oldest entry.
func (l *Leadership) confirmEntry() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isStepComplete := l.pipeline.ConfirmEntry()
	if isStepComplete {
		notifyChannel(l.Confirmed)
		l.commitTimers[0].EndStage("commit")
		l.commitTimers = l.commitTimers[1:]
	}
}

func notifyChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
