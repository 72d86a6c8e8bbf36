package blackbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// tokenTime is the model server's time for each output token, and longTokenTime that of ModelLong.
	tokenTime, longTokenTime = 4 * time.Millisecond, 20 * time.Millisecond
	// defaultMaxTokens applies to a request without max_tokens.
	defaultMaxTokens = 16
)

// Values of completionRequest.Failure.
const (
	failureStatus = "status-500" // before any output
	failureAbort  = "abort"      // the finish_reason of an otherwise normal response, as in vLLM
)

// Backend is an OpenAI-compatible model server that records every execution. It enforces no slot limit,
// so that a worker that exceeds its own is observed. It also records the events posted to /fault-events.
type Backend struct {
	*http.ServeMux
	executions, faults *lineWriter
	executionCount     atomic.Int64
}

// NewBackend returns a model server that writes its records to directory.
func NewBackend(directory string) (*Backend, error) {
	executions, executionsError := createLineWriter(directory, executionsFile)
	faults, faultsError := createLineWriter(directory, faultsFile)
	b := &Backend{ServeMux: http.NewServeMux(), executions: executions, faults: faults}
	b.HandleFunc("GET /health", func(http.ResponseWriter, *http.Request) {})
	b.HandleFunc("GET /v1/models", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"object":"list","data":[{"id":%q},{"id":%q},{"id":%q}]}`, ModelSpare, ModelExact, ModelLong)
	})
	b.HandleFunc("POST /v1/chat/completions", b.serveCompletion)
	b.HandleFunc("POST /v1/completions", b.serveCompletion)
	b.HandleFunc("POST /fault-events", func(_ http.ResponseWriter, r *http.Request) {
		b.RecordFault(
			r.FormValue("id"),
			r.FormValue("phase"),
			r.FormValue("kind"),
			strings.Split(r.FormValue("nodes"), ",")...)
	})
	return b, errors.Join(executionsError, faultsError)
}

// RecordFault records that the fault with this id has reached phase now.
func (b *Backend) RecordFault(id, phase, kind string, nodes ...string) {
	b.faults.writeLine(FaultEvent{ID: id, Phase: phase, Kind: kind, Nodes: nodes, Time: time.Now()})
}

func getTokenTime(model string) time.Duration {
	if model == ModelLong {
		return longTokenTime
	}
	return tokenTime
}

// completionRequest is the fields of a request that the model server reads.
type completionRequest struct {
	Model, User   string
	Stream        bool
	Priority      int
	MaxTokens     int `json:"max_tokens"`
	ChoiceCount   int `json:"n"`
	StreamOptions struct {
		ContinuousUsageStats bool `json:"continuous_usage_stats"`
	} `json:"stream_options"`
	// PrefillMs delays the first token, and LogprobBytes enlarges each token.
	PrefillMs    int `json:"prefill_ms"`
	LogprobBytes int `json:"logprob_bytes"`
	// OmitsRole omits a stream's first event, so that the client receives nothing before the first token.
	OmitsRole bool `json:"omits_role"`
	// Failure, unless empty, makes this request fail on a server that stays healthy.
	Failure string

	isLegacy bool
}

func (r *completionRequest) getFinishReason() string {
	if r.Failure == failureAbort {
		return "abort"
	}
	return "length"
}

// newChoice returns a choice in the format that the request asks for.
func (r *completionRequest) newChoice(index int, content, logprobs string) choice {
	created := choice{Index: index}
	switch {
	case r.isLegacy:
		created.Text = content
	case r.Stream:
		created.Delta.Content = content
	default:
		created.Message = message{Role: "assistant", Content: content}
	}
	if logprobs != "" {
		created.Logprobs.Content = []tokenLogprob{{logprobs}}
	}
	return created
}

func (e *Execution) getUsage() *tokenUsage {
	return &tokenUsage{e.PromptTokens, e.CompletionTokens, e.PromptTokens + e.CompletionTokens}
}

func writeEvent(w http.ResponseWriter, event completion) {
	writeJSON(w, "data: %s\n\n", event)
	w.(http.Flusher).Flush()
}

func (b *Backend) serveCompletion(w http.ResponseWriter, r *http.Request) {
	request := completionRequest{MaxTokens: defaultMaxTokens, ChoiceCount: 1, isLegacy: r.URL.Path == "/v1/completions"}
	body, err := io.ReadAll(r.Body)
	if err = errors.Join(err, json.Unmarshal(body, &request)); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	e := Execution{
		ID:           fmt.Sprint("execution-", b.executionCount.Add(1)),
		Key:          request.User,
		Worker:       r.Header.Get("Floorguard-Worker"),
		Start:        time.Now(),
		Priority:     request.Priority,
		ChoiceCount:  request.ChoiceCount,
		Failure:      request.Failure,
		PromptTokens: 1000 + len(request.User), // unlike the gateway's estimate
	}
	if request.Failure == failureStatus {
		e.End = e.Start
		b.executions.writeLine(e)
		http.Error(w, `{"error":{"message":"requested failure"}}`, http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	if request.Stream {
		w.Header().Set("Content-Type", "text/event-stream")
	}
	if request.Stream && !request.isLegacy && !request.OmitsRole { // This event has no generated content.
		writeEvent(w, completion{ID: e.ID, Choices: []choice{{Delta: message{Role: "assistant"}}}})
	}
	choices := generateTokens(r.Context(), w, &request, &e)
	// The end is stamped before the last write, so the worker cannot free the slot earlier than this.
	e.End = time.Now()
	hasAllTokens := e.CompletionTokens == request.ChoiceCount*request.MaxTokens
	e.Completed = hasAllTokens && request.Failure == ""
	b.executions.writeLine(e)
	if !hasAllTokens {
		panic(http.ErrAbortHandler)
	}
	if request.Stream && request.Failure == failureAbort { // This event frees the slot, so it follows e.End.
		writeEvent(w, completion{ID: e.ID, Choices: []choice{{FinishReason: "abort"}}})
	}
	if request.Stream {
		writeEvent(w, completion{ID: e.ID, Choices: []choice{}, Usage: e.getUsage()})
		_, _ = io.WriteString(w, "data: [DONE]\n\n")
		return
	}
	writeJSON(w, "%s", completion{ID: e.ID, Choices: choices, Usage: e.getUsage()})
}

// generateTokens runs until the last token or the end of ctx. It writes a stream's events, and returns the whole choices.
func generateTokens(ctx context.Context, w http.ResponseWriter, request *completionRequest, e *Execution) []choice {
	key, digest := cmp.Or(e.Key, "probe"), outputDigest{}
	logprobs := make([]strings.Builder, request.ChoiceCount)
	prefillEnd := e.Start.Add(time.Duration(request.PrefillMs) * time.Millisecond)
	for position, text := 1, key; position <= request.MaxTokens; position, text = position+1, "." {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Until(prefillEnd.Add(time.Duration(position) * getTokenTime(request.Model)))):
		}
		if position == 1 {
			e.FirstToken = time.Now()
		}
		for index := range request.ChoiceCount {
			added := formatLogprobs(index, position, request.LogprobBytes)
			e.CompletionTokens++
			digest.addOutput(index, text, added)
			if !request.Stream {
				logprobs[index].WriteString(added)
				continue
			}
			event := completion{ID: e.ID, Choices: []choice{request.newChoice(index, text, added)}}
			if position == request.MaxTokens && request.Failure == "" {
				event.Choices[0].FinishReason = "length"
			}
			if request.StreamOptions.ContinuousUsageStats { // As in vLLM, an event counts only its own choice.
				event.Usage = &tokenUsage{e.PromptTokens, position, e.PromptTokens + position}
			}
			writeEvent(w, event)
		}
	}
	e.OutputDigest = digest.getSum()
	choices := make([]choice, request.ChoiceCount)
	for index := range choices {
		choices[index] = request.newChoice(index, formatContent(key, request.MaxTokens), logprobs[index].String())
		choices[index].FinishReason = request.getFinishReason()
	}
	return choices
}
