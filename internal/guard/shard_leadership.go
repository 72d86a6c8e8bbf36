package guard

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/protocol"
	"github.com/floorguard/floorguard/internal/replication"
	"github.com/floorguard/floorguard/internal/requestid/archive"
)

const (
	// maxEntriesInFlight pauses steps, so that batches grow with load and commit latency.
	maxEntriesInFlight = 3
	// reportInterval is the time between two reports to the control leader.
	reportInterval = 50 * time.Millisecond
	// concurrentLookupKeys is the batch size from which the archive lookup overlaps the learner call.
	concurrentLookupKeys = 64
)

// shardLeadership drives a shard.Leader for one epoch.
type shardLeadership struct {
	host                 *shardHost
	epoch                uint64
	ctx                  context.Context
	stop                 context.CancelFunc
	confirmed            chan struct{}
	workerStateCalls     chan chan []dispatch.WorkerState
	committedPlanVersion atomic.Uint64
	isDiskLow            atomic.Bool

	// The fields below are owned by run.
	leader                   *shard.Leader
	batch                    shard.Batch
	lastStep, lastReport     time.Time
	learnerStart, learnerEnd time.Time // of the last call

	mutex sync.Mutex // protects inFlight, and orders replies
	// inFlight has, for each proposed entry, the outputs to send once it is applied.
	inFlight [][]shard.Output
}

func newShardLeadership(host *shardHost, epoch uint64) *shardLeadership {
	config := shard.Config{Shard: host.id, Seed: rand.Uint64(), GenerationSize: host.node.config.GenerationSize}
	l := &shardLeadership{host: host, epoch: epoch, leader: shard.NewLeader(config, host.ledger.Clone()), lastStep: time.Now(),
		confirmed: make(chan struct{}, 1), workerStateCalls: make(chan chan []dispatch.WorkerState)}
	l.ctx, l.stop = context.WithCancel(host.node.ctx)
	l.committedPlanVersion.Store(host.ledger.PlansVersion)
	return l
}

func (l *shardLeadership) run() {
	l.host.stepMutex.Lock()
	defer l.host.stepMutex.Unlock()
	group := l.host.waitForGroup(l.ctx)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for group != nil && l.ctx.Err() == nil {
		ready, tick, confirmed := l.host.inbox.ready, timer.C, l.confirmed
		if l.countInFlight() >= maxEntriesInFlight {
			ready, tick = nil, nil
		} else {
			confirmed = nil
		}
		select {
		case <-l.ctx.Done():
			return
		case <-confirmed:
			continue
		case result := <-l.workerStateCalls:
			if scheduler := l.leader.Scheduler(); scheduler != nil {
				result <- scheduler.GetWorkerStates()
			}
			close(result)
			continue
		case <-ready:
		case <-tick:
		}
		if err := l.step(group); errors.Is(err, archive.ErrClosed) {
			return
		} else if errors.Is(err, archive.ErrDamaged) {
			signal(l.host.node.superviseNow)
			return
		} else if err != nil {
			l.host.node.stop(err)
			return
		}
		if l.leader.IsIdle() {
			timer.Reset(shard.IdleTickInterval)
		} else {
			timer.Reset(shard.TickInterval)
		}
	}
}

func (l *shardLeadership) step(group *replication.Group) error {
	node, batch := l.host.node, &l.batch
	input := l.host.inbox.take(batch.Requests)
	batch.Requests = input.requests
	batch.Prepare(node.Catalog())
	if err := l.completeBatch(input.oldestAt); err != nil {
		return fmt.Errorf("reading the request ID archive of shard %d: %w", l.host.id, err)
	}

	stepTime, now := time.Now(), node.Now()
	l.leader.ShedBestEffort = input.backlog > backlogItems || l.isDiskLow.Load()
	l.leader.Begin(now, stepTime.Sub(l.lastStep), node.Catalog())
	l.lastStep = stepTime
	for _, reply := range input.stopReplies {
		l.leader.HandleStopReply(reply)
	}
	l.leader.HandleBatch(batch)
	output := l.leader.End()
	l.queueOutput(output)
	for _, entry := range output.Entries {
		group.Propose(l.epoch, entry)
	}
	for _, err := range output.Voided {
		node.voidedDecisions.Add(1)
		l.host.logger.Error("the ledger voided a decision", "error", err)
	}

	if scheduler := l.leader.Scheduler(); scheduler != nil {
		l.host.learner.Publish(scheduler.TakeFeed(now))
		if stepTime.Sub(l.lastReport) >= reportInterval {
			l.lastReport = stepTime
			node.router.sendShardReport(&protocol.ShardReport{Shard: l.host.id, PlansVersion: l.committedPlanVersion.Load(), Demand: scheduler.GetDemand()})
		}
	}
	return nil
}

// completeBatch asks the learner and the archive.
func (l *shardLeadership) completeBatch(oldestAt time.Time) (err error) {
	batch := &l.batch
	lookUp := func() {
		batch.ArchiveGeneration, err = l.host.archive.Lookup(batch.Keys, batch.EmbeddedWindows, batch.Archived)
	}
	var lookups sync.WaitGroup
	if len(batch.Keys) >= concurrentLookupKeys {
		lookups.Go(lookUp)
	} else {
		lookUp()
	}
	if len(batch.Features) > 0 {
		// What the oldest request waited for the previous call counts against its budget.
		waited := min(max(l.learnerEnd.Sub(oldestAt), 0), l.learnerEnd.Sub(l.learnerStart))
		l.learnerStart = time.Now()
		l.host.learner.Propose(l.learnerStart.Add(l.host.node.config.LearnerBudget-waited), batch.Features, batch.Proposals)
		l.learnerEnd = time.Now()
	}
	lookups.Wait()
	return err
}

func (l *shardLeadership) countInFlight() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.inFlight)
}

// queueOutput holds a step's messages behind its own and all earlier entries.
func (l *shardLeadership) queueOutput(output shard.Output) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for range output.Entries {
		l.inFlight = append(l.inFlight, nil)
	}
	if last := len(l.inFlight) - 1; last < 0 {
		l.sendOutput(&output)
	} else if len(output.Replies)+len(output.Stops) > 0 {
		l.inFlight[last] = append(l.inFlight[last], output)
	}
}

// confirmEntry is called on the apply goroutine for each entry of this epoch.
func (l *shardLeadership) confirmEntry(plansVersion uint64) {
	l.committedPlanVersion.Store(plansVersion)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range l.inFlight[0] {
		l.sendOutput(&l.inFlight[0][index])
	}
	l.inFlight[0], l.inFlight = nil, l.inFlight[1:]
	signal(l.confirmed)
}

func (l *shardLeadership) sendOutput(output *shard.Output) {
	router := l.host.node.router
	for _, reply := range output.Replies {
		router.sendReply(reply)
	}
	for index := range output.Stops {
		router.sendStop(&output.Stops[index])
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
