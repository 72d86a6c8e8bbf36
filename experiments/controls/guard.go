package main

import (
	"encoding/binary"
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
	"github.com/floorguard/floorguard/internal/trusted/admission"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// guard is the product's scheduler behind a classifier, which sets a request's Class and Conforming.
type guard struct {
	cluster   *cluster
	scheduler *dispatch.Scheduler
	classify  func(*request)
}

func newGuard(c *cluster, classify func(*request)) *guard {
	g := &guard{cluster: c, scheduler: dispatch.New(dispatch.Config{Seed: c.scenario.Seed}), classify: classify}
	g.scheduler.SetCatalog(c.Now, c.catalog)
	return g
}

// newProductGuard takes the class from the contract, as the product does.
func newProductGuard(c *cluster) design { return newGuard(c, newContractClassifier(c)) }

// newLabelGuard is the control that takes the class from the learner's label.
func newLabelGuard(c *cluster) design {
	classifyByContract := newContractClassifier(c)
	return newGuard(c, func(r *request) {
		classifyByContract(r)
		if r.Proposal.Present {
			r.Class, r.Conforming = r.Proposal.Class, r.Conforming && r.Proposal.Class == protocol.Assured
		}
	})
}

// newContractClassifier uses the product's admission and ledger. It logs only what the floor's count needs.
func newContractClassifier(c *cluster) func(*request) {
	state := ledger.New()
	admitter := admission.New(state)
	apply := func(next record.Record) {
		if err := state.Apply(next); err != nil {
			panic(err)
		}
	}
	apply(record.NewPlans(c.catalog, 0))
	return func(r *request) {
		state.Begin(record.Header{Time: c.Now, LeaseUntil: c.Now.Add(time.Second)})
		attempt := protocol.Attempt{
			Handle:    uint64(r.Index) + 1,
			Tenant:    r.Features.Tenant,
			Model:     modelID,
			Arrival:   r.Arrival,
			Size:      r.Features.Size,
			RequestID: binary.AppendUvarint(nil, uint64(r.Index)),
		}
		result := admitter.Decide(&attempt, admission.Prior{})
		r.Class, r.Conforming = result.Class, result.Conforming
		if r.Class == protocol.Assured {
			apply(&record.Gateway{Incarnation: r.Gateway, DecidedBelow: attempt.Handle})
			apply(&record.Decision{ID: state.LastDecision + 1, Attempt: attempt, Class: r.Class, Conforming: r.Conforming})
		}
	}
}

func (g *guard) submit(r *request) {
	c := g.cluster
	// A late proposal is discarded; the circuit breaker removes the wait after 16 batches.
	if c.learner != nil {
		if proposal, delay := c.learner.propose(r); delay <= c.scenario.Limits.LearnerBudget {
			r.Proposal = proposal
		}
	}
	g.classify(r)
	switch result := g.scheduler.Submit(c.Now, &r.Job); {
	case !result.Admitted:
		c.refuseRequest(r, history.CodeOverloaded)
	case result.Placement.Worker != 0:
		c.dispatchRequest(r, result.Placement)
	}
}

func (g *guard) requeue(r *request) {
	g.scheduler.Unassign(g.cluster.Now, &r.Job, false)
	g.scheduler.Enqueue(g.cluster.Now, &r.Job)
	g.drainQueue()
}

func (g *guard) finish(r *request, outcome *protocol.Outcome) {
	g.scheduler.Finish(g.cluster.Now, &r.Job, outcome)
	g.drainQueue()
}

func (g *guard) tick() {
	c := g.cluster
	g.scheduler.Tick(c.Now)
	g.drainQueue()
	for job, cause := g.scheduler.NextExpired(c.Now); job != nil; job, cause = g.scheduler.NextExpired(c.Now) {
		c.closeTicket(c.requests[job.Index], &protocol.Outcome{Cause: cause, NeverStarted: true})
	}
}

func (g *guard) drainQueue() {
	c := g.cluster
	for job, placement := g.scheduler.Next(c.Now); job != nil; job, placement = g.scheduler.Next(c.Now) {
		c.dispatchRequest(c.requests[job.Index], placement)
	}
}

func (g *guard) takeFeed() protocol.Feed { return g.scheduler.TakeFeed(g.cluster.Now) }
