package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/tools/quantile"
)

const (
	step = time.Millisecond
	// commitDelay passes between an assignment and its start, and between an end and its Finish.
	commitDelay = 2 * step
	slotCount   = 8
	tenantCount = 32
	modelID     = 1
	// The reference request has 64 prompt and 16 output tokens.
	referenceSeconds = 0.05
	warmUp           = 5 * time.Second
)

// setting is a workload and a pool of workers.
type setting struct {
	name        string
	workerCount int
	// utilization is the offered work as a fraction of what the pool completes with every slot busy.
	utilization float64
	// Each worker's prompt and output times are scaled by exp(±workerSpread ± phaseSpread), drawn uniformly.
	workerSpread, phaseSpread float64
	prefillShare              float64
	// Standard deviations of the logarithms of the token counts, and of the unpredictable noise.
	sizeSigma, noiseSigma float64
	drift, contention     float64
	// With hidesOutput, requests carry no max_tokens, so only their tenant hints at their output length.
	hidesOutput bool
	duration    time.Duration
}

// result summarizes the requests that arrived after warmUp.
type result struct {
	p50, p99, p999 time.Duration
	// boundP99 is the p99 if each request ran at once on the worker that is fastest for it.
	boundP99 time.Duration
	// completedShare and workShare are the completed fractions of the offered requests and of their work.
	completedShare, workShare float64
	fallbackShare             float64
}

type request struct {
	dispatch.Job
	outputTokens uint32
	noise        float64
	worker       *worker
	queuedAt     protocol.Time // at the worker
	outcome      protocol.Outcome
}

type worker struct {
	id                           protocol.WorkerID
	promptSeconds, outputSeconds float64 // per token
	driftPhase                   float64
	assignedCount, runningCount  int
	queue                        []*request
}

// cluster runs the production scheduler over simple workers, in virtual time.
type cluster struct {
	setting
	random    *rand.Rand
	scheduler *dispatch.Scheduler
	guard     guard // scheduler, unless a policy replaces it
	workers   []*worker
	now       protocol.Time
	events    map[protocol.Time][]func()
	requests  []*request
	latencies []time.Duration
	doneWork  float64
}

func newCluster(s setting, seed uint64) *cluster {
	c := &cluster{
		setting: s, random: rand.New(rand.NewPCG(seed, 0)), scheduler: dispatch.New(dispatch.Config{Seed: seed}),
		now: protocol.Window(1).Start(), events: map[protocol.Time][]func(){},
	}
	change := &catalog.Change{
		Settings: []catalog.Settings{catalog.DefaultSettings},
		Shards:   []catalog.Shard{{}},
		Models:   []catalog.Model{{ID: modelID}},
	}
	for index := range s.workerCount {
		overall, skew := (2*c.random.Float64()-1)*s.workerSpread, (2*c.random.Float64()-1)*s.phaseSpread
		w := &worker{
			id: protocol.WorkerID(index + 1), driftPhase: c.random.Float64(),
			promptSeconds: referenceSeconds * s.prefillShare / 64 * math.Exp(overall+skew),
			outputSeconds: referenceSeconds * (1 - s.prefillShare) / 16 * math.Exp(overall-skew),
		}
		c.workers = append(c.workers, w)
		change.Workers = append(change.Workers, catalog.Worker{ID: w.id, ModelID: modelID, Health: protocol.WorkerHealthy,
			Registration: protocol.Registration{Slots: slotCount, CapacityRPS: 100}})
	}
	for index := range tenantCount {
		change.Tenants = append(change.Tenants, catalog.Tenant{ID: protocol.TenantID(index + 1), Weight: 1})
	}
	c.scheduler.SetCatalog(c.now, new(catalog.Catalog).Apply(change))
	c.guard = c.scheduler
	return c
}

// simulate offers the same requests and workers for a given seed, whatever the policy.
func simulate(s setting, seed uint64, newPolicy func(*cluster) policy) (r result) {
	c := newCluster(s, seed)
	advisor := newPolicy(c)
	arrivalsPerStep := s.utilization * c.getCapacityRPS() * step.Seconds()
	nextArrival, offeredWork := 0.0, 0.0
	var bounds []time.Duration
	for elapsed := time.Duration(0); elapsed < s.duration || len(c.events) > 0; elapsed += step {
		c.now = c.now.Add(step)
		c.runEvents()
		var batch []*request
		var features []protocol.Features
		for ; nextArrival < 1 && elapsed < s.duration; nextArrival += c.random.ExpFloat64() / arrivalsPerStep {
			added := c.drawRequest()
			batch, features = append(batch, added), append(features, added.Features)
			if c.isMeasured(added) {
				bounds, offeredWork = append(bounds, c.getLatencyBound(added)), offeredWork+c.getWork(added)
			}
		}
		nextArrival--
		proposals := make([]protocol.Proposal, len(batch))
		advisor.propose(c.guard.TakeFeed(c.now), features, proposals)
		for index, submitted := range batch {
			submitted.Proposal = proposals[index]
			if verdict := c.guard.Submit(c.now, &submitted.Job); verdict.Placement.Worker != 0 {
				c.assignRequest(submitted, verdict.Placement.Worker)
			}
		}
		if isFallback, _ := c.scheduler.GetLearnerMode(); isFallback && elapsed < s.duration {
			r.fallbackShare += float64(step) / float64(s.duration)
		}
	}
	slices.Sort(c.latencies)
	slices.Sort(bounds)
	r.p50 = quantile.Get(c.latencies, 0.5)
	r.p99 = quantile.Get(c.latencies, 0.99)
	r.p999 = quantile.Get(c.latencies, 0.999)
	r.boundP99 = quantile.Get(bounds, 0.99)
	r.completedShare = float64(len(c.latencies)) / float64(len(bounds))
	r.workShare = c.doneWork / offeredWork
	return r
}

func (c *cluster) runEvents() {
	for _, event := range c.events[c.now] {
		event()
	}
	delete(c.events, c.now)
	c.scheduler.Tick(c.now)
	for job, cause := c.scheduler.NextExpired(c.now); job != nil; job, cause = c.scheduler.NextExpired(c.now) {
		c.scheduler.Finish(c.now, job, &protocol.Outcome{Cause: cause, NeverStarted: true})
	}
	for job, placement := c.scheduler.Next(c.now); job != nil; job, placement = c.scheduler.Next(c.now) {
		c.assignRequest(c.requests[job.Index], placement.Worker)
	}
}

func (c *cluster) scheduleEvent(delay time.Duration, event func()) {
	due := c.now.Add(max(delay.Round(step), step))
	c.events[due] = append(c.events[due], event)
}

func (c *cluster) getCapacityRPS() (capacity float64) {
	meanSize := math.Exp(c.sizeSigma*c.sizeSigma/2 + c.noiseSigma*c.noiseSigma/2)
	for _, w := range c.workers {
		capacity += slotCount / (meanSize * (64*w.promptSeconds + 16*w.outputSeconds) * (1 + c.contention))
	}
	return capacity
}

// drawRequest draws lognormal sizes. Half of the output's variance lies between tenants.
func (c *cluster) drawRequest() *request {
	tenant := c.random.IntN(tenantCount)
	tenantDeviation := math.Sqrt2 * math.Erfinv(2*(float64(tenant)+0.5)/tenantCount-1)
	getTokens := func(median, deviation float64) uint32 {
		return uint32(max(math.Round(median*math.Exp(c.sizeSigma*deviation)), 1))
	}
	r := &request{
		outputTokens: getTokens(16, (tenantDeviation+c.random.NormFloat64())/math.Sqrt2),
		noise:        math.Exp(c.noiseSigma * c.random.NormFloat64()),
	}
	r.Index, r.Arrival = int32(len(c.requests)), c.now
	r.Features = protocol.Features{
		Tenant: protocol.TenantID(tenant + 1),
		Model:  modelID,
		Size:   protocol.RequestSize{PromptTokens: getTokens(64, c.random.NormFloat64())},
	}
	if !c.hidesOutput {
		r.Features.Size.MaxTokens = r.outputTokens
	}
	c.requests = append(c.requests, r)
	return r
}

func (c *cluster) isMeasured(r *request) bool {
	return r.Arrival.Sub(protocol.Window(1).Start()) > warmUp
}

func (c *cluster) getWork(r *request) float64 {
	return c.prefillShare*float64(r.Features.Size.PromptTokens)/64 + (1-c.prefillShare)*float64(r.outputTokens)/16
}

func (w *worker) getSeconds(promptTokens, outputTokens uint32) float64 {
	return w.promptSeconds*float64(promptTokens) + w.outputSeconds*float64(outputTokens)
}

// getLatencyBound ignores drift and contention.
func (c *cluster) getLatencyBound(r *request) time.Duration {
	seconds := math.Inf(1)
	for _, w := range c.workers {
		seconds = min(seconds, w.getSeconds(r.Features.Size.PromptTokens, r.outputTokens))
	}
	return time.Duration(seconds*r.noise*float64(time.Second)) + 2*commitDelay
}

func (c *cluster) assignRequest(r *request, id protocol.WorkerID) {
	r.worker = c.workers[id-1]
	r.worker.assignedCount++
	c.scheduleEvent(commitDelay, func() {
		r.worker.queue, r.queuedAt = append(r.worker.queue, r), c.now
		c.startRequests(r.worker)
	})
}

func (c *cluster) startRequests(w *worker) {
	const driftPeriod = time.Minute
	for len(w.queue) > 0 && w.runningCount < slotCount {
		r := w.queue[0]
		w.queue = w.queue[1:]
		w.runningCount++
		drift := 1 + c.drift*math.Sin(2*math.Pi*(c.now.Sub(0).Seconds()/driftPeriod.Seconds()+w.driftPhase))
		seconds := w.getSeconds(
			r.Features.Size.PromptTokens,
			r.outputTokens,
		) * r.noise * drift * (1 + c.contention*float64(w.runningCount)/slotCount)
		r.outcome = protocol.Outcome{
			Billed:           true,
			PromptTokens:     r.Features.Size.PromptTokens,
			CompletionTokens: r.outputTokens,
			WorkerQueue:      c.now.Sub(r.queuedAt),
			Execution:        time.Duration(seconds * float64(time.Second)),
		}
		c.scheduleEvent(r.outcome.Execution, func() {
			w.runningCount--
			c.startRequests(w)
			c.scheduleEvent(commitDelay, func() { c.finishRequest(r) })
		})
	}
}

func (c *cluster) finishRequest(r *request) {
	r.worker.assignedCount--
	if c.isMeasured(r) {
		c.latencies, c.doneWork = append(c.latencies, c.now.Sub(r.Arrival)), c.doneWork+c.getWork(r)
	}
	c.requests[r.Index] = nil
	c.guard.Finish(c.now, &r.Job, &r.outcome)
}
