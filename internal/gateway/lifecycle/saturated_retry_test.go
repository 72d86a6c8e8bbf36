package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestRetryOfAnAdmittedKeyIsNotShedByASaturatedGateway(t *testing.T) {
	knownbug.ExpectFailure(t, "the retry was shed", func(t *testing.T) {
		h := newHarness(t, 1, RouteAuto)
		h.startShedding(bestEffortTenant)
		for range maxQuota {
			h.Submit(h.time, newRequest(bestEffortTenant))
		}
		retry := newRequest(bestEffortTenant)
		retry.Attempt.RequestID = []byte("admitted through another gateway")
		require.NotEqual(t, EndShed, h.submit(retry).EndReason, "the retry was shed")
	})
}
