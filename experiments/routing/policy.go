package main

import (
	"math"

	"github.com/floorguard/floorguard/internal/learner/model"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// policy stands in for the learner.
type policy interface {
	propose(feed protocol.Feed, features []protocol.Features, proposals []protocol.Proposal)
}

// baselinePolicy proposes nothing, which leaves the scheduler's baseline policy in charge.
type baselinePolicy struct{}

func newBaselinePolicy(*cluster) policy { return baselinePolicy{} }

func (baselinePolicy) propose(protocol.Feed, []protocol.Features, []protocol.Proposal) {}

// learnedPolicy is the product's learner.
type learnedPolicy struct {
	cluster *cluster
	model   *model.Model
}

func newLearnedPolicy(c *cluster) policy { return learnedPolicy{c, model.New(1)} }

func (p learnedPolicy) propose(feed protocol.Feed, features []protocol.Features, proposals []protocol.Proposal) {
	p.model.ApplyLoad(p.cluster.now, &feed)
	p.model.Propose(p.cluster.now, features, proposals)
	p.model.Train(p.cluster.now, &feed)
}

// fastestPolicy is the design that lost: the fastest worker with a free slot, whatever the
// request's size. It reads the workers' true speeds, so no learned version of it does better.
type fastestPolicy struct{ cluster *cluster }

func newFastestPolicy(c *cluster) policy { return fastestPolicy{c} }

func (p fastestPolicy) propose(_ protocol.Feed, features []protocol.Features, proposals []protocol.Proposal) {
	proposedCounts := map[protocol.WorkerID]int{}
	for index, request := range features {
		proposal, bestSeconds := protocol.Proposal{Present: true, Admit: true}, math.Inf(1)
		outputTokens := request.Size.MaxTokens
		if outputTokens == 0 {
			outputTokens = 16
		}
		for _, w := range p.cluster.workers {
			if seconds := w.getSeconds(
				request.Size.PromptTokens,
				outputTokens,
			); seconds < bestSeconds &&
				w.assignedCount+proposedCounts[w.id] < slotCount {
				proposal.Workers[0], bestSeconds = w.id, seconds
			}
		}
		proposedCounts[proposal.Workers[0]]++
		proposals[index] = proposal
	}
}
