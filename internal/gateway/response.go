package gateway

import (
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The official SDKs replace their own backoff, of 0.5 s doubling to 8 s, with any hint below a minute. A shorter hint
// would therefore speed up their retries.
const (
	minRetryDelay = 500 * time.Millisecond
	// maxRetryDoublings keeps a hint with its jitter near those 8 s.
	maxRetryDoublings = 3
	// retryCountHeader is where those SDKs number their attempts, from 0.
	retryCountHeader = "X-Stainless-Retry-Count"
)

// responseScratch holds reusable buffers for rendering one response.
type responseScratch struct {
	headers headerBlock
	body    []byte
}

var scratchPool = sync.Pool{New: func() any { return new(responseScratch) }}

// headerBlock is a sequence of header lines.
type headerBlock []byte

func (h *headerBlock) add(name, value string) {
	*h = append(append(append(append(*h, name...), ": "...), value...), "\r\n"...)
}

func (h *headerBlock) addInteger(name string, value int64, unit string) {
	*h = strconv.AppendInt(append(append(*h, name...), ": "...), value, 10)
	*h = append(append(*h, unit...), "\r\n"...)
}

func (h *headerBlock) addDecision(name string, shard protocol.ShardID, decision protocol.DecisionID) {
	*h = append(decision.AppendText(append(append(*h, name...), ": "...), shard), "\r\n"...)
}

// appendMilliseconds appends a duration with three decimals.
func appendMilliseconds(buffer []byte, duration time.Duration) []byte {
	micros := max(duration.Microseconds(), 0)
	return append(
		strconv.AppendInt(buffer, micros/1000, 10),
		'.',
		byte('0'+micros/100%10),
		byte('0'+micros/10%10),
		byte('0'+micros%10),
	)
}

func (x *exchange) hasTicket() bool {
	return x.Status.Decision != 0 && x.Status.State != protocol.StateRefused
}

func (x *exchange) getTimeToNextWindow() time.Duration {
	return max((x.Attempt.Arrival.Window() + 1).Start().Sub(x.gateway.getClusterTime()), 0)
}

// startHeaders resets headers to the lines that every response about this request carries.
func (x *exchange) startHeaders(headers *headerBlock, contentType string) {
	*headers = (*headers)[:0]
	headers.add("Content-Type", contentType)
	if len(x.Attempt.RequestID) > 0 {
		*headers = append(append(append(*headers, "X-Request-Id: "...), x.Attempt.RequestID...), "\r\n"...)
	}
	status := &x.Status
	isExecution := x.Kind == lifecycle.KindExecute
	if status.Decision != 0 {
		headers.addInteger("Floorguard-Window", int64(status.Window), "")
	} else if x.Attempt.Arrival != 0 && isExecution {
		headers.addInteger("Floorguard-Window", int64(x.Attempt.Arrival.Window()), "")
	}
	if x.hasTicket() {
		headers.addDecision("Floorguard-Ticket", x.Shard, status.Decision)
		headers.add("Floorguard-Class", status.Class.String())
	} else if status.Decision != 0 && isExecution {
		headers.addDecision("Floorguard-Refusal", x.Shard, status.Decision)
	}
	if status.Replayed && x.hasTicket() {
		headers.add("Idempotent-Replayed", "true")
	}
	if x.Contract != nil {
		x.addFloorHeaders(headers)
	}
	if x.DecidedAt == 0 {
		return
	}
	*headers = appendMilliseconds(append(*headers, "Server-Timing: admission;dur="...), x.DecidedAt-x.ReceivedAt)
	if x.hasTicket() {
		*headers = appendMilliseconds(
			append(*headers, ", queue;dur="...),
			max(x.AssignedAt-x.DecidedAt, 0)+status.Outcome.WorkerQueue,
		)
	}
	if status.State == protocol.StateClosed {
		*headers = appendMilliseconds(append(*headers, ", execution;dur="...), status.Outcome.Execution)
	}
	*headers = append(*headers, "\r\n"...)
}

// writeResponse completes the response; code is the label of the response metric.
func (x *exchange) writeResponse(status int, code string, headers headerBlock, body []byte) {
	x.gateway.metrics.countResponse(code)
	x.conn.WriteResponse(status, headers, body)
	x.conn = nil
}

func (x *exchange) writeSuccess(scratch *responseScratch, body []byte) {
	x.startHeaders(&scratch.headers, "application/json")
	x.writeResponse(http.StatusOK, successLabel, scratch.headers, body)
}

// shouldRetry reports whether an SDK may repeat the request without running its request ID twice.
func (x *exchange) shouldRetry(failure *apiError) bool {
	if x.hasTicket() && x.Kind == lifecycle.KindExecute {
		if x.Status.State != protocol.StateClosed || failure == errResultUnavailable { // Only the same ID is safe.
			return !x.Attempt.GeneratedID
		}
		// The retry of a keyless request is a new request, and the refusal was not billed.
		return x.Status.Outcome.FreesRequestID() || x.Attempt.GeneratedID && x.Status.Outcome.IsTransientRefusal()
	}
	return failure.status == http.StatusTooManyRequests || failure.status == http.StatusServiceUnavailable
}

func (x *exchange) chooseRetryDelay(failure *apiError) time.Duration {
	if x.Status.Limit.Until != 0 && failure.status == http.StatusTooManyRequests {
		return x.chooseLimitDelay()
	}
	delay := minRetryDelay
	if failure.status == http.StatusTooManyRequests {
		delay = max(x.Status.ShedFor, minRetryDelay<<x.retryCount, x.getTimeToFloor())
	}
	return max(delay, x.Delivery.RetryAfter) + rand.N(delay*4/5)
}

// getWorkerError returns the worker's error body, if the ticket failed with a cause for which it sends one.
func (x *exchange) getWorkerError() []byte {
	switch cause := x.Status.Outcome.Cause; {
	case cause == protocol.CodeResultStorageFull:
		return x.Delivery.StorageRefusal
	case cause == protocol.CodeWorkerError || cause.IsCausedByOutput():
		return x.Delivery.Response
	default:
		return nil
	}
}

func (x *exchange) writeError(scratch *responseScratch, failure *apiError) {
	failure = x.refineRefusal(failure)
	scratch.body = failure.appendBody(scratch.body[:0])
	body := scratch.body
	if workerError := x.getWorkerError(); workerError != nil && gjson.GetBytes(workerError, "error").IsObject() {
		body = workerError
	}
	body = x.convertErrorBody(body, failure.status)
	if x.Delivery.StreamedBytes > 0 && !x.Attempt.Stream {
		x.endBody(failure.code)
		return
	}
	if x.hasStartedStream {
		x.endStream(failure.code, x.formatErrorEvent(body))
		return
	}
	if failure.status < http.StatusInternalServerError {
		x.conn.SetInFloor(false)
	}
	headers := &scratch.headers
	x.startHeaders(headers, "application/json")
	shouldRetry := x.shouldRetry(failure)
	headers.add("x-should-retry", strconv.FormatBool(shouldRetry))
	if shouldRetry && x.IsKeyUnchecked() {
		headers.add("Floorguard-Ticket-Unknown", "true")
	}
	if shouldRetry || x.Delivery.RetryAfter > 0 {
		delay := x.chooseRetryDelay(failure)
		headers.addInteger("Retry-After", int64((delay+time.Second-1)/time.Second), "")
		headers.addInteger("retry-after-ms", delay.Milliseconds(), "")
	}
	if failure == errInvalidKey {
		headers.add("WWW-Authenticate", "Bearer")
	} else if x.allow != "" {
		headers.add("Allow", x.allow)
	}
	x.writeResponse(failure.status, failure.code, *headers, body)
}

// Admit implements lifecycle.Output.
func (g *gateway) Admit(request *lifecycle.Request) {
	x := request.Attachment.(*exchange)
	g.metrics.admissionSeconds.Observe((x.DecidedAt - x.ReceivedAt).Seconds())
	if x.Status.Class == protocol.BestEffort || x.Status.Replayed {
		x.demote()
	}
	if x.conn == nil {
		return
	}
	x.conn.SetInFloor(x.Status.Class == protocol.Assured)
	if x.Async && x.Attempt.GeneratedID {
		g.sendGeneratedID(x)
	} else if x.Async {
		g.writeAccepted(x)
	}
}

func (g *gateway) writeAccepted(x *exchange) {
	g.markClientDirty(x.conn)
	headers := &g.scratch.headers
	x.startHeaders(headers, "application/json")
	headers.add("Preference-Applied", "respond-async")
	headers.add("Location", formatLocation(string(x.Attempt.RequestID)))
	x.writeResponse(http.StatusAccepted, successLabel, *headers, x.renderStatus())
	x.releaseConnection()
}

// formatLocation returns the target of a lookup. Clients remove the segments "." and "..", even if percent-encoded.
func formatLocation(requestID string) string {
	if requestID == "." || requestID == ".." {
		return requestsPrefix + "?request_id=" + requestID
	}
	return requestsPrefix + url.PathEscape(requestID)
}

// Finish implements lifecycle.Output.
func (g *gateway) Finish(request *lifecycle.Request) {
	x := request.Attachment.(*exchange)
	x.release()
	bufferpool.Release(x.Body)
	x.Body = nil
	g.observeHops(request)
	if x.conn == nil {
		return
	}
	g.markClientDirty(x.conn)
	failure := x.findFailure()
	if failure == nil {
		g.deferAck(x)
	}
	if failure == nil && !x.Attempt.Stream {
		g.timeWrite(x)
	}
	switch {
	case failure != nil:
		x.writeError(&g.scratch, failure)
	case x.Delivery.StreamedBytes > 0 && !x.Attempt.Stream:
		x.endBody(successLabel)
	case x.Kind == lifecycle.KindUsage:
		x.writeResult(x.renderUsage(x.Usage, nil))
	case x.Kind != lifecycle.KindExecute:
		x.writeSuccess(&g.scratch, x.renderStatus())
	case x.Attempt.Stream:
		x.completeStream()
	default:
		x.writeSuccess(&g.scratch, x.Delivery.Response)
	}
}

// findFailure returns the error that answers a finished request, or nil.
func (x *exchange) findFailure() *apiError {
	switch {
	case x.EndReason == lifecycle.EndShed && x.Status.Limit.Kind != protocol.LimitNone,
		x.Status.Outcome.Cause == protocol.CodeRateLimited:
		return errorsByLimit[x.Status.Limit.Kind]
	case x.EndReason == lifecycle.EndSuspended:
		return errTenantSuspended
	case x.EndReason == lifecycle.EndShed:
		return errOverloaded
	case x.EndReason == lifecycle.EndRevoked:
		return errInvalidKey
	case x.EndReason == lifecycle.EndModelNotFound:
		return newModelNotFound(x.ModelName)
	case x.EndReason != lifecycle.EndAnswered:
		return errUnavailable
	case x.Kind == lifecycle.KindUsage:
		return nil
	case x.Kind != lifecycle.KindExecute && (x.Status.State == protocol.StateNotFound || !x.hasTicket()):
		return errRequestNotFound
	case x.Kind != lifecycle.KindExecute && x.Delivery.StreamedBytes == 0:
		return nil
	case x.Status.Outcome.Cause != protocol.CodeNone:
		return x.gateway.newOutcomeError(&x.Status)
	}
	return x.findOutputFailure()
}

// findOutputFailure returns why a completed request has no output, or nil.
func (x *exchange) findOutputFailure() *apiError {
	switch {
	case x.Delivery.HasOutput:
		return nil
	case x.Status.IsCredited:
		return errResultLost
	case x.Delivery.IsOutputUnavailable:
		return errResultUnavailable
	default:
		return errResultExpired
	}
}
