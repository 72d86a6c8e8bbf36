package lifecycle

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// pause advances the time while the gateway does not run.
func (h *harness) pause(duration time.Duration) {
	h.time += duration
	h.publish(catalog.Change{})
	h.runFor(20 * time.Millisecond)
}

func (h *harness) submitAged(tenant protocol.TenantID, age time.Duration) *Request {
	request := newUnkeyedRequest(tenant)
	request.InputAge = age
	h.Submit(h.time, request)
	return request
}

// runWithBottleneck offers one in-floor and offeredCount best-effort requests each millisecond to a leader that
// decides decidedCount, in order, after latency. It returns the mean in-floor delay and the count of shed requests.
func (h *harness) runWithBottleneck(
	queue *[]*Request,
	duration, latency time.Duration,
	offeredCount, decidedCount int,
) (meanDelay time.Duration, shedCount int) {
	var inFloorCount time.Duration
	for end := h.time + duration; h.time < end; h.runFor(time.Millisecond) {
		for index := range 1 + offeredCount {
			request := h.submitAged(min(assuredTenant+protocol.TenantID(index), bestEffortTenant), 0)
			if request.phase != phaseFinished {
				*queue = append(*queue, request)
			} else {
				require.Equal(h.t, []any{bestEffortTenant, VerdictShed}, []any{request.Attempt.Tenant, request.Verdict})
				shedCount++
			}
		}
		var updates []protocol.Update
		for ; len(updates) < decidedCount && len(*queue) > 0 && h.time-(*queue)[0].ReceivedAt >= latency; *queue = (*queue)[1:] {
			request := (*queue)[0]
			updates = append(updates, protocol.Update{Handle: request.Attempt.Handle, Decision: 1, State: protocol.StateClosed})
			if request.Attempt.Tenant == assuredTenant {
				meanDelay, inFloorCount = meanDelay+h.time-request.ReceivedAt, inFloorCount+1
			}
		}
		h.sendReply(0, updates...)
		h.batches, h.finished = nil, nil
	}
	return meanDelay / max(inFloorCount, 1), shedCount
}

func TestBottleneckShedsBestEffortUntilItEnds(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	const latency = 5 * time.Millisecond
	var queue []*Request
	h.runWithBottleneck(&queue, 2*time.Second, latency, 12, 5)
	delay, shedCount := h.runWithBottleneck(&queue, 3*time.Second, latency, 12, 5)
	require.Less(t, delay, latency+2*h.targetDelay)
	require.InDelta(t, 8*3000, shedCount, 1200, "only the excess is shed")

	h.runWithBottleneck(&queue, time.Second, latency, 12, 50)
	_, shedCount = h.runWithBottleneck(&queue, time.Second, latency, 12, 50)
	require.Zero(t, shedCount)
}

func TestLatencyWithoutQueueingShedsNothing(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	var queue []*Request
	h.runWithBottleneck(&queue, time.Second, 80*time.Millisecond, 0, 50)
	_, shedCount := h.runWithBottleneck(&queue, 3*time.Second, 80*time.Millisecond, 12, 50)
	require.Zero(t, shedCount, "a slow commit")

	_, shedCount = h.runWithBottleneck(&queue, 60*time.Millisecond, 0, 12, 0)
	_, laterCount := h.runWithBottleneck(&queue, time.Second, 80*time.Millisecond, 12, 50)
	require.Zero(t, shedCount+laterCount, "an election")
}

func TestBaselineFollowsASlowerCommitButNotAQueue(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	const latency = 5 * time.Millisecond
	var queue []*Request
	h.runWithBottleneck(&queue, time.Second, latency, 0, 3)
	h.runWithBottleneck(&queue, 4*baselinePeriod, latency, 4, 3)
	control := &h.sessions[0].delayControl
	require.Less(t, min(control.periodFastest, control.previousFastest), latency+2*time.Millisecond)

	h.runWithBottleneck(&queue, 3*baselinePeriod, 80*time.Millisecond, 2, 50)
	_, shedCount := h.runWithBottleneck(&queue, time.Second, 80*time.Millisecond, 2, 50)
	require.Zero(t, shedCount)
}

func TestJitterShedsNothing(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.targetDelay = getTargetDelay(&catalog.Plan{Contracts: []catalog.Contract{{Deadline: 300 * time.Millisecond}}})
	var queue []*Request
	h.runWithBottleneck(&queue, time.Second, 15*time.Millisecond, 0, 50)
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		_, shedCount := h.runWithBottleneck(
			&queue,
			300*time.Millisecond,
			time.Duration(30+random.IntN(20))*time.Millisecond,
			3,
			20,
		)
		_, stalledCount := h.runWithBottleneck(&queue, time.Duration(random.IntN(100))*time.Millisecond, 0, 3, 0)
		require.Zero(t, shedCount+stalledCount)
	}
}

func TestSocketBacklogShedsBestEffortAtOnce(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	for range 2 {
		for range maxDelayedRequests {
			h.submitAged(bestEffortTenant, 2*h.targetDelay)
		}
		h.submitAged(assuredTenant, 2*h.targetDelay)
		h.submitAged(bestEffortTenant, h.targetDelay)
		require.Empty(t, h.finished)
		require.Equal(t, VerdictShed, h.submitAged(bestEffortTenant, 2*h.targetDelay).Verdict)
		h.runFor(controlInterval)
		h.finished = nil
	}
}

func TestOneClientsBacklogDoesNotLowerTheLimit(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	for range 100 {
		for _, request := range []*Request{h.submitAged(bestEffortTenant, 800*time.Millisecond),
			h.submitAged(assuredTenant, 0), h.submitAged(assuredTenant, 0), h.submitAged(assuredTenant, 0)} {
			h.update(request, protocol.Update{State: protocol.StateClosed})
		}
		h.runFor(10 * time.Millisecond)
	}
	require.Equal(t, laneCapacity, h.GetStatistics().BestEffortLimit)
}

func TestStallStopsBestEffortUntilItIsAnOutage(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	var queue []*Request
	h.runWithBottleneck(&queue, 300*time.Millisecond, 0, 3, 0)
	require.Equal(t, VerdictShed, h.submitAged(bestEffortTenant, 0).Verdict)
	for _, guard := range h.guards {
		h.unacknowledging[guard] = true
	}
	h.runFor(1100 * time.Millisecond)
	require.Equal(t, laneCapacity, h.GetStatistics().BestEffortLimit)
}

func TestBacklogOfAPauseKeepsItsWindows(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.pause(7 * time.Second)
	now := h.GetClusterTime(h.time)
	require.Equal(t, now.Add(-2*time.Second), h.submitAged(assuredTenant, 2*time.Second).Attempt.Arrival)
	require.Equal(t, now.Add(-maxInputAge), h.submitAged(assuredTenant, 7*time.Second).Attempt.Arrival)
	require.Empty(t, h.finished)
	require.Equal(t, VerdictShed, h.submitAged(bestEffortTenant, 2*time.Second).Verdict)

	abandoned := newRequest(assuredTenant)
	abandoned.InputAge, abandoned.HasLeft = 2*time.Second, true
	require.Equal(t, VerdictUnavailable, h.submit(abandoned).Verdict)
	require.Len(t, h.takeItems().Attempts, 2)

	for range 10 {
		h.runFor(200 * time.Millisecond)
		require.Equal(
			t,
			h.GetClusterTime(h.time).Add(-3*time.Second),
			h.submitAged(bestEffortTenant, 3*time.Second).Attempt.Arrival,
			"the backlog drains slowly",
		)
	}
	h.runFor(2 * time.Second)
	counts := h.takeItems().Counts
	require.Equal(
		t,
		counts[len(counts)-1].Through+1,
		h.submitAged(assuredTenant, 3*time.Second).Attempt.Arrival.Window(),
		"a counted window is final",
	)
}

func TestUnavailableLeavesWithinTheTimeoutOfArrival(t *testing.T) {
	for _, age := range []time.Duration{0, 300 * time.Millisecond} {
		h := newHarness(t, 1, RouteAuto)
		request := h.submitAged(assuredTenant, age)
		h.runFor(900*time.Millisecond - age)
		require.Empty(t, h.finished)
		h.runFor(70 * time.Millisecond)
		require.Equal(t, VerdictUnavailable, request.Verdict)
	}
}

func TestStallOfTheGatewayDoesNotExpireAnAttempt(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	request := h.submitAged(assuredTenant, 0)
	h.pause(1200 * time.Millisecond)
	require.Empty(t, h.finished)
	require.NotEmpty(t, h.takeItems().Attempts)
	h.runFor(250 * time.Millisecond)
	require.Equal(t, VerdictUnavailable, request.Verdict)
}

func TestAdmissionAboveTheFloorMovesTheContractToTheLane(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	first := h.submit(newRequest(assuredTenant))
	require.Nil(t, first.lane)
	h.update(first, protocol.Update{State: protocol.StateQueued, FloorFull: true, Window: first.Attempt.Arrival.Window()})
	require.NotNil(t, h.submit(newRequest(assuredTenant)).lane)
	h.runFor(time.Second)
	require.Nil(t, h.submit(newRequest(assuredTenant)).lane, "the next window")
}
