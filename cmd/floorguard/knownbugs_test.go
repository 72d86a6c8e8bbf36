package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
