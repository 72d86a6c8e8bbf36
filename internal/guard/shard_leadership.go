package guard

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

// minHelperCores is the count of cores from which the scheduler gets one of its own. With fewer, the other stages need it more.
const minHelperCores = 6

// shardLeadership drives a shard.Leader for one epoch. A step passes four goroutines, so consecutive
// steps overlap: prepareSteps does the I/O that its decisions need, run decides, proposeSteps
// encodes and proposes, and the apply goroutine replies.
type shardLeadership struct {
	host                 *shardHost
	epoch                uint64
	ctx                  context.Context
	stop                 context.CancelFunc
	confirmed            chan struct{}
	workerStateCalls     chan chan []dispatch.WorkerState
	committedPlanVersion atomic.Uint64
	isDiskLow, isIdle    atomic.Bool

	// The fields below are owned by run.
	leader               *shard.Leader
	lastStep, lastReport time.Time

	mutex        sync.Mutex // protects the fields below, and orders replies
	pipeline     shard.Pipeline
	commitTimers []stageTimer // of the steps in pipeline that have entries
}

func newShardLeadership(host *shardHost, epoch uint64) *shardLeadership {
	config := shard.Config{
		Shard:          host.id,
		Seed:           rand.Uint64(),
		GenerationSize: host.node.config.GenerationSize,
		Spare:          host.spare,
	}
	host.spare = shard.Spare{}
	l := &shardLeadership{
		host:             host,
		epoch:            epoch,
		leader:           shard.NewLeader(config, host.ledger.Clone()),
		lastStep:         time.Now(),
		confirmed:        make(chan struct{}, 1),
		workerStateCalls: make(chan chan []dispatch.WorkerState),
	}
	l.pipeline.SendOutput = host.node.router.RouteOutput
	l.ctx, l.stop = context.WithCancel(host.node.ctx)
	l.committedPlanVersion.Store(host.ledger.PlansVersion)
	return l
}

func (l *shardLeadership) run() {
	l.host.stepMutex.Lock()
	defer l.host.stepMutex.Unlock()
	group := l.host.waitForGroup(l.ctx)
	if group == nil {
		return
	}
	// Both channels are unbuffered: a send returns when the receiver has finished with the previous value.
	prepared, decided := make(chan *step), make(chan *step)
	go l.prepareSteps(prepared)
	go l.proposeSteps(group, decided)
	defer close(decided)
	if runtime.GOMAXPROCS(0) >= minHelperCores {
		go l.leader.RunHelper(l.ctx)
	}
	for {
		select {
		case next := <-prepared:
			if next == nil {
				return
			}
			l.decideStep(next)
			decided <- next
		case result := <-l.workerStateCalls:
			if scheduler := l.leader.GetScheduler(); scheduler != nil {
				result <- scheduler.GetWorkerStates()
			}
			close(result)
		}
	}
}

func (l *shardLeadership) decideStep(next *step) {
	node := l.host.node
	stepTime, now := time.Now(), node.Now()
	l.leader.IsCongested, l.leader.ShedBestEffort = next.backlog > backlogItems, l.isDiskLow.Load()
	l.leader.Begin(now, stepTime.Sub(l.lastStep), node.GetCatalog())
	l.lastStep = stepTime
	for _, reply := range next.stopReplies {
		l.leader.HandleStopReply(reply)
	}
	l.leader.HandleBatch(&next.batch)
	next.draft = l.leader.End()
	l.isIdle.Store(l.leader.IsIdle())
	if scheduler := l.leader.GetScheduler(); scheduler != nil {
		l.host.learner.Publish(scheduler.TakeFeed(now))
		if stepTime.Sub(l.lastReport) >= shard.ReportInterval {
			l.lastReport = stepTime
			node.router.RouteShardReport(
				&protocol.ShardReport{Shard: l.host.id, PlansVersion: l.committedPlanVersion.Load(), Demand: scheduler.GetDemand()},
			)
		}
	}
	next.timer.endStage("decide")
}

func (l *shardLeadership) proposeSteps(group *replication.Group, decided <-chan *step) {
	for next := range decided {
		entries := next.draft.EncodeEntries()
		next.timer.endStage("encode")
		l.queueOutput(shard.Output{Entries: entries}, next.timer)
		for _, entry := range entries {
			group.Propose(l.epoch, entry)
		}
		// The replies are encoded during the commit.
		output := next.draft.EncodeMessages()
		l.queueOutput(output, stageTimer{})
		for _, err := range output.Voided {
			l.host.node.voidedDecisions.Add(1)
			l.host.logger.Error("the ledger voided a decision", "error", err)
		}
	}
}

func (l *shardLeadership) isPipelineFull() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pipeline.IsFull()
}

func (l *shardLeadership) queueOutput(output shard.Output, timer stageTimer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(output.Entries) > 0 {
		l.commitTimers = append(l.commitTimers, timer)
	}
	l.pipeline.AddOutput(output)
}

// confirmEntry is called on the apply goroutine for each entry of this epoch.
func (l *shardLeadership) confirmEntry() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pipeline.ConfirmEntry() {
		signal(l.confirmed)
		l.commitTimers[0].endStage("commit")
		l.commitTimers = l.commitTimers[1:]
	}
}

func (l *shardLeadership) getWorkerStates(ctx context.Context) []dispatch.WorkerState {
	result := make(chan []dispatch.WorkerState, 1)
	select {
	case l.workerStateCalls <- result:
		return <-result
	case <-l.ctx.Done():
	case <-ctx.Done():
	}
	return nil
}
