package guard

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid/archive"
)

const (
	// DefaultCoalesceInterval is the default of Config.CoalesceInterval.
	DefaultCoalesceInterval = 2 * time.Millisecond
	// concurrentLookupKeys is the batch size from which the archive lookup overlaps the learner call.
	concurrentLookupKeys = 128
)

// finishRound passes what a round has read from the gateways to the shard leaders.
func (n *Node) finishRound() time.Duration {
	for _, host := range *n.shards.Load() {
		host.inbox.signalInput()
	}
	return time.Hour
}

// step is the input of one shard.Leader step.
type step struct {
	batch       shard.Batch
	stopReplies []*protocol.StopReply
	oldestAt    time.Time // when the first request arrived, or earlier
	backlog     int       // the items left in the inbox
	timer       stageTimer
	draft       *shard.Draft // once it is decided
}

// stepPreparer is the state of prepareSteps.
type stepPreparer struct {
	*shardLeadership
	timer *time.Timer
	// notBefore is the earliest start of the next step.
	notBefore time.Time
	// learnerEnd is the end of the last learner call, and learnerDelay is how long that call delayed the next step.
	learnerEnd   time.Time
	learnerDelay time.Duration
}

// prepareSteps sends steps to prepared, which is unbuffered, and closes it when the leadership ends.
func (l *shardLeadership) prepareSteps(prepared chan<- *step) {
	defer close(prepared)
	p := stepPreparer{shardLeadership: l, timer: time.NewTimer(0)}
	defer p.timer.Stop()
	// When the receiver takes one step, the previous one is being encoded, and the one before that is finished.
	for next, other, last := new(step), new(step), new(step); p.waitForStep(); next, other, last = other, last, next {
		l.host.inbox.take(next)
		next.timer = (stageTimer{})
		if len(next.batch.Requests) > 0 {
			next.timer = stageTimer{l.host.stageHistograms, next.oldestAt}
			next.timer.endStage("inbox")
			p.notBefore = time.Now().Add(min(shard.MinStepInterval, l.host.node.config.CoalesceInterval*3/4))
		}
		next.batch.Now = l.host.node.Now()
		next.batch.Prepare(l.host.node.GetCatalog())
		if err := p.completeBatch(next); errors.Is(err, archive.ErrDamaged) {
			signal(l.host.node.superviseNow)
			return
		} else if err != nil {
			if !errors.Is(err, archive.ErrClosed) {
				l.host.node.stop(fmt.Errorf("reading the request ID archive of shard %d: %w", l.host.id, err))
			}
			return
		}
		next.timer.endStage("prepare")
		prepared <- next
		if l.isIdle.Load() && len(next.batch.Features) == 0 {
			p.timer.Reset(shard.IdleTickInterval)
		} else {
			p.timer.Reset(shard.TickInterval)
		}
	}
}

// waitForStep waits until a step is due, and reports whether the leadership continues.
func (p *stepPreparer) waitForStep() bool {
	for p.isPipelineFull() {
		select {
		case <-p.confirmed:
		case <-p.ctx.Done():
			return false
		}
	}
	select {
	case <-p.host.inbox.ready:
	case <-p.timer.C:
	case <-p.ctx.Done():
	}
	// A sleep can end a millisecond late. It comes last, so that a paced round needs none.
	time.Sleep(time.Until(p.notBefore))
	return p.ctx.Err() == nil
}

// completeBatch asks the learner and the archive.
func (p *stepPreparer) completeBatch(next *step) (err error) {
	batch := &next.batch
	lookUp := func() {
		batch.ArchiveGeneration, err = p.host.archive.Lookup(batch.Keys, batch.EmbeddedWindows, batch.Archived)
	}
	var lookups sync.WaitGroup
	if len(batch.Keys) >= concurrentLookupKeys {
		lookups.Go(lookUp)
	} else {
		lookUp()
	}
	if len(batch.Features) > 0 {
		// What the previous call delayed the oldest request counts against its budget.
		waited := min(max(p.learnerEnd.Sub(next.oldestAt), 0), p.learnerDelay)
		start := time.Now()
		p.host.learner.Propose(start.Add(p.host.node.config.LearnerBudget-waited), batch.Features, batch.Proposals)
		p.learnerEnd = time.Now()
		p.learnerDelay = min(max(p.learnerEnd.Sub(p.notBefore), 0), p.learnerEnd.Sub(start))
	}
	lookups.Wait()
	return err
}
