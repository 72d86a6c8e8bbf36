package guard

import (
	"context"
	"sync/atomic"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/shardhost"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/ledgerstate"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

// shardLeadership drives a shardhost.Leadership for one tenure. A step passes four goroutines, so consecutive
// steps overlap: prepareSteps does the I/O that its decisions need, run decides, proposeSteps
// encodes and proposes, and the apply goroutine replies.
type shardLeadership struct {
	*shardhost.Leadership
	host             *shardHost
	tenure           uint64
	startPosition    ledgerstate.Position // of the committed ledger
	ctx              context.Context
	stop             context.CancelFunc
	workerStateCalls chan chan []dispatch.WorkerState
	decideTime       atomic.Int64 // the total time in Decide
	utilization      utilizationMeter
}

func newShardLeadership(host *shardHost, tenure uint64) *shardLeadership {
	node := host.node
	l := &shardLeadership{
		Leadership:       host.state.NewLeadership(node.time.getMonotonic(), &node.router.Router),
		host:             host,
		tenure:           tenure,
		startPosition:    host.state.GetLedger().Position,
		workerStateCalls: make(chan chan []dispatch.WorkerState),
	}
	l.ctx, l.stop = context.WithCancel(node.ctx)
	l.SetProcessShare(unknownBusyShare) // The first steps precede reviewLeadership.
	return l
}

func (l *shardLeadership) run() {
	l.host.stepMutex.Lock()
	defer l.host.stepMutex.Unlock()
	group := l.host.waitForGroup(l.ctx)
	if group == nil || !l.waitForEpoch(group) {
		return
	}
	if l.host.node.GetCatalog().Restore.Epoch != 0 {
		go l.removeAbsentReplicas(group)
	}
	// Both channels are unbuffered: a send returns when the receiver has finished with the previous value.
	prepared, decided := make(chan *shardhost.Step), make(chan *shardhost.Step)
	go l.prepareSteps(prepared)
	go l.proposeSteps(group, decided)
	defer close(decided)
	for {
		select {
		case next := <-prepared:
			if next == nil {
				return
			}
			current := l.waitForMergedCatalog()
			if current == nil {
				continue // prepareSteps closes prepared after its current send.
			}
			l.decideStep(next, current)
			decided <- next
		case result := <-l.workerStateCalls:
			if scheduler := l.GetLeader().GetScheduler(); scheduler != nil {
				result <- scheduler.GetWorkerStates()
			}
			close(result)
		}
	}
}

func (l *shardLeadership) decideStep(next *shardhost.Step, current *catalog.Catalog) {
	node := l.host.node
	now := node.Now()
	start := node.time.getMonotonic()
	l.host.inbox.TakeStopReplies(next)
	scheduler := l.Decide(next, start, now, current)
	end := node.time.getMonotonic()
	l.LastStepTime = end - start
	l.decideTime.Add(int64(end - start))
	l.utilization.addWork(start, end)
	if scheduler != nil {
		l.host.learner.Publish(scheduler.GetFeed())
	}
	next.Timer.EndStage("decide")
}

func (l *shardLeadership) proposeSteps(group *replication.Group, decided <-chan *shardhost.Step) {
	proposeEntry := func(entry []byte) { group.Propose(l.tenure, entry) }
	for next := range decided {
		voided, schedulerFault := l.Propose(next, proposeEntry)
		if schedulerFault != nil {
			l.host.node.schedulerFaults.Add(1)
			l.host.logger.Error("the fallback scheduler takes over", "error", schedulerFault)
		}
		for _, err := range voided {
			l.host.node.voidedDecisions.Add(1)
			l.host.logger.Error("the ledger voided a decision", "error", err)
		}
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
