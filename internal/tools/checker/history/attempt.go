package history

import "slices"

// Kind is what an attempt asks of a gateway.
type Kind uint8

// The kinds of attempt.
const (
	// KindSubmit sends the request, for the first time or again.
	KindSubmit Kind = iota
	// KindLookup and KindCancel name the tenant's own request.
	KindLookup
	KindCancel
	// KindConflict sends another body under the ID of a completed request.
	KindConflict
	// KindCrossTenantLookup and KindCrossTenantCancel name a request ID that only another tenant used.
	KindCrossTenantLookup
	KindCrossTenantCancel
	kindEndOfFile Kind = 0xff
)

// State is a ticket's outcome as one observer saw it.
type State uint8

// The states of a ticket.
const (
	StateUnknown State = iota
	StateCompleted
	StateFailed
)

// ParseState maps the API's `state` to a State. Queued and running are StateUnknown.
func ParseState(text string) State {
	switch text {
	case "completed":
		return StateCompleted
	case "failed", "cancelled":
		return StateFailed
	}
	return StateUnknown
}

func (s State) String() string { return getName([]string{"unknown", "completed", "failed"}, s) }

// Code is an API error code.
type Code uint8

// The error codes, in the order of codeNames.
const (
	CodeNone Code = iota
	CodeOther
	CodeOverloaded
	CodeCapacityShortfall
	CodeGuardUnavailable
	CodeCancelled
	CodeResultExpired
	CodeRequestIDConflict
	CodeRequestNotFound
	CodeWorkerLost
	CodeWorkerError
	CodeGatewayLost
	CodePreempted
	CodeTimeout
	CodeInvalidRequest
	CodeRequestIDExpired
	CodeInvalidAPIKey
	CodeModelNotFound
	CodeRequestTooLarge
	CodeResultUnavailable
	CodeResultLost
	CodeOutputTooLarge
	CodeInvalidOutput
)

var codeNames = []string{"", "other", "overloaded", "capacity_shortfall", "guard_unavailable", "cancelled",
	"result_expired", "request_id_conflict", "request_not_found", "worker_lost", "worker_error", "gateway_lost",
	"preempted", "timeout", "invalid_request", "request_id_expired", "invalid_api_key", "model_not_found",
	"request_too_large", "result_unavailable", "result_lost", "output_too_large", "invalid_output"}

// ParseCode maps an API error code to a Code, and an undocumented one to CodeOther.
func ParseCode(text string) Code {
	if index := slices.Index(codeNames, text); index >= 0 {
		return Code(index)
	}
	return CodeOther
}

func (c Code) String() string { return getName(codeNames, c) }

// IsClientError reports whether the code says that the request itself was unacceptable.
func (c Code) IsClientError() bool { return CodeInvalidRequest <= c && c <= CodeRequestTooLarge }

// IsBilledOnDelivery reports whether a failure with the code is billed exactly if content was delivered.
func (c Code) IsBilledOnDelivery() bool {
	return c == CodeCancelled || c == CodeOutputTooLarge || c == CodeInvalidOutput
}

// IsInconclusive reports whether the code says nothing about the outcome of a ticket, and asks for a retry.
func (c Code) IsInconclusive() bool { return c == CodeGuardUnavailable || c == CodeResultUnavailable }

// IsMissingResult reports whether the code says that a ticket completed, but its result is gone.
func (c Code) IsMissingResult() bool { return c == CodeResultExpired || c == CodeResultLost }

// Failure is the reason that an attempt got no complete HTTP response.
type Failure uint8

// The failures of an attempt.
const (
	FailureNone Failure = iota
	// FailureConnect means that the gateway cannot have received the request.
	FailureConnect
	FailureReset
	FailureTimeout
	FailureMalformed
	// FailureDisconnect means that the client closed the connection on purpose.
	FailureDisconnect
	// FailureNotSent means that the generator had no descriptor or local port left.
	FailureNotSent
)

func (f Failure) String() string {
	return getName([]string{"", "connect_error", "connection_reset", "client_timeout", "malformed_response",
		"client_disconnect", "not_sent"}, f)
}

func getName[T ~uint8](names []string, value T) string {
	if int(value) < len(names) {
		return names[value]
	}
	return "invalid"
}

// Flags are an attempt's boolean properties.
type Flags uint16

// The flags of an attempt.
const (
	// FlagTicket and FlagRefusal tell which header Attempt.Decision comes from.
	FlagTicket Flags = 1 << iota
	FlagRefusal
	FlagAssured
	FlagReplayed
	FlagShouldRetry
	FlagStream
	// FlagTimestampedID marks a UUIDv7 request ID, created at the first attempt's scheduled time.
	FlagTimestampedID
	// FlagKeyless marks a request without Idempotency-Key, whose ID the gateway generates.
	FlagKeyless
)

// Attempt is one HTTP exchange, as the client saw it.
type Attempt struct {
	Key
	Scheduled int64
	// Decision and Completion are the HashID of the ticket or refusal, and of the completion's `id`.
	Decision, Completion uint64
	// Lag, FirstToken and Latency count from Scheduled to the send, a stream's first token (0 if none) and the end.
	Lag, FirstToken, Latency uint32
	// LastToken counts from Scheduled to the last token that a stream delivered.
	LastToken uint32
	// CachedTokens is the part of PromptTokens that the response reports as found in a prefix cache.
	CachedTokens uint32
	// Window is the Floorguard-Window header, or 0.
	Window                         uint32
	PromptTokens, CompletionTokens uint32
	Gateway, Status                uint16
	Flags                          Flags
	Kind                           Kind
	State                          State
	Code                           Code
	Failure                        Failure
}

// Has reports whether the flag is set.
func (a *Attempt) Has(flag Flags) bool { return a.Flags&flag != 0 }

// GetSendTime returns the time at which the client began to send.
func (a *Attempt) GetSendTime() int64 { return a.Scheduled + int64(a.Lag) }

// GetEndTime returns the time at which the response was complete or the attempt failed.
func (a *Attempt) GetEndTime() int64 { return a.Scheduled + int64(a.Latency) }
