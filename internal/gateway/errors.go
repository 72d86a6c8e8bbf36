package gateway

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// apiError is an error answer of the tenant API.
type apiError struct {
	status               int
	code, param, message string
}

func newInvalidRequest(param, format string, arguments ...any) *apiError {
	return &apiError{http.StatusBadRequest, "invalid_request", param, fmt.Sprintf(format, arguments...)}
}

func newCauseError(cause protocol.Code, status int, message string) *apiError {
	return &apiError{status: status, code: cause.String(), message: message}
}

var (
	errInvalidKey = &apiError{
		http.StatusUnauthorized,
		"invalid_api_key",
		"",
		"the API key is missing, unknown, revoked or expired; send it as Authorization: Bearer KEY, or x-api-key: KEY",
	}
	errRequestNotFound = &apiError{
		http.StatusNotFound,
		"request_not_found",
		"",
		"no request with this ID was admitted within request_id_retention",
	}
	errResultExpired = &apiError{
		http.StatusGone,
		"result_expired",
		"",
		"the request completed and was billed once, but its response is no longer cached",
	}
	errResultLost = &apiError{
		http.StatusGone,
		"result_lost",
		"",
		"the request completed, but its response was lost and its bill is credited; send it again with a new Idempotency-Key",
	}
	errResultUnavailable = &apiError{
		http.StatusServiceUnavailable,
		"result_unavailable",
		"",
		"the request completed and was billed once, but this gateway cannot reach the worker that has its response; " +
			"retry on any gateway, with X-Request-Id as the Idempotency-Key",
	}
	errPathNotFound = &apiError{
		http.StatusNotFound,
		"path_not_found",
		"",
		"unknown path; the API is POST /v1/chat/completions, /v1/completions, /v1/embeddings, " +
			"/v1/responses and /v1/messages; " +
			"GET /v1/models, /v1/models/{id}, /v1/contracts and /v1/usage; GET and DELETE /v1/requests/{request_id}",
	}
	errOverloaded = newCauseError(
		protocol.CodeOverloaded,
		http.StatusTooManyRequests,
		"no spare capacity for a request that is best-effort or above the contract's floor; retry later",
	)
	errOverloadedUnchecked = &apiError{
		http.StatusTooManyRequests,
		protocol.CodeOverloaded.String(),
		"Idempotency-Key",
		"this gateway is too busy to look up the request ID, so an earlier request with it may have run and been billed; " +
			"retry with the same ID, on any gateway",
	}
	errNoLiveWorker = newCauseError(
		protocol.CodeOverloaded,
		http.StatusServiceUnavailable,
		"the model has no live worker; retry later, with the same Idempotency-Key",
	)
	errUnavailable = newCauseError(
		protocol.CodeGuardUnavailable,
		http.StatusServiceUnavailable,
		"the guard did not answer in time; retry with the same Idempotency-Key, on any gateway",
	)
	errLaneFull = newCauseError(
		protocol.CodeGuardUnavailable,
		http.StatusServiceUnavailable,
		"this tenant's requests exceed the memory or read bandwidth that this gateway has for its "+
			"floor_bytes_per_second (GET /v1/contracts); retry with the same Idempotency-Key, on any gateway",
	)
	errEvicted = newCauseError(
		protocol.CodeGuardUnavailable,
		http.StatusServiceUnavailable,
		"this gateway is at its connection limit, and this tenant has the most connections; "+
			"retry with the same Idempotency-Key, on any gateway",
	)

	errorsByCause = map[protocol.Code]*apiError{
		protocol.CodeOverloaded:       errOverloaded,
		protocol.CodeGuardUnavailable: errUnavailable,
		protocol.CodeCapacityShortfall: newCauseError(
			protocol.CodeCapacityShortfall,
			http.StatusServiceUnavailable,
			"the model's live capacity is below the sum of its floors",
		),
		protocol.CodeRequestIDConflict: newCauseError(
			protocol.CodeRequestIDConflict,
			http.StatusUnprocessableEntity,
			"this Idempotency-Key was already used with another body or path",
		),
		protocol.CodeRequestIDExpired: newCauseError(
			protocol.CodeRequestIDExpired,
			http.StatusBadRequest,
			"the time in this Idempotency-Key is older than request_id_retention, or over an hour ahead; "+
				"if it only has the form of a ULID or UUIDv7, add a prefix or set the tenant's opaque_idempotency_keys",
		),
		protocol.CodeCancelled: newCauseError(
			protocol.CodeCancelled,
			http.StatusConflict,
			"the request was cancelled",
		),
		protocol.CodeWorkerLost: newCauseError(
			protocol.CodeWorkerLost,
			http.StatusBadGateway,
			"the worker that had the request was lost",
		),
		protocol.CodeWorkerError: newCauseError(
			protocol.CodeWorkerError,
			http.StatusBadGateway,
			"the model server failed the request",
		),
		protocol.CodeGatewayLost: newCauseError(
			protocol.CodeGatewayLost,
			http.StatusBadGateway,
			"the gateway that had the request's body was lost",
		),
		protocol.CodePreempted: newCauseError(
			protocol.CodePreempted,
			http.StatusServiceUnavailable,
			"the request was preempted by an assured request",
		),
		protocol.CodeOutputTooLarge: newCauseError(
			protocol.CodeOutputTooLarge,
			http.StatusRequestEntityTooLarge,
			"the output exceeds the worker's --max-output-bytes; ask for fewer tokens, choices or inputs",
		),
		protocol.CodeInvalidOutput: newCauseError(
			protocol.CodeInvalidOutput,
			http.StatusBadGateway,
			"the model's output is invalid text, cannot be parsed, or violates the request's schema",
		),
		protocol.CodeResultStorageFull: newCauseError(
			protocol.CodeResultStorageFull,
			http.StatusTooManyRequests,
			"this tenant's unfetched results fill its share of the worker's --max-unfetched-bytes; "+
				"fetch them with GET /v1/requests/{request_id}, or retry when they expire",
		),
		protocol.CodeTimeout: newCauseError(
			protocol.CodeTimeout,
			http.StatusGatewayTimeout,
			"the request exceeded queue_timeout or request_timeout",
		),
	}
)

func (g *gateway) newOutcomeError(status *protocol.Update) *apiError {
	outcome := &status.Outcome
	failure := errorsByCause[outcome.Cause]
	model := g.view.Load().catalog.GetModel(status.Model)
	switch {
	case failure == nil:
		return newCauseError(
			outcome.Cause,
			http.StatusInternalServerError,
			"the request failed with a cause that this gateway's release does not know",
		)
	case outcome.BackendStatus != 0:
		return newCauseError(
			outcome.Cause,
			int(outcome.BackendStatus),
			fmt.Sprintf("the model server refused the request with status %d", outcome.BackendStatus),
		)
	case outcome.Cause == protocol.CodeCapacityShortfall && model != nil && model.GetShortfallRPS() > 0:
		return newCauseError(
			outcome.Cause,
			failure.status,
			fmt.Sprintf("%s: live_capacity_rps %d, floor_sum_rps %d, shortfall_rps %d",
				failure.message, model.LiveCapacityRPS, model.GetFloorSumRPS(), model.GetShortfallRPS()),
		)
	}
	return failure
}

// refineRefusal replaces errOverloaded where a rate limit, or a free request ID, would be the wrong conclusion.
func (x *exchange) refineRefusal(failure *apiError) *apiError {
	if failure != errOverloaded || x.hasTicket() {
		return failure
	}
	if model := x.gateway.view.Load().catalog.GetModel(x.Attempt.Model); model != nil && model.LiveWorkers == 0 {
		return errNoLiveWorker
	} else if x.IsKeyUnchecked() {
		return errOverloadedUnchecked
	} else if x.Contract != nil && x.Contract.RejectsOverflow && x.Contract.Covers(x.Attempt.Size) {
		return errOverflowRejected
	}
	return failure
}

// newReadError describes an error from reading a request whose body limit is bodyLimit.
func newReadError(err error, bodyLimit int) *apiError {
	switch {
	case errors.Is(err, httpserver.ErrTimeout):
		return &apiError{http.StatusRequestTimeout, "invalid_request", "", err.Error()}
	case errors.Is(err, httpserver.ErrHeaderTooLarge):
		return &apiError{http.StatusRequestHeaderFieldsTooLarge, "request_too_large", "", err.Error()}
	case errors.Is(err, httpserver.ErrBodyTooLarge):
		return &apiError{
			http.StatusRequestEntityTooLarge,
			"request_too_large",
			"",
			fmt.Sprintf("the request body exceeds %d bytes", bodyLimit),
		}
	}
	// The parser's own message is not used because it quotes the input, which may hold a key.
	return newInvalidRequest("", "the request is truncated or is not valid HTTP")
}

func (e *apiError) getType() string {
	switch {
	case e.status == http.StatusUnauthorized:
		return "authentication_error"
	case e.status == http.StatusForbidden:
		return "permission_error"
	case e.status == http.StatusTooManyRequests:
		return "rate_limit_error"
	case e.status >= http.StatusInternalServerError:
		return "server_error"
	}
	return "invalid_request_error"
}

// appendObject appends the JSON object with message, type, param and code.
func (e *apiError) appendObject(buffer []byte) []byte {
	buffer = gjson.AppendJSONString(append(buffer, `{"message":`...), e.message)
	buffer = gjson.AppendJSONString(append(buffer, `,"type":`...), e.getType())
	buffer = append(buffer, `,"param":`...)
	if e.param == "" {
		buffer = append(buffer, "null"...)
	} else {
		buffer = gjson.AppendJSONString(buffer, e.param)
	}
	return append(gjson.AppendJSONString(append(buffer, `,"code":`...), e.code), '}')
}

// The answers to a flood are encoded once.
var overloadedBody, overloadedUncheckedBody = errOverloaded.encodeBody(nil), errOverloadedUnchecked.encodeBody(nil)

func (e *apiError) appendBody(buffer []byte) []byte {
	switch e {
	case errOverloaded:
		return append(buffer, overloadedBody...)
	case errOverloadedUnchecked:
		return append(buffer, overloadedUncheckedBody...)
	}
	return e.encodeBody(buffer)
}

func (e *apiError) encodeBody(buffer []byte) []byte {
	return append(e.appendObject(append(buffer, `{"error":`...)), '}')
}
