package guard

import (
	"errors"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/guard/shardhost"
	"github.com/floorguard/floorguard/internal/storage/requestid/archive"
)

const (
	// DefaultCoalesceInterval is the default of Config.CoalesceInterval.
	DefaultCoalesceInterval = 2 * time.Millisecond
	// minStepDelay is the shortest delay of a step that is worth a sleep.
	minStepDelay = 500 * time.Microsecond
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
	timer *time.Timer
	// notBefore is the earliest start of the next step.
	notBefore time.Time
}

// prepareSteps sends steps to prepared, which is unbuffered, and closes it when the leadership ends.
func (l *shardLeadership) prepareSteps(prepared chan<- *shardhost.Step) {
	defer close(prepared)
	p := stepPreparer{shardLeadership: l, timer: time.NewTimer(0)}
	defer p.timer.Stop()
	stepInterval := min(shard.MinStepInterval, l.host.node.config.CoalesceInterval*3/4)
	// When the receiver takes one step, the previous one is being encoded, and the one before that is finished.
	var steps [3]shardhost.Step
	for index := 0; p.waitForStep(); index = (index + 1) % len(steps) {
		next := &steps[index]
		l.host.inbox.TakeInput(next)
		next.Timer = shardhost.StageTimer{}
		if len(next.Batch.Requests) > 0 {
			next.Timer = shardhost.NewStageTimer(l.host.stageHistograms, next.OldestAt)
			next.Timer.EndStage("inbox")
			interval := shard.ExtendStepInterval(stepInterval, next.Batch.Requests, l.host.node.GetCatalog())
			p.notBefore = time.Now().Add(l.host.node.gatewayLoop.ScaleInterval(interval))
		}
		next.Batch.Now = l.host.node.Now()
		next.Batch.Prepare(l.host.node.GetCatalog())
		l.host.learner.Propose(next.Batch.Features, next.Batch.Proposals)
		if err := l.host.lookUpBatch(l.ctx, &next.Batch); errors.Is(err, archive.ErrDamaged) {
			notifyChannel(l.host.node.superviseNow)
			return
		} else if err != nil {
			return
		}
		next.Timer.EndStage("prepare")
		prepared <- next
		p.timer.Reset(wait.GetAlignedDelay(l.GetTickInterval(next)))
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
	if delay := time.Until(p.notBefore); delay > minStepDelay {
		time.Sleep(delay)
	}
	return p.ctx.Err() == nil
}
