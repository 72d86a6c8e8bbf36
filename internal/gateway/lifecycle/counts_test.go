package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestCountsListAStreamWithoutATimelyFirstTokenOnce(t *testing.T) {
	const deadline = 200 * time.Millisecond
	for _, test := range []struct {
		tenant     protocol.TenantID
		delay      time.Duration
		hasContent bool
		expected   []protocol.DecisionID
	}{
		{assuredTenant, deadline / 2, true, nil},
		{assuredTenant, deadline / 2, false, []protocol.DecisionID{50}},
		{assuredTenant, deadline, true, []protocol.DecisionID{50}},
		{bestEffortTenant, deadline, false, nil},
	} {
		h := newHarness(t, 1, RouteAuto)
		contract := catalog.Contract{Tenant: assuredTenant, Model: 1, FloorRPS: 10, MaxRequestBytes: 1000, Deadline: deadline}
		h.publish(catalog.Change{PlansVersion: 2, Plans: catalog.Plans{{Contracts: []catalog.Contract{contract}}}})
		request := newRequest(test.tenant)
		request.Attempt.Stream = true
		link := h.startRunning(request)
		h.runFor(test.delay)
		h.Workers.HandleChunk(h.time, link, &protocol.Chunk{
			Handle: h.getLastDispatch().Handle, Kind: protocol.ChunkPushed, HasContent: test.hasContent, Data: []byte("event"),
		})
		h.runFor(3 * time.Second)
		var lateStreams []protocol.DecisionID
		for _, counts := range h.takeItems().Counts {
			lateStreams = append(lateStreams, counts.LateStreams...)
		}
		require.Equal(t, test.expected, lateStreams, "%+v", test)
	}
}

func TestCountsMarkAttemptsThatMayBeDuplicatesOrAreOversized(t *testing.T) {
	for _, test := range []struct{ isSent, hasKey, isOversized bool }{
		{}, {isSent: true}, {hasKey: true}, {isOversized: true},
	} {
		h := newHarness(t, 1, RouteAuto)
		h.catalogFrozen = !test.isSent
		h.runFor(2 * time.Second)
		request := newRequest(assuredTenant)
		request.Attempt.GeneratedID = !test.hasKey
		if test.isOversized {
			request.Attempt.Size.BodyBytes = 1 << 30
		}
		h.submit(request)
		h.runFor(3 * time.Second)
		require.Equal(t, EndUnavailable, request.EndReason)
		var sheds []protocol.Shed
		for _, counts := range h.takeItems().Counts {
			sheds = append(sheds, counts.Shed...)
		}
		require.Len(t, sheds, 1)
		require.Equal(t, test.isSent || test.hasKey, sheds[0].MayBeDuplicate, "%+v", test)
		require.Equal(t, !test.isOversized, sheds[0].MayBeInFloor(), "%+v", test)
	}
}

func TestUncountedRefusalsReachEveryShardOnce(t *testing.T) {
	h := newHarness(t, 2, RouteAuto)
	h.RecordUncounted(0) // before the first contact with a guard
	h.RecordUncounted(h.time)
	expected := protocol.WindowSpan{
		First: h.GetClusterTime(h.time).Add(-h.time).Window(),
		Last:  h.GetClusterTime(h.time).Window(),
	}
	h.runFor(3 * time.Second)
	var spans []protocol.WindowSpan
	for _, counts := range h.takeItems().Counts {
		if counts.Uncounted != (protocol.WindowSpan{}) {
			spans = append(spans, counts.Uncounted)
		}
	}
	require.Equal(t, []protocol.WindowSpan{expected, expected}, spans)
}

func TestDroppedCountsAreReportedAsUncounted(t *testing.T) {
	counter := shedCounter{
		unacknowledged: []protocol.Counts{{From: 5, Through: 6}, {From: 7, Through: 7}, {From: 8, Through: 8}},
	}
	counter.dropOldestCounts()
	counter.dropOldestCounts()
	expected := protocol.Counts{From: 8, Through: 8, Uncounted: protocol.WindowSpan{First: 5, Last: 7}}
	require.Equal(t, []protocol.Counts{expected}, counter.unacknowledged)
}

func TestCountsListALateResponseUnlessTheLogShowsItAsLate(t *testing.T) {
	const deadline = 200 * time.Millisecond
	for _, test := range []struct {
		delay, loggedLatency time.Duration
		expected             []protocol.LateResponses
	}{
		{deadline / 2, deadline / 2, nil},
		{2 * deadline, 2 * deadline, nil},
		{2 * deadline, deadline / 2, []protocol.LateResponses{{Tenant: assuredTenant, Model: 1, Count: 1}}},
		{2 * deadline, 0, []protocol.LateResponses{{Tenant: assuredTenant, Model: 1, Count: 1, IsUnconfirmed: true}}},
	} {
		h := newHarness(t, 1, RouteAuto)
		contract := catalog.Contract{Tenant: assuredTenant, Model: 1, FloorRPS: 10, MaxRequestBytes: 1000, Deadline: deadline}
		h.publish(catalog.Change{PlansVersion: 2, Plans: catalog.Plans{{Contracts: []catalog.Contract{contract}}}})
		h.runFor(time.Second)
		request := newRequest(assuredTenant)
		h.sendResult(h.startRunning(request), protocol.Result{Body: []byte("answer")})
		h.runFor(test.delay)
		closed := completedOnWorker1
		closed.LoggedLatency = test.loggedLatency
		h.update(request, closed)
		h.runFor(3 * time.Second)
		var actual []protocol.LateResponses
		for _, counts := range h.takeItems().Counts {
			actual = append(actual, counts.LateResponses...)
		}
		for index := range test.expected {
			test.expected[index].Window = request.Status.Window
		}
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}

func TestCountsListAResponseThatItsHandshakeMadeLate(t *testing.T) {
	const deadline = 200 * time.Millisecond
	contract := catalog.Contract{Tenant: assuredTenant, Model: 1, FloorRPS: 10, MaxRequestBytes: 1000, Deadline: deadline}
	for handshakeWait, expectedCount := range map[time.Duration]int{deadline / 4: 0, deadline: 1} {
		h := newHarness(t, 1, RouteAuto)
		h.publish(catalog.Change{PlansVersion: 2, Plans: catalog.Plans{{Contracts: []catalog.Contract{contract}}}})
		h.runFor(time.Second)
		request := newRequest(assuredTenant)
		request.HandshakeWait = handshakeWait
		h.sendResult(h.startRunning(request), protocol.Result{Body: []byte("answer")})
		h.runFor(deadline / 4)
		closed := completedOnWorker1
		closed.LoggedLatency = deadline / 4
		h.update(request, closed)
		h.runFor(3 * time.Second)
		var actual []protocol.LateResponses
		for _, counts := range h.takeItems().Counts {
			actual = append(actual, counts.LateResponses...)
		}
		require.Len(t, actual, expectedCount, "a handshake's wait of %v", handshakeWait)
	}
}

func TestCountsListARequestWhoseClientLeftAfterTheDeadline(t *testing.T) {
	const deadline = 200 * time.Millisecond
	contract := catalog.Contract{Tenant: assuredTenant, Model: 1, FloorRPS: 10, MaxRequestBytes: 1000, Deadline: deadline}
	for delay, expectedCount := range map[time.Duration]int{deadline / 2: 0, 2 * deadline: 1} {
		for _, isStream := range []bool{false, true} {
			h := newHarness(t, 1, RouteAuto)
			h.publish(catalog.Change{PlansVersion: 2, Plans: catalog.Plans{{Contracts: []catalog.Contract{contract}}}})
			h.runFor(time.Second)
			request := newRequest(assuredTenant)
			request.Attempt.Stream = isStream
			h.startRunning(request)
			h.runFor(delay)
			h.Abandon(h.time, request)
			h.runFor(deadline)
			closed := completedOnWorker1
			closed.LoggedLatency = deadline / 4
			h.update(request, closed)
			h.runFor(3 * time.Second)
			var actual []protocol.LateResponses
			for _, counts := range h.takeItems().Counts {
				actual = append(actual, counts.LateResponses...)
			}
			require.Len(t, actual, expectedCount, "delay=%s, isStream=%t", delay, isStream)
		}
	}
}

func TestUncountedRefusalsReachAShardThatAStaleCatalogLacked(t *testing.T) {
	for _, isStale := range []bool{true, false} {
		h := newHarness(t, 1, RouteAuto)
		window := h.GetClusterTime(h.time).Window()
		h.RecordUncounted(h.time)
		h.counts.distributeUncounted()
		expected := []protocol.WindowSpan{{First: window, Last: window}, {First: window, Last: window}}
		if !isStale {
			h.runFor(3 * time.Second)
			expected = expected[:1]
		}
		h.publish(catalog.Change{Shards: []catalog.Shard{{ID: 1}}})
		h.runFor(3 * time.Second)
		var spans []protocol.WindowSpan
		for _, counts := range h.takeItems().Counts {
			if counts.Uncounted != (protocol.WindowSpan{}) {
				spans = append(spans, counts.Uncounted)
			}
		}
		require.Equal(t, expected, spans)
	}
}

func TestFinalCountsMarkARefusalOfAStoppingGateway(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.RefuseRequests(h.time)
	h.runFor(100 * time.Millisecond)
	refused := h.submit(newRequest(assuredTenant))
	require.Equal(t, EndUnavailable, refused.EndReason)
	h.Stop(h.time)
	h.runFor(50 * time.Millisecond)
	counts, window := h.takeItems().Counts, refused.Attempt.Arrival.Window()
	require.True(t, counts[len(counts)-1].Final)
	require.Equal(t, protocol.WindowSpan{First: window, Last: window}, counts[len(counts)-1].Uncounted)
}
