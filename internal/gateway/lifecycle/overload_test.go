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

// bottleneck is a leader that decides the batches in order.
type bottleneck struct {
	*harness
	queue  []sentBatch
	sentAt []time.Duration
	budget int
	// maxCredit bounds the credit, which is otherwise twice the demand.
	maxCredit uint32
}

func newBottleneck(t *testing.T) *bottleneck {
	h := newHarness(t, 1, RouteAuto)
	h.admission.adoptPlan(&catalog.Plan{Contracts: []catalog.Contract{{Deadline: 300 * time.Millisecond}}})
	h.echoDelays[h.guards[0]] = time.Millisecond // Only runLoad acknowledges batches.
	h.batches = nil
	return &bottleneck{harness: h, maxCredit: 4096}
}

// runLoad offers one in-floor and offeredCount best-effort requests each millisecond, of which the leader decides
// decidedCount, after latency. It returns the mean in-floor delay and the count of shed requests.
func (b *bottleneck) runLoad(duration, latency time.Duration, offeredCount, decidedCount int) (time.Duration, int) {
	var delaySum, inFloorCount time.Duration
	var shedCount int
	for end := b.time + duration; b.time < end; b.runFor(time.Millisecond) {
		b.submitAged(assuredTenant, 0)
		for range offeredCount {
			b.submitAged(bestEffortTenant, 0)
		}
		b.enqueueBatches()
		b.budget += decidedCount
		for len(b.queue) > 0 && b.time-b.sentAt[0] >= latency && decidedCount > 0 && len(b.queue[0].Attempts) <= b.budget {
			b.decideOldestBatch()
		}
		if len(b.queue) == 0 || b.time-b.sentAt[0] < latency {
			b.budget = min(b.budget, decidedCount)
		}
		for _, request := range b.finished {
			switch {
			case request.Attempt.Tenant == assuredTenant:
				require.Equal(b.t, EndAnswered, request.EndReason)
				delaySum += request.DecidedAt - request.ReceivedAt
				inFloorCount++
			case request.EndReason != EndAnswered:
				require.Equal(b.t, EndShed, request.EndReason)
				shedCount++
			}
		}
		b.finished = nil
	}
	return delaySum / max(inFloorCount, 1), shedCount
}

func (b *bottleneck) enqueueBatches() {
	for _, batch := range b.batches {
		b.queue = append(b.queue, batch)
		b.sentAt = append(b.sentAt, b.time)
	}
	b.batches = nil
}

func (b *bottleneck) decideOldestBatch() {
	var updates []protocol.Update
	for _, attempt := range b.queue[0].Attempts {
		update := protocol.Update{Handle: attempt.Handle, Decision: 1, State: protocol.StateClosed}
		if attempt.Tenant == assuredTenant {
			update.Class, update.Conforming = protocol.Assured, true
		}
		updates = append(updates, update)
	}
	b.budget -= len(updates)
	for _, query := range b.queue[0].Queries {
		updates = append(updates, protocol.Update{Handle: query.Handle, State: protocol.StateNotFound})
	}
	b.headers[0].Received = b.queue[0].Sequence + 1
	b.headers[0].Credit = min(max(2*b.queue[0].Demand, testCredit), b.maxCredit)
	b.sendReply(0, updates...)
	b.queue = b.queue[1:]
	b.sentAt = b.sentAt[1:]
}

func TestBottleneckShedsBestEffortUntilItEnds(t *testing.T) {
	b := newBottleneck(t)
	const latency = 5 * time.Millisecond
	b.maxCredit = 2 * testCredit
	b.runLoad(2*time.Second, latency, 12, 5)
	delay, shedCount := b.runLoad(40*time.Second, latency, 12, 5)
	require.Less(t, delay, latency+2*b.admission.headroom.targetDelay)
	require.InDelta(t, 8*40_000, shedCount, 1200, "only the excess is shed")

	b.runLoad(time.Second, latency, 12, 50)
	_, shedCount = b.runLoad(time.Second, latency, 12, 50)
	require.Zero(t, shedCount)
}

func TestElectionShedsNothing(t *testing.T) {
	b := newBottleneck(t)
	_, shedCount := b.runLoad(time.Second, 10*time.Millisecond, 12, 50)
	_, electionCount := b.runLoad(90*time.Millisecond, 0, 12, 0)
	_, laterCount := b.runLoad(time.Second, 10*time.Millisecond, 12, 50)
	require.Zero(t, shedCount+electionCount+laterCount)
}

func TestBurstOnAnIdleGatewayIsNotShed(t *testing.T) {
	b := newBottleneck(t)
	_, shedCount := b.runLoad(30*time.Millisecond, 5*time.Millisecond, 100, 200)
	_, laterCount := b.runLoad(100*time.Millisecond, 5*time.Millisecond, 0, 200)
	require.Zero(t, shedCount+laterCount)
	require.Zero(t, b.shards[0].attempts.attemptQuota.count)
}

func TestJitterShedsNothing(t *testing.T) {
	b := newBottleneck(t)
	b.runLoad(time.Second, 15*time.Millisecond, 0, 50)
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		_, shedCount := b.runLoad(300*time.Millisecond, time.Duration(30+random.IntN(20))*time.Millisecond, 3, 20)
		_, stalledCount := b.runLoad(time.Duration(random.IntN(100))*time.Millisecond, 0, 3, 0)
		require.Zero(t, shedCount+stalledCount)
	}
}

func TestDelayShowsStallsWithoutTrafficAndRecovers(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	for range 20 {
		h.pause(80 * time.Millisecond)
	}
	require.Greater(t, h.getLastBatch().Delay, 30*time.Millisecond)
	h.runFor(2 * time.Second)
	require.Less(t, h.delay.mean, 5*time.Millisecond)
	h.runFor(2 * delayPeakTime) // The published value decays more slowly, so that a weight does not oscillate.
	require.Less(t, h.getLastBatch().Delay, 5*time.Millisecond)
}

func TestStallStopsBestEffortUntilItIsAnOutage(t *testing.T) {
	h := newBottleneck(t)
	h.runLoad(300*time.Millisecond, 0, 3, 0)
	require.Equal(t, EndShed, h.submitAged(bestEffortTenant, 0).EndReason)
	for _, guard := range h.guards {
		h.unacknowledging[guard] = true
	}
	h.runFor(1100 * time.Millisecond)
	require.NotEqual(t, EndShed, h.submitAged(bestEffortTenant, 0).EndReason)
}

func TestBacklogOfAPauseKeepsItsWindows(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.pause(7 * time.Second)
	now := h.GetClusterTime(h.time)
	require.Equal(t, now.Add(-2*time.Second), h.submitAged(assuredTenant, 2*time.Second).Attempt.Arrival)
	require.Equal(t, now.Add(-maxInputAge), h.submitAged(assuredTenant, maxInputAge).Attempt.Arrival)
	require.Empty(t, h.finished)
	require.Equal(t, EndShed, h.submitAged(bestEffortTenant, 2*time.Second).EndReason)

	abandoned := newRequest(assuredTenant)
	abandoned.InputAge, abandoned.HasLeft = 2*time.Second, true
	require.Equal(t, EndUnavailable, h.submit(abandoned).EndReason)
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
		require.Equal(t, EndUnavailable, request.EndReason)
	}
}

func TestStallOfTheGatewayDoesNotExpireAnAttempt(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	request := h.submitAged(assuredTenant, 0)
	h.pause(1200 * time.Millisecond)
	require.Empty(t, h.finished)
	require.NotEmpty(t, h.takeItems().Attempts)
	h.runFor(250 * time.Millisecond)
	require.Equal(t, EndUnavailable, request.EndReason)
}

func TestAdmissionAboveTheFloorMovesTheContractToTheQuota(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	first := h.submit(newRequest(assuredTenant))
	require.Nil(t, first.admission.queue.getQuota())
	h.update(first, protocol.Update{State: protocol.StateQueued, FloorFull: true, Window: first.Attempt.Arrival.Window()})
	require.NotNil(t, h.submit(newRequest(assuredTenant)).admission.queue.getQuota())
	h.runFor(time.Second)
	require.Nil(t, h.submit(newRequest(assuredTenant)).admission.queue.getQuota(), "the next window")
}

// Without any credit, each round trip still carries minLookupLimit lookups.
func TestKeyedFloodIsShedWithoutWaitingForCredit(t *testing.T) {
	for reduction, timeLimit := range map[float64]time.Duration{
		0: 10 * time.Millisecond, 0.5: 10 * time.Millisecond, 1: 1000 / minLookupLimit * time.Millisecond,
	} {
		h := newHarness(t, 1, RouteDirect)
		h.admission.loss.reduction = reduction
		h.sendReply(0)
		h.runFor(time.Millisecond)
		h.admission.shedUntil(poolKey{bestEffortTenant, newRequest(bestEffortTenant).Attempt.Model}, h.time+time.Second)
		h.batches = nil
		for range 1000 {
			h.Submit(h.time, newRequest(bestEffortTenant))
		}
		h.runFor(timeLimit)
		if reduction == 1 {
			require.Len(t, h.batches[0].Queries, minLookupLimit)
		}
		items := h.takeItems()
		require.Len(t, items.Queries, 1000, "reduction %v", reduction)
		require.Empty(t, items.Attempts, "reduction %v", reduction)
	}
}

func TestBacklogTooOldToDecideIsRefusedInItsOwnWindows(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.pause(8 * time.Second)
	var expected, actual []protocol.Window
	for _, age := range []time.Duration{7 * time.Second, 6 * time.Second, 5 * time.Second} {
		expected = append(expected, h.GetClusterTime(h.time).Add(-age).Window())
		require.Equal(t, EndUnavailable, h.submitAged(assuredTenant, age).EndReason)
	}
	h.runFor(2 * time.Second)
	items := h.takeItems()
	require.Empty(t, items.Attempts)
	for _, counts := range items.Counts {
		for _, shed := range counts.Shed {
			actual = append(actual, shed.Window)
		}
	}
	require.Equal(t, expected, actual)
}

func TestHeadTooOldToDecideIsShedInItsOwnWindow(t *testing.T) {
	const age = 7 * time.Second
	h := newHarness(t, 1, RouteAuto)
	h.pause(age + time.Second)
	h.publish(catalog.Change{})
	h.SetOutputDelay(time.Second)
	h.runFor(limitStepInterval)
	for range minWorkLimit + 1 {
		h.admission.headroom.take(bestEffortTenant, 0)
	}
	request := newUnkeyedRequest(bestEffortTenant)
	require.True(t, h.ScreenHead(h.time, request, Head{Age: age}))
	require.Equal(t, h.GetClusterTime(h.time).Add(-age).Window(), request.Attempt.Arrival.Window())
}
