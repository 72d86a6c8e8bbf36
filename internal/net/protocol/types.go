// Package protocol defines the identifiers and messages that nodes exchange.
//
// A gateway holds a session with each shard leader (session.go) and sends
// request bodies straight to workers (execution.go). Gateways and workers reach
// leaders through any guard process (guard.go). The shard leader consults the
// learner (learner.go).
package protocol

import (
	"encoding/binary"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// Identifiers that the control group allocates, from 1, and never reuses. A restore can leave a gap.
type (
	// TenantID identifies a tenant.
	TenantID uint32
	// ModelID identifies a pool, which is the workers of one model, or else an entry of the tenants file's models.
	ModelID uint32
	// KeyID identifies an API key.
	KeyID uint64
	// WorkerID identifies one registration of a worker.
	WorkerID uint32
	// MemberID identifies a guard process; it is its Raft node ID in every group.
	MemberID = uint64
)

// ShardID identifies a shard, from 0.
type ShardID uint16

// ControlGroup is the Raft group number of the control group.
const ControlGroup uint32 = 0

// Group returns the shard's Raft group number.
func (s ShardID) Group() uint32 { return uint32(s) + 1 }

// GetGroupName returns "control" or "shard-N", which also names the group's directory.
func GetGroupName(group uint32) string {
	if group == ControlGroup {
		return "control"
	}
	return "shard-" + strconv.FormatUint(uint64(group-1), 10)
}

// Incarnation is a random, non-zero number that a process, or a worker that it
// hosts, draws at each start.
type Incarnation uint64

// DecisionID numbers a shard's admissions and refusals, from 1. The ID of an
// admission is its ticket.
type DecisionID uint64

// AppendText appends the public form of the ID, "SHARD-NUMBER".
func (d DecisionID) AppendText(buffer []byte, shard ShardID) []byte {
	buffer = append(strconv.AppendUint(buffer, uint64(shard), 10), '-')
	return strconv.AppendUint(buffer, uint64(d), 10)
}

// AssignmentID numbers a shard's assignments of tickets to workers, from 1.
type AssignmentID uint64

// Time is cluster time in microseconds of Unix time.
type Time int64

// Window is one whole second of cluster time, in Unix seconds.
type Window int64

// Window returns the window that contains t.
func (t Time) Window() Window { return Window(t / 1e6) }

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration/time.Microsecond) }

// Sub returns t-earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

// UTC converts t to a time.Time within the range of ClampTime, which a time that 0.4.0 has stored may exceed.
func (t Time) UTC() time.Time { return ClampTime(time.UnixMicro(int64(t))) }

// The first and the last second that RFC 3339 can express in UTC.
var (
	minEncodableTime = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)
	maxEncodableTime = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// ClampTime returns the nearest UTC time that JSON can encode. Databases write "never" as the end of the year 9999 in
// their own zone, which can be in the year 10000 in UTC.
func ClampTime(instant time.Time) time.Time {
	if instant.Before(minEncodableTime) {
		return minEncodableTime
	} else if instant.After(maxEncodableTime) {
		return maxEncodableTime
	}
	return instant.UTC()
}

// Start returns the first instant of the window.
func (w Window) Start() Time { return Time(w) * 1e6 }

// ToBound returns the start of the window in UTC, or the zero time for window 0.
func (w Window) ToBound() time.Time {
	if w == 0 {
		return time.Time{}
	}
	return w.Start().UTC()
}

// Class is the service class of a ticket.
type Class uint8

// The service classes.
const (
	BestEffort Class = iota
	Assured
)

// String returns the public name of the class.
func (c Class) String() string {
	if c == Assured {
		return "assured"
	}
	return "best_effort"
}

// Code is the cause of a refusal or failure. The values are stored in the log.
type Code uint8

// The causes. CodeNone is an admission or a completion.
const (
	CodeNone Code = iota
	CodeOverloaded
	CodeCapacityShortfall
	CodeRequestIDConflict
	CodeRequestIDExpired
	CodeGuardUnavailable
	CodeCancelled
	CodeWorkerLost
	CodeWorkerError
	CodeGatewayLost
	CodePreempted
	CodeTimeout
	CodeOutputTooLarge
	CodeResultStorageFull
	CodeInvalidOutput
	CodeRateLimited

	// CodeCount is one more than the highest cause.
	CodeCount
)

var codeNames = [...]string{"", "overloaded", "capacity_shortfall", "request_id_conflict", "request_id_expired",
	"guard_unavailable", "cancelled", "worker_lost", "worker_error", "gateway_lost", "preempted", "timeout",
	"output_too_large", "result_storage_full", "invalid_output", "rate_limited"}

// String returns the public error code.
func (c Code) String() string { return getName(codeNames[:], uint8(c)) }

// IsRefusal reports whether c is the cause of a logged refusal, and so never that of an outcome.
func (c Code) IsRefusal() bool {
	return c != CodeNone && c < CodeGuardUnavailable || c == CodeRateLimited
}

// IsForExcess reports whether c may refuse a request that is not in-floor.
func (c Code) IsForExcess() bool { return c == CodeOverloaded || c == CodeRateLimited }

// IsCausedByOutput reports whether the request's own output ended it. Such a stream is billed for its delivered part.
func (c Code) IsCausedByOutput() bool { return c == CodeOutputTooLarge || c == CodeInvalidOutput }

// MayBillDeliveredPart reports whether a stream that fails with c can be billed. CodeTimeout is billed only if the
// stream was still generating.
func (c Code) MayBillDeliveredPart() bool { return c.IsCausedByOutput() || c == CodeTimeout }

func getName(names []string, value uint8) string {
	if int(value) < len(names) {
		return names[value]
	}
	return "unknown_" + strconv.Itoa(int(value))
}

// MaxRequestIDBytes limits the length of a request ID.
const MaxRequestIDBytes = 255

// RequestKey stands for a tenant's request ID: the tenant ID, so that tenants
// cannot collide, then a 96-bit hash of the request ID.
type RequestKey [16]byte

// NewRequestKey derives the key of a tenant's request ID.
func NewRequestKey(tenant TenantID, requestID []byte) (key RequestKey) {
	hash := xxh3.Hash128(requestID)
	binary.BigEndian.PutUint32(key[:], uint32(tenant))
	binary.BigEndian.PutUint64(key[4:], hash.Lo)
	binary.BigEndian.PutUint32(key[12:], uint32(hash.Hi))
	return key
}

// NewFreedTicketKey returns the second key of a ticket whose failure left its request ID free. A holder finds the
// outcome under it after a retry has taken that ID. No request ID has this key, because none has a control character.
func NewFreedTicketKey(tenant TenantID, ticket DecisionID) RequestKey {
	return NewRequestKey(tenant, binary.BigEndian.AppendUint64([]byte{0}, uint64(ticket)))
}

// Tenant returns the tenant that owns the key.
func (k RequestKey) Tenant() TenantID { return TenantID(binary.BigEndian.Uint32(k[:])) }

// Outcome is the end of a ticket.
type Outcome struct {
	Cause Code // CodeNone for a completion
	// NeverStarted is set only with proof that no worker started the request.
	NeverStarted bool
	// Billed is set for a completion, and after delivered output for a cancellation or Code.MayBillDeliveredPart.
	Billed bool
	// Estimated is set for a bill whose token counts are lower bounds, because the model server gave none.
	Estimated bool
	// IsKeyless is a worker's statement that no client of a completion had its request ID. The leader clears it.
	IsKeyless bool
	// BackendStatus is a model server's own 4xx status, with CodeWorkerError; otherwise 0.
	BackendStatus    uint16
	PromptTokens     uint32
	CompletionTokens uint32
	// CachedTokens is the part of PromptTokens that the model server found in its prefix cache.
	CachedTokens uint32
	// Durations on the worker: in its queue, from start to first token (streams only), from start to end.
	WorkerQueue, FirstToken, Execution time.Duration
	// FirstContentTime is when the reporting gateway passed a stream's first token to its client, or 0. In a
	// worker's report, the leader sets it from StopReply.FirstTokenAge.
	FirstContentTime Time
	// SkippedTime sums the online steps and the corrections of cluster time since the arrival. Only the leader sets it.
	SkippedTime time.Duration
}

// FreesRequestID reports whether a retry with the same request ID is a new request.
func (o *Outcome) FreesRequestID() bool { return o.NeverStarted && o.Cause != CodeCancelled }

// Code implements codec.Codable.
func (o *Outcome) Code(c *codec.Coder) {
	codec.Uint(c, &o.Cause)
	hasFirstContent, hasSkippedTime := o.FirstContentTime != 0, o.SkippedTime != 0
	codec.Flags(c, &o.NeverStarted, &o.Billed, &o.Estimated, &hasFirstContent, &o.IsKeyless, &hasSkippedTime)
	codec.Uint(c, &o.BackendStatus)
	hasCachedTokens := o.CachedTokens != 0
	if codec.FlaggedUint(c, &o.PromptTokens, &hasCachedTokens); hasCachedTokens {
		codec.Uint(c, &o.CachedTokens)
	} else if c.IsDecoding() {
		o.CachedTokens = 0
	}
	codec.Uint(c, &o.CompletionTokens)
	codec.Duration(c, &o.WorkerQueue)
	codec.Duration(c, &o.FirstToken)
	codec.Duration(c, &o.Execution)
	if hasFirstContent {
		codec.Int(c, &o.FirstContentTime)
	} else if c.IsDecoding() {
		o.FirstContentTime = 0
	}
	if hasSkippedTime {
		codec.Duration(c, &o.SkippedTime)
	} else if c.IsDecoding() {
		o.SkippedTime = 0
	}
}

// Usage is a sum of billed requests.
type Usage struct {
	Requests, PromptTokens, CompletionTokens uint64
	// EstimatedRequests is the part of Requests whose outcome is Estimated.
	EstimatedRequests uint64
	// CreditedRequests counts the bills that Reverse has removed from the other fields.
	CreditedRequests uint64
	// CachedTokens is a part of PromptTokens.
	CachedTokens uint64
}

// Merge adds another shard's sum.
func (u *Usage) Merge(other Usage) {
	u.Requests += other.Requests
	u.PromptTokens += other.PromptTokens
	u.CompletionTokens += other.CompletionTokens
	u.CachedTokens += other.CachedTokens
	u.EstimatedRequests += other.EstimatedRequests
	u.CreditedRequests += other.CreditedRequests
}

// Add bills outcome, if it is billable.
func (u *Usage) Add(outcome *Outcome) {
	if !outcome.Billed {
		return
	}
	u.Requests++
	u.PromptTokens += uint64(outcome.PromptTokens)
	u.CompletionTokens += uint64(outcome.CompletionTokens)
	u.CachedTokens += uint64(outcome.CachedTokens)
	if outcome.Estimated {
		u.EstimatedRequests++
	}
}

// Reverse subtracts the bill of outcome. If u lacks that bill, its fields wrap around.
func (u *Usage) Reverse(outcome *Outcome) {
	u.CreditedRequests++
	u.Requests--
	u.PromptTokens -= uint64(outcome.PromptTokens)
	u.CompletionTokens -= uint64(outcome.CompletionTokens)
	u.CachedTokens -= uint64(outcome.CachedTokens)
	if outcome.Estimated {
		u.EstimatedRequests--
	}
}

// Code implements codec.Codable.
func (u *Usage) Code(c *codec.Coder) {
	u.CodeTotals(c)
	codec.Uint(c, &u.EstimatedRequests)
	codec.Uint(c, &u.CreditedRequests)
	codec.Uint(c, &u.CachedTokens)
}

// CodeTotals codes the fields of the first snapshot format.
func (u *Usage) CodeTotals(c *codec.Coder) {
	codec.Uint(c, &u.Requests)
	codec.Uint(c, &u.PromptTokens)
	codec.Uint(c, &u.CompletionTokens)
}
