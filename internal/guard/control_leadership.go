package guard

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

// controlLeadership drives a control.Sequencer for one tenure.
type controlLeadership struct {
	host     *controlHost
	tenure   uint64
	ctx      context.Context
	stop     context.CancelFunc
	applied  chan *catalog.Catalog // never blocks: one change is in flight
	commands chan controlCall
	urgent   chan struct{}

	mutex     sync.Mutex // protects sequencer
	sequencer *control.Sequencer
}

type controlCall struct {
	actor   protocol.KeyID
	command control.Command
	result  chan controlResult
}

type controlResult struct {
	before, after *catalog.Catalog
	err           error
}

func startControlLeadership(host *controlHost, tenure uint64) *controlLeadership {
	l := &controlLeadership{
		host:      host,
		tenure:    tenure,
		sequencer: control.NewSequencer(host.node.GetCatalog(), host.appliedAt),
		applied:   make(chan *catalog.Catalog, 1),
		commands:  make(chan controlCall),
		urgent:    make(chan struct{}, 1),
	}
	// The connections that bring heartbeats and reports also carry the shards' entries, so they must not wait long.
	l.sequencer.RunUnlocked = func(work func()) {
		l.mutex.Unlock()
		defer l.mutex.Lock()
		work()
	}
	l.ctx, l.stop = context.WithCancel(host.node.ctx)
	go l.run()
	return l
}

func (l *controlLeadership) run() {
	node, group := l.host.node, l.host.waitForGroup(l.ctx)
	if group == nil {
		return
	}
	call := newEpochCall(group, node.peers.amendment)
	var checkpoints catalog.CheckpointWriter
	for l.ctx.Err() == nil {
		before := node.GetCatalog()
		medianWall, clockStep, correction := node.time.steer(before)
		if node.Now() == 0 {
			time.Sleep(control.UrgentStepInterval)
			continue
		}
		l.mutex.Lock()
		l.sequencer.WallTime, l.sequencer.ClockStep, l.sequencer.ClockCorrection = medianWall, clockStep, correction
		change, err := l.sequencer.BeginStep(node.time.getMonotonic(), node.Now(), call.actor, call.command)
		l.mutex.Unlock()

		group.Propose(l.tenure, checkpoints.EncodeChange(before, change, group.GetSealedIndex(), replication.MaxEntryBytes))
		var after *catalog.Catalog
		select {
		case after = <-l.applied:
		case <-l.ctx.Done():
			return
		}
		if call.result != nil {
			call.result <- controlResult{before, after, err}
		}
		var answers []control.Answer
		l.update(func() { answers = l.sequencer.FinishStep(after) })
		for _, answer := range answers {
			node.router.RouteSummaryAnswer(answer.Via, answer.SummaryAnswer)
		}
		call = l.waitForStep()
	}
}

func (l *controlLeadership) getStepDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sequencer.GetNextStepTime() - l.host.node.time.getMonotonic()
}

func (l *controlLeadership) waitForStep() controlCall {
	timer := time.NewTimer(l.getStepDelay())
	defer timer.Stop()
	for {
		select {
		case call := <-l.commands:
			return call
		case <-l.urgent:
			timer.Reset(l.getStepDelay())
		case <-timer.C:
			return controlCall{}
		case <-l.ctx.Done():
			return controlCall{}
		}
	}
}

// update runs change under the mutex, and wakes the loop if a step became urgent.
func (l *controlLeadership) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	if l.sequencer.IsStepUrgent() {
		notifyChannel(l.urgent)
	}
}

func notifyChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// execute submits command until the leader no longer defers it.
func (h *controlHost) execute(
	ctx context.Context,
	actor protocol.KeyID,
	command control.Command,
) (before, after *catalog.Catalog, err error) {
	for {
		if before, after, err = h.submitCommand(ctx, actor, command); !errors.Is(err, control.ErrDeferred) {
			return before, after, err
		}
		time.Sleep(control.RetryInterval)
	}
}

func (h *controlHost) submitCommand(
	ctx context.Context,
	actor protocol.KeyID,
	command control.Command,
) (before, after *catalog.Catalog, err error) {
	l := h.leadership.Load()
	if l == nil {
		return nil, nil, ErrNotLeader
	}
	call := controlCall{actor, command, make(chan controlResult, 1)}
	select {
	case l.commands <- call:
	case <-l.ctx.Done():
		return nil, nil, ErrNotLeader
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	select {
	case result := <-call.result:
		return result.before, result.after, result.err
	case <-l.ctx.Done():
		return nil, nil, ErrOutcomeUnknown
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}

// handleSummary reports whether this process leads the control group.
func (h *controlHost) handleSummary(via protocol.MemberID, summary *protocol.HeartbeatSummary) bool {
	l := h.leadership.Load()
	if l == nil {
		return false
	}
	var answer *protocol.SummaryAnswer
	l.update(func() { answer = l.sequencer.AnswerSummary(h.node.time.getMonotonic(), via, summary) })
	if answer != nil {
		h.node.router.RouteSummaryAnswer(via, answer)
	}
	return true
}

// handleShardReport reports whether this process leads the control group.
func (h *controlHost) handleShardReport(report *protocol.ShardReport) bool {
	l := h.leadership.Load()
	if l != nil {
		l.update(func() { l.sequencer.HandleShardReport(*report) })
	}
	return l != nil
}
