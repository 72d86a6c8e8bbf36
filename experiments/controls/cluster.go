package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/virtualcluster"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/bench/workload"
	"github.com/floorguard/floorguard/internal/tools/checker"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

const (
	modelID   = virtualcluster.Model
	startTime = virtualcluster.StartTime
	// commitDelay is the longest commit. Every design pays two, so that only the decisions differ.
	commitDelay = 3 * time.Millisecond
)

// design decides requests. It ends each one with cluster.refuseRequest, or with
// cluster.closeTicket, which follows cluster.dispatchRequest by itself.
type design interface {
	submit(r *request)
	// requeue takes back a request that its worker rejected.
	requeue(r *request)
	// finish follows the close of a ticket.
	finish(r *request, outcome *protocol.Outcome)
	tick()
	takeFeed() protocol.Feed
}

type request struct {
	dispatch.Job
	planned workload.Request
	worker  protocol.WorkerID
}

// cluster runs a scenario's load on a virtual cluster.
type cluster struct {
	*virtualcluster.Cluster
	scenario *scenario.Scenario
	catalog  *catalog.Catalog
	design   design
	learner  *learner // nil for the baseline policy alone
	recorder *recorder

	requests  []*request // by Job.Index; nil once ended
	openCount int
	// assignedCounts holds the dispatched, open requests by worker index.
	assignedCounts []int
	lastAssignment protocol.AssignmentID
	// goodput holds the work that completed in each phase, in reference requests of 64 prompt and 16 output tokens.
	goodput      []float64
	prefillShare float64
}

// result is the checker's report on one run, and what the checker cannot see.
type result struct {
	*checker.Report
	goodput []float64
}

// simulate runs a scenario under a design and runs the checker on the records.
// advice is a learner fault, adversaryAdvice or noAdvice.
func simulate(
	ctx context.Context,
	s *scenario.Scenario,
	newDesign func(*cluster) design,
	advice string,
) (_ *result, err error) {
	directory, err := os.MkdirTemp("", "floorguard-controls-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	config, cancelDelay, err := parseWorkerArguments(s)
	if err != nil {
		return nil, err
	}
	if s.Client.Generators != 1 {
		return nil, fmt.Errorf("scenario %s has client.generators %d, expected 1", s.Name, s.Client.Generators)
	}
	schedule, err := workload.NewSchedule(s, 0, 1, s.Cluster.Gateways)
	if err != nil {
		return nil, err
	}
	c := &cluster{
		scenario: s,
		catalog:  buildCatalog(s, cancelDelay),
		assignedCounts: make(
			[]int,
			s.Cluster.Workers,
		),
		goodput:      make([]float64, len(s.Phases)),
		prefillShare: config.PrefillShare,
	}
	if c.learner, err = newLearner(c, advice); err != nil {
		return nil, err
	}
	if c.recorder, err = newRecorder(directory, s); err != nil {
		return nil, err
	}
	c.Cluster = virtualcluster.New(virtualcluster.Config{
		Seed:         s.Seed,
		CommitDelay:  commitDelay,
		Workers:      c.catalog.Workers.ToSlice(),
		Simulator:    config,
		Recorder:     c.recorder.executions,
		HandleResult: c.handleResult,
	})
	c.design = newDesign(c)
	c.runSchedule(schedule)
	if err := c.recorder.close(); err != nil {
		return nil, err
	}
	report, err := checker.Check(ctx, directory)
	return &result{report, c.goodput}, err
}

// parseWorkerArguments reads the simulator's flags from the scenario. The scenario's seed replaces --seed.
func parseWorkerArguments(s *scenario.Scenario) (config simulator.Config, cancelDelay time.Duration, err error) {
	config = simulator.NewDefaultConfig()
	config.ServiceTime = time.Duration(s.Cluster.ServiceTimeMs * float64(time.Millisecond))
	flags := flag.NewFlagSet("cluster.arguments.worker", flag.ContinueOnError)
	floatFlags := map[string]*float64{
		"worker-spread": &config.WorkerSpread, "phase-spread": &config.PhaseSpread,
		"prefill-share": &config.PrefillShare, "drift": &config.Drift, "contention": &config.Contention,
	}
	for name, value := range floatFlags {
		flags.Float64Var(value, name, *value, "")
	}
	flags.DurationVar(&cancelDelay, "cancel-delay", 0, "")
	flags.Uint64("seed", 0, "")
	err = flags.Parse(s.Cluster.Arguments["worker"])
	return config, cancelDelay, errors.Join(err, config.Validate())
}

func buildCatalog(s *scenario.Scenario, cancelDelay time.Duration) *catalog.Catalog {
	workers := make([]protocol.Registration, s.Cluster.Workers)
	for index := range workers {
		workers[index] = protocol.Registration{
			Name:        fmt.Sprintf("%s-%d", workerNodeName, index+1),
			Address:     workerNodeName,
			Slots:       uint32(s.Cluster.Slots),
			CapacityRPS: uint32(s.Cluster.CapacityRPS),
			CancelDelay: cancelDelay,
		}
	}
	var tenants []virtualcluster.Tenant
	for _, tenant := range s.ListTenants() {
		tenants = append(tenants, virtualcluster.Tenant{Name: tenant.Name, FloorRPS: uint32(tenant.FloorRPS),
			Burst: uint32(tenant.Burst), Deadline: time.Duration(tenant.DeadlineMs) * time.Millisecond})
	}
	return virtualcluster.BuildCatalog(s.Model, 1, workers, tenants)
}

// runSchedule returns once every request has ended.
func (c *cluster) runSchedule(schedule *workload.Schedule) {
	isOffering := true
	var scheduleArrival func()
	scheduleArrival = func() {
		var next workload.Request
		next, isOffering = schedule.Next()
		if isOffering {
			c.Schedule((startTime + protocol.Time(next.Offset)).Sub(c.Now), func() {
				c.submitRequest(next)
				scheduleArrival()
			})
		}
	}
	scheduleArrival()
	c.RunTicks(c.design.tick)
	for isOffering || c.openCount > 0 {
		c.Step()
	}
}

func (c *cluster) submitRequest(planned workload.Request) {
	prompt := uint32(planned.PromptTokens)
	r := &request{
		planned: planned,
		Job: dispatch.Job{Index: int32(len(c.requests)), Gateway: protocol.Incarnation(planned.Gateway) + 1, Arrival: c.Now,
			Features: protocol.Features{Tenant: protocol.TenantID(planned.Tenant) + 1, Model: modelID,
				Size: protocol.RequestSize{BodyBytes: 4 * prompt, PromptTokens: prompt, MaxTokens: uint32(planned.OutputTokens)}}},
	}
	if contract := c.catalog.Plans.GetLatest().FindContract(r.Features.Tenant, modelID); contract != nil {
		r.Features.Deadline, r.Features.FloorRPS = contract.Deadline, contract.FloorRPS
	}
	c.requests = append(c.requests, r)
	c.openCount++
	c.design.submit(r)
}

func (c *cluster) dispatchRequest(r *request, placement dispatch.Placement) {
	c.lastAssignment++
	r.worker = placement.Worker
	c.assignedCounts[r.worker-1]++
	message := &protocol.Dispatch{
		Handle: uint64(r.Index),
		Ticket: protocol.DecisionID(r.Index + 1),
		Size:   r.Features.Size,
		Body: fmt.Appendf(
			nil,
			`{"max_tokens":%d,"user":%q}`,
			r.planned.OutputTokens,
			c.recorder.run.ID.AppendUser(nil, r.planned.Key),
		),
		Assignment: placement.ToAssignment(c.lastAssignment, 0, c.scenario.Limits.RequestTimeout),
	}
	c.Schedule(c.DrawCommitDelay(), func() { c.Dispatch(placement.Worker, message) })
}

func (c *cluster) handleResult(handle uint64, state protocol.JobState, outcome *protocol.Outcome) {
	r := c.requests[handle]
	c.assignedCounts[r.worker-1]--
	if state == protocol.JobRejected {
		c.design.requeue(r)
	} else {
		c.closeTicket(r, outcome)
	}
}

func (c *cluster) closeTicket(r *request, outcome *protocol.Outcome) {
	attempt := history.Attempt{Flags: history.FlagTicket, Status: 200, State: history.StateCompleted,
		PromptTokens: outcome.PromptTokens, CompletionTokens: outcome.CompletionTokens}
	if r.Class == protocol.Assured {
		attempt.Flags |= history.FlagAssured
	}
	if outcome.Cause != protocol.CodeNone {
		attempt.Status = 503
		attempt.State = history.StateFailed
		attempt.Code = history.ParseCode(outcome.Cause.String())
	} else if now := int64(c.Now); now < c.recorder.run.GetEnd() {
		c.goodput[c.recorder.run.FindPhase(now)] += c.prefillShare*float64(
			outcome.PromptTokens,
		)/64 + (1-c.prefillShare)*float64(
			outcome.CompletionTokens,
		)/16
	}
	c.answerRequest(r, attempt)
	c.design.finish(r, outcome)
}

func (c *cluster) refuseRequest(r *request, code history.Code) {
	attempt := history.Attempt{Flags: history.FlagRefusal, Status: 429, Code: code}
	if code != history.CodeOverloaded {
		attempt.Status = 503
	}
	c.answerRequest(r, attempt)
}

func (c *cluster) answerRequest(r *request, attempt history.Attempt) {
	attempt.Key = r.planned.Key
	attempt.Gateway = r.planned.Gateway
	attempt.Decision = uint64(r.Index) + 1
	attempt.Scheduled, attempt.Window = int64(r.Arrival), uint32(r.Arrival.Window())
	attempt.Latency = history.ClampDuration((c.Now.Sub(r.Arrival) + c.DrawCommitDelay()).Microseconds())
	c.recorder.attempts.Write(&attempt)
	c.requests[r.Index] = nil
	c.openCount--
}
