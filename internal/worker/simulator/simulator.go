// Package simulator is an executor that stands in for accelerators. Like package
// core it is deterministic: the driver calls Advance at GetNextDeadline. A job has its
// own service time and timer or, with Config.Batching, shares its worker's steps.
package simulator

import (
	"net/http"
	"strconv"
	"time"

	"github.com/floorguard/floorguard/internal/base/jsonencode"
	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
	"github.com/floorguard/floorguard/internal/worker/timerheap"
	"github.com/floorguard/floorguard/internal/worker/translation"
)

// maxAdvanceBytes is the output after which Advance returns. Its caller sends no heartbeat during the call.
const maxAdvanceBytes = 4 << 20

// Simulator runs the jobs of the workers that it adds to a host. It is not safe for concurrent use.
type Simulator struct {
	// StreamGap is the interval at which the driver would read a long stream from a model server, or 0.
	StreamGap time.Duration

	config   Config
	host     *core.Host
	recorder executionlog.Recorder
	devices  []*device
	timers   timerheap.Heap[execution]
	steps    timerheap.Heap[batchServer]
	expired  []*timerheap.Timer[execution]
	free     []*execution
	output   []byte
	sequence uint64
	// advanceBytes is the output of the current Advance.
	advanceBytes int
}

// device is the simulated accelerator of one worker. It implements core.Executor.
type device struct {
	simulator    *Simulator
	worker       *core.Worker
	speed        speedModel
	modelJSON    []byte
	fault        Fault
	running      int // slots
	lastProgress protocol.Time
	hungAt       protocol.Time // the start of fault.Hang
	// suspended holds the executions whose timers expired during a hang.
	suspended []*execution
	// batchServer, unless nil, is the executor instead of the device.
	batchServer *batchServer
}

type execution struct {
	request
	device *device
	job    *core.Job
	id     []byte
	timer  timerheap.Timer[execution]
	batch  *batchState // nil without Config.Batching
	// translator is nil if the tenant's API is the server's.
	translator *translation.Translator

	start, decodeStart, end protocol.Time
	firstToken              time.Duration
	healthyService          time.Duration
	generated               int // tokens of each choice
	promptTokens            uint32
	cancelled               bool
}

// New returns a simulator for a validated config. recorder may be nil.
func New(config Config, host *core.Host, recorder executionlog.Recorder) *Simulator {
	return &Simulator{config: config, host: host, recorder: recorder}
}

// AddWorker adds a simulated worker to the host.
func (s *Simulator) AddWorker(registration protocol.Registration) *core.Worker {
	added := &device{simulator: s, speed: newSpeedModel(&s.config, registration.Name),
		modelJSON: jsonencode.AppendString(nil, registration.Model)}
	var executor core.Executor = added
	if s.config.Batching.Profile != "" {
		added.batchServer = newBatchServer(added, int(registration.Slots))
		executor = added.batchServer
	}
	added.worker = s.host.AddWorker(registration, executor)
	added.worker.SharesSteps = added.batchServer != nil
	s.devices = append(s.devices, added)
	return added.worker
}

// GetNextDeadline returns when Advance next has work, or timerheap.Never.
func (s *Simulator) GetNextDeadline() protocol.Time {
	return min(s.timers.GetNextDeadline(), s.steps.GetNextDeadline())
}

// Advance emits the tokens and completes the jobs that are due. After maxAdvanceBytes, the others stay due.
func (s *Simulator) Advance(now protocol.Time) {
	s.prefetchExpired(now)
	s.advanceBytes = 0
	for s.steps.GetNextDeadline() <= now && s.advanceBytes < maxAdvanceBytes {
		s.steps.PopExpired(now).handleStepBoundary(now)
	}
	for e := s.timers.PopExpired(now); e != nil; e = s.timers.PopExpired(now) {
		if e.device.fault.Hang {
			e.device.suspended = append(e.device.suspended, e)
			continue
		}
		e.device.lastProgress = now
		if e.isStreaming() {
			s.emitTokens(now, e, e.countDueTokens(now))
		}
		if now >= e.end {
			s.completeExecution(now, e)
		} else {
			s.scheduleExecution(now, e)
		}
		if s.advanceBytes >= maxAdvanceBytes {
			return
		}
	}
}

// prefetchExpired loads what Advance reads, one pointer further in each pass.
func (s *Simulator) prefetchExpired(now protocol.Time) {
	s.expired = s.timers.AppendExpired(s.expired[:0], now)
	for _, timer := range s.expired {
		prefetch.Value(timer)
	}
	for _, timer := range s.expired {
		prefetch.Value(timer.Owner)
	}
	for _, timer := range s.expired {
		prefetch.Value(timer.Owner.job)
		prefetch.Value(timer.Owner.device)
		prefetch.Slice(timer.Owner.id)
	}
	for _, timer := range s.expired {
		timer.Owner.job.Prefetch()
	}
	for _, timer := range s.expired {
		timer.Owner.job.Worker.Prefetch()
	}
}

// Start implements core.Executor.
func (d *device) Start(now protocol.Time, job *core.Job, body []byte) {
	prefetch.Value(d)
	load := float64(d.running) / float64(max(d.worker.Slots-1, 1))
	e, _ := d.beginExecution(now, job, body)
	if e.invalid == "" {
		factor := d.speed.drawFactor(now, load)
		prefill := factor * d.speed.prefillCost * float64(e.getTokens().Prompt)
		total := prefill + factor*d.speed.decodeCost*float64(e.outputTokens*e.choices)/float64(job.SlotCount)
		slowdown := max(d.fault.Slowdown, 1)
		e.healthyService = toDuration(total)
		e.decodeStart, e.end = now.Add(toDuration(prefill*slowdown)), now.Add(toDuration(total*slowdown))
	}
	d.simulator.scheduleExecution(now, e)
}

// beginExecution parses the request, occupies its slots and records its start. The execution ends at now.
func (d *device) beginExecution(now protocol.Time, job *core.Job, body []byte) (e *execution, fields bodyFields) {
	s := d.simulator
	e = s.newExecution(d, job)
	if job.TenantEndpoint.IsTranslated() {
		fields = e.parseTranslatedRequest(now, body)
	} else {
		e.request, fields = parseRequest(job, body)
	}
	e.promptTokens = max(job.Size.PromptTokens, 1)
	e.start, e.decodeStart, e.end = now, now, now
	d.running += job.SlotCount
	if d.running == job.SlotCount {
		d.lastProgress = now
	}
	if s.recorder != nil {
		s.recorder.RecordStart(executionlog.Start{Worker: d.worker.Name, Slots: d.worker.Slots, Execution: e.id,
			User: fields.user, Shard: job.Shard, Ticket: job.Ticket, Time: now})
	}
	return e, fields
}

// Cancel implements core.Executor. Output stops at once. The slot stays occupied
// for the worker's CancelDelay or, if that is negative, for the whole service time.
func (d *device) Cancel(now protocol.Time, job *core.Job) {
	e := job.Execution.(*execution)
	if e.markCancelled() {
		e.end = min(e.end, now.Add(d.worker.CancelDelay))
	}
	d.simulator.scheduleExecution(now, e)
}

// markCancelled stops the output, and reports whether the worker can stop the execution before its end.
func (e *execution) markCancelled() (canStop bool) {
	e.cancelled = true
	e.job.IgnoresCancel = e.job.RunsToItsEnd()
	return e.device.worker.CancelDelay >= 0 && !e.job.IgnoresCancel
}

// CountTokens implements core.Executor.
func (d *device) CountTokens(now protocol.Time, job *core.Job) (count uint32, isVisible bool) {
	e := job.Execution.(*execution)
	if d.fault.Hang {
		now = min(now, d.hungAt)
	}
	if now > e.decodeStart {
		count = uint32(float64(e.outputTokens) * min(float64(now-e.decodeStart)/float64(e.end-e.decodeStart), 1))
	}
	return count * uint32(e.choices), e.hasVisibleTokens()
}

func (e *execution) hasVisibleTokens() bool {
	return e.outputTokens > 0 && e.invalid == "" && (e.job.Stream || !e.device.simulator.config.HideUnaryTokens)
}

func (s *Simulator) newExecution(owner *device, job *core.Job) *execution {
	var e *execution
	if last := len(s.free) - 1; last >= 0 {
		e, s.free = s.free[last], s.free[:last]
	} else {
		e = new(execution)
	}
	*e = execution{device: owner, job: job, id: e.id[:0]}
	e.timer.Owner, job.Execution = e, e
	s.sequence++
	e.id = strconv.AppendUint(append(e.id, "cmpl-"...), uint64(owner.worker.Incarnation), 36)
	e.id = strconv.AppendUint(append(e.id, '-'), s.sequence, 36)
	return e
}

func (e *execution) isStreaming() bool {
	return e.job.Stream && e.outputTokens > 0 && !e.cancelled && e.invalid == ""
}

func (e *execution) getTokens() core.Tokens {
	tokens := core.Tokens{Prompt: e.promptTokens, Completion: uint32(e.generated * e.choices)}
	if e.batch != nil {
		tokens.Cached = uint32(e.batch.countCachedTokens())
	}
	return tokens
}

// getTokenTime returns when the token with that number, from 1, is generated.
func (e *execution) getTokenTime(number int) protocol.Time {
	return e.decodeStart + (e.end-e.decodeStart)*protocol.Time(number)/protocol.Time(e.outputTokens)
}

func (s *Simulator) scheduleExecution(now protocol.Time, e *execution) {
	next := e.end
	if e.isStreaming() {
		next = e.getTokenTime(e.generated + 1)
		if e.generated > 0 {
			next = min(max(next, now.Add(s.getChunkInterval(e))), e.end)
		}
	}
	s.timers.Schedule(&e.timer, next)
}

func (s *Simulator) getChunkInterval(e *execution) time.Duration {
	if e.generated < core.LongStreamTokens {
		return s.config.ChunkInterval
	}
	return max(s.config.ChunkInterval, s.StreamGap)
}

func (e *execution) countDueTokens(now protocol.Time) int {
	count := e.generated
	for count < e.outputTokens && e.getTokenTime(count+1) <= now {
		count++
	}
	return count
}

// emitTokens sends the events up to the token with the number generated.
func (s *Simulator) emitTokens(now protocol.Time, e *execution, generated int) {
	from := e.generated
	e.generated = generated
	if from == 0 {
		e.firstToken = now.Sub(e.start)
	}
	s.output = e.appendEvents(s.output[:0], from)
	s.advanceBytes += len(s.output)
	s.host.Emit(now, e.job, s.output, e.getTokens())
}

func (s *Simulator) completeExecution(now protocol.Time, e *execution) {
	var completion core.Completion
	state := executionlog.Completed
	switch {
	case e.cancelled:
		state = executionlog.Cancelled
	case e.invalid != "":
		state = executionlog.Failed
		completion.BackendStatus = http.StatusBadRequest
		completion.Body = appendError(nil, e.invalid)
	case !e.isStreaming():
		e.generated = e.outputTokens
		s.output = e.appendBody(s.output[:0])
		completion.Body = s.output
		s.advanceBytes += len(s.output)
		if len(s.output) > protocol.OutputBlockBytes { // The host retains it.
			s.output = nil
		}
	}
	completion.Tokens = e.getTokens()
	if e.hasVisibleTokens() && e.batch != nil {
		completion.FirstToken = e.batch.firstToken
	} else if e.hasVisibleTokens() {
		completion.FirstToken = e.getTokenTime(1).Sub(e.start)
	}
	if s.recorder != nil {
		end := executionlog.End{Worker: e.device.worker.Name, Execution: e.id, Time: now, State: state,
			Tokens: completion.Tokens, FirstToken: e.firstToken, HealthyService: e.healthyService}
		if e.batch != nil {
			end.CachedTokens, end.HealthyFirstToken = uint32(e.batch.countCachedTokens()), e.batch.healthyFirstToken
		}
		s.recorder.RecordEnd(end)
	}
	// Emit may have cancelled the job, which schedules its timer again.
	s.timers.Cancel(&e.timer)
	e.device.running -= e.job.SlotCount
	s.host.Complete(now, e.job, completion)
	s.free = append(s.free, e)
}
