package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestClosedWindowDelaysNoAssuredUnaryResult(t *testing.T) {
	const reason = "the result waits for the input of its connection"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.SharesConnection, h.hasUnreadInput, h.isWindowClosed = true, true, true
		h.sendResult(h.startRunning(request), protocol.Result{Body: []byte("answer")})
		h.update(request, unsettledOnWorker1)
		require.Equal(t, protocol.Assured, request.Status.Class)
		require.True(t, request.Delivery.HasOutput)
		h.runFor(300 * time.Millisecond)
		require.Len(t, h.finished, 1, reason)
	})
}
