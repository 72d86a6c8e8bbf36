package protocol

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// Priority orders work in a worker's queue; a lower value goes first.
type Priority uint8

// The priorities.
const (
	// PriorityConforming is an assured request within its contract's concurrency, or a conforming one in a burst.
	// Nothing preempts it, except under Assignment.ExcessTenant.
	PriorityConforming Priority = iota
	// PriorityBorrowed is an assured request beyond that concurrency.
	PriorityBorrowed
	// PriorityBestEffort is a best-effort request.
	PriorityBestEffort
)

// LargePromptTokens is the size from which a prompt counts toward the budgets of other jobs on a batching server.
const LargePromptTokens = 512

// attentionTokens is the length at which attention doubles a small model's mean time for a prompt token.
const attentionTokens = 48_000

// GetAttentionFactor returns by how much a token of a prompt of tokenCount is slower than one of a short prompt.
func GetAttentionFactor(tokenCount float64) float64 { return 1 + tokenCount/attentionTokens }

// Assignment is the committed permission to start a ticket on one worker.
//
// The worker's start check keeps, for each shard, the highest Watermark seen and
// the state (queued, running, finished with its Outcome, or rejected) of every
// assignment at or above it. An assignment starts at most once, and never when it
// is rejected or below the watermark.
type Assignment struct {
	ID AssignmentID
	// Watermark is at most the shard's lowest open assignment on this worker.
	Watermark AssignmentID
	Priority  Priority
	// Preempt lets the job, once it has waited PreemptAfter in the worker's queue, cancel a best-effort job,
	// unless a slot is already being freed for it. With PreemptsBorrowed, it may then cancel a borrowed one.
	Preempt, PreemptsBorrowed bool
	// ExcessTenant, unless 0, holds more slots than its contract allows. One of its jobs counts as borrowed,
	// with a MinRunTime of two thirds of this Deadline, and at most 2 s.
	ExcessTenant TenantID
	// RejectEarly makes the worker reject the job on arrival if the tokens of its running jobs are
	// overdue, or if it expects no slot within MaxWait. A job of PriorityBestEffort never has it.
	RejectEarly bool
	// IsExclusive gives the job all the worker's slots, because its prompt would delay any other job.
	IsExclusive bool
	// IsLight marks the best-effort job of a tenant far below its fair share, which is preempted after the others.
	IsLight bool
	// MaxSlots, unless 0, limits the slots of a job of several sequences. It is for a worker with a UnaryTokenTime,
	// which runs the other sequences afterwards.
	MaxSlots uint32
	// UnreservedSlots is 0, except for a job that pins its slots: it is outside every contract's concurrency, and neither
	// ends nor can be preempted in time. Such jobs of all shards hold at most that many slots of the worker.
	UnreservedSlots uint32
	// CachedTokens is the part of RequestSize.GetPrefillTokens that the leader expects in the server's cache.
	// A tenant can make it wrong, so only the job itself may depend on it.
	CachedTokens uint32
	PreemptAfter time.Duration
	// MaxWait, unless 0, makes the worker reject the job when it has waited that
	// long in the queue, so that the leader can place it elsewhere.
	MaxWait time.Duration
	// Deadline is the contract's if the job conforms and can still meet it, and otherwise 0. Such a job goes first.
	Deadline time.Duration
	// MinRunTime is how long a job of PriorityBorrowed keeps its slots.
	MinRunTime time.Duration
	// TokenInterval, unless 0, is the longest mean time between the tokens of this assured stream.
	TokenInterval time.Duration
	// MaxPromptDelay, unless 0, says that contracts need the server's prompt queue to stay below that time. On a server
	// that cannot cancel a prompt, it bounds the summed time of one input of each running best-effort embeddings job,
	// and the conversion of a unary job's schemas.
	MaxPromptDelay time.Duration
	// Timeout is the time left until request_timeout; the worker then ends the job with CodeTimeout.
	Timeout time.Duration
}

// Code implements codec.Codable.
func (a *Assignment) Code(c *codec.Coder) {
	codec.Uint(c, &a.ID)
	codec.Delta(c, &a.Watermark, a.ID)
	codec.Uint(c, &a.Priority)
	hasRareFields := a.MaxSlots|a.UnreservedSlots|a.CachedTokens != 0 || a.ExcessTenant != 0 ||
		a.MinRunTime|a.TokenInterval|a.MaxPromptDelay != 0
	codec.Flags(c, &a.Preempt, &a.PreemptsBorrowed, &a.RejectEarly, &a.IsExclusive, &a.IsLight, &hasRareFields)
	if hasRareFields {
		codec.Uint(c, &a.ExcessTenant)
		codec.Uint(c, &a.MaxSlots)
		codec.Uint(c, &a.UnreservedSlots)
		codec.Uint(c, &a.CachedTokens)
		codec.Duration(c, &a.MinRunTime)
		codec.Duration(c, &a.TokenInterval)
		codec.Duration(c, &a.MaxPromptDelay)
	} else if c.IsDecoding() {
		a.ExcessTenant, a.MaxSlots, a.UnreservedSlots, a.CachedTokens = 0, 0, 0, 0
		a.MinRunTime, a.TokenInterval, a.MaxPromptDelay = 0, 0, 0
	}
	codec.Duration(c, &a.PreemptAfter)
	codec.Duration(c, &a.MaxWait)
	codec.Duration(c, &a.Deadline)
	codec.Duration(c, &a.Timeout)
}

// TraceContext holds a request's valid W3C traceparent and tracestate headers. State is empty without Parent.
type TraceContext struct{ Parent, State string }

// ModelNames is zero for a request that names the worker's own model.
type ModelNames struct {
	// Requested is the name in the request, and so in its response.
	Requested string
	// Adapter is the model server's name for what serves the request, or empty for the worker's own model.
	Adapter string
}

// Dispatch (gateway to worker) starts an assignment or attaches to it; sending it again is safe. The
// worker answers on the same connection with a Chunk for each addition to a stream, and with one Result
// as soon as the job ends. The gateway reads whatever output these leave out (output.go).
type Dispatch struct {
	Handle     uint64      // chosen by the gateway, unique among its calls
	Worker     Incarnation // of the hosted worker
	Shard      ShardID
	Ticket     DecisionID
	Tenant     TenantID
	Window     Window // of the ticket; see Read.Window
	Assignment Assignment
	Endpoint   Endpoint
	Stream     bool
	// ReportsOutcome asks the worker to send a StopReply to its guard too, if the job completes and its Result
	// has the response. The outcome then commits while the Result travels, and either may reach the gateway first.
	ReportsOutcome bool
	// IsGatewaySlow says that this report is worth a packet of its own.
	IsGatewaySlow bool
	// IsKeyless says that the client has no Idempotency-Key and waits for the output, so it is gone with this gateway.
	IsKeyless bool
	// IsAwaited says that the client waits on its connection for the output.
	IsAwaited bool
	Size      RequestSize
	// MaxInputTokens is that of the Attempt.
	MaxInputTokens uint32
	Trace          TraceContext
	Model          ModelNames
	Body           []byte
	// Acks are about earlier requests. They are here to save a message.
	Acks []Ack
}

// Code implements codec.Codable.
func (d *Dispatch) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &d.Handle)
	codec.Fixed64(c, &d.Worker)
	codec.Uint(c, &d.Shard)
	codec.Uint(c, &d.Ticket)
	codec.Uint(c, &d.Tenant)
	codec.Int(c, &d.Window)
	d.Assignment.Code(c)
	codec.Uint(c, &d.Endpoint)
	hasTrace := d.Trace.Parent != ""
	hasInputs := d.MaxInputTokens != 0
	hasModel := d.Model.Requested != ""
	codec.Flags(c, &d.Stream, &hasTrace, &d.ReportsOutcome, &d.IsKeyless, &d.IsGatewaySlow, &d.IsAwaited, &hasInputs,
		&hasModel)
	if hasModel {
		codec.String(c, &d.Model.Requested)
		codec.String(c, &d.Model.Adapter)
	} else if c.IsDecoding() {
		d.Model = ModelNames{}
	}
	d.Size.Code(c)
	if hasInputs {
		codec.Uint(c, &d.MaxInputTokens)
	} else if c.IsDecoding() {
		d.MaxInputTokens = 0
	}
	if hasTrace {
		codec.String(c, &d.Trace.Parent)
		codec.String(c, &d.Trace.State)
	} else if c.IsDecoding() {
		d.Trace = TraceContext{}
	}
	codec.Bytes(c, &d.Body)
	codec.Slice(c, &d.Acks)
}

// Detach (gateway to worker) stops the replies to a Dispatch. The job continues.
type Detach struct {
	Handle uint64
	// KeepsReplies says only that the Dispatch's client has left, so it no longer prevents a Stop with IsConditional.
	KeepsReplies bool
	// Reason, with KeepsReplies, is that of the gateway's Release. The worker applies it if no Stop follows.
	Reason StopReason
	// AwaitsRetry says only that the client has left, and that its job continues for a retry. The replies continue too.
	AwaitsRetry bool
}

// Code implements codec.Codable.
func (d *Detach) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &d.Handle)
	codec.Flags(c, &d.KeepsReplies, &d.AwaitsRetry)
	codec.Uint(c, &d.Reason)
}

// JobState is a worker's statement about an assignment.
type JobState uint8

// The statements.
const (
	// JobFinished comes with the Outcome. With Outcome.NeverStarted, the job was refused, and its ticket fails.
	JobFinished JobState = iota
	// JobRejected proves that the assignment never started and never will.
	JobRejected
	// JobRunning answers a Stop for a job that has started.
	JobRunning
	// JobExpired proves nothing: the assignment is below the watermark and no result is cached.
	JobExpired
	// JobWrongWorker says that this process does not host that incarnation, so this message started nothing.
	JobWrongWorker
	// JobSlotsFreed is JobRunning for a job that has freed its slots, as one does that waits for the result store.
	// Only a StopReply has it. Its Outcome measures the execution, and must not be logged or billed.
	JobSlotsFreed
)

// Result (worker to gateway) ends the replies to a Dispatch.
type Result struct {
	Handle  uint64
	State   JobState
	Outcome Outcome
	// BodyExpired says that the job finished but the worker no longer has its output.
	BodyExpired bool
	// RetryAfter is the model server's hint with a refusal (Outcome.NeverStarted), or 0.
	RetryAfter time.Duration
	// OutputBytes is the length of a completion's output, unless that is Body.
	OutputBytes uint64
	// Body is the JSON response of a small unary completion, or the error object of a failure.
	Body []byte
}

// Code implements codec.Codable.
func (r *Result) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &r.Handle)
	codec.Uint(c, &r.State)
	r.Outcome.Code(c)
	codec.Flags(c, &r.BodyExpired)
	codec.Duration(c, &r.RetryAfter)
	codec.Uint(c, &r.OutputBytes)
	codec.Bytes(c, &r.Body)
}

// StopReason says what a Stop does to a job that has started.
type StopReason uint8

// The reasons.
const (
	// StopNone leaves a started job running.
	StopNone StopReason = iota
	// StopCancel ends it with CodeCancelled, billed if a gateway acknowledges that it has delivered generated content.
	StopCancel
	// StopCancelUnbilled ends it with CodeCancelled, unbilled: the ticket's only client received no output.
	StopCancelUnbilled
	// StopTimeout ends it with CodeTimeout.
	StopTimeout
	// StopCancelBilled ends it with CodeCancelled, billed: the client left after it received generated content.
	StopCancelBilled
	// StopOrphan says that the ticket has no holder. It is StopGatewayLost for a job with Dispatch.IsKeyless
	// whose gateway has left the worker too or whose machine is silent, and otherwise StopNone.
	StopOrphan
	// StopGatewayLost ends it with CodeGatewayLost, unbilled: a gateway cannot serve a client that has no Idempotency-Key.
	StopGatewayLost
	// StopProbe only asks for the job's state, because its gateway is silent or for Stop.TimeLeft. It fences
	// nothing, and an assignment that is queued or unknown counts as JobRunning.
	StopProbe
)

// Stop (guard to worker) fences an assignment: one that has not started, whether
// queued or unknown, becomes rejected. The worker answers with a StopReply at
// once and, after JobRunning or JobSlotsFreed, again when that state changes. The leader
// repeats a Stop until the ticket moves on.
type Stop struct {
	Shard       ShardID
	Worker      WorkerID // for a relaying guard's lookup
	Incarnation Incarnation
	Ticket      DecisionID
	Assignment  AssignmentID
	Reason      StopReason
	// IsConditional leaves a started job running while an attached gateway has a client. The leader does not know
	// the holders of a shared ticket whose gateways are cut off from it.
	IsConditional bool
	// TimeLeft, unless 0, says that the ticket is a stream within its GetTimeoutMargin, and when the leader will fail it
	// unbilled. It needs cluster version 1.
	TimeLeft time.Duration
}

// GetTimeoutMargin returns the last part of a timeout. A stream that generates in it ends at once, so that the
// outcome with its bill reaches the leader before the timeout. The least request_timeout is 1 s.
func GetTimeoutMargin(timeout time.Duration) time.Duration {
	return min(max(timeout, time.Second)/8, 5*time.Second)
}

// Code implements codec.Codable.
func (s *Stop) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &s.Shard)
	codec.Uint(c, &s.Worker)
	codec.Fixed64(c, &s.Incarnation)
	codec.Uint(c, &s.Ticket)
	codec.Uint(c, &s.Assignment)
	codec.Uint(c, &s.Reason)
	codec.Flags(c, &s.IsConditional)
	if c.GetClusterVersion() >= 1 {
		codec.Duration(c, &s.TimeLeft)
	} else if c.IsDecoding() {
		s.TimeLeft = 0
	}
}

// StopReply (worker to guard) answers a Stop on the connection that carried it.
// For Dispatch.ReportsOutcome it is sent unasked, on the connection of the heartbeats.
type StopReply struct {
	Shard ShardID
	// Incarnation identifies the sender. It is random, and no other worker is told it.
	Incarnation Incarnation
	Ticket      DecisionID
	Assignment  AssignmentID
	State       JobState
	Outcome     Outcome
	// FirstTokenAge is the time since a finished stream's first token, or 0. A Stop may come long after the job's end.
	FirstTokenAge time.Duration
}

// Code implements codec.Codable.
func (r *StopReply) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &r.Shard)
	codec.Fixed64(c, &r.Incarnation)
	codec.Uint(c, &r.Ticket)
	codec.Uint(c, &r.Assignment)
	codec.Uint(c, &r.State)
	r.Outcome.Code(c)
	codec.Duration(c, &r.FirstTokenAge)
}
