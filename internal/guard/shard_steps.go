package guard

import (
	"errors"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/guard/shardhost"
	"github.com/floorguard/floorguard/internal/storage/requestid/archive"
)

const (
	// DefaultCoalesceInterval is the default of Config.CoalesceInterval.
	DefaultCoalesceInterval = 2 * time.Millisecond
	// concurrentLookupKeys is the batch size from which the archive lookup overlaps the learner call.
	concurrentLookupKeys = 128
	// outcomeStepInterval is the longest that an outcome waits for the proposals of other requests.
	outcomeStepInterval = DefaultCoalesceInterval
)

// finishRound passes what a round has read from the gateways to the shard leaders, and sends the relayed frames.
func (n *Node) finishRound() time.Duration {
	for _, host := range *n.shards.Load() {
		host.inbox.SignalInput()
	}
	flushRelayConns(n.time.getMonotonic(), n.router.unflushedPeers.take())
	flushRelayConns(n.time.getMonotonic(), n.router.unflushedGateways.take())
	return time.Hour
}

// stepPreparer is the state of prepareSteps.
type stepPreparer struct {
	*shardLeadership
	timer    *time.Timer
	prepared chan<- *shardhost.Step
	// notBefore is the earliest start of the next step.
	notBefore time.Time
	// learnerEnd is the end of the last learner call, and learnerDelay is how long that call delayed the next step.
	learnerEnd   time.Time
	learnerDelay time.Duration
}

// prepareSteps sends steps to prepared, which is unbuffered, and closes it when the leadership ends.
func (l *shardLeadership) prepareSteps(prepared chan<- *shardhost.Step) {
	defer close(prepared)
	p := stepPreparer{shardLeadership: l, timer: time.NewTimer(0), prepared: prepared}
	defer p.timer.Stop()
	// When the receiver takes one step, the previous one is being encoded, and the one before that is finished.
	var steps [3]shardhost.Step
	for index := 0; p.waitForStep(); index = (index + 1) % len(steps) {
		next := &steps[index]
		l.host.inbox.TakeInput(next)
		next.Timer = shardhost.StageTimer{}
		if len(next.Batch.Requests) > 0 {
			next.Timer = shardhost.NewStageTimer(l.host.stageHistograms, next.OldestAt)
			next.Timer.EndStage("inbox")
			p.notBefore = time.Now().Add(min(shard.MinStepInterval, l.host.node.config.CoalesceInterval*3/4))
		}
		next.Batch.Now = l.host.node.Now()
		next.Batch.Prepare(l.host.node.GetCatalog())
		if err := p.completeBatch(next); errors.Is(err, archive.ErrDamaged) {
			notifyChannel(l.host.node.superviseNow)
			return
		} else if err != nil {
			return
		}
		next.Timer.EndStage("prepare")
		prepared <- next
		p.timer.Reset(l.GetTickInterval(next))
	}
}

// waitForStep waits until a step is due, and reports whether the leadership continues.
func (p *stepPreparer) waitForStep() bool {
	for p.IsPipelineFull() {
		select {
		case <-p.Confirmed:
		case <-p.ctx.Done():
			return false
		}
	}
	select {
	case <-p.host.inbox.Ready:
	case <-p.timer.C:
	case <-p.ctx.Done():
	}
	// A sleep can end a millisecond late. It comes last, so that a paced round needs none.
	time.Sleep(time.Until(p.notBefore))
	return p.ctx.Err() == nil
}

// completeBatch asks the learner and the archive.
func (p *stepPreparer) completeBatch(next *shardhost.Step) (err error) {
	batch := &next.Batch
	lookUp := func() { err = p.host.lookUpBatch(p.ctx, batch) }
	var lookups sync.WaitGroup
	if len(batch.Keys) >= concurrentLookupKeys {
		lookups.Go(lookUp)
	} else {
		lookUp()
	}
	if len(batch.Features) > 0 {
		// What the previous call delayed the oldest request counts against its budget.
		waited := min(max(p.learnerEnd.Sub(next.OldestAt), 0), p.learnerDelay)
		start := time.Now()
		budget := p.host.node.config.LearnerBudget - waited
		if budget > outcomeStepInterval {
			learnerDone := make(chan struct{})
			var outcomeSteps sync.WaitGroup
			outcomeSteps.Go(func() {
				if lookups.Wait(); err == nil {
					p.prepareOutcomeSteps(next, learnerDone)
				}
			})
			defer outcomeSteps.Wait()
			defer close(learnerDone)
		}
		p.host.learner.Propose(start.Add(budget), batch.Features, batch.Proposals)
		p.learnerEnd = time.Now()
		p.learnerDelay = min(max(p.learnerEnd.Sub(p.notBefore), 0), p.learnerEnd.Sub(start))
	}
	lookups.Wait()
	return err
}

// prepareOutcomeSteps closes finished tickets ahead of the step pending, until learnerDone is closed.
func (p *stepPreparer) prepareOutcomeSteps(pending *shardhost.Step, learnerDone <-chan struct{}) {
	ticker := time.NewTicker(outcomeStepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-learnerDone:
			return
		case <-ticker.C:
		}
		if p.IsPipelineFull() {
			continue
		}
		if step := p.host.inbox.TakeOutcomes(pending); step != nil {
			step.Batch.Prepare(p.host.node.GetCatalog())
			p.prepared <- step
		}
	}
}
