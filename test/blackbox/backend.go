package blackbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

// tokenTime is the model server's time for each output token.
const tokenTime = 4 * time.Millisecond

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

// formatContent returns the text of a completion, which names its tenant and request ID.
func formatContent(key string, tokenCount int) string {
	return key + strings.Repeat(".", max(tokenCount-1, 0))
}

func (b *Backend) serveCompletion(w http.ResponseWriter, r *http.Request) {
	var request struct {
		User      string
		Stream    bool
		Priority  int
		MaxTokens int `json:"max_tokens"`
	}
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
		PromptTokens: 1000 + len(request.User), // unlike the gateway's estimate
	}
	w.Header().Set("Content-Type", "application/json")
	if request.Stream {
		w.Header().Set("Content-Type", "text/event-stream")
	}
	for text := e.Key; e.CompletionTokens < request.MaxTokens && r.Context().Err() == nil; text = "." {
		time.Sleep(time.Until(e.Start.Add(time.Duration(e.CompletionTokens+1) * tokenTime)))
		e.CompletionTokens++
		if request.Stream {
			fmt.Fprintf(w, `data: {"id":%q,"choices":[{"index":0,"delta":{"content":%q}}]}`+"\n\n", e.ID, text)
			w.(http.Flusher).Flush()
		}
	}
	// The end is stamped before the last write, so the worker cannot free the slot earlier than this.
	e.End, e.Completed = time.Now(), e.CompletionTokens == request.MaxTokens
	b.executions.writeLine(e)
	if !e.Completed {
		panic(http.ErrAbortHandler)
	}
	usage := fmt.Sprintf(
		`{"prompt_tokens":%d,"completion_tokens":%d,"total_tokens":%d}`,
		e.PromptTokens,
		e.CompletionTokens,
		e.PromptTokens+e.CompletionTokens,
	)
	if request.Stream {
		fmt.Fprintf(w, `data: {"id":%q,"choices":[],"usage":%s}`+"\n\ndata: [DONE]\n\n", e.ID, usage)
		return
	}
	fmt.Fprintf(
		w,
		`{"id":%q,"object":"chat.completion","choices":[{"index":0,"message":{"role":"assistant","content":%q},"finish_reason":"length"}],"usage":%s}`,
		e.ID,
		formatContent(e.Key, e.CompletionTokens),
		usage,
	)
}
