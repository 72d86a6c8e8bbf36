package protocol

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// A session is an ordered, gap-free exchange between one gateway incarnation
// and one shard leader, over any route of guard processes. All of it is
// volatile: after any loss the gateway opens a new session and restates what it
// holds.
//
// The gateway opens a session (Generation+1, Sequence 0) at start, when the shard's
// term changes, on a Reset reply (after a short backoff), on a gap in reply
// sequence numbers, when it changes route, and after MaxAttemptAge without a
// reply. In a new session it sends an Attempt (Resent) for each undecided attempt,
// a Watch for each ticket that it holds, and its unanswered Reports, cancelling
// Releases, Queries, Counts and settlements; the batch that completes this, and each later one,
// has Synchronized set. The leader then drops every hold that was not restated.
// Until then, the attempt that created an assigned ticket counts as its holder,
// so its Watch may come seconds later. That holder gets no Update before its Watch.
// Attempts and Queries that wait for credit may follow that batch.
//
// The leader acknowledges every batch. Every reply follows the commit of a log
// entry that was proposed after the batch arrived, so replies are linearizable. The
// redirect of an attempt states only what cannot change, and needs no new entry.
const (
	// SessionHeartbeatInterval is the longest that a session with requests waits between batches.
	SessionHeartbeatInterval = 100 * time.Millisecond
	// SessionTimeout is the silence after which the leader drops a session's holds.
	SessionTimeout = time.Second
	// DeliveryTimeout is the silence after which a gateway counts as dead for its requests without an Idempotency-Key.
	DeliveryTimeout = 30 * time.Second
	// DeliveryLease is how long after it sent a batch a gateway may act on the reply that a ticket is not credited.
	DeliveryLease = DeliveryTimeout / 2
	// BarrierTimeout is the silence after which a gateway need not echo a ShardReply.Barrier.
	BarrierTimeout = 5 * time.Second
	// SessionLease is how long after it sent its latest acknowledged batch a gateway may deliver unsettled results.
	SessionLease = BarrierTimeout * 9 / 10
	// MaxCatalogAge is the age up to which a gateway's catalog is fresh. An older one admits
	// and refuses nothing, which bounds how long a revoked key still works, and a new one is unknown.
	MaxCatalogAge = time.Second
	// MaxAttemptAge bounds decision_timeout: an older arrival stamp is not decided.
	MaxAttemptAge = 5 * time.Second
	// MaxAttemptLead bounds how far an arrival stamp may be ahead of the leader's clock.
	MaxAttemptLead = time.Second
	// MaxBatchItems bounds the items of a ShardRequest, over all its lists.
	MaxBatchItems = 512
	// MaxWeight is the ShardReply.Weight of a gateway that is not slower than its peers.
	MaxWeight = 100
)

// SessionHeader starts every ShardRequest and ShardReply. Relays decode only this.
type SessionHeader struct {
	Shard      ShardID
	Gateway    Incarnation
	Generation uint64 // from 1
	Sequence   uint64 // from 0 in each generation, separately for each direction
}

// Code implements codec.Codable.
func (h *SessionHeader) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &h.Shard)
	codec.Fixed64(c, &h.Gateway)
	codec.Uint(c, &h.Generation)
	codec.Uint(c, &h.Sequence)
}

// ShardRequest is a gateway's batch.
type ShardRequest struct {
	SessionHeader
	Synchronized bool
	// IsRelayed says that the gateway has sent the batch to another guard than the leader.
	IsRelayed bool
	// DecidedBelow promises that no attempt with a lower Handle will be sent again.
	DecidedBelow uint64
	// Delay is the gateway's recent mean of the wait for its processor plus the round trip to a leader.
	Delay time.Duration
	// Host is a hash of the gateway's host name. Pressure is 0 unless its contracts wait because it competes for cores.
	Host     uint32
	Pressure Pressure
	// RoundTrip is the smoothed time from a batch to its reply in this session.
	RoundTrip time.Duration
	// QueueDelay is the latest such time, or the age of the oldest unacknowledged batch if that is longer, less the
	// shortest round trip of a ping. It is 0 after a batch without requests, which may have needed no commit.
	QueueDelay time.Duration
	// Demand is the ShardReply.Credit that the gateway uses or could use now.
	Demand   uint32
	Watches  []Watch
	Reports  []Report
	Releases []Release
	Attempts []Attempt
	Queries  []Query
	Counts   []Counts
	// Delivered settles the tickets whose results were written to a client, or in part to one that then left.
	// Undelivered asks for the credit of keyless tickets whose clients left before any output. Without either, such a
	// ticket is credited once its gateway echoes a barrier and does not list it in Delivering.
	Delivered, Undelivered []DecisionID
	// Delivering has the unsettled tickets whose results the gateway was reading or writing after it learned of a barrier.
	Delivering []DecisionID
	// Barrier echoes a ShardReply.Barrier of this generation. This batch and the earlier ones settle, or list in
	// Delivering, every ticket whose result the gateway may deliver on the basis of that reply or an earlier one.
	Barrier uint64
}

// CodeTickets codes each of tickets as the difference from the previous one, and the first as that from base.
func CodeTickets(c *codec.Coder, tickets *[]DecisionID, base DecisionID) {
	codec.SliceFunc(c, tickets, func(c *codec.Coder, ticket *DecisionID) {
		codec.Delta(c, ticket, base)
		base = *ticket
	})
}

// Code implements codec.Codable.
func (r *ShardRequest) Code(c *codec.Coder) {
	r.SessionHeader.Code(c)
	codec.Flags(c, &r.Synchronized, &r.IsRelayed)
	codec.Uint(c, &r.DecidedBelow)
	codec.Duration(c, &r.Delay)
	codec.Uint(c, &r.Host)
	codec.Uint(c, &r.Pressure)
	codec.Duration(c, &r.RoundTrip)
	codec.Duration(c, &r.QueueDelay)
	codec.Uint(c, &r.Demand)
	codec.Slice(c, &r.Watches)
	codec.Slice(c, &r.Reports)
	codec.Slice(c, &r.Releases)
	codec.Slice(c, &r.Attempts)
	codec.Slice(c, &r.Queries)
	codec.Slice(c, &r.Counts)
	CodeTickets(c, &r.Delivered, 0)
	CodeTickets(c, &r.Undelivered, 0)
	CodeTickets(c, &r.Delivering, 0)
	codec.Uint(c, &r.Barrier)
}

// Attempt asks for a decision on one HTTP request. If the request is admitted,
// or duplicates an open ticket, the attempt holds that ticket: it receives an
// Update at each change, and dispatches each assignment. Duplicates dispatch
// too; the worker runs an assignment once and attaches the others.
type Attempt struct {
	// Handle numbers a gateway incarnation's attempts and queries, from 1.
	Handle uint64
	Tenant TenantID
	// Model is 0 for a request that may only repeat a ticket. Otherwise its answer is StateNotFound.
	Model     ModelID
	Key       KeyID
	RequestID []byte
	BodyHash  uint64 // of the endpoint and the body
	Arrival   Time
	Size      RequestSize
	// MaxInputTokens is RequestSize.GetPrefillTokens of the longest input of an embeddings request, and at least 1.
	// It is 0 for any other request. The log does not keep it.
	MaxInputTokens uint32
	// Prefixes is zero for a short prompt. Neither the log nor a learner gets it.
	Prefixes PrefixHashes
	// Adapter is the listed model that Model's workers serve, or 0 for their own.
	Adapter ModelID
	// IsBatch marks an embeddings request with more than one input. The log does not keep it.
	IsBatch bool
	Stream  bool
	// GeneratedID marks a request ID that the gateway drew, which no client knows yet.
	GeneratedID bool
	// OpaqueID marks a request ID that carries no time, whatever its form, because its tenant has declared so.
	OpaqueID bool
	// IsMetered marks a request that counts toward its tenant's limits.
	IsMetered bool
	// IsStatusOnly marks a request that reads no result. It is false in cluster version 0. The log does not keep it.
	IsStatusOnly bool
	// Resent marks an attempt that an earlier session may have delivered.
	Resent bool
	// Redirect is that of the last Update about the attempt.
	Redirect Redirect
}

// Code implements codec.Codable.
func (a *Attempt) Code(c *codec.Coder) {
	codec.Uint(c, &a.Handle)
	codec.Uint(c, &a.Tenant)
	codec.Uint(c, &a.Model)
	codec.Uint(c, &a.Key)
	codec.Bytes(c, &a.RequestID)
	codec.Fixed64(c, &a.BodyHash)
	codec.Fixed64(c, &a.Arrival)
	a.Size.Code(c)
	hasRedirect := !a.Redirect.IsZero()
	hasInputs := a.MaxInputTokens != 0
	hasAdapter := a.Adapter != 0
	hasPrefixes := a.Prefixes.Level != 0
	isStatusOnly := a.IsStatusOnly && c.GetClusterVersion() >= 1
	codec.Flags(c, &a.Stream, &a.GeneratedID, &a.Resent, &hasRedirect, &hasInputs, &a.IsBatch, &a.OpaqueID, &hasAdapter,
		&a.IsMetered, &hasPrefixes, &isStatusOnly)
	if c.IsDecoding() {
		a.IsStatusOnly = isStatusOnly
	}
	if hasPrefixes {
		a.Prefixes.Code(c)
	} else if c.IsDecoding() {
		a.Prefixes = PrefixHashes{}
	}
	codec.OptionalUint(c, hasAdapter, &a.Adapter)
	if hasInputs {
		codec.Uint(c, &a.MaxInputTokens)
	} else if c.IsDecoding() {
		a.MaxInputTokens = 0
	}
	if hasRedirect {
		a.Redirect.Code(c)
	} else if c.IsDecoding() {
		a.Redirect = Redirect{}
	}
}

// RequestSize is what the gateway knows of a request's cost before it runs.
type RequestSize struct {
	BodyBytes    uint32
	PromptTokens uint32 // a lower estimate, over all prompts
	// EarlierReasoningTokens are those of PromptTokens in reasoning before a chat's last user message.
	// Some chat templates drop them and others keep them.
	EarlierReasoningTokens uint32
	// MultibyteTokens is what PromptTokens lacks if text counts by its UTF-8 bytes instead of its characters.
	MultibyteTokens uint32
	// MaxTokens is the larger of max_tokens and max_completion_tokens, times GetSequences; 0 if neither is given.
	MaxTokens uint32
	// Sequences is n or best_of, times the count of prompts. It is 0 for the usual single sequence: use GetSequences.
	Sequences uint32
	// IsFlex says that the request gives up its contract's floor.
	IsFlex bool
}

// flexBit is the encoding of IsFlex. No body is that large.
const flexBit = 1 << 31

// GetSequences returns the count of sequences that the request generates, at least 1. Embeddings count 1.
func (s RequestSize) GetSequences() uint32 { return max(s.Sequences, 1) }

// GetMinPromptTokens returns PromptTokens without those that a chat template may drop. It is the lower bound.
func (s RequestSize) GetMinPromptTokens() uint32 {
	return s.PromptTokens - min(s.EarlierReasoningTokens, s.PromptTokens)
}

// GetPrefillTokens returns the prompt's size in the unit of Registration.PrefillTokenTime, which is measured on ASCII.
func (s RequestSize) GetPrefillTokens() uint32 { return s.PromptTokens + s.MultibyteTokens }

// Code implements codec.Codable. MultibyteTokens, EarlierReasoningTokens and Sequences are the upper halves of varints.
// So they take no byte in a usual request, and the formats that predate them decode unchanged.
func (s *RequestSize) Code(c *codec.Coder) {
	body := uint64(s.MultibyteTokens)<<32 | uint64(s.BodyBytes)
	if s.IsFlex {
		body |= flexBit
	}
	codec.Uint(c, &body)
	prompt := uint64(s.EarlierReasoningTokens)<<32 | uint64(s.PromptTokens)
	codec.Uint(c, &prompt)
	output := uint64(s.Sequences)<<32 | uint64(s.MaxTokens)
	codec.Uint(c, &output)
	if c.IsDecoding() {
		s.MultibyteTokens, s.BodyBytes = uint32(body>>32), uint32(body&^flexBit)
		s.IsFlex = body&flexBit != 0
		s.EarlierReasoningTokens, s.PromptTokens = uint32(prompt>>32), uint32(prompt)
		s.Sequences, s.MaxTokens = uint32(output>>32), uint32(output)
	}
}

// ReadFailure says why a gateway got no result for the client of a completed ticket.
type ReadFailure uint8

// The failures.
const (
	ReadFailureNone ReadFailure = iota
	// ReadUnavailable says that a holder of the result could not be reached.
	ReadUnavailable
	// ReadAbsent says that no holder has the result, or ever will.
	ReadAbsent
)

// Watch restates a hold in a new session, or asks whether a closed ticket is credited. It is answered with the
// current state, unless the ticket still has Assignment.
type Watch struct {
	Handle      uint64
	Ticket      DecisionID
	Assignment  AssignmentID // of the last Update, or 0
	Key         RequestKey
	ReadFailure ReadFailure
	// IsUnawaited says that the holder's client does not wait for the result, so the worker may be storing it with
	// the ticket's slots free. It is false in cluster version 0.
	IsUnawaited bool
}

// Code implements codec.Codable.
func (w *Watch) Code(c *codec.Coder) {
	codec.Uint(c, &w.Handle)
	codec.Uint(c, &w.Ticket)
	codec.Uint(c, &w.Assignment)
	codec.Array(c, w.Key[:])
	codec.Uint(c, &w.ReadFailure)
	codeFlagOfVersion1(c, &w.IsUnawaited)
}

func codeFlagOfVersion1(c *codec.Coder, flag *bool) {
	if c.GetClusterVersion() >= 1 {
		codec.Flags(c, flag)
	} else if c.IsDecoding() {
		*flag = false
	}
}

// ReportKind says what became of an assignment.
type ReportKind uint8

// The kinds of report.
const (
	// ReportFinished relays the worker's outcome.
	ReportFinished ReportKind = iota
	// ReportRejected relays the worker's fenced rejection: it never ran the assignment and never will.
	ReportRejected
	// ReportUndelivered states that this attempt never wrote the dispatch to that
	// worker incarnation and never will. It is a proof only from a sole holder.
	ReportUndelivered
	// ReportUnreachable says that the dispatch may have arrived, but the worker
	// does not answer. The leader asks the worker; the gateway keeps redialing.
	ReportUnreachable
	// ReportReached says only that the worker answers the gateway.
	ReportReached
)

// Report tells the leader what became of an assignment. It has no answer of its
// own: holders get an Update when the ticket closes or is assigned again.
type Report struct {
	Handle     uint64
	Ticket     DecisionID
	Assignment AssignmentID
	Kind       ReportKind
	Outcome    Outcome // with ReportFinished
}

// Code implements codec.Codable.
func (r *Report) Code(c *codec.Coder) {
	codec.Uint(c, &r.Handle)
	codec.Uint(c, &r.Ticket)
	codec.Uint(c, &r.Assignment)
	codec.Uint(c, &r.Kind)
	if r.Kind == ReportFinished {
		r.Outcome.Code(c)
	}
}

// Release ends a hold. A gateway also sends it for any Update about an open
// ticket whose Handle it has forgotten, such as one past decision_timeout.
//
// With a Reason other than StopNone, the ticket is cancelled unless another holder
// has a client. A hold that cancels lasts until its Update says StateClosed or
// StateReleased, so that the gateway can restate it after a failover.
type Release struct {
	Handle uint64
	Ticket DecisionID
	Reason StopReason // any but StopTimeout, StopOrphan and StopProbe
	// KeepsHold, with StopNone, says only that the client has left. The attempt still
	// dispatches the ticket, but no longer keeps another holder from cancelling it.
	KeepsHold bool
	// HasDeliveredContent, with KeepsHold, says that the client received generated content.
	HasDeliveredContent bool
}

// Code implements codec.Codable.
func (r *Release) Code(c *codec.Coder) {
	codec.Uint(c, &r.Handle)
	codec.Uint(c, &r.Ticket)
	codec.Uint(c, &r.Reason)
	codec.Flags(c, &r.KeepsHold, &r.HasDeliveredContent)
}

// QueryKind selects what a Query does.
type QueryKind uint8

// The kinds of query.
const (
	// QueryLookup is answered by one Update with the state of the request ID.
	QueryLookup QueryKind = iota
	// QueryCancel is QueryLookup after starting to cancel the ticket. Repeat it until the ticket is closed.
	QueryCancel
	// QueryUsage is answered by a UsageReply for Key's tenant.
	QueryUsage
)

// Query reads or cancels without holding. To wait for an outcome, poll.
type Query struct {
	Handle uint64
	Kind   QueryKind
	Key    RequestKey
	// EmbeddedWindow is the creation time in the request ID, or 0. It lets the archive skip its older runs.
	EmbeddedWindow Window
	// OwnerSequence is the Redirect.Sequence of the last Update about the query.
	OwnerSequence uint32
	// IsStatusOnly is as in Attempt.
	IsStatusOnly bool
}

// Code implements codec.Codable.
func (q *Query) Code(c *codec.Coder) {
	codec.Uint(c, &q.Handle)
	codec.Uint(c, &q.Kind)
	codec.Array(c, q.Key[:])
	codec.Int(c, &q.EmbeddedWindow)
	codec.Uint(c, &q.OwnerSequence)
	codeFlagOfVersion1(c, &q.IsStatusOnly)
}

// Counts lists the requests of a shard's tenants that a gateway answered alone
// in the finished windows From to Through. A gateway sends one each second, even
// an empty one, without gaps, and resends those above ShardReply.CountedThrough
// in a new session. Each Shed is one of the MaxBatchItems; a window with more is
// split into parts, of which all but the last have Partial set. The empty ones
// for a shard outside its cell go with NewIdleCountsHeader.
type Counts struct {
	From, Through Window
	Part          uint32
	Partial       bool
	// Final marks the last Counts of a gateway that shuts down in order.
	Final bool
	Shed  []Shed
	// LateStreams are open assured streams whose client had no first token by the deadline. The
	// outcome says so too, but may follow minutes later. They are of any window, and each is listed once.
	LateStreams []DecisionID
	// Uncounted spans earlier or present windows in which the gateway refused requests that no Counts has.
	Uncounted WindowSpan
	// Unready spans earlier or present windows in which the gateway failed its readiness check, so that a balancer may
	// have sent it no request. It exists from cluster version 1.
	Unready WindowSpan
	// LateResponses are of any window.
	LateResponses []LateResponses
}

// LateResponses counts assured tickets that the log shows as completed on time, and whose
// response, or a stream's first content, the gateway had only after the deadline.
type LateResponses struct {
	Window     Window
	Tenant     TenantID
	Model      ModelID
	Count      uint32
	Conforming bool
	// IsUnconfirmed says that the gateway got no Update.LoggedLatency, so the log may show the tickets as late.
	IsUnconfirmed bool
}

// Code implements codec.Codable.
func (l *LateResponses) Code(c *codec.Coder) {
	codec.Int(c, &l.Window)
	codec.Uint(c, &l.Tenant)
	codec.Uint(c, &l.Model)
	codec.Uint(c, &l.Count)
	codec.Flags(c, &l.Conforming, &l.IsUnconfirmed)
}

// WindowSpan is an inclusive range of windows. The zero value is empty.
type WindowSpan struct{ First, Last Window }

// Extend widens s to include other.
func (s *WindowSpan) Extend(other WindowSpan) {
	if *s == (WindowSpan{}) {
		*s = other
	} else if other != (WindowSpan{}) {
		s.First, s.Last = min(s.First, other.First), max(s.Last, other.Last)
	}
}

func (s *WindowSpan) codeIf(c *codec.Coder, isPresent bool) {
	if isPresent {
		codec.Int(c, &s.First)
		codec.Delta(c, &s.Last, s.First)
	} else if c.IsDecoding() {
		*s = WindowSpan{}
	}
}

// Code implements codec.Codable.
func (n *Counts) Code(c *codec.Coder) {
	codec.Int(c, &n.From)
	codec.Delta(c, &n.Through, n.From)
	codec.Uint(c, &n.Part)
	hasLateStreams := len(n.LateStreams) > 0
	// Shard entries of versions 1 to 3 have none of these flags.
	hasShedFlags, hasUncounted, hasLateResponses := len(n.Shed) > 0, n.Uncounted != WindowSpan{}, len(n.LateResponses) > 0
	hasUnready := n.Unready != WindowSpan{} && c.GetClusterVersion() >= 1
	codec.Flags(c, &n.Partial, &n.Final, &hasLateStreams, &hasShedFlags, &hasUncounted, &hasLateResponses, &hasUnready)
	codec.Slice(c, &n.Shed)
	for index := range n.Shed {
		if shed := &n.Shed[index]; hasShedFlags {
			codec.Flags(c, &shed.IsOversized, &shed.MayBeDuplicate)
		} else {
			shed.IsOversized, shed.MayBeDuplicate = false, false
		}
	}
	n.Uncounted.codeIf(c, hasUncounted)
	n.Unready.codeIf(c, hasUnready)
	if hasLateResponses {
		codec.Slice(c, &n.LateResponses)
	} else if c.IsDecoding() {
		n.LateResponses = nil
	}
	if hasLateStreams {
		codec.SliceFunc(c, &n.LateStreams, codec.Uint[DecisionID])
	} else if c.IsDecoding() {
		n.LateStreams = nil
	}
}

// Shed counts the requests of one tenant and model that a gateway answered alone.
type Shed struct {
	Window Window
	Tenant TenantID
	Model  ModelID
	Cause  Code // CodeOverloaded, CodeRateLimited or CodeGuardUnavailable
	Count  uint32
	// IsOversized marks requests over their contract's size limits.
	IsOversized bool
	// MayBeDuplicate marks attempts whose request may also have a decision, or another Shed:
	// they were sent to a leader, or have an Idempotency-Key that no leader found free.
	MayBeDuplicate bool
}

// Code implements codec.Codable. Counts.Code codes the flags.
func (s *Shed) Code(c *codec.Coder) {
	codec.Int(c, &s.Window)
	codec.Uint(c, &s.Tenant)
	codec.Uint(c, &s.Model)
	codec.Uint(c, &s.Cause)
	codec.Uint(c, &s.Count)
}

// State is the state of a request as an Update tells it.
type State uint8

// The states.
const (
	// StateUndecided means that the leader did not decide the attempt: answer guard_unavailable.
	StateUndecided State = iota
	// StateRefused is a logged refusal; Outcome.Cause has the cause.
	StateRefused
	// StateQueued is an open ticket without a worker, also after an assignment was undone.
	StateQueued
	// StateAssigned is an open ticket with a worker.
	StateAssigned
	// StateClosed is a ticket with its committed Outcome. It ends the hold.
	StateClosed
	// StateNotFound answers a Query for an unknown request ID.
	StateNotFound
	// StateReleased ends a cancelling hold on a ticket that has other holders.
	StateReleased
)

// ShardReply is the leader's batch to a gateway.
type ShardReply struct {
	SessionHeader
	// Reset says that the leader has no session with this Generation, or found a gap
	// in it. Sequence is then that of the refused batch, and all other fields are meaningless.
	Reset bool
	// Received is the count of batches of this session that the leader has handled.
	Received       uint64
	CountedThrough Window
	FanIn
	// Credit, at least 1, is the count of attempts that may be unacknowledged besides those within the gateway's limit
	// for each contract. It bounds the lookups too.
	Credit uint32
	// Weight, from 1 to MaxWeight, is the gateway's weight for load balancers.
	// At least half of the gateways have MaxWeight.
	Weight uint8
	// HostPressure is the highest recent ShardRequest.Pressure from the gateway's host.
	HostPressure Pressure
	// UnheldKeys are those of queued tickets whose gateways are silent or gone. Such a ticket fails unless
	// a retry takes it over, so a gateway does not shed that retry. Each is repeated for as long as that holds.
	UnheldKeys []RequestKey
	Updates    []Update
	Usage      []UsageReply
	// Barrier, unless 0, increases when a credit waits for the settlements of all gateways; see ShardRequest.Barrier.
	Barrier uint64
}

// Code implements codec.Codable.
func (r *ShardReply) Code(c *codec.Coder) {
	r.SessionHeader.Code(c)
	codec.Flags(c, &r.Reset)
	codec.Uint(c, &r.Received)
	codec.Int(c, &r.CountedThrough)
	r.FanIn.Code(c)
	codec.Uint(c, &r.Credit)
	codec.Uint(c, &r.Weight)
	codec.Uint(c, &r.HostPressure)
	codec.SliceFunc(c, &r.UnheldKeys, func(c *codec.Coder, key *RequestKey) { codec.Array(c, key[:]) })
	codec.Slice(c, &r.Updates)
	codec.Slice(c, &r.Usage)
	codec.Uint(c, &r.Barrier)
}

// Update is the committed state of the request with the given Handle.
type Update struct {
	Handle   uint64
	State    State
	Decision DecisionID // the ticket or the refusal
	Window   Window
	Class    Class
	Model    ModelID
	// Adapter is that of an open ticket. Once the ticket has closed, Model may be its adapter.
	Adapter ModelID
	// Replayed is set when another attempt created the ticket. Only the answer to an Attempt sets it.
	Replayed bool
	// Stream is set when the ticket's request asked for a stream.
	Stream bool
	// FloorRemaining is the unused part of the contract's floor in Window, in the answer to an Attempt.
	// It is in requests or weighted tokens, and negative for a debt.
	FloorRemaining int64

	// ShedFor, with StateRefused and CodeOverloaded, lets the gateway shed the
	// tenant's requests for this model by itself for that long, if they cannot be
	// in-floor: there is no contract, they exceed its size limits, or FloorFull is
	// set and they arrive in Window under PlansVersion. In an admission, FloorFull
	// holds under any version, and lets a congested gateway shed.
	ShedFor      time.Duration
	FloorFull    bool
	PlansVersion uint64
	// Limit is set with CodeRateLimited, unless the answer repeats an earlier session's.
	Limit ReachedLimit

	// Worker is set with StateAssigned, and with StateClosed if a worker may cache the result.
	Worker     WorkerID
	Assignment Assignment // with StateAssigned
	Outcome    Outcome    // with StateRefused (Cause only) and StateClosed
	// IsUnsettled says that the leader must learn what becomes of a completion's result. IsCredited says that the
	// result is lost and must not be served, and that Outcome's bill is reversed.
	IsUnsettled, IsCredited bool
	// IsCreditPending says that an unsettled ticket is credited unless a gateway is delivering its result.
	IsCreditPending bool
	// LoggedLatency is the latency that the log shows, at least 1 µs. It and Conforming are set only for the
	// holders of an assured ticket, at the moment when it closes. Conforming is also set in its admission.
	LoggedLatency time.Duration
	Conforming    bool

	// IsRedirected says that the request ID is free here, and that the attempt or query continues on NextShard
	// with Redirect. State is then StateNotFound or, for a query, StateClosed.
	IsRedirected bool
	NextShard    ShardID
	Redirect     Redirect
}

// Code implements codec.Codable.
func (u *Update) Code(c *codec.Coder) {
	codec.Uint(c, &u.Handle)
	codec.Uint(c, &u.State)
	codec.Uint(c, &u.Decision)
	codec.Int(c, &u.Window)
	codec.Uint(c, &u.Class)
	codec.Uint(c, &u.Model)
	hasAdapter := u.Adapter != 0
	codec.Flags(c, &u.Replayed, &u.Stream, &u.FloorFull, &u.IsRedirected, &u.Conforming, &u.IsUnsettled, &u.IsCredited,
		&u.IsCreditPending, &hasAdapter)
	codec.OptionalUint(c, hasAdapter, &u.Adapter)
	if u.IsRedirected {
		codec.Uint(c, &u.NextShard)
		u.Redirect.Code(c)
	}
	codec.Int(c, &u.FloorRemaining)
	switch u.State {
	case StateRefused:
		codec.Uint(c, &u.Outcome.Cause)
		codec.Duration(c, &u.ShedFor)
		codec.Uint(c, &u.PlansVersion)
		u.Limit.Code(c)
	case StateAssigned:
		codec.Uint(c, &u.Worker)
		u.Assignment.Code(c)
	case StateClosed:
		codec.Uint(c, &u.Worker)
		u.Outcome.Code(c)
		codec.Duration(c, &u.LoggedLatency)
	default:
	}
}

// UsageReply is one tenant's billed totals on one shard since the cluster was created.
type UsageReply struct {
	Handle uint64
	Rows   []UsageRow
	// Shards lists the shards that have owned the tenant, if it has moved. Its bill is the sum over them.
	Shards []ShardID
}

// Code implements codec.Codable.
func (r *UsageReply) Code(c *codec.Coder) {
	codec.Uint(c, &r.Handle)
	codec.Slice(c, &r.Rows)
	codec.SliceFunc(c, &r.Shards, codec.Uint[ShardID])
}

// UsageRow is the usage of one model and class.
type UsageRow struct {
	Model ModelID
	Class Class
	Usage Usage
}

// Code implements codec.Codable.
func (r *UsageRow) Code(c *codec.Coder) {
	codec.Uint(c, &r.Model)
	codec.Uint(c, &r.Class)
	r.Usage.Code(c)
}
