package backend

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	maxErrorBytes        = 64 << 10
	maxErrorMessageBytes = 4096
	// maxRetryAfter keeps a hint within the range that clients obey.
	maxRetryAfter = time.Hour
)

var errOutputTooLarge = errors.New("the output exceeds --max-output-bytes")

// invalidOutputError says that the request's own output is the failure. A stream is billed for its delivered part.
type invalidOutputError struct {
	// reason is sent to the tenant, so it must not quote the output.
	reason string
}

func (e *invalidOutputError) Error() string { return e.reason }

// serverError is an error that the server reported, by its status or within a response with status 200.
type serverError struct {
	status     int
	body       []byte
	retryAfter time.Duration
}

// errRefusedByFinishReason is how SGLang and vLLM refuse a request while a queue is full, or they pause or stop.
var errRefusedByFinishReason = &serverError{status: http.StatusServiceUnavailable}

// The servers give these errors no status of their own, so only the message identifies them.
var (
	// refusalPattern matches a full queue or cache in SGLang, Ollama and llama.cpp.
	refusalPattern = regexp.MustCompile(`(?i)queue is full|aborted by a higher priority|waiting timeout reached|` +
		`server busy|no slots? available|server loading model|context size has been exceeded`)
	// outputErrorPattern matches a parser's error about generated text in llama.cpp, Ollama and vLLM, in this order.
	outputErrorPattern = regexp.MustCompile(`Failed to parse input at pos|output that does not match|Invalid diff|` +
		`json\.exception\.type_error\.316|empty grammar stack|` +
		`error parsing tool call|token repeat limit|` +
		`tokens remaining in message header|while expecting start token|validation errors? for list\[Function`)
	// parserErrorPattern is for an error after generated content, which can no longer be about the request's own JSON.
	parserErrorPattern = regexp.MustCompile(`(?i)\bpars(e|er|ing)\b|\btool|utf-?8|schema|grammar|\bXML\b`)
	// adapterErrorPattern matches a missing model or adapter in SGLang and llama.cpp, which give it status 400.
	adapterErrorPattern = regexp.MustCompile(`(^|\s)(lora|adapters?)\s|not found|does not exist`)
	// engineErrorPattern matches the end of vLLM's engine, which a stream reports with status 400.
	engineErrorPattern = regexp.MustCompile(`(?i)engine|background loop`)
)

// getMessage returns the error's message, without the fields that may repeat the request.
func (e *serverError) getMessage() string {
	if !json.Valid(e.body) {
		return string(e.body)
	}
	fields := gjson.GetManyBytes(e.body, "error.message", "error", "message", "detail")
	return cmp.Or(fields[0].Str, fields[1].Str, fields[2].Str, fields[3].Str)
}

// isCausedByOutput reports whether the server has failed on the text that it generated. Any error that is not
// recognized is the server's own, so a doubt is never billed.
func (e *serverError) isCausedByOutput(hasContent bool) bool {
	message := e.getMessage()
	switch {
	case isOverloadStatus(e.status):
		return false
	case outputErrorPattern.MatchString(message):
		return true
	case !hasContent || engineErrorPattern.MatchString(message):
		return false
	case e.status == http.StatusRequestEntityTooLarge, e.status == http.StatusUnprocessableEntity:
		return true // A later part of a sequenceBatch is refused. Its prompt must not make the earlier output free.
	default:
		return e.status == http.StatusBadRequest || parserErrorPattern.MatchString(message)
	}
}

// isRefusal reports whether the server is busy or not ready. A 4xx may quote the request, so its text proves nothing.
func (e *serverError) isRefusal() bool {
	return isOverloadStatus(e.status) || e.status/100 == 5 && refusalPattern.MatchString(e.getMessage())
}

// Error omits the body, which may quote a tenant's prompt.
func (e *serverError) Error() string { return fmt.Sprintf("the server reported status %d", e.status) }

func isOverloadStatus(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

// parseRetryAfter returns the hint of a response, or 0.
func parseRetryAfter(text string) time.Duration {
	if date, err := http.ParseTime(text); err == nil {
		return min(max(time.Until(date), 0), maxRetryAfter)
	}
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > 0 {
		return time.Duration(min(seconds, maxRetryAfter.Seconds()) * float64(time.Second))
	}
	return 0
}

// parseEmbeddedError describes an error within a response with status 200. vLLM, SGLang and
// llama.cpp give the status as the code, TGI as http_status_code, and others give only a type.
func parseEmbeddedError(body []byte) *serverError {
	embedded := &serverError{status: http.StatusInternalServerError, body: bytes.Clone(body)}
	if !json.Valid(body) {
		return embedded
	}
	details := gjson.ParseBytes(body)
	if nested := details.Get("error"); nested.IsObject() {
		details = nested
	}
	status := max(details.Get("code").Int(), details.Get("http_status_code").Int())
	switch errorType := cmp.Or(details.Get("error_type").Str, details.Get("type").Str); {
	case status >= 400 && status < 600:
		embedded.status = int(status)
	case errorType == "validation", errorType == "invalid_request_error", errorType == "BadRequestError":
		embedded.status = http.StatusBadRequest
	case errorType == "overloaded", errorType == "unavailable_error", errorType == "ServiceUnavailableError",
		errorType == "SERVICE_UNAVAILABLE":
		embedded.status = http.StatusServiceUnavailable
	}
	return embedded
}

// describeFailure returns the completion of a call that ended with err. hasContent says that the server has sent
// generated content.
func (b *Backend) describeFailure(c *call, err error, hasContent bool) core.Completion {
	reported, _ := errors.AsType[*serverError](err)
	if reported != nil && reported.isCausedByOutput(hasContent) {
		err = &invalidOutputError{"the model server failed on the generated output, " +
			"for example on invalid UTF-8, a malformed tool call or an endless repetition"}
	}
	completion := core.Completion{Failed: true, IsOutputTooLarge: errors.Is(err, errOutputTooLarge)}
	switch invalid, _ := errors.AsType[*invalidOutputError](err); {
	case !hasContent && c.request.isAdapterError(err):
		completion.BackendStatus, completion.Body = b.encodeAdapterError(&c.request, err)
	case invalid != nil:
		completion.IsInvalidOutput = true
		completion.Body = encodeError(protocol.CodeInvalidOutput, invalid.reason)
	case errors.Is(err, httpclient.ErrNotSent):
		completion.IsUnsent, completion.BackendStatus = true, http.StatusServiceUnavailable
		completion.Body = encodeError(protocol.CodeWorkerError, "the model server is unreachable")
	case reported != nil:
		completion.BackendStatus, completion.Body = b.translateError(c, reported, hasContent)
		completion.RetryAfter = reported.retryAfter
	}
	return completion
}

// describeInvalidRequest returns the completion of a request that the worker itself refuses.
func (b *Backend) describeInvalidRequest(err error) core.Completion {
	details := map[string]string{"message": err.Error()}
	if refused, isField := errors.AsType[*fieldError](err); isField {
		details["param"] = refused.name
	}
	body, _ := encodeJSON(details) // Strings always encode.
	return core.Completion{
		BackendStatus: http.StatusBadRequest,
		Body:          b.normalizeError(body, http.StatusBadRequest, protocol.ModelNames{}),
	}
}

// translateError returns core.Completion's BackendStatus and Body. The text of a 5xx, or of any error after generated
// content, may quote output that is not billed, so only that of another 4xx is forwarded.
func (b *Backend) translateError(c *call, reported *serverError, hasContent bool) (backendStatus uint16, body []byte) {
	status := reported.status
	switch {
	case status == http.StatusNotImplemented:
		// The request is for an endpoint or a feature that the model lacks.
		status = http.StatusBadRequest
	case status/100 == 5 && reported.isRefusal():
		return http.StatusServiceUnavailable,
			encodeError(protocol.CodeWorkerError, "the model server is busy or not ready; retry later")
	}
	// The key that a 401 refuses is the worker's. So is the model's name, and a probe has used this endpoint.
	isTenantError := status/100 == 4 && status != http.StatusUnauthorized &&
		(status != http.StatusNotFound || c.job.Endpoint != c.request.profile.endpoint)
	if isTenantError {
		backendStatus = uint16(status)
	}
	if isTenantError && !hasContent {
		return backendStatus, b.normalizeError(reported.body, status, c.request.model)
	}
	message := fmt.Sprintf("the model server failed the request with status %d", reported.status)
	return backendStatus, encodeError(protocol.CodeWorkerError, message)
}

func encodeError(cause protocol.Code, message string) []byte {
	object := map[string]any{"message": message, "type": "server_error", "param": nil, "code": cause.String()}
	encoded, _ := encodeJSON(map[string]any{"error": object}) // Strings always encode.
	return encoded
}

// normalizeError converts a model server's error body to OpenAI's error object with a string code.
func (b *Backend) normalizeError(body []byte, status int, model protocol.ModelNames) []byte {
	object := map[string]any{
		"message": strings.TrimSpace(string(body)),
		"type":    "invalid_request_error",
		"param":   nil,
		"code":    "invalid_request",
	}
	if isOverloadStatus(status) {
		object["type"], object["code"] = "server_error", "worker_error"
	}
	if json.Valid(body) {
		source := gjson.ParseBytes(body)
		if nested := source.Get("error"); nested.IsObject() {
			source = nested
		} else if nested.Str != "" {
			object["message"] = nested.Str
		}
		for name := range object {
			if value := source.Get(name).Str; value != "" {
				object[name] = value
			}
		}
	}
	message := cmp.Or(object["message"].(string), http.StatusText(status))
	message = message[:min(len(message), 2*maxErrorMessageBytes)]
	if model.Requested != "" {
		message = replaceModelName(message, model.Adapter, model.Requested)
		message = replaceModelName(message, b.getServerModel(), model.Requested)
	} else if b.config.Model != "" {
		message = replaceModelName(message, b.config.Model, b.worker.Model)
	}
	message = cacheSaltPattern.ReplaceAllString(message, "hidden")
	object["message"] = message[:min(len(message), maxErrorMessageBytes)]
	encoded, _ := encodeJSON(map[string]any{"error": object}) // Strings always encode.
	return encoded
}

// modelNamePattern matches a word that could be a model's name, with its registry, directory or tag.
var modelNamePattern = regexp.MustCompile(`[\w./:@+-]*\w`)

// replaceModelName replaces hiddenName in message by publicName, also in Ollama's form "registry/name:latest".
func replaceModelName(message, hiddenName, publicName string) string {
	if hiddenName == "" {
		return message
	}
	for _, quote := range []string{"`", "'", `"`} {
		message = strings.ReplaceAll(message, quote+hiddenName+quote, quote+publicName+quote)
	}
	normalizeName := func(name string) string { return "/" + strings.TrimSuffix(strings.ToLower(name), ":latest") }
	serverName := normalizeName(hiddenName)
	return modelNamePattern.ReplaceAllStringFunc(message, func(word string) string {
		if strings.HasSuffix(normalizeName(word), serverName) {
			return publicName
		}
		return word
	})
}
