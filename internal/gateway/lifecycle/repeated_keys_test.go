package lifecycle

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The leader finds each key free, as it does those of requests that an outage has ended.
func TestWholeFloorOfRetriesIsAdmittedWithoutCredit(t *testing.T) {
	for _, floor := range []uint32{10, 300, 5000} {
		for _, roundTrip := range []time.Duration{2, 40, 120, 280} {
			t.Run(fmt.Sprintf("floor %d, round trip %d ms", floor, roundTrip), func(t *testing.T) {
				l := newFloorLeader(t, floor, 1, roundTrip*time.Millisecond)
				for range floor {
					retry := newRequest(assuredTenant)
					l.gates.heldKeys[retry.getKey()] = l.clock.Now(l.time).Window()
					l.Submit(l.time, retry)
					require.True(t, retry.isRepeated)
				}
				l.offer(0, 0, time.Second)
				l.requireFullFloors(1)
			})
		}
	}
}
