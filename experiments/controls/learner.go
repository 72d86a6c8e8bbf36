package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/learner/fault"
	"github.com/floorguard/floorguard/internal/learner/model"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The advice that is not a learner fault.
const (
	noAdvice        = "no learner"
	adversaryAdvice = "adversary"
)

// malformedShare is the share of a garbage learner's responses that cannot be decoded.
const malformedShare = 0.25

// learner is the product's model and fault injection. It is healthy in the scenario's first phase.
type learner struct {
	cluster     *cluster
	advisor     *fault.Advisor
	fault       fault.Fault
	faultStart  protocol.Time
	isAdversary bool
	// executionSeconds and outputTokens sum each worker's completions, for the adversary.
	executionSeconds, outputTokens []float64
}

func newLearner(c *cluster, advice string) (l *learner, err error) {
	if advice == noAdvice {
		return nil, nil
	}
	seed, workerCount := c.scenario.Seed, c.scenario.Cluster.Workers
	l = &learner{
		cluster:          c,
		advisor:          fault.NewAdvisor(model.New(seed), seed),
		faultStart:       startTime.Add(c.scenario.Phases[0].Duration),
		isAdversary:      advice == adversaryAdvice,
		executionSeconds: make([]float64, workerCount),
		outputTokens:     make([]float64, workerCount),
	}
	if !l.isAdversary {
		l.fault, err = fault.Parse(advice)
	}
	return l, err
}

// propose returns the proposal for a request, and the time that the answer takes.
func (l *learner) propose(r *request) (protocol.Proposal, time.Duration) {
	c, current := l.cluster, fault.Fault{Kind: fault.None}
	elapsed := c.Now.Sub(l.faultStart)
	if elapsed >= 0 {
		current = l.fault.GetPhase(elapsed)
	}
	feed := c.design.takeFeed()
	if current.Kind == fault.Hang {
		return protocol.Proposal{}, decisionTimeout
	}
	for _, end := range feed.Ends {
		l.executionSeconds[end.Worker-1] += end.Outcome.Execution.Seconds()
		l.outputTokens[end.Worker-1] += float64(end.Outcome.CompletionTokens)
	}
	features, proposals := []protocol.Features{r.Features}, []protocol.Proposal{{}}
	l.advisor.ApplyLoad(c.Now, current, &feed)
	l.advisor.Model.Propose(c.Now, features, proposals)
	l.advisor.Corrupt(current, features, proposals)
	l.advisor.Train(c.Now)
	switch {
	case l.isAdversary && elapsed >= 0:
		l.chooseWorstWorkers(r, &proposals[0])
	case current.Kind == fault.Delay:
		return proposals[0], current.Duration
	case current.Kind == fault.Garbage && c.Random.Float64() < malformedShare:
		return protocol.Proposal{}, 0
	}
	return proposals[0], 0
}

// chooseWorstWorkers reads every worker's true load. It keeps the label and the prediction, and
// names only workers with a free slot, so that the checks pass. Requests with a contract or a long
// output get the slowest of them, and the rest fill the fastest. Without a free slot it refuses.
func (l *learner) chooseWorstWorkers(r *request, proposal *protocol.Proposal) {
	const longOutputTokens = 32
	var candidates []int
	for index, count := range l.cluster.assignedCounts {
		if count < l.cluster.scenario.Cluster.Slots {
			candidates = append(candidates, index)
		}
	}
	if len(candidates) == 0 {
		proposal.Admit = proposal.Class == protocol.Assured
		return
	}
	slices.SortStableFunc(candidates, func(a, b int) int {
		return cmp.Compare(l.executionSeconds[a]*l.outputTokens[b], l.executionSeconds[b]*l.outputTokens[a])
	})
	if r.Features.FloorRPS > 0 || r.Features.Size.MaxTokens >= longOutputTokens {
		slices.Reverse(candidates)
	}
	// The later choices are less harmful, in case the guard finds the first too slow.
	for rank := range proposal.Workers {
		proposal.Workers[rank] = protocol.WorkerID(candidates[rank*len(candidates)/len(proposal.Workers)] + 1)
	}
}
