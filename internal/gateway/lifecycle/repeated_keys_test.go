package lifecycle

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The leader finds each key free, as it does those of requests that an outage has ended.
func TestWholeFloorOfRetriesIsAdmittedWithoutCredit(t *testing.T) {
	for _, floor := range []uint32{10, 300, 5000} {
		for _, roundTrip := range []time.Duration{2, 40, 120, 280} {
			t.Run(fmt.Sprintf("floor %d, round trip %d ms", floor, roundTrip), func(t *testing.T) {
				l := newFloorLeader(t, floor, 1, roundTrip*time.Millisecond)
				for range floor {
					retry := newRequest(assuredTenant)
					l.admission.gates.heldKeys[retry.getKey()] = l.clock.Now(l.time).Window()
					l.Submit(l.time, retry)
					require.Same(
						t,
						l.admission.gates.repeated[gateKey{retry.getPoolKey(), retry.Attempt.Arrival.Window()}],
						retry.admission.gate.floorGate,
					)
				}
				l.offer(0, 0, time.Second)
				l.requireFullFloors(1)
			})
		}
	}
}

func TestHeldRequestThatExpiresAboveTheFloorIsShedOnlyWithoutAKey(t *testing.T) {
	for isKeyless, expected := range map[bool]EndReason{true: EndShed, false: EndUnavailable} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		h.setContract(1, 1)
		createEarlierRequest := func(key string) *Request {
			earlier := newRequest(assuredTenant)
			earlier.Attempt.RequestID, earlier.Attempt.GeneratedID = []byte(key), isKeyless
			return earlier
		}
		first := h.submit(createEarlierRequest("a"))
		h.Submit(h.time, createEarlierRequest("b"))
		h.Submit(h.time, createEarlierRequest("c"))
		request.Attempt.GeneratedID = isKeyless
		h.Submit(h.time, request)
		require.True(t, request.isHeldByGate())
		h.admission.shedHints.recordDecision(
			first.getPoolKey(),
			&protocol.Update{FloorFull: true, Window: request.Attempt.Arrival.Window()},
			h.now,
			h.catalog.PlansVersion,
		)
		require.Equal(t, expected, h.admission.getExpiryReason(request))
	}
}
