package main

import (
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const (
	// decisionTimeout is the longest wait for the learner, as for the guard in the product.
	decisionTimeout     = time.Second
	feedWorkersInterval = 200 * time.Millisecond
)

// noGuard is the control that carries out every proposal. A request labelled assured
// goes first in its worker's queue and may preempt, so a good learner loses nothing.
type noGuard struct {
	cluster         *cluster
	feed            protocol.Feed
	workersDueAt    protocol.Time
	assignedAtStart map[*request]uint32
}

func newNoGuard(c *cluster) design {
	return &noGuard{cluster: c, assignedAtStart: map[*request]uint32{}}
}

func (g *noGuard) submit(r *request) {
	var delay time.Duration
	r.Proposal, delay = g.cluster.learner.propose(r)
	switch {
	case delay == 0:
		g.followProposal(r)
	case delay >= decisionTimeout:
		r.Proposal = protocol.Proposal{}
		fallthrough
	default:
		g.cluster.Schedule(min(delay, decisionTimeout), func() { g.followProposal(r) })
	}
}

func (g *noGuard) followProposal(r *request) {
	c, worker := g.cluster, r.Proposal.Workers[0]
	r.Class = r.Proposal.Class
	switch {
	case !r.Proposal.Present:
		c.refuseRequest(r, history.CodeGuardUnavailable)
	case !r.Proposal.Admit:
		c.refuseRequest(r, history.CodeOverloaded)
	case c.catalog.GetWorker(worker) == nil:
		c.closeTicket(r, &protocol.Outcome{Cause: protocol.CodeWorkerLost, NeverStarted: true})
	default:
		placement := dispatch.Placement{
			Worker:   worker,
			Priority: protocol.PriorityBestEffort,
			MaxWait:  c.catalog.Settings.QueueTimeout,
		}
		if r.Class == protocol.Assured {
			placement.Priority = protocol.PriorityConforming
			placement.Preempt = true
			placement.PreemptAfter = r.Features.Deadline / 4
		}
		c.dispatchRequest(r, placement)
		g.assignedAtStart[r] = uint32(c.assignedCounts[worker-1])
		g.feed.Starts = append(g.feed.Starts, protocol.JobStart{Worker: worker, Assigned: g.assignedAtStart[r]})
	}
}

func (g *noGuard) requeue(r *request) {
	g.cluster.closeTicket(r, &protocol.Outcome{Cause: protocol.CodeTimeout, NeverStarted: true})
}

func (g *noGuard) finish(r *request, outcome *protocol.Outcome) {
	if r.worker != 0 {
		g.feed.Ends = append(
			g.feed.Ends,
			protocol.JobEnd{Worker: r.worker, Assigned: uint32(g.cluster.assignedCounts[r.worker-1]),
				AssignedAtStart: g.assignedAtStart[r], Features: r.Features, Class: r.Class, Outcome: *outcome},
		)
		delete(g.assignedAtStart, r)
	}
}

func (*noGuard) tick() {}

func (g *noGuard) takeFeed() (feed protocol.Feed) {
	c := g.cluster
	feed, g.feed = g.feed, (protocol.Feed{})
	if c.Now >= g.workersDueAt {
		g.workersDueAt = c.Now.Add(feedWorkersInterval)
		for index, w := range c.catalog.Workers.ToSlice() {
			feed.Workers = append(feed.Workers, protocol.WorkerLoad{Worker: w.ID, Model: modelID, Slots: w.Slots,
				CapacityRPS: w.CapacityRPS, Assigned: uint32(c.assignedCounts[index])})
		}
	}
	return feed
}
