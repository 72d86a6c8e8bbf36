// Package model holds the learner's online models: a latency predictor, a router
// and an admitter. They know only what the feed tells them.
//
// A Model is a deterministic state machine with no goroutines, clocks or I/O, so
// a virtual-time simulation can drive it. journal/learner-models.md has the design.
package model

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// proposalLifetime is how long a proposal counts as load if the feed shows no matching start.
	proposalLifetime = 10 * time.Millisecond
	// workerRetention is how long the parameters of a worker outlive its last listing.
	workerRetention = 10 * time.Minute
	// maxTrainedCompletions bounds the time for which one feed keeps the learner from answering.
	// A leader sends so large a feed only at over 200,000 requests/s, where a sample is enough.
	maxTrainedCompletions = 512
)

// Model advises one shard. It is not safe for concurrent use.
type Model struct {
	random  *rand.Rand
	pools   map[protocol.ModelID]*pool
	workers map[protocol.WorkerID]*worker
	// choices lists recent first choices, oldest first.
	choices []firstChoice
}

// pool is the state of the workers and tenants of one served model.
type pool struct {
	predictor
	router
	admitter
	tenants map[protocol.TenantID]*tenant
	// members lists the schedulable workers; slots and assigned are sums over them.
	members         []*worker
	slots, assigned int
}

// worker has the fields that the router reads, up to speed.Mean, in its first 64 bytes.
type worker struct {
	slots, assigned int32 // slots is 0 while the worker is not schedulable
	// pending counts first choices without a start in the feed, and confirmed those with one.
	pending, confirmed int32
	// failureRate is the recent fraction of requests that the worker failed.
	failureRate float64
	// price is the router's price of the worker's last slot.
	price    float64
	pool     *pool
	speed    filter
	id       protocol.WorkerID
	listedAt protocol.Time
}

type tenant struct {
	output outputEstimate
	usage
}

type firstChoice struct {
	worker *worker
	expiry protocol.Time
}

// New returns an untrained model. seed fixes its sampling of workers.
func New(seed uint64) *Model {
	return &Model{
		random:  rand.New(rand.NewPCG(seed, 0)),
		pools:   map[protocol.ModelID]*pool{},
		workers: map[protocol.WorkerID]*worker{},
	}
}

// ApplyLoad updates the workers and their load from feed. It is cheap, and must precede
// the next Propose. Train does the rest, and may follow that Propose.
func (m *Model) ApplyLoad(now protocol.Time, feed *protocol.Feed) {
	for _, start := range feed.Starts {
		if w := m.workers[start.Worker]; w != nil && w.slots > 0 {
			w.addLoad(1)
			if w.pending > 0 {
				w.pending--
				w.confirmed++
			}
		}
	}
	for index := range feed.Ends {
		if w := m.workers[feed.Ends[index].Worker]; w != nil && w.assigned > 0 {
			w.addLoad(-1)
		}
	}
	if feed.Workers != nil {
		m.setWorkers(now, feed.Workers)
	}
	for _, p := range m.pools {
		p.updateSaturation(now)
	}
}

// Train learns from the outcomes in a feed that ApplyLoad has seen.
func (m *Model) Train(now protocol.Time, feed *protocol.Feed) {
	stride := (len(feed.Ends) + maxTrainedCompletions - 1) / maxTrainedCompletions
	for index := range feed.Ends {
		end := &feed.Ends[index]
		if end.Outcome.Cause == protocol.CodeNone && index%stride != 0 {
			continue
		}
		if w := m.workers[end.Worker]; w != nil && w.slots > 0 {
			w.pool.learnOutcome(w, w.pool.getTenant(end.Features.Tenant), end)
		}
	}
	for _, p := range m.pools {
		p.updateFactors()
	}
	if feed.Workers == nil {
		return
	}
	for id, w := range m.workers {
		if w.listedAt == 0 { // restored from a checkpoint
			w.listedAt = now
		} else if now.Sub(w.listedAt) > workerRetention {
			delete(m.workers, id)
		}
	}
	for _, p := range m.pools {
		p.ageEstimates(now)
		p.rankWorkers()
	}
}

// Propose sets proposals[i] to the advice on features[i]. Each proposal counts as
// load on its first worker until the feed confirms it, so a batch does not herd.
func (m *Model) Propose(now protocol.Time, features []protocol.Features, proposals []protocol.Proposal) {
	m.proposeBatch(now, features, proposals, true)
}

// Preview is Propose for requests that will not run: it counts neither load nor usage.
func (m *Model) Preview(now protocol.Time, features []protocol.Features, proposals []protocol.Proposal) {
	m.proposeBatch(now, features, proposals, false)
}

func (m *Model) proposeBatch(
	now protocol.Time,
	features []protocol.Features,
	proposals []protocol.Proposal,
	willRun bool,
) {
	m.expireChoices(now)
	var p *pool
	var candidateCount int
	for index := range features {
		request, proposal := &features[index], &proposals[index]
		if index == 0 || request.Model != features[index-1].Model {
			p = m.getPool(request.Model)
			candidateCount = p.getCandidateCount(len(features))
		}
		t := p.getTenant(request.Tenant)
		p.advanceWindow(now, &t.usage)
		outputTokens := t.output.predictTokens(request.Size.MaxTokens / request.Size.GetSequences())
		cost := p.predictCost(float64(request.Size.PromptTokens), outputTokens)
		choices := p.chooseWorkers(m.random, cost, candidateCount)
		*proposal = protocol.Proposal{Present: true, Class: t.predictClass(request)}
		for rank, choice := range &choices {
			if choice.worker != nil {
				proposal.Workers[rank] = choice.worker.id
			}
		}
		best := choices[0].worker
		proposal.Median, proposal.P99 = p.predictQuantiles(best, cost)
		proposal.Admit = p.shouldAdmit(now, &t.usage, proposal)
		if !willRun {
			continue
		}
		p.recordProposal(&t.usage, proposal)
		if best != nil && best.getLoad() < best.slots {
			best.pending++
			m.choices = append(m.choices, firstChoice{best, now.Add(proposalLifetime)})
		}
	}
}

// GetSlowestWorkers returns the schedulable workers of a served model that are predicted slowest, slowest first.
func (m *Model) GetSlowestWorkers(model protocol.ModelID) (ids [protocol.MaxProposedWorkers]protocol.WorkerID) {
	ranking := m.getPool(model).rankings[0]
	for index := range min(len(ids), len(ranking)) {
		ids[index] = ranking[len(ranking)-1-index].worker.id
	}
	return ids
}

// Statistics describes the state of training.
type Statistics struct {
	WorkerCount int
	// SampleCount counts the completions learned from, those in a restored checkpoint included.
	SampleCount uint64
	// LogError is the recent mean of |ln(execution time / predicted median)| in the worst pool.
	LogError float64
}

// GetStatistics returns the state of training.
func (m *Model) GetStatistics() (statistics Statistics) {
	for _, p := range m.pools {
		statistics.WorkerCount += len(p.members)
		statistics.SampleCount += p.SampleCount
		statistics.LogError = max(statistics.LogError, p.LogError)
	}
	return statistics
}

func (m *Model) setWorkers(now protocol.Time, loads []protocol.WorkerLoad) {
	const maxCount = 1 << 24 // keeps sums of int32 counts from overflowing
	for _, p := range m.pools {
		for _, w := range p.members {
			w.slots, w.assigned = 0, 0
		}
		p.members = p.members[:0]
		p.slots = 0
		p.assigned = 0
	}
	for _, load := range loads {
		w := m.workers[load.Worker]
		if w == nil {
			w = &worker{id: load.Worker, speed: newWorkerFilter()}
			m.workers[w.id] = w
		}
		if w.slots > 0 || load.Slots == 0 {
			continue
		}
		w.pool = m.getPool(load.Model)
		w.slots = int32(min(load.Slots, maxCount))
		w.listedAt = now
		w.pool.members = append(w.pool.members, w)
		w.pool.slots += int(w.slots)
		w.addLoad(int32(min(load.Assigned, maxCount)))
	}
}

func (m *Model) expireChoices(now protocol.Time) {
	count := 0
	for ; count < len(m.choices) && m.choices[count].expiry <= now; count++ {
		if w := m.choices[count].worker; w.confirmed > 0 {
			w.confirmed--
		} else {
			w.pending--
		}
	}
	m.choices = slices.Delete(m.choices, 0, count)
}

func (m *Model) getPool(id protocol.ModelID) *pool {
	p := m.pools[id]
	if p == nil {
		p = &pool{predictor: newPredictor(), tenants: map[protocol.TenantID]*tenant{}}
		m.pools[id] = p
	}
	return p
}

func (p *pool) getTenant(id protocol.TenantID) *tenant {
	t := p.tenants[id]
	if t == nil {
		t = &tenant{}
		p.tenants[id] = t
	}
	return t
}

func (w *worker) addLoad(delta int32) {
	w.assigned += delta
	w.pool.assigned += int(delta)
}

func (w *worker) getLoad() int32 { return w.assigned + w.pending }
