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
	// KindExecute, everything except Handle, Arrival and Resent.
	Attempt  protocol.Attempt
	Endpoint protocol.Endpoint
	Trace    protocol.TraceContext
	Body     []byte
	// ModelName is the model that Body names. ResolveModel sets it.
	ModelName string
	// Async marks a request whose client needs the ticket but not the output.
	Async bool
	// OverBudget marks a request for which the best-effort memory pool has no room.
	OverBudget bool
	// InputAge is how long the request waited in its socket before Submit, and
	// HasLeft says that its client closed the connection meanwhile.
	InputAge time.Duration
	HasLeft  bool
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
	// Contract is that of the request's tenant and model in its window, or nil.
	Contract *catalog.Contract
	// contractDeadline is that contract's deadline, or 0.
	contractDeadline time.Duration
	// HasOutput says that the worker returned all output: Response, or what was passed to Output.Deliver.
	HasOutput bool
	// IsOutputUnavailable, without HasOutput, says that the worker could not be reached and may still have the output.
	IsOutputUnavailable bool
	Response            []byte
	// StreamedBytes counts the bytes that were passed to Output.Deliver. OutputBytes is the length
	// of such an output, or of a running stream so far.
	StreamedBytes, OutputBytes uint64
	// HasDeliveredContent says that the streamed bytes include generated content.
	HasDeliveredContent bool
	// firstContentTime is the cluster time at which that became so for a stream.
	firstContentTime protocol.Time
	// hasRetractedContent says that RetractContent was called.
	hasRetractedContent bool
	// isSuperseded says that the leader no longer finds the held ticket under its request ID.
	isSuperseded bool
	// duplicates is set while the request holds a ticket that another one created.
	duplicates *duplicateHolds
	// isReportedLate says that a protocol.Counts has listed the stream as late.
	isReportedLate bool
	// RetryAfter is the model server's hint with its refusal, or 0.
	RetryAfter time.Duration
	Usage      []protocol.UsageRow
	// The monotonic times of Submit, the decision and the last assignment; 0 if not reached.
	ReceivedAt, DecidedAt, AssignedAt time.Duration

	// countingSession is that of the tenant's shard, and counts the request if the gateway answers it alone.
	// session differs from it while the request passes another owner of a moved tenant.
	countingSession *session
	redirected      *redirectedQuery
	session         *session
	previous, next  *Request
	phase           phase
	quota           *quota     // nil unless the request counts in one
	gate            *floorGate // nil unless the request may be in-floor and is undecided
	isHeld          bool       // by gate
	isRepeated      bool       // see contractGates
	lookup          lookupState
	// hasHeadroom says that ScreenHead has counted the request as best-effort work.
	hasHeadroom bool
	inWaiting   bool
	abandoned   bool
	// statedEpoch is the last epoch of the session that has stated the attempt or its hold.
	statedEpoch uint64
	// isEvicted, with abandoned, says that the gateway ended the connection, and not the client.
	isEvicted bool
	// abandonedAt is the cluster time at which abandoned was set.
	abandonedAt protocol.Time
	// stop is the reason of the cancelling Release, or StopNone.
	stop protocol.StopReason
	// nextReplicaQueryAt is the earliest time of the next protocol.RedirectQuery.
	nextReplicaQueryAt time.Duration
	// leaseStart is that of the session at the last Update. readFailure is what phaseVerifying reports.
	leaseStart  time.Duration
	readFailure protocol.ReadFailure
	// verifyAt, unless 0, is when phaseVerifying repeats its report.
	verifyAt time.Duration
	// deadline ends phaseParked, phaseUndecided, phasePolling and phaseVerifying.
	deadline time.Duration
	// minExpiryUptime must also have passed to end any of them but phasePolling.
	minExpiryUptime time.Duration
	call            call
	// lastLink is the latest link that carried a call. hasRead says that any call has sent a Read.
	lastLink *Link
	hasRead  bool
	// isAckDeferred says that DeferAck has taken the request's last Ack.
	isAckDeferred bool
}

func (r *Request) getKey() protocol.RequestKey {
	return protocol.NewRequestKey(r.Attempt.Tenant, r.Attempt.RequestID)
}

func (s *session) appendRequest(request *Request) {
	request.session, request.previous = s, s.last
	if s.last == nil {
		s.first = request
	} else {
		s.last.next = request
	}
	s.last = request
}

func (s *session) removeRequest(request *Request) {
	if request.previous == nil {
		s.first = request.next
	} else {
		request.previous.next = request.next
	}
	if request.next == nil {
		s.last = request.previous
	} else {
		request.next.previous = request.previous
	}
	request.previous, request.next = nil, nil
}
