package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestSaturatedGatewayMarksTheKeysThatItShedsWithoutALookup(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.startShedding(bestEffortTenant)
	lookedUp := h.submit(newRequest(bestEffortTenant))
	for range maxQuota {
		h.Submit(h.time, newRequest(bestEffortTenant))
	}
	retry, keyless := newRequest(bestEffortTenant), newRequest(bestEffortTenant)
	retry.Attempt.RequestID = []byte("admitted through another gateway")
	keyless.Attempt.GeneratedID = true
	require.Equal(t, EndShed, h.submit(retry).EndReason)
	require.True(t, retry.IsKeyUnchecked())
	require.Equal(t, EndShed, h.submit(keyless).EndReason)
	require.False(t, keyless.IsKeyUnchecked())

	h.runFor(10 * time.Millisecond)
	h.update(lookedUp, protocol.Update{State: protocol.StateNotFound})
	require.Equal(t, EndShed, lookedUp.EndReason)
	require.False(t, lookedUp.IsKeyUnchecked())
}

func TestSaturatedGatewayDoesNotShedTheRetryOfAnAdmittedKey(t *testing.T) {
	const reason = "the retry of an admitted key is shed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		h := newHarness(t, 1, RouteAuto)
		h.startShedding(bestEffortTenant)
		for range maxQuota + 1 {
			h.Submit(h.time, newRequest(bestEffortTenant))
		}
		retry := newRequest(bestEffortTenant)
		retry.Attempt.RequestID = []byte("admitted through another gateway")
		require.NotEqual(t, EndShed, h.submit(retry).EndReason, reason)
	})
}
