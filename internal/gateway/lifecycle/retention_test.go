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

func TestEveryAckHasTheTenantAndWindowOfItsTicket(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	h.update(h.submit(request),
		protocol.Update{State: protocol.StateAssigned, Worker: 1, Assignment: protocol.Assignment{ID: 1}, Window: 100})
	h.sendResult(h.connectWorker(), protocol.Result{State: protocol.JobFinished, Body: []byte("response")})
	h.runFor(12 * time.Second)
	require.NotEmpty(t, h.acks)
	for index, ack := range []protocol.Ack{h.acks[0], request.newContentAck(true), request.newFinalAck().ack} {
		require.EqualValues(t, assuredTenant, ack.Tenant, index)
		require.Equal(t, protocol.Window(100), ack.Window, index)
	}
}
