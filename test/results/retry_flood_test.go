package results_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The tenant's own flood has keys too, so only the leader can tell the retries from it.
func TestRetryReachesItsTicketDuringAKeyedFlood(t *testing.T) {
	const floodClientCount, retryCount = 400, 100
	c := startCluster(t, 1, 50, "--slots=2")
	transport := &http.Transport{MaxIdleConnsPerHost: floodClientCount}
	defer transport.CloseIdleConnections()
	retry := newEmbeddings(bestEffort, "admitted", 1)
	retry.gateway = second
	require.Equal(t, http.StatusOK, c.send(retry, nil).status)
	retry.gateway = first

	var requestCount, shedCount atomic.Int64
	var flood sync.WaitGroup
	ctx, stopFlood := context.WithCancel(t.Context())
	defer flood.Wait()
	defer stopFlood()
	for range floodClientCount {
		flood.Go(func() {
			for ctx.Err() == nil {
				request := newStream(first, fmt.Sprint(requestCount.Add(1)), 16)
				request.tenant = bestEffort
				request.client = &http.Client{Transport: transport}
				answer := c.send(request, nil)
				if answer.status == http.StatusTooManyRequests && answer.header.Get("Floorguard-Refusal") == "" {
					shedCount.Add(1)
				}
			}
		})
	}
	require.Eventually(t, func() bool { return shedCount.Load() > 5*floodClientCount }, waitTimeout, time.Millisecond)
	countByStatus := map[int]int{}
	for range retryCount {
		countByStatus[c.send(retry, nil).status]++
	}
	require.Equal(t, map[int]int{http.StatusOK: retryCount}, countByStatus)
}
