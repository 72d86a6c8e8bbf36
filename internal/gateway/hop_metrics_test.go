package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/gateway"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

func TestHopSamplesNeedProfilingAndNameTheirRequest(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1})
	openOps := func(path string, expectedStatus int) (response *http.Response) {
		waitUntil(t, func() bool {
			var err error
			if response, err = http.Get(c.getNode(t, "gateway-1").OpsURL + path); err != nil {
				return false
			}
			opened := response
			t.Cleanup(func() { _ = opened.Body.Close() })
			return response.StatusCode == expectedStatus
		})
		return response
	}
	require.NoError(t, c.RestartNode("gateway-1", "--enable-profiling=false"))
	openOps("/debug/hops", http.StatusNotFound)
	require.NoError(t, c.RestartNode("gateway-1", "--enable-profiling"))
	openOps("/readyz", http.StatusOK)
	decoder := json.NewDecoder(openOps("/debug/hops", http.StatusOK).Body)
	openOps("/debug/hops", http.StatusConflict)
	var sample gateway.HopSample
	decodeErrors := make(chan error, 1)
	go func() { decodeErrors <- decoder.Decode(&sample) }()

	type interval struct{ start, end time.Time }
	intervals := make(map[string]interval)
	for len(decodeErrors) == 0 {
		require.Less(t, len(intervals), 2000, "no request was sampled")
		id, start := fmt.Sprint("request-", len(intervals)), time.Now()
		c.send(t, http.StatusOK, call{id: id, body: formatChat(1, false)})
		intervals[id] = interval{start, time.Now()}
	}

	require.NoError(t, <-decodeErrors)
	require.Contains(t, intervals, sample.RequestID)
	require.Equal(t, []string{"acme", "worker-1"}, []string{sample.Tenant, sample.Worker})
	require.NotEmpty(t, sample.GuardAddress)
	require.Positive(t, sample.Hops[lifecycle.HopAdmissionTrip])
	// The kernel may give the arrival in ticks.
	require.WithinRange(
		t,
		sample.Arrival,
		intervals[sample.RequestID].start.Add(-time.Second),
		intervals[sample.RequestID].end,
	)
}
