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

// serverError is an error that the server reported, by its status or within a response with status 200.
type serverError struct {
	status int
	body   []byte
	// isOverload says that the response's own status was 429 or 503.
	isOverload bool
	retryAfter time.Duration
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
	}
	return embedded
}

// describeFailure returns the completion of a call that ended with err.
func (b *Backend) describeFailure(c *call, err error) core.Completion {
	completion := core.Completion{Failed: true, IsOutputTooLarge: errors.Is(err, errOutputTooLarge)}
	reported, _ := errors.AsType[*serverError](err)
	if errors.Is(err, httpclient.ErrNotSent) {
		completion.IsUnsent = true
		reported = &serverError{
			status:     http.StatusServiceUnavailable,
			body:       []byte(`{"message":"the model server is unreachable","type":"server_error"}`),
			isOverload: true,
		}
	}
	switch {
	case reported == nil:
		return completion
	case reported.status == http.StatusNotFound && c.job.Endpoint == c.request.profile.endpoint:
		// The worker chose the model's name, and a probe has used this endpoint, so the server has lost one of them.
		completion.Body = b.normalizeError(reported.body, http.StatusBadGateway)
		return completion
	case reported.status == http.StatusNotImplemented:
		// The request is for an endpoint or a feature that the model lacks.
		completion.BackendStatus = http.StatusBadRequest
	case reported.isOverload, reported.status/100 == 4 && reported.status != http.StatusUnauthorized:
		// The key that a 401 refuses is the worker's, so that is no error of the tenant.
		completion.BackendStatus = uint16(reported.status)
	case reported.status/100 == 5:
		completion.Body = b.normalizeError(reported.body, http.StatusBadGateway)
		return completion
	default:
		return completion
	}
	completion.RetryAfter = reported.retryAfter
	completion.Body = b.normalizeError(reported.body, int(completion.BackendStatus))
	return completion
}

// normalizeError converts a model server's error body to OpenAI's error object with a string code.
func (b *Backend) normalizeError(body []byte, status int) []byte {
	object := map[string]any{
		"message": strings.TrimSpace(string(body)),
		"type":    "invalid_request_error",
		"param":   nil,
		"code":    "invalid_request",
	}
	if isOverloadStatus(status) || status == http.StatusBadGateway {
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
	if status == http.StatusBadGateway {
		object["code"] = "worker_error"
	}
	message := cmp.Or(object["message"].(string), http.StatusText(status))
	message = b.hideServerModel(message[:min(len(message), 2*maxErrorMessageBytes)])
	object["message"] = message[:min(len(message), maxErrorMessageBytes)]
	encoded, _ := encodeJSON(map[string]any{"error": object}) // Strings always encode.
	return encoded
}

// modelNamePattern matches a word that could be a model's name, with its registry, directory or tag.
var modelNamePattern = regexp.MustCompile(`[\w./:@+-]*\w`)

// hideServerModel replaces Config.Model in message by the public name, also in Ollama's form "registry/name:latest".
func (b *Backend) hideServerModel(message string) string {
	if b.config.Model == "" {
		return message
	}
	for _, quote := range []string{"`", "'", `"`} {
		message = strings.ReplaceAll(message, quote+b.config.Model+quote, quote+b.worker.Model+quote)
	}
	normalizeName := func(name string) string { return "/" + strings.TrimSuffix(strings.ToLower(name), ":latest") }
	serverName := normalizeName(b.config.Model)
	return modelNamePattern.ReplaceAllStringFunc(message, func(word string) string {
		if strings.HasSuffix(normalizeName(word), serverName) {
			return b.worker.Model
		}
		return word
	})
}
