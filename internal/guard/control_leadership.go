package guard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/catalog"
	"github.com/floorguard/floorguard/internal/codec"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/protocol"
)

const (
	// UrgentStepInterval batches registrations and other urgent changes.
	UrgentStepInterval = 10 * time.Millisecond
	// maxDeferredLeases bounds the answers that wait for a commit.
	maxDeferredLeases = 65536
)

// controlLeadership drives a control.Leader for one epoch.
type controlLeadership struct {
	host     *controlHost
	epoch    uint64
	ctx      context.Context
	stop     context.CancelFunc
	applied  chan *catalog.Catalog // never blocks: one change is in flight
	commands chan controlCall
	urgent   chan struct{}

	mutex       sync.Mutex // protects the fields below
	leader      *control.Leader
	deferred    []deferredLeases
	committedAt time.Time
}

type deferredLeases struct {
	via    protocol.MemberID
	leases *protocol.Leases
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

func startControlLeadership(host *controlHost, epoch uint64) *controlLeadership {
	l := &controlLeadership{host: host, epoch: epoch, leader: control.NewLeader(host.catalog.Load()),
		applied: make(chan *catalog.Catalog, 1), commands: make(chan controlCall), urgent: make(chan struct{}, 1)}
	l.ctx, l.stop = context.WithCancel(host.node.ctx)
	go l.run(host.appliedAt)
	return l
}

func (l *controlLeadership) run(lastChange time.Time) {
	node, group := l.host.node, l.host.waitForGroup(l.ctx)
	var call controlCall
	for group != nil && l.ctx.Err() == nil {
		before := node.Catalog()
		node.time.steer(countVoters(before), before.Time)
		if node.Now() == 0 {
			time.Sleep(UrgentStepInterval)
			continue
		}
		l.mutex.Lock()
		stepTime := time.Now()
		change, err := l.leader.Step(node.Now(), stepTime.Sub(lastChange), call.actor, call.command)
		deferred := l.deferred
		l.deferred, lastChange = nil, stepTime
		l.mutex.Unlock()

		group.Propose(l.epoch, codec.Append(nil, change))
		var after *catalog.Catalog
		select {
		case after = <-l.applied:
		case <-l.ctx.Done():
			return
		}
		if call.result != nil {
			call.result <- controlResult{before, after, err}
		}
		l.update(func() {
			l.leader.SetCatalog(after)
			l.committedAt = stepTime
		})
		for _, reply := range deferred {
			node.router.sendLeases(reply.via, reply.leases)
		}
		call = l.waitForStep(stepTime)
	}
}

func (l *controlLeadership) waitForStep(lastStep time.Time) controlCall {
	timer := time.NewTimer(control.StepInterval - time.Since(lastStep))
	defer timer.Stop()
	for {
		select {
		case call := <-l.commands:
			return call
		case <-l.urgent:
			timer.Reset(UrgentStepInterval - time.Since(lastStep))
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
	if change(); l.leader.IsStepUrgent() {
		signal(l.urgent)
	}
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func countVoters(current *catalog.Catalog) (count int) {
	for _, member := range current.Members {
		if member.ControlVoter && !member.Removed {
			count++
		}
	}
	return count
}

func (h *controlHost) execute(ctx context.Context, actor protocol.KeyID, command control.Command) (before, after *catalog.Catalog, err error) {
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

// handleHeartbeats reports whether this process leads the control group. A plain
// renewal is answered at once while commits succeed; any other answer waits for one.
func (h *controlHost) handleHeartbeats(via protocol.MemberID, heartbeats *protocol.Heartbeats) bool {
	l := h.leadership.Load()
	if l == nil {
		return false
	}
	l.update(func() {
		leases := l.leader.HandleHeartbeats(heartbeats)
		if time.Since(l.committedAt) < 3*control.StepInterval &&
			!slices.ContainsFunc(leases.Workers, func(lease protocol.Lease) bool { return lease.State != protocol.LeaseGranted }) {
			h.node.router.sendLeases(via, leases)
		} else if len(l.deferred) < maxDeferredLeases {
			l.deferred = append(l.deferred, deferredLeases{via, leases})
		}
	})
	return true
}

// handleShardReport reports whether this process leads the control group.
func (h *controlHost) handleShardReport(report *protocol.ShardReport) bool {
	l := h.leadership.Load()
	if l != nil {
		l.update(func() { l.leader.HandleShardReport(*report) })
	}
	return l != nil
}
