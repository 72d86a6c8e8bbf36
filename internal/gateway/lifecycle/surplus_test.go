package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// testFloorRPS is the floor of assuredTenant in newHarness.
const testFloorRPS = 10

func newFloorFullUpdate(request *Request) protocol.Update {
	return protocol.Update{State: protocol.StateQueued, FloorFull: true, Window: request.Attempt.Arrival.Window()}
}

// newBottleneckAfterFullFloor returns a gateway on which assuredTenant exceeded its floor the given time ago.
func newBottleneckAfterFullFloor(t *testing.T, elapsed time.Duration) *bottleneck {
	h := newHarness(t, 1, RouteAuto)
	request := h.submit(newRequest(assuredTenant))
	h.update(request, newFloorFullUpdate(request))
	h.runFor(elapsed)
	h.echoDelays[h.guards[0]] = time.Millisecond
	h.batches = nil
	return &bottleneck{harness: h}
}

func (h *harness) submitBurst(tenant protocol.TenantID, count int) (requests []*Request) {
	for range count {
		requests = append(requests, h.submitAged(tenant, 0))
	}
	h.runFor(5 * time.Millisecond)
	return requests
}

func TestFloodAboveAFloorNeedsCredit(t *testing.T) {
	b := newBottleneckAfterFullFloor(t, time.Second)
	b.submitBurst(bestEffortTenant, 1000)
	b.takeItems()
	b.submitBurst(assuredTenant, 1000)
	require.Len(t, b.takeItems().Attempts, testFloorRPS, "only the floor is sent without credit")
	require.Empty(t, b.finished)

	b = newBottleneckAfterFullFloor(t, protocol.MaxAttemptAge+time.Second)
	b.submitBurst(assuredTenant, 1000)
	require.Len(t, b.takeItems().Attempts, 1000, "the duplicates of a tenant within its floor need none")
}

// The leader never states a full floor here, as if all attempts but the last were duplicates.
func TestSurplusAttemptsPrecedeBestEffortAndAreNotShed(t *testing.T) {
	b := newBottleneckAfterFullFloor(t, time.Second)
	b.shedUntil(poolKey{assuredTenant, 1}, b.time+time.Second)
	b.submitBurst(bestEffortTenant, 4000)
	requests := b.submitBurst(assuredTenant, 500)
	b.runLoad(300*time.Millisecond, 5*time.Millisecond, 0, 5)
	for _, request := range requests {
		require.Equal(t, protocol.StateClosed, request.Status.State)
	}
}

func TestFullFloorReclassifiesOnlyUnsentAttempts(t *testing.T) {
	// The attempts wait as surplus, or for the credit of a congested leader.
	for elapsed, credit := range map[time.Duration]uint32{time.Second: testCredit, 10 * time.Second: 0} {
		b := newBottleneckAfterFullFloor(t, elapsed)
		b.headers[0].Credit = credit
		b.sendReply(0)
		b.runFor(time.Millisecond)
		requests := b.submitBurst(assuredTenant, 1000)
		keyed := b.submit(newRequest(assuredTenant))
		sentCount := len(b.takeItems().Attempts)
		require.Less(t, sentCount, 100)

		b.shedUntil(poolKey{assuredTenant, 1}, b.time+time.Second)
		b.update(requests[0], newFloorFullUpdate(requests[0]))
		for index, request := range requests {
			require.Equal(t, index >= sentCount, request.phase == phaseFinished && request.EndReason == EndShed, index)
		}
		require.Equal(t, lookupPending, keyed.lookup)
	}
}

func TestNewSessionRestatesSurplusAttempts(t *testing.T) {
	b := newBottleneckAfterFullFloor(t, time.Second)
	b.submitBurst(assuredTenant, 200)
	b.takeItems()
	clear(b.echoDelays)
	b.openSession(b.sessions[0], b.sessions[0].route)
	b.runFor(time.Millisecond)
	require.False(t, b.getLastBatch().Synchronized, "an attempt that may hold a ticket still waits")
	b.runFor(200 * time.Millisecond)
	require.True(t, b.getLastBatch().Synchronized)
	require.Len(t, b.takeItems().Attempts, 200)
}

func TestDecidedAttemptsMakeNoLaterOneSurplus(t *testing.T) {
	b := newBottleneckAfterFullFloor(t, time.Second)
	for range 3 * testFloorRPS {
		request := b.submit(newRequest(assuredTenant))
		require.False(t, request.isSurplus)
		b.update(request, protocol.Update{State: protocol.StateQueued, Replayed: true})
	}
}
