package lifecycle

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Each test here covers one way in which an election made all gateways add to the load that delayed its recovery.

func TestCongestedLeaderCausesNoRestatement(t *testing.T) {
	for name, delays := range map[string][3]time.Duration{
		"equal on all routes":             {300 * time.Millisecond, 300 * time.Millisecond, 300 * time.Millisecond},
		"longest on the route of batches": {50 * time.Millisecond, 150 * time.Millisecond, 10 * time.Millisecond},
	} {
		h := newRelayHarness(t, highFanIn)
		sessionCount := h.GetStatistics().Sessions
		for index, delay := range delays {
			h.echoDelays[h.guards[index]] = delay
		}
		h.submit(newRequest(assuredTenant))
		h.runFor(3 * time.Second)
		assert.Equal(t, sessionCount, h.GetStatistics().Sessions, name)
	}
}

func TestControlElectionMovesNoSession(t *testing.T) {
	for _, flushInterval := range []time.Duration{0, highFanIn} {
		h := newRelayHarness(t, flushInterval)
		sessionCount := h.GetStatistics().Sessions
		h.catalogFrozen = true
		h.runFor(800 * time.Millisecond)
		h.catalogFrozen = false
		h.runFor(2 * settleTime)
		assert.Equal(t, sessionCount, h.GetStatistics().Sessions, "flush interval %s", flushInterval)
	}
}

func TestElectionIsRestatedOnceIfTheRelayAnnouncesItSecond(t *testing.T) {
	h := newRelayHarness(t, highFanIn)
	sessionCount := h.GetStatistics().Sessions
	h.currentLeader.Term++
	h.sendPong(h.guards[2], 0)
	h.runFor(time.Millisecond)
	h.sendPong(h.guards[1], 0)
	h.inbox[0], h.inbox[len(h.inbox)-1] = h.inbox[len(h.inbox)-1], h.inbox[0]
	h.runFor(time.Second)
	assert.Equal(t, sessionCount+uint64(len(h.shards)), h.GetStatistics().Sessions)
}

func TestNewLeaderThatKnowsFewGatewaysKeepsTheFlushInterval(t *testing.T) {
	h := newRelayHarness(t, highFanIn)
	h.currentLeader.Term, h.flushInterval = h.currentLeader.Term+1, time.Millisecond
	h.sendPong(h.guards[1], 0)
	h.runFor(protocol.SessionTimeout / 2)
	assert.Equal(t, highFanIn, h.shards[0].session.getFlushInterval())
	h.runFor(protocol.SessionTimeout)
	assert.Equal(t, time.Millisecond, h.shards[0].session.getFlushInterval())
}

func TestSilentLeaderWithManyGatewaysIsFirstTestedThroughTwoRelays(t *testing.T) {
	h := newRelayHarness(t, highFanIn)
	h.addGuards(20)
	h.runFor(time.Second)
	clear(h.echoCounts)
	h.silentShards[0] = true
	h.submit(newRequest(assuredTenant))
	h.runFor(retryMultiple * highFanIn)
	assert.Len(t, h.echoCounts, 2)
	assert.NotContains(t, h.echoCounts, h.guards[2])
}

func TestOnlyFewOfManyGuardsAnnounceElections(t *testing.T) {
	h := newRelayHarness(t, highFanIn)
	h.addGuards(20)
	h.runFor(2 * settleTime)
	announcers := slices.DeleteFunc(slices.Clone(h.guards), func(guard *Guard) bool {
		return h.lastPings[guard].MutesAnnouncements
	})
	assert.Contains(t, announcers, h.getLastBatch().guard)
	assert.Contains(t, announcers, h.Guards.follower.source)
	assert.LessOrEqual(t, len(announcers), announcerCount+1)
}

func TestBestEffortBacklogWaitsForTheNewLeadersReply(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	h.paused[h.guards[0]], h.silentShards[0] = true, true
	sent := h.submit(newRequest(bestEffortTenant))
	h.runFor(minAcknowledgementTimeout)
	unsent, inFloor := h.submit(newUnkeyedRequest(bestEffortTenant)), h.submit(newRequest(assuredTenant))
	h.takeItems()
	h.currentLeader, h.silentShards[0] = protocol.Leader{Term: 2, Member: 2}, false
	h.sendPong(h.guards[1], 0)
	h.runFor(time.Millisecond)
	require.Equal(t, []uint64{inFloor.Attempt.Handle}, h.takeAttemptHandles())

	h.inbox = nil
	h.headers[0].Sequence = 0
	h.sendReply(0)
	h.runFor(5 * time.Millisecond)
	later, laterInFloor := h.submit(newUnkeyedRequest(lightTenant)), h.submit(newRequest(assuredTenant))
	expected := []uint64{sent.Attempt.Handle, unsent.Attempt.Handle, later.Attempt.Handle, laterInFloor.Attempt.Handle}
	require.Equal(t, expected, h.takeAttemptHandles())
	require.Empty(t, h.finished)
}

func (h *harness) takeAttemptHandles() (handles []uint64) {
	for _, attempt := range h.takeItems().Attempts {
		handles = append(handles, attempt.Handle)
	}
	return handles
}

func TestBestEffortHoldsAreRestatedAfterTheFirstReply(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	bestEffort, assured := h.submit(newRequest(bestEffortTenant)), h.submit(newRequest(assuredTenant))
	h.update(bestEffort, protocol.Update{State: protocol.StateQueued, Class: protocol.BestEffort})
	h.update(
		assured,
		protocol.Update{
			State:      protocol.StateAssigned,
			Class:      protocol.Assured,
			Worker:     1,
			Assignment: protocol.Assignment{ID: 9},
		},
	)
	h.takeItems()
	h.currentLeader = protocol.Leader{Term: 2, Member: 2}
	h.sendPong(h.guards[1], 0)
	h.runFor(2 * time.Millisecond)
	require.Len(t, h.batches, 2)
	assert.Equal(
		t,
		[]protocol.Watch{{Handle: assured.Attempt.Handle, Ticket: 50, Assignment: 9, Key: assured.getKey()}},
		h.batches[0].Watches,
	)
	assert.Equal(
		t,
		[]protocol.Watch{{Handle: bestEffort.Attempt.Handle, Ticket: 50, Key: bestEffort.getKey()}},
		h.batches[1].Watches,
	)
	assert.Equal(t, []bool{false, true}, []bool{h.batches[0].Synchronized, h.batches[1].Synchronized})
}

func TestLeaderWithTooLittleCapacityDecidesOnlyAttemptsThatStillWait(t *testing.T) {
	const capacity, offered, congestedBacklog = 4, 8, 400 // the first two in each millisecond
	h := newHarness(t, 1, RouteDirect)
	h.unacknowledging[h.guards[0]], h.batches = true, nil
	var backlog, longestBacklog, credit, decidedCount, expiredCount int
	var queue []sentBatch
	runLeader := func(attemptCount int) {
		for range attemptCount {
			h.Submit(h.time, newRequest(assuredTenant))
		}
		h.runFor(time.Millisecond)
		for _, batch := range h.batches {
			queue, backlog = append(queue, batch), backlog+len(batch.Attempts)
		}
		h.batches, longestBacklog = nil, max(longestBacklog, backlog)
		for credit = min(credit+capacity, backlog); len(queue) > 0 && len(queue[0].Attempts) <= credit; queue = queue[1:] {
			var updates []protocol.Update
			for _, attempt := range queue[0].Attempts {
				updates = append(updates, protocol.Update{Handle: attempt.Handle, State: protocol.StateRefused})
				decidedCount = decidedCount + 1
				if h.FindRequest(attempt.Handle) == nil {
					expiredCount++
				}
			}
			credit, backlog = credit-len(updates), backlog-len(updates)
			h.headers[0].Received = queue[0].Sequence + 1
			h.sendReply(0, updates...)
		}
	}
	for range 5000 {
		runLeader(offered)
	}
	assert.Less(t, longestBacklog, 3*congestedBacklog)
	assert.Greater(t, decidedCount, 5000*capacity*95/100)
	assert.Zero(t, expiredCount)

	for range 2000 {
		runLeader(capacity / 2)
	}
	assert.Less(t, h.GetStatistics().OpenRequests, 32, "the backlog must drain when the load falls")
}

func TestGatewayMovesToItsBestRelaySoonAfterThatStarts(t *testing.T) {
	h := newRelayHarness(t, highFanIn)
	h.addGuards(20)
	h.runFor(2 * settleTime)
	for _, guard := range h.guards {
		require.LessOrEqual(
			t,
			h.Guards.routes.getRank(h.shards[0], guard),
			h.Guards.routes.getRank(h.shards[0], h.getLastBatch().guard),
		)
	}
}
