package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Kind is what a client asks for.
type Kind uint8

// The kinds.
const (
	KindExecute Kind = iota
	KindLookup
	KindCancel
	KindUsage
)

// EndReason says how a request ended.
type EndReason uint8

// The end reasons.
const (
	// EndAnswered means that Status, or Usage, is the guard's committed answer.
	EndAnswered EndReason = iota
	// EndUnavailable is guard_unavailable. It says nothing about the request ID.
	EndUnavailable
	// EndShed is overloaded or, with Status.Limit, rate_limited, decided by the gateway alone.
	EndShed
	// EndRevoked means that the key was revoked or expired while the request waited for a fresh catalog.
	EndRevoked
	// EndModelNotFound means that the fresh catalog for which the request waited denies its model.
	EndModelNotFound
	// EndSuspended means that the tenant is suspended.
	EndSuspended
)

type phase uint8

const (
	phaseParked           phase = iota // waits for a fresh catalog
	phaseUndecided                     // waits for the answer to its Attempt or Query
	phasePolling                       // waits to repeat its Query
	phaseHolding                       // holds an open ticket
	phaseFetching                      // has its outcome and waits for the worker's output
	phaseVerifying                     // waits for the answer whether its closed ticket is credited
	phaseConfirmingClient              // has its answer and waits for Output.ConfirmClient
	phaseFinished
)

// Request is one client request. The caller sets the first group of fields and
// passes it to Submit; the Machine owns it until Output.Finish.
type Request struct {
	Kind Kind
	// Attempt needs Tenant and Key, and RequestID except for KindUsage; for
	// KindExecute, everything except Handle, Arrival, IsStatusOnly and Resent.
	Attempt  protocol.Attempt
	Endpoint protocol.Endpoint
	Trace    protocol.TraceContext
	Body     []byte
	// ModelName is the model that Body names. ResolveModel sets it.
	ModelName string
	// Async marks a request whose client needs the ticket but not the output.
	Async bool
	// Refusal, unless EndAnswered, ends the request unless it repeats a ticket: EndModelNotFound or EndSuspended.
	Refusal EndReason
	// OverBudget marks a request for which the best-effort memory pool has no room.
	OverBudget bool
	// InputAge is how long the request waited in its socket before Submit, and
	// HasLeft says that its client closed the connection meanwhile.
	InputAge time.Duration
	HasLeft  bool
	// HandshakeWait is how long the gateway delayed the TLS handshake that preceded the request. It counts towards the
	// deadline in reports, but does not change the request's window.
	HandshakeWait time.Duration
	// SharesConnection says that InputAge may be that of a later request on the same HTTP/2 connection.
	SharesConnection bool
	// Wait is how long a lookup or cancellation waits for the ticket to close.
	Wait time.Duration
	// Timing is nil unless the caller samples the request for GetHops.
	Timing *Timing
	// Attachment is for the Output's own use.
	Attachment any

	EndReason EndReason
	Shard     protocol.ShardID
	// Status is the latest committed state. Its Decision is 0 until there is one.
	Status protocol.Update
	// HasFloorRemaining says that Status.FloorRemaining is known.
	HasFloorRemaining bool
	// Contract is that of the request's tenant and model in its window, or nil.
	Contract *catalog.Contract
	Delivery Delivery
	Usage    []protocol.UsageRow
	// The monotonic times of Submit, the decision and the last assignment; 0 if not reached.
	ReceivedAt, DecidedAt, AssignedAt time.Duration

	// owner is the shard that the request is sent to. It differs from the tenant's while the request passes another
	// owner of a moved tenant.
	owner *shardState
	phase phase
	// Each of the remaining fields belongs to the part that declares its type.
	entry      tableEntry
	timeout    requestTimeout
	client     clientState
	admission  admissionState
	counting   countingState
	redirect   redirectState
	hold       holdState
	call       call
	settlement settlementState
}

func (r *Request) getKey() protocol.RequestKey {
	return protocol.NewRequestKey(r.Attempt.Tenant, r.Attempt.RequestID)
}

// isKeyless reports whether the client waits for the output, and has no request ID with which to ask again.
func (r *Request) isKeyless() bool { return r.Attempt.GeneratedID && !r.Async }

// isStreamed reports whether the output is server-sent events, and not a response or an error object.
func (r *Request) isStreamed() bool {
	return r.Attempt.Stream && r.Status.Outcome.Cause == protocol.CodeNone
}

// isRepeatable reports whether the client loses nothing if it is told to ask again.
func (r *Request) isRepeatable() bool { return !r.Attempt.GeneratedID && r.Delivery.StreamedBytes == 0 }

// getRecipient returns the request's ID on a worker. A handle is unique only within one gateway.
func (r *Request) getRecipient() uint64 { return r.Attempt.Handle<<32 ^ uint64(r.Attempt.Arrival) }

// ResolveModel sets the pool and the adapter of the attempt from the model that the body names, and reports whether
// the tenant may use that. It does not retain name.
func (r *Request) ResolveModel(current *catalog.Catalog, name string) bool {
	target := current.ResolveModel(r.Attempt.Tenant, name, r.Attempt.RequestID)
	if target.Pool == 0 {
		return false
	}
	r.Attempt.Model, r.Attempt.Adapter = target.Pool, target.Adapter
	if listed := current.FindListedModel(name); listed != nil {
		r.ModelName = listed.Name
	} else {
		r.ModelName = current.GetModel(target.Pool).Name
	}
	return true
}

// adoptTicketModel makes a duplicate dispatch the model of its open ticket, to which its alias may no longer lead.
func (r *Request) adoptTicketModel(update *protocol.Update) {
	r.Attempt.Model, r.Attempt.Adapter = update.Model, update.Adapter
}

// isUndecidedIn reports whether the request still waits for the answer of that shard. A replica may have redirected it.
func (r *Request) isUndecidedIn(s *shardState) bool { return r.phase == phaseUndecided && r.owner == s }
