package core

import (
	"time"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
	"github.com/floorguard/floorguard/internal/worker/timerheap"
)

const (
	priorityCount = int(protocol.PriorityBestEffort) + 1
	// retainedBufferBytes is the largest buffer that a recycled job keeps.
	retainedBufferBytes = 16 << 10
)

type phase uint8

const (
	phaseQueued       phase = iota
	phaseRunning            // holds a slot
	phaseCancelling         // holds a slot; the outcome follows when the executor stops
	phaseAborted            // holds a slot; the outcome is already sent
	phaseAwaitingAcks       // cancelled or failed, and stopped; the outcome follows when its bill is known
	phaseStoring            // completed; the outcome follows when its result is stored (storing.go)
)

// Job is one assignment, from its first Dispatch until it is rejected or its
// executor stops. It is then recycled, so an executor must not use it after Complete.
type Job struct {
	Worker     *Worker
	Shard      protocol.ShardID
	Ticket     protocol.DecisionID
	Tenant     protocol.TenantID
	Assignment protocol.Assignment
	// Endpoint is that of the model server, and TenantEndpoint that of the body and the output.
	Endpoint, TenantEndpoint protocol.Endpoint
	Stream                   bool
	Size                     protocol.RequestSize
	Trace                    protocol.TraceContext
	Model                    protocol.ModelNames
	// SlotCount is one slot for each sequence, up to the worker's Slots and Assignment.MaxSlots.
	// An exclusive job takes all slots.
	SlotCount int
	// Execution is the executor's own state.
	Execution any
	// IgnoresCancel is set by Executor.Cancel if the job may run to its end, so that no other job waits for its slots.
	IgnoresCancel bool
	// StopsWithin, unless 0, is the executor's estimate of a cancellation that is faster than the CancelDelay.
	StopsWithin time.Duration

	phase          phase
	window         protocol.Window
	reportsOutcome bool
	isKeyless      bool
	isPreparing    bool // see Host.SetPreparing
	isAwaited      bool // see isAwaitedAssured
	bestEffortKind bestEffortKind
	maxInputTokens uint32
	previous, next *Job // in the worker's list for this phase and priority
	timer          timerheap.Timer[Job]
	arrival, start protocol.Time
	deadline       protocol.Time // of the queue wait, then of the execution
	retryAfter     time.Duration
	stream         *output // nil before the first event; in phaseStoring, also a unary result
	// extraSlots are held besides SlotCount, and claimedSlots are kept from best-effort jobs (extraslots.go).
	extraSlots, claimedSlots int
	// heldEvents have no generated content, and wait for the first token.
	heldEvents []byte
	// promptDelay is the time of the best-effort prompts since the job's start. hasToken follows HandleFirstToken.
	promptDelay time.Duration
	hasToken    bool
	// stopReason is that of a client's cancellation. recipients are the clients that got content,
	// and pendingAckCount counts the gateways that were asked about theirs and have not answered.
	stopReason      protocol.StopReason
	recipients      []uint64
	pendingAckCount int
	delivery        streamDelivery
	push            streamPush
	outcome         protocol.Outcome
	// uploadSource is the job's Dispatch while that is being handled.
	uploadSource attachment
	// buffer holds the request body while queued.
	buffer      []byte
	attachments []attachment
	stopWaiters []*Session
	// unawaited are the attachments whose clients will not fetch the result at once.
	unawaited []attachment
	// isOrphan says that the leader knows no gateway of the ticket, and that none has attached since.
	isOrphan bool
	// departures are the attachments whose clients have left.
	departures []attachment
	// departureReason is the latest Detach.Reason other than StopNone.
	departureReason protocol.StopReason
	// hasKeyedDuplicate says that a Dispatch without IsKeyless has attached, so a client has the request ID.
	hasKeyedDuplicate bool
	// heldAt is the time of the latest Stop with StopNone, which the leader sends only for a ticket that has a holder.
	heldAt protocol.Time
	// resumeDeadline, unless 0, is when the clients of closed sessions stop preventing a conditional Stop.
	resumeDeadline protocol.Time
}

// dependsOnItsGateway reports whether no client is known to have a key with which to retry the job.
func (j *Job) dependsOnItsGateway() bool { return j.isKeyless && !j.hasKeyedDuplicate }

// acceptsClients reports whether the job has started, and a client can still get all its output or cancel it.
func (j *Job) acceptsClients() bool { return j.phase == phaseRunning || j.phase == phaseStoring }

// RunsToItsEnd reports whether the job is a unary generation that its worker cannot cancel.
func (j *Job) RunsToItsEnd() bool {
	return j.Worker.UnaryTokenTime != 0 && !j.Stream && j.Endpoint.GetAPI().Generates()
}

func (j *Job) isPreemptible() bool { return j.isPreparing || !j.RunsToItsEnd() }

// Prefetch starts to load what Complete reads through the job.
func (j *Job) Prefetch() {
	prefetch.Value(j.Worker)
	prefetch.Slice(j.attachments)
}

// getParallelism returns the count of the job's sequences that generate at once.
func (j *Job) getParallelism() uint32 { return min(j.Size.GetSequences(), uint32(j.SlotCount)) }

func (j *Job) getMaxTokensPerSlot() uint32 { return j.Size.MaxTokens / j.getParallelism() }

func (j *Job) getKey() resultcache.Key { return resultcache.Key{Shard: j.Shard, Ticket: j.Ticket} }

func (j *Job) setTokens(tokens Tokens) {
	j.outcome.PromptTokens = tokens.Prompt
	j.outcome.CompletionTokens = tokens.Completion
	j.outcome.CachedTokens = min(tokens.Cached, tokens.Prompt)
	j.outcome.Estimated = tokens.IsEstimated
}

type attachment struct {
	session *Session
	handle  uint64
}

func (h *Host) newJob(now protocol.Time, worker *Worker, dispatch *protocol.Dispatch) *Job {
	var job *Job
	if last := len(h.freeJobs) - 1; last >= 0 {
		job, h.freeJobs = h.freeJobs[last], h.freeJobs[:last]
	} else {
		job = new(Job)
	}
	job.Worker = worker
	job.Shard = dispatch.Shard
	job.Ticket = dispatch.Ticket
	job.Tenant = dispatch.Tenant
	job.window = dispatch.Window
	job.Assignment = dispatch.Assignment
	job.Endpoint, job.TenantEndpoint = dispatch.Endpoint.GetAPI().ServerEndpoint, dispatch.Endpoint
	job.Stream = dispatch.Stream
	job.reportsOutcome = dispatch.ReportsOutcome && (dispatch.IsGatewaySlow || h.openJobs >= h.limits.MinReportingJobs)
	job.isKeyless = dispatch.IsKeyless
	job.isAwaited, job.bestEffortKind = isAwaitedAssured(dispatch), getBestEffortKind(dispatch)
	job.Size = dispatch.Size
	job.maxInputTokens = dispatch.MaxInputTokens
	job.SlotCount = worker.getSlotCount(dispatch)
	job.Trace = dispatch.Trace
	job.Model = dispatch.Model
	job.arrival, job.timer.Owner = now, job
	h.openJobs++
	return job
}

func (h *Host) recycleJob(job *Job) {
	if cap(job.buffer) > retainedBufferBytes {
		job.buffer = nil
	}
	clear(job.attachments)
	clear(job.stopWaiters)
	*job = Job{
		buffer: job.buffer[:0], attachments: job.attachments[:0],
		stopWaiters: job.stopWaiters[:0], recipients: job.recipients[:0], delivery: job.delivery.recycle(),
	}
	h.freeJobs = append(h.freeJobs, job)
}

// jobList is an intrusive doubly linked list, in order of insertion.
type jobList struct {
	first, last *Job
	// length counts the jobs, and slotCount sums their SlotCount.
	length, slotCount int
}

func (l *jobList) pushBack(job *Job) {
	job.previous, job.next = l.last, nil
	if l.last == nil {
		l.first = job
	} else {
		l.last.next = job
	}
	l.last = job
	l.length++
	l.slotCount += job.SlotCount
}

func (l *jobList) remove(job *Job) {
	if job.previous == nil {
		l.first = job.next
	} else {
		job.previous.next = job.next
	}
	if job.next == nil {
		l.last = job.previous
	} else {
		job.next.previous = job.previous
	}
	l.length--
	l.slotCount -= job.SlotCount
}
