package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestDrainTimeoutFailsNoKeylessRequestWhoseCompletionIsReported(t *testing.T) {
	const reason = "a request fails while its billed completion is being committed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.GeneratedID = true
		link := h.startRunning(request)
		h.takeItems()
		h.sendResult(link, protocol.Result{Body: []byte("response"), Outcome: protocol.Outcome{Billed: true}})
		h.runFor(100 * time.Millisecond)
		require.NotEmpty(t, h.takeReportKinds())
		h.RefuseRequests(h.time)
		require.NotEqual(t, EndUnavailable, request.EndReason, reason)
	})
}

func TestEveryConcurrentDuplicateWaitsForItsResponse(t *testing.T) {
	const reason = "a duplicate of an open ticket gets guard_unavailable"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		h := newHarness(t, 1, RouteDirect)
		for range maxDuplicateHolds + 1 {
			require.NotEqual(t, EndUnavailable, h.submitDuplicate(false).EndReason, reason)
		}
	})
}
