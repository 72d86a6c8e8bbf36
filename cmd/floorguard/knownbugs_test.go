package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func (c *testCluster) getStatus() admin.Status {
	return c.waitForStatus(func(admin.Status) bool { return true })
}

// sendPrompt returns the status code of a completion request, or 0 if it has none when the test ends.
func (c *testCluster) sendPrompt(tenant, model, prompt string) int {
	body := fmt.Sprintf(`{"model": %q, "prompt": %q, "max_tokens": 1}`, model, prompt)
	request, _ := http.NewRequestWithContext(c.Context(), http.MethodPost, // The arguments are valid.
		c.file.FindNode("gateway-1").URL+"/v1/completions", strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+c.file.APIKeys[tenant])
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer func() { _ = response.Body.Close() }()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

// startSingleAdapterBackend returns the URL of a model server that, like vLLM with --max-loras 1, starts no request for
// an adapter while one for another runs. The prompt "long" takes 3 s, and closes hasStarted.
func startSingleAdapterBackend(t *testing.T, hasStarted chan struct{}) string {
	var adapterMutex sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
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

func TestBestEffortAdapterDelaysNoContractsAdapter(t *testing.T) {
	t.Parallel()
	const reason = "the conforming request is late"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		hasStarted := make(chan struct{})
		c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1", "--capacity-rps", "30",
			"--backend", startSingleAdapterBackend(t, hasStarted), "--model", "sim", "--tenants", writeFile(t, `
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
		require.Less(t, time.Since(start), time.Second, reason)
	})
}

func TestRemovedShardWithoutHistoryStopsItsGroup(t *testing.T) {
	t.Parallel()
	const reason = "the removed shard has replicas"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1")
		c.requireSuccess("shard", "add")
		c.requireSuccess("shard", "remove", "1")
		time.Sleep(time.Second)
		shards := c.getStatus().Shards
		require.True(t, len(shards) == 1 || len(shards[1].Replicas) == 0, reason)
	})
}

func TestStatusOfFiftyThousandContractsDelaysNoRequest(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "on 3 cores", func(t *testing.T) {
		const deadline, batchSize = 300 * time.Millisecond, 1999
		c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "4", "--slots", "1000", "--capacity-rps", "20000",
			"--tenants", writeFile(t, "tenants: [{name: acme, contracts: [{model: sim, floor_rps: 1000, deadline_ms: 300}]}]"))
		for first := 0; first+batchSize < 50_000; first += batchSize {
			tenants := []byte("tenants:\n")
			for index := range batchSize {
				tenants = fmt.Appendf(tenants, "- {name: t%d, contracts: [{model: sim, floor_rps: 1, deadline_ms: 5000}]}\n",
					first+index)
			}
			c.requireSuccess("apply", "-f", writeFile(t, string(tenants)))
		}
		countLateRequests := func(run func()) int64 {
			var lateCount atomic.Int64
			var requests sync.WaitGroup
			isDone := make(chan struct{})
			requests.Go(func() {
				for ticks := time.Tick(1200 * time.Microsecond); ; {
					select {
					case <-isDone:
						return
					case <-ticks:
					}
					requests.Go(func() {
						if start := time.Now(); c.sendPrompt("acme", "sim", "a") != http.StatusOK || time.Since(start) > deadline {
							lateCount.Add(1)
						}
					})
				}
			})
			run()
			close(isDone)
			requests.Wait()
			return lateCount.Load()
		}
		time.Sleep(5 * time.Second)
		require.Zero(t, countLateRequests(func() { time.Sleep(10 * time.Second) }), "the machine is too busy for this test")
		require.Zero(t, countLateRequests(func() {
			for range 5 {
				c.requireSuccess("status", "--json")
				var scrapes sync.WaitGroup
				for _, guard := range c.file.ListNodes(pki.RoleGuard) {
					scrapes.Go(func() { sendRequest(t, http.DefaultClient, http.MethodGet, guard.OpsURL+"/metrics", "", "") })
				}
				scrapes.Wait()
			}
		}), "requests are late during a status or a scrape")
	})
}
