package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestRetentionIsRenewedWhileACompletionWaitsForItsCommit(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	link := h.startRunning(request)
	h.sendResult(link, protocol.Result{State: protocol.JobFinished, Body: []byte("response")})
	h.runFor(time.Second)
	require.Empty(t, h.acks)
	for range 2 {
		h.acks = nil
		h.runFor(11 * time.Second)
		require.Contains(t, h.acks, protocol.Ack{Ticket: request.Status.Decision, Tenant: assuredTenant, HasRead: true})
	}
}
