package main

import (
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// guard is the part of dispatch.Scheduler that stands between a policy and the workers.
type guard interface {
	Submit(now protocol.Time, job *dispatch.Job) dispatch.Verdict
	Finish(now protocol.Time, job *dispatch.Job, outcome *protocol.Outcome)
	TakeFeed(now protocol.Time) protocol.Feed
}

// noGuard carries out every proposal unchecked. It shows what the guard costs a healthy learner.
type noGuard struct {
	cluster         *cluster
	feed            protocol.Feed
	workersDueAt    protocol.Time
	assignedAtStart map[*dispatch.Job]uint32
}

func newUnguardedPolicy(c *cluster) policy {
	c.guard = &noGuard{cluster: c, assignedAtStart: map[*dispatch.Job]uint32{}}
	return newLearnedPolicy(c)
}

func (g *noGuard) Submit(_ protocol.Time, job *dispatch.Job) dispatch.Verdict {
	id := job.Proposal.Workers[0]
	if !job.Proposal.Admit || id == 0 {
		return dispatch.Verdict{}
	}
	g.assignedAtStart[job] = uint32(g.cluster.workers[id-1].assignedCount + 1)
	g.feed.Starts = append(g.feed.Starts, protocol.JobStart{Worker: id})
	return dispatch.Verdict{Admitted: true, Placement: dispatch.Placement{Worker: id}}
}

func (g *noGuard) Finish(_ protocol.Time, job *dispatch.Job, outcome *protocol.Outcome) {
	g.feed.Ends = append(
		g.feed.Ends,
		protocol.JobEnd{
			Worker:          job.Proposal.Workers[0],
			AssignedAtStart: g.assignedAtStart[job],
			Features:        job.Features,
			Outcome:         *outcome,
		},
	)
	delete(g.assignedAtStart, job)
}

func (g *noGuard) TakeFeed(now protocol.Time) (feed protocol.Feed) {
	feed, g.feed = g.feed, protocol.Feed{}
	if now >= g.workersDueAt {
		g.workersDueAt = now.Add(200 * time.Millisecond)
		for _, w := range g.cluster.workers {
			feed.Workers = append(
				feed.Workers,
				protocol.WorkerLoad{Worker: w.id, Model: modelID, Slots: slotCount, Assigned: uint32(w.assignedCount)},
			)
		}
	}
	return feed
}
