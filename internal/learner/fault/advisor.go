package fault

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/learner/model"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// maxDelayedRows bounds the memory of Stale. Beyond it, the oldest feeds are dropped.
const maxDelayedRows = 4 << 20

// Advisor drives a model, under a fault that may differ from call to call. It is not safe for concurrent use.
type Advisor struct {
	Model *model.Model

	random          *rand.Rand
	hotspots        map[protocol.ModelID]protocol.WorkerID
	delayed         []delayedFeed // withheld by Stale, oldest first
	delayedRowCount int
	untrained       []*protocol.Feed
}

type delayedFeed struct {
	feed       protocol.Feed
	receivedAt protocol.Time
}

// NewAdvisor returns an Advisor for advised. seed fixes the random faults.
func NewAdvisor(advised *model.Model, seed uint64) *Advisor {
	return &Advisor{
		Model:    advised,
		random:   rand.New(rand.NewPCG(seed, 1)),
		hotspots: map[protocol.ModelID]protocol.WorkerID{},
	}
}

// ApplyLoad is model.Model.ApplyLoad under fault. It retains feed until the next Train.
func (a *Advisor) ApplyLoad(now protocol.Time, fault Fault, feed *protocol.Feed) {
	for len(a.delayed) > 0 {
		oldest := a.delayed[0]
		if fault.Kind != Stale || now.Sub(oldest.receivedAt) >= fault.Duration {
			a.applyFeed(now, &oldest.feed)
		} else if a.delayedRowCount <= maxDelayedRows {
			break
		}
		a.delayedRowCount -= countRows(&oldest.feed)
		a.delayed[0], a.delayed = delayedFeed{}, a.delayed[1:]
	}
	if fault.Kind != Stale {
		a.applyFeed(now, feed)
		return
	}
	copied := protocol.Feed{
		Workers: slices.Clone(feed.Workers),
		Starts:  slices.Clone(feed.Starts),
		Ends:    slices.Clone(feed.Ends),
	}
	a.delayed, a.delayedRowCount = append(a.delayed, delayedFeed{copied, now}), a.delayedRowCount+countRows(feed)
}

func (a *Advisor) applyFeed(now protocol.Time, feed *protocol.Feed) {
	a.Model.ApplyLoad(now, feed)
	a.untrained = append(a.untrained, feed)
}

// Train trains the model on the feeds that ApplyLoad has passed to it.
func (a *Advisor) Train(now protocol.Time) {
	for _, feed := range a.untrained {
		a.Model.Train(now, feed)
	}
	clear(a.untrained)
	a.untrained = a.untrained[:0]
}

// Corrupt applies fault to the model's proposals for features.
func (a *Advisor) Corrupt(fault Fault, features []protocol.Features, proposals []protocol.Proposal) {
	if fault.Kind != Hotspot {
		clear(a.hotspots)
	}
	for index := range proposals {
		proposal, pool := &proposals[index], features[index].Model
		switch fault.Kind {
		case Mislabel:
			if a.random.Float64() < fault.Number {
				proposal.Class = protocol.BestEffort
			}
		case Promote:
			if a.random.Float64() < fault.Number {
				proposal.Class, proposal.Admit = protocol.Assured, true
			}
		case RefuseAll, AdmitAll:
			proposal.Admit = fault.Kind == AdmitAll
		case Hotspot:
			if a.hotspots[pool] == 0 {
				a.hotspots[pool] = proposal.Workers[0]
			}
			proposal.Workers = [protocol.MaxProposedWorkers]protocol.WorkerID{a.hotspots[pool]}
		case Slowest:
			proposal.Workers = a.Model.GetSlowestWorkers(pool)
		case Miscalibrate:
			proposal.Median = time.Duration(float64(proposal.Median) * fault.Number)
			proposal.P99 = time.Duration(float64(proposal.P99) * fault.Number)
			// An admitter that underestimates latency admits what it would have refused.
			proposal.Admit = proposal.Admit || a.random.Float64() > fault.Number
		case Garbage:
			*proposal = a.drawProposal()
		default:
			return
		}
	}
}

// drawProposal returns well-formed nonsense. Its worker IDs are log-uniform, so some exist.
func (a *Advisor) drawProposal() protocol.Proposal {
	drawMagnitude := func() uint32 { return a.random.Uint32() >> a.random.IntN(32) }
	proposal := protocol.Proposal{
		Present: true, Admit: a.random.IntN(2) == 0, Class: protocol.Class(a.random.IntN(2)),
		Median: time.Duration(drawMagnitude()) * time.Microsecond,
	}
	proposal.P99 = proposal.Median + time.Duration(drawMagnitude())*time.Microsecond
	for rank := range proposal.Workers {
		proposal.Workers[rank] = protocol.WorkerID(drawMagnitude())
	}
	return proposal
}

func countRows(feed *protocol.Feed) int {
	return 1 + len(feed.Workers) + len(feed.Starts) + len(feed.Ends)
}
