package dispatch

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/virtualcluster"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

// drainTime follows the last arrival, so that requests can end.
const drainTime = 2 * time.Second

// learner proposes for shard 0.
type learner interface {
	propose(job *Job) protocol.Proposal
}

type request struct {
	Job
	tenant                     *tenantState
	worker                     protocol.WorkerID
	assignment                 protocol.AssignmentID
	start                      protocol.Time // on the worker, or 0
	promptTokens, outputTokens uint32
	blocks                     []uint32 // of its turn
	// healthyService is the simulator's time for the request without faults, or 0 if it has not ended.
	healthyService, healthyFirstToken time.Duration
	closed                            bool
	// maxSlots is the Placement.MaxSlots of the latest assignment.
	maxSlots uint32
	// outcome is set when the request closes, at closedAt.
	outcome  protocol.Outcome
	closedAt protocol.Time
}

type tenantState struct {
	*tenantSpec
	*tenantResult
	id     protocol.TenantID
	random *rand.Rand
	// The floor's window count and token bucket.
	window     protocol.Window
	count      uint32
	tokens     float64
	refilledAt protocol.Time
	shedUntil  []protocol.Time // by gateway
}

// cluster runs a scenario on a virtual cluster, with real schedulers and models of admission and the gateways.
type cluster struct {
	*scenario
	*virtualcluster.Cluster
	result
	catalog    *catalog.Catalog
	schedulers []*Scheduler
	learner    learner
	requests   []*request // by Job.Index, which is also the ticket and the handle
	executions map[string]*request
	running    map[protocol.WorkerID]int
	// unreachable workers receive no dispatch.
	unreachable    map[protocol.WorkerID]bool
	lastAssignment protocol.AssignmentID
	// logStalledUntil delays the dispatches.
	logStalledUntil protocol.Time
}

func (s *scenario) run() *cluster {
	if s.shards < *shardsFlag && s.shards == 1 {
		return s.runOnShards(*shardsFlag)
	}
	c := &cluster{scenario: s, catalog: s.buildCatalog(),
		executions: map[string]*request{}, running: map[protocol.WorkerID]int{}, unreachable: map[protocol.WorkerID]bool{}}
	c.Cluster = virtualcluster.New(virtualcluster.Config{Seed: s.seed, CommitDelay: s.commitDelay,
		Workers: c.catalog.Workers.ToSlice(), Simulator: s.simulator, Recorder: c, HandleResult: c.handleResult})
	for shard := range s.shards {
		c.schedulers = append(c.schedulers, c.newScheduler(protocol.ShardID(shard)))
	}
	for range s.gateways {
		c.workersByGateway = append(c.workersByGateway, map[protocol.WorkerID]bool{})
	}
	if s.newLearner != nil {
		c.learner = s.newLearner(c)
	}
	c.tenantResults = make([]tenantResult, len(s.tenants))
	for index := range s.tenants {
		c.startTenant(
			&tenantState{tenantSpec: &s.tenants[index], tenantResult: &c.tenantResults[index], id: protocol.TenantID(index + 1),
				random: rand.New(rand.NewPCG(s.seed, uint64(index+1))), shedUntil: make([]protocol.Time, s.gateways)},
		)
	}
	for _, a := range s.actions {
		c.Schedule(a.at, func() { a.apply(c) })
	}
	c.RunTicks(c.tickSchedulers)
	for end := testStart.Add(s.runTime + drainTime); c.Now < end; {
		c.Step()
	}
	for _, r := range c.requests {
		if !r.closed {
			// A job that is still running counts as useful so far.
			c.recordSlotTime(r, true)
			c.recordOutcome(r, nil)
		}
	}
	return c
}

func (c *cluster) newScheduler(shard protocol.ShardID) *Scheduler {
	scheduler := New(Config{Shard: shard, Seed: c.seed})
	scheduler.SetCatalog(c.Now, c.catalog)
	return scheduler
}

// failOver replaces the scheduler of every shard, as an election does.
func (c *cluster) failOver() {
	for shard := range protocol.ShardID(c.shards) {
		c.failOverShard(shard)
	}
}

func (c *cluster) failOverShard(shard protocol.ShardID) {
	scheduler := c.newScheduler(shard)
	c.schedulers[shard] = scheduler
	for _, r := range c.requests {
		if r.closed || r.tenant.shard != shard {
			continue
		}
		priority := prioritiesByRank[r.rank]
		r.Job = Job{
			Index:      r.Index,
			Gateway:    r.Gateway,
			Features:   r.Features,
			Class:      r.Class,
			Conforming: r.Conforming,
			Arrival:    r.Arrival,
		}
		if r.worker != 0 {
			scheduler.Restore(c.Now, &r.Job, r.worker, priority)
		} else {
			scheduler.Enqueue(c.Now, &r.Job)
		}
	}
}

func (c *cluster) getElapsed() time.Duration { return c.Now.Sub(testStart) }

func (c *cluster) tickSchedulers() {
	for _, scheduler := range c.schedulers {
		scheduler.Tick(c.Now)
		c.drainQueue(scheduler)
		c.maxQueued = max(c.maxQueued, len(scheduler.queue.expiry))
	}
	if fallback, reason := c.schedulers[0].GetLearnerMode(); c.learner != nil && fallback != (len(c.modeSwitches)%2 == 1) {
		c.modeSwitches = append(c.modeSwitches, modeSwitch{c.getElapsed(), reason})
	}
}

func (c *cluster) startTenant(t *tenantState) {
	stop := c.runTime
	if t.stop != 0 {
		stop = t.stop
	}
	for at := t.start; t.burstSize > 0 && at < stop; at += time.Second {
		for index := range t.burstSize {
			c.Schedule(at+time.Millisecond*time.Duration(index)/time.Duration(t.burstSize), func() { c.submitRequest(t) })
		}
	}
	var arrive func()
	arrive = func() {
		if c.getElapsed() >= stop {
			return
		}
		if t.modulate == nil || t.random.Float64() < t.modulate(c.getElapsed()) {
			c.submitRequest(t)
		}
		c.Schedule(toDuration(t.random.ExpFloat64()/t.rate), arrive)
	}
	if t.rate > 0 {
		c.Schedule(t.start+toDuration(t.random.ExpFloat64()/t.rate), arrive)
	}
}

// classify applies the definitions of an in-floor and a conforming request.
func (t *tenantState) classify(now protocol.Time) (class protocol.Class, conforming bool) {
	if now.Window() != t.window {
		t.window, t.count = now.Window(), 0
	}
	if t.count >= t.floorRPS {
		return protocol.BestEffort, false
	}
	t.count++
	t.tokens = min(
		t.tokens+getSecondsBetween(t.refilledAt, now)*float64(t.floorRPS),
		float64(catalog.GetDefaultBurst(t.floorRPS)),
	)
	t.refilledAt = now
	if t.tokens < 1 {
		return protocol.Assured, false
	}
	t.tokens--
	return protocol.Assured, true
}

// count increments a counter for a request that arrived in the measured interval.
func (c *cluster) count(arrival protocol.Time, counter *int) {
	if arrival.Sub(testStart) >= c.measureFrom {
		*counter++
	}
}

func (c *cluster) submitRequest(t *tenantState) {
	c.count(c.Now, &t.offered)
	gateway := t.random.IntN(c.gateways)
	var drawn turn
	if t.drawTurn != nil {
		drawn = t.drawTurn(t.random)
	} else {
		drawn.PromptTokens, drawn.OutputTokens = t.size(t.random)
	}
	prompt, output := drawn.PromptTokens, drawn.OutputTokens
	class, conforming := t.classify(c.Now)
	if class == protocol.BestEffort && c.Now < t.shedUntil[gateway] {
		c.count(c.Now, &t.shed)
		return
	}
	r := &request{
		tenant: t,
		Job: Job{Index: int32(len(c.requests)), Gateway: protocol.Incarnation(gateway + 1), Class: class,
			Conforming: conforming, Arrival: c.Now, Features: protocol.Features{Tenant: t.id, Model: testModel,
				Size: protocol.RequestSize{BodyBytes: 4 * prompt, PromptTokens: prompt, MaxTokens: output}}},
	}
	r.promptTokens, r.outputTokens, r.Features.Stream = prompt, output, t.isStream
	r.blocks = drawn.Blocks
	if !c.omitsPrefixHashes {
		r.Prefixes = drawn.getPrefixHashes()
	}
	r.Features.Size.PromptTokens = cmp.Or(t.statedPromptTokens, prompt)
	if t.sequences > 1 {
		r.Features.Size.Sequences, r.Features.Size.MaxTokens = t.sequences, output*t.sequences
	}
	if t.omitsMaxTokens {
		r.Features.Size.MaxTokens = 0
	} else if t.statedTokens != 0 {
		r.Features.Size.MaxTokens = t.statedTokens
	}
	if t.floorRPS > 0 {
		r.Features.Deadline = cmp.Or(t.deadline, c.catalog.Plans[0].Contracts[0].Deadline)
		r.Features.FloorRPS = t.floorRPS
	}
	if c.learner != nil && t.shard == 0 {
		r.Proposal = c.learner.propose(&r.Job)
	}
	submitted := c.schedulers[t.shard].Submit(c.Now, &r.Job)
	for range t.duplicateCount {
		c.learner.propose(&r.Job)
		c.schedulers[t.shard].CountUnscheduled(r.Features, c.Now)
	}
	c.overrides[submitted.Override]++
	if !submitted.Admitted {
		if class == protocol.Assured {
			panic("the scheduler refused an assured job")
		}
		c.count(c.Now, &t.refused)
		if submitted.ShedFor > 0 {
			c.Schedule(c.DrawCommitDelay(), func() { t.shedUntil[gateway] = c.Now.Add(submitted.ShedFor) })
		}
		return
	}
	c.requests = append(c.requests, r)
	if submitted.Placement.Worker != 0 {
		c.dispatchRequest(r, submitted.Placement)
	}
	if t.cancelAfter > 0 {
		c.Schedule(t.cancelAfter, func() { c.cancelRequest(r) })
	}
}

func (c *cluster) cancelRequest(r *request) {
	switch {
	case r.closed:
	case r.worker == 0:
		c.closeRequest(r, &protocol.Outcome{Cause: protocol.CodeCancelled, NeverStarted: true})
	default:
		c.Stop(r.worker, &protocol.Stop{Shard: r.tenant.shard,
			Ticket: protocol.DecisionID(r.Index), Assignment: r.assignment, Reason: protocol.StopCancel})
	}
}

func (c *cluster) dispatchRequest(r *request, placement Placement) {
	c.lastAssignment++
	r.worker, r.assignment, r.maxSlots = placement.Worker, c.lastAssignment, placement.MaxSlots
	c.workersByGateway[r.Gateway-1][r.worker] = true
	c.Schedule(max(c.DrawCommitDelay(), c.logStalledUntil.Sub(c.Now)), func() {
		if c.unreachable[r.worker] {
			c.Schedule(virtualcluster.NetworkDelay, func() { c.reassignRequest(r, true) })
			return
		}
		size := r.Features.Size
		size.PromptTokens = r.promptTokens
		c.Dispatch(
			r.worker,
			&protocol.Dispatch{Handle: uint64(r.Index), Shard: r.tenant.shard, Ticket: protocol.DecisionID(r.Index), Size: size,
				Tenant: r.tenant.id,
				Body:   c.buildBody(r),
				Stream: r.Features.Stream, Assignment: placement.ToAssignment(r.assignment, 0, time.Hour)},
		)
	})
}

// buildBody gives a batching server a prompt of r.promptTokens of which it can have cached only r.blocks.
func (c *cluster) buildBody(r *request) []byte {
	var prompt string
	if c.simulator.Batching.Profile != "" {
		text := fmt.Sprintf("%05x %s", r.Index, strings.Repeat("a ", int(r.promptTokens-1)))
		if r.blocks != nil {
			text = buildBlockText(r.blocks, int(r.promptTokens))
		}
		prompt = fmt.Sprintf(`,"ignore_eos":true,"messages":[{"role":"user","content":"%s"}]`, text)
	}
	return fmt.Appendf(nil, `{"max_tokens":%d,"n":%d%s}`, r.outputTokens, r.Features.Size.GetSequences(), prompt)
}

func (c *cluster) handleResult(handle uint64, state protocol.JobState, outcome *protocol.Outcome) {
	r := c.requests[handle]
	if state == protocol.JobRejected {
		c.rejections++
		c.reassignRequest(r, false)
		return
	}
	if r.tenant.failsOnServer && outcome.Cause == protocol.CodeNone {
		outcome = &protocol.Outcome{Cause: protocol.CodeWorkerError}
	}
	c.closeRequest(r, outcome)
	c.drainQueue(c.schedulers[r.tenant.shard])
}

func (c *cluster) reassignRequest(r *request, suspectWorker bool) {
	scheduler := c.schedulers[r.tenant.shard]
	scheduler.Unassign(c.Now, &r.Job, suspectWorker)
	r.worker = 0
	scheduler.Enqueue(c.Now, &r.Job)
	c.drainQueue(scheduler)
}

func (c *cluster) drainQueue(scheduler *Scheduler) {
	for job, cause := scheduler.NextExpired(c.Now); job != nil; job, cause = scheduler.NextExpired(c.Now) {
		c.closeRequest(c.requests[job.Index], &protocol.Outcome{Cause: cause, NeverStarted: true})
	}
	for job, placement := scheduler.Next(c.Now); job != nil; job, placement = scheduler.Next(c.Now) {
		c.dispatchRequest(c.requests[job.Index], placement)
	}
}

func (c *cluster) closeRequest(r *request, outcome *protocol.Outcome) {
	c.schedulers[r.tenant.shard].Finish(c.Now, &r.Job, outcome)
	r.closed, r.outcome, r.closedAt = true, *outcome, c.Now
	c.recordOutcome(r, outcome)
}

// recordOutcome counts a request; outcome is nil if it is still open at the end.
func (c *cluster) recordOutcome(r *request, outcome *protocol.Outcome) {
	t, latency := r.tenant, c.Now.Sub(r.Arrival)+c.DrawCommitDelay()
	completed := outcome != nil && outcome.Cause == protocol.CodeNone
	switch {
	case outcome == nil:
		c.count(r.Arrival, &t.open)
	case completed:
		c.count(r.Arrival, &t.completed)
		if r.Arrival.Sub(testStart) >= c.measureFrom {
			c.latencies = append(c.latencies, latency)
		}
	case outcome.Cause == protocol.CodePreempted:
		c.count(r.Arrival, &t.preempted)
	case outcome.Cause == protocol.CodeTimeout:
		c.count(r.Arrival, &t.timedOut)
		if r.assignment != 0 {
			c.maxTimeoutAge = max(c.maxTimeoutAge, latency)
		}
	}
	service := r.healthyService
	if service == 0 {
		service = testServiceTime * time.Duration(r.outputTokens) / 16
	}
	if r.Conforming && service <= c.deadline*2/3 {
		c.count(r.Arrival, &t.covered)
		if !completed || latency > c.deadline {
			c.count(r.Arrival, &t.late)
		}
		if completed && r.Arrival.Sub(testStart) >= c.measureFrom {
			c.addedLatencies = append(c.addedLatencies, latency-outcome.Execution)
		}
	}
}

func (c *cluster) getSlotCount(r *request) int {
	return min(int(cmp.Or(r.maxSlots, r.Features.Size.GetSequences())), c.slots)
}

// RecordStart implements executionlog.Recorder.
func (c *cluster) RecordStart(start executionlog.Start) {
	r := c.requests[start.Ticket]
	if r.start != 0 {
		panic(fmt.Sprintf("ticket %d started twice", start.Ticket))
	}
	r.start, c.executions[string(start.Execution)] = start.Time, r
	c.running[r.worker] += c.getSlotCount(r)
	c.maxRunning = max(c.maxRunning, c.running[r.worker])
}

// RecordEnd implements executionlog.Recorder.
func (c *cluster) RecordEnd(end executionlog.End) {
	r := c.executions[string(end.Execution)]
	delete(c.executions, string(end.Execution))
	r.healthyService, r.healthyFirstToken = end.HealthyService, end.HealthyFirstToken
	c.running[r.worker] -= c.getSlotCount(r)
	c.recordSlotTime(r, end.State == executionlog.Completed)
}

// recordSlotTime adds the part of an execution that lies in the measured interval.
func (c *cluster) recordSlotTime(r *request, isUseful bool) {
	overlap := min(c.Now, testStart.Add(c.runTime)).Sub(max(r.start, testStart.Add(c.measureFrom)))
	if r.start == 0 || overlap <= 0 {
		return
	}
	overlap *= time.Duration(c.getSlotCount(r))
	fraction := float64(overlap) / float64(c.runTime-c.measureFrom) / float64(c.workers*c.slots)
	if isUseful {
		c.useful += fraction
		r.tenant.usefulTime += overlap
	} else {
		c.wasted += fraction
	}
}
