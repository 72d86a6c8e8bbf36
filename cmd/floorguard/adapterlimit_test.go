package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

const lateAdapterReason = "the conforming request is late"

// startSingleAdapterBackend returns the URL of a model server that, like vLLM with --max-loras 1, starts no request for
// an adapter while one for another runs. The prompt "long" takes 3 s, and closes hasStarted.
func startSingleAdapterBackend(t *testing.T, metrics string, hasStarted chan struct{}) string {
	var adapterMutex sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/metrics" {
			fmt.Fprint(w, metrics)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		if r.Method == http.MethodGet {
			fmt.Fprint(w, `{"data": [{"id": "sim"}]}`)
			return
		}
		body, _ := io.ReadAll(r.Body)
		model := gjson.GetBytes(body, "model").Str
		if slices.Contains([]string{"acme-lora", "hobby-lora"}, model) {
			adapterMutex.Lock()
			defer adapterMutex.Unlock()
		} else if model != "sim" {
			http.Error(w, fmt.Sprintf(`{"error": {"message": "no model %s"}}`, model), http.StatusNotFound)
			return
		}
		if gjson.GetBytes(body, "prompt").Str == "long" {
			close(hasStarted)
			select {
			case <-time.After(3 * time.Second):
			case <-r.Context().Done():
			}
		}
		fmt.Fprint(w, `{"choices": [{"index": 0, "text": "a", "finish_reason": "stop"}],
			"usage": {"prompt_tokens": 1, "completion_tokens": 1}}`)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func requireAdapterOnTime(t *testing.T, metrics string) {
	hasStarted := make(chan struct{})
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1", "--capacity-rps", "30",
		"--backend", startSingleAdapterBackend(t, metrics, hasStarted), "--model", "sim", "--tenants", writeFile(t, `
tenants: [{name: acme, contracts: [{model: sim, floor_rps: 5, deadline_ms: 1000}]}, {name: hobby}]
models:
- {name: acme-ft, pool: sim, backend_name: acme-lora, tenants: [acme]}
- {name: hobby-ft, pool: sim, backend_name: hobby-lora, tenants: [hobby]}`))
	require.Equal(t, http.StatusOK, c.sendPrompt("acme", "acme-ft", "short"))
	statusCodes := make(chan int, 1)
	go func() { statusCodes <- c.sendPrompt("hobby", "hobby-ft", "long") }()
	select {
	case <-hasStarted:
	case statusCode := <-statusCodes:
		t.Fatalf("the best-effort request ended with status %d before it ran", statusCode)
	}
	start := time.Now()
	require.Equal(t, http.StatusOK, c.sendPrompt("acme", "acme-ft", "short"))
	require.Less(t, time.Since(start), time.Second, lateAdapterReason)
}

func TestBestEffortAdapterDelaysNoContractsAdapter(t *testing.T) {
	t.Parallel()
	requireAdapterOnTime(t, "vllm:generation_tokens_total 0\n"+`vllm:lora_requests_info{max_lora="1"} 1.7e+09`+"\n")
}

func TestBestEffortAdapterDelaysNoContractOnAServerThatShowsNoLimit(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, lateAdapterReason, func(t *testing.T) { requireAdapterOnTime(t, "") })
}
