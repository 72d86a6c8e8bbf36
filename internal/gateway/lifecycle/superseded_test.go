package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestHolderOfASupersededTicketAsksForItsOutcomeOnce(t *testing.T) {
	outcome := protocol.Outcome{Cause: protocol.CodeGatewayLost, NeverStarted: true}
	for expected, answer := range map[EndReason]protocol.Update{
		EndAnswered:    {State: protocol.StateClosed, Outcome: outcome},
		EndUnavailable: {State: protocol.StateUndecided},
	} {
		h := newHarness(t, 1, RouteAuto)
		request := h.submit(newRequest(assuredTenant))
		h.update(request, protocol.Update{State: protocol.StateQueued})
		h.update(request, protocol.Update{State: protocol.StateUndecided})
		key := protocol.NewFreedTicketKey(assuredTenant, 50)
		watch := protocol.Watch{Handle: request.Attempt.Handle, Ticket: 50, Key: key}
		require.Equal(t, []protocol.Watch{watch}, h.takeItems().Watches)
		h.update(request, answer)
		require.Len(t, h.finished, 1)
		require.Equal(t, expected, request.EndReason)
		require.Equal(t, answer.Outcome, request.Status.Outcome)
	}
}
