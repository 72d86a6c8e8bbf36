package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowDecisionsShedNoKeyedRequestBeforeItsLookup(t *testing.T) {
	b := newBottleneck(t)
	b.setContract(1000, 100)
	b.runLoad(time.Second, 5*time.Millisecond, 1, 50)
	for _, latency := range []time.Duration{100, 300, 500} {
		b.runLoad(time.Second, latency*time.Millisecond, 0, 50)
	}
	b.admission.shedUntil(poolKey{bestEffortTenant, 1}, b.time+time.Second)
	for index := range 200 {
		request := newRequest(bestEffortTenant)
		b.Submit(b.time, request)
		require.Equal(t, lookupPending, request.admission.queue.lookup, "request %d", index)
		b.runLoad(2*time.Millisecond, 500*time.Millisecond, 0, 50)
	}
}
