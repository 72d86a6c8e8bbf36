// Package mockserver imitates the HTTP behavior of vLLM and SGLang, which need an accelerator. It
// follows their OpenAI-compatible front ends: where usage appears, how errors are framed, and what
// /health and /metrics show. Every generated token is the letter "a".
package mockserver

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Dialect selects the imitated server.
type Dialect string

// The dialects.
const (
	VLLM   Dialect = "vllm"
	SGLang Dialect = "sglang"
)

// Fault is a failure of the server itself, which affects every request.
type Fault int32

// The faults.
const (
	FaultNone Fault = iota
	// FaultModelNotFound answers each inference request with 404.
	FaultModelNotFound
	// FaultRateLimit answers each inference request with 429.
	FaultRateLimit
	// FaultInternalError answers each inference request with 500.
	FaultInternalError
	// FaultHang stops the engine. The HTTP front end keeps answering.
	FaultHang
)

// The values of a request's "user" field that make that request alone misbehave.
const (
	// UserInternalError gets 500, after which the connection closes unannounced, as uvicorn's does.
	UserInternalError = "internal-error"
	// UserInvalid gets a validation error with InvalidMessage: in a stream, as an event after status 200.
	UserInvalid = "invalid"
	// UserRateLimited gets 429 with a Retry-After of RetryAfterSeconds.
	UserRateLimited = "rate-limited"
	// UserAborted ends with the finish reason "abort".
	UserAborted = "aborted"
	// UserKeepAlive waits KeepAliveDuration for its first token, while a stream carries comments.
	UserKeepAlive = "keep-alive"
	// UserLongPrefill holds its slot for LongPrefillDuration before its first token, as an image at a URL would.
	UserLongPrefill = "long-prefill"
)

// The fixed values of responses.
const (
	InvalidMessage       = "the prompt exceeds the context length"
	InternalErrorMessage = "unhandled exception"
	RetryAfterSeconds    = "7"
	KeepAliveDuration    = 3 * time.Second
	LongPrefillDuration  = 400 * time.Millisecond
	// ImageTokens is the prompt size of an image of any encoded size. Text has one token for each word.
	ImageTokens = 900
)

// Config describes a server.
type Config struct {
	Dialect Dialect
	Model   string
	// Slots is the number of sequences that the engine runs at once. Others wait.
	Slots int
	// TokenInterval is the duration of one forward pass.
	TokenInterval time.Duration
	// TokensPerEvent is the number of tokens in one event of a stream, as with speculative decoding. 0 means 1.
	TokensPerEvent int
	// DefaultMaxTokens is the output of a request without a limit. 0 means 16.
	DefaultMaxTokens int
	// EmbeddingSize is the length of an embedding. With 0, /v1/embeddings answers 501.
	EmbeddingSize int
	// IgnoreCloses runs every request to its end, as behind a proxy that does not pass on a client's close.
	IgnoreCloses bool
	// HideMetrics removes /metrics, which SGLang serves only on request.
	HideMetrics bool
	// RejectUnknownFields answers 400 to a request with a field outside the OpenAI API.
	RejectUnknownFields bool
}

// Server is an http.Handler.
type Server struct {
	http.ServeMux
	config Config
	engine *engine
	fault  atomic.Int32
	// traceParents has the traceparent header of each request that had one, as a key.
	traceParents sync.Map
}

// New returns a healthy server.
func New(config Config) *Server {
	config.TokensPerEvent = max(config.TokensPerEvent, 1)
	s := &Server{config: config}
	s.engine = newEngine(config, func() bool { return s.getFault() == FaultHang })
	s.HandleFunc("GET /health", s.serveHealth)
	s.HandleFunc("GET /v1/models", s.serveModels)
	s.HandleFunc("POST /v1/chat/completions", s.serveInference)
	s.HandleFunc("POST /v1/completions", s.serveInference)
	s.HandleFunc("POST /v1/embeddings", s.serveInference)
	if !config.HideMetrics {
		s.HandleFunc("GET /metrics", s.serveMetrics)
	}
	return s
}

// SetFault starts a fault, or ends it with FaultNone.
func (s *Server) SetFault(fault Fault) { s.fault.Store(int32(fault)) }

func (s *Server) getFault() Fault { return Fault(s.fault.Load()) }

// UnloadModel makes the next request wait loadTime. A load restarts if all its requests are cancelled.
func (s *Server) UnloadModel(loadTime time.Duration) { s.engine.loadTime.Store(int64(loadTime)) }

// SetTokenInterval changes the duration of a forward pass.
func (s *Server) SetTokenInterval(interval time.Duration) {
	s.engine.tokenInterval.Store(int64(interval))
}

// CountRunningSequences returns the number of slots in use.
func (s *Server) CountRunningSequences() int { return int(s.engine.runningCount.Load()) }

// GetMaxRunningSequences returns the highest CountRunningSequences so far.
func (s *Server) GetMaxRunningSequences() int {
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	return int(s.engine.maxRunningCount)
}

// HasReceivedTraceParent reports whether any request had this traceparent header.
func (s *Server) HasReceivedTraceParent(value string) bool {
	_, isPresent := s.traceParents.Load(value)
	return isPresent
}

// serveHealth answers at once as vLLM, which reads only an error flag, and after a forward pass as SGLang.
func (s *Server) serveHealth(_ http.ResponseWriter, request *http.Request) {
	if s.config.Dialect == SGLang {
		s.engine.runPasses(request.Context(), 1)
	}
}

func (s *Server) serveModels(writer http.ResponseWriter, _ *http.Request) {
	model := object{"id": s.config.Model, "object": "model", "owned_by": s.config.Dialect, "max_model_len": 131072}
	writeJSON(writer, http.StatusOK, object{"object": "list", "data": []object{model}})
}

// serveMetrics counts tokens as vLLM after each pass, and as SGLang when their request ends.
func (s *Server) serveMetrics(writer http.ResponseWriter, _ *http.Request) {
	writeMetric := func(name, kind string, value any) {
		name = fmt.Sprintf("%s:%s", s.config.Dialect, name)
		fmt.Fprintf(writer, "# TYPE %s %s\n%s{model_name=%q} %d.0\n", name, kind, name, s.config.Model, value)
	}
	writeMetric("prompt_tokens_total", "counter", s.engine.promptTokens.Load())
	if s.config.Dialect == VLLM {
		writeMetric("generation_tokens_total", "counter", s.engine.generatedTokens.Load())
		writeMetric("num_requests_running", "gauge", s.CountRunningSequences())
	} else {
		writeMetric("generation_tokens_total", "counter", s.engine.finishedTokens.Load())
		writeMetric("num_running_reqs", "gauge", s.CountRunningSequences())
	}
}

// object is a JSON object.
type object = map[string]any

// buildError returns an error body. vLLM nests the error; SGLang does so only in a stream.
func (s *Server) buildError(status int, message string, isStream bool) object {
	details := object{"message": message, "type": http.StatusText(status), "param": nil, "code": status}
	if s.config.Dialect == SGLang {
		details["object"] = "error"
		if !isStream {
			return details
		}
	}
	return object{"error": details}
}

func (s *Server) writeError(writer http.ResponseWriter, status int, message string) {
	writeJSON(writer, status, s.buildError(status, message, false))
}

func writeJSON(writer http.ResponseWriter, status int, value object) {
	body, _ := json.Marshal(value) // The values of this package always encode.
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", fmt.Sprint(len(body)))
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // The client may have left.
}
