package main

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// Its own connections to the guards lose nothing.
func TestWorkerWhosePortDropsLargePacketsStopsCounting(t *testing.T) {
	t.Parallel()
	const reason = "the worker's capacity still counts"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c, proxy := startClusterWithLossyWorker(t)
		proxy.setMaxPacketBytes(1400)
		statusCodes := make(chan int, 1)
		go func() { statusCodes <- c.sendPrompt("acme", "sim", strings.Repeat("a", 3000)) }()
		time.Sleep(2 * time.Second)
		require.True(t, len(statusCodes) == 0 || <-statusCodes != http.StatusOK, "the proxy drops no packet")
		for range 4 { // On a busy machine the worker can lose its lease for a moment.
			time.Sleep(time.Second)
			require.Zero(t, c.getStatus().Models[0].LiveCapacityRPS, reason)
		}
	})
}
