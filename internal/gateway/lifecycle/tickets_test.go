package lifecycle

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

var completedOnWorker1 = protocol.Update{
	State:   protocol.StateClosed,
	Worker:  1,
	Outcome: protocol.Outcome{Billed: true},
}

func TestResponseWaitsForCommittedOutcome(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	link := h.startRunning(request)
	require.Equal(t, protocol.Incarnation(101), h.getLastDispatch().Worker)
	h.sendResult(link, protocol.Result{Body: []byte("answer")})
	require.Equal(t, []protocol.ReportKind{protocol.ReportFinished}, h.takeReportKinds())
	require.Empty(t, h.finished)
	h.update(request, completedOnWorker1)
	require.Equal(t, []*Request{request}, h.finished)
	require.Equal(t, "answer", string(request.Delivery.Response))
	require.Len(t, h.dispatches, 1)
}

func TestTimedOutAttemptIsReleasedAndNeverDispatched(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	request := h.submit(newRequest(assuredTenant))
	require.Equal(t, request.Attempt.Handle, h.getLastBatch().DecidedBelow)
	h.runFor(1200 * time.Millisecond)
	require.Equal(t, EndUnavailable, request.EndReason)
	require.Greater(t, h.getLastBatch().DecidedBelow, request.Attempt.Handle)
	h.assign(request, 1, 1)
	items := h.takeItems()
	require.Equal(t, []protocol.Release{{Handle: request.Attempt.Handle, Ticket: 50}}, items.Releases)
	require.Equal(
		t,
		[]protocol.Shed{
			{
				Window:         request.Attempt.Arrival.Window(),
				Tenant:         assuredTenant,
				Model:          1,
				Cause:          protocol.CodeGuardUnavailable,
				Count:          1,
				MayBeDuplicate: true,
			},
		},
		items.Counts[0].Shed,
	)
	require.Empty(t, h.dialed)
}

func TestUndeliveredIsReportedOnlyForAnUnwrittenDispatch(t *testing.T) {
	undelivered := []protocol.ReportKind{protocol.ReportUndelivered}
	unreachable := []protocol.ReportKind{protocol.ReportUnreachable}
	t.Run("dial fails", func(t *testing.T) {
		h := newHarness(t, 1, RouteAuto)
		h.assign(h.submit(newRequest(assuredTenant)), 1, 1)
		h.Workers.HandleWorkerDisconnect(h.time, h.dialed[0])
		h.runFor(time.Second)
		require.Equal(t, undelivered, h.takeReportKinds())
		require.Len(t, h.dialed, 1)
	})
	t.Run("dial completes after the report", func(t *testing.T) {
		h := newHarness(t, 1, RouteAuto)
		request := h.submit(newRequest(assuredTenant))
		h.assign(request, 1, 1)
		h.runFor(600 * time.Millisecond)
		require.Equal(t, undelivered, h.takeReportKinds())
		h.connectWorker()
		h.assign(request, 1, 1) // the answer to a Watch
		require.Empty(t, h.dispatches)
	})
	t.Run("first dispatch reaches another incarnation", func(t *testing.T) {
		h := newHarness(t, 1, RouteAuto)
		h.sendResult(h.startRunning(newRequest(assuredTenant)), protocol.Result{State: protocol.JobWrongWorker})
		require.Equal(t, undelivered, h.takeReportKinds())
	})
	t.Run("repeated dispatch reaches another incarnation", func(t *testing.T) {
		h := newHarness(t, 1, RouteAuto)
		h.Workers.HandleWorkerDisconnect(h.time, h.startRunning(newRequest(assuredTenant)))
		h.runFor(100 * time.Millisecond)
		h.Workers.HandleWorkerDisconnect(h.time, h.dialed[1])
		h.runFor(100 * time.Millisecond)
		h.sendResult(h.connectWorker(), protocol.Result{State: protocol.JobWrongWorker})
		require.Equal(t, unreachable, h.takeReportKinds())
	})
	t.Run("worker is silent", func(t *testing.T) {
		h := newHarness(t, 1, RouteAuto)
		link := h.startRunning(newRequest(assuredTenant))
		h.runFor(minLinkTimeout + linkTickInterval)
		require.Equal(t, 1, h.workerPings)
		h.Workers.HandleWorkerPong(h.time, link)
		h.runFor(550 * time.Millisecond)
		require.Empty(t, h.takeReportKinds())
		h.runFor(3 * time.Second)
		require.Equal(t, unreachable, h.takeReportKinds())
		require.Equal(t, "closed", link.Attachment)
	})
}

func TestReassignmentEvictsTheIdleLink(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	first := h.startRunning(request)
	h.sendResult(first, protocol.Result{State: protocol.JobRejected})
	require.Equal(t, []protocol.ReportKind{protocol.ReportRejected}, h.takeReportKinds())
	h.assign(request, 2, 2)
	require.Equal(t, "closed", first.Attachment)
	require.Equal(t, "worker-b", h.connectWorker().Address)
	require.Equal(t, protocol.AssignmentID(2), h.getLastDispatch().Assignment.ID)
}

func TestDispatchWaitsForCatalogWithNewWorker(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.assign(h.submit(newRequest(assuredTenant)), 3, 1)
	h.runFor(300 * time.Millisecond)
	require.Empty(t, h.takeReportKinds())
	h.publish(catalog.Change{LastWorkerID: 3, Workers: []catalog.Worker{newWorker(3, "worker-c")}})
	h.runFor(2 * time.Millisecond)
	require.Equal(t, "worker-c", h.connectWorker().Address)
	require.Len(t, h.dispatches, 1)
}

func TestAbandonCancelsByRequestIDAndOutput(t *testing.T) {
	for _, test := range []struct {
		generatedID, streamed bool
		expected              protocol.StopReason
	}{{false, false, protocol.StopNone}, {true, false, protocol.StopCancelUnbilled},
		{false, true, protocol.StopCancelBilled}, {true, true, protocol.StopCancelBilled}} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.GeneratedID, request.Attempt.Stream = test.generatedID, true
		if link := h.startRunning(request); test.streamed {
			h.Workers.HandleChunk(
				h.time,
				link,
				&protocol.Chunk{Handle: h.getLastDispatch().Handle, HasContent: true, Data: []byte("abc")},
			)
		}
		h.Abandon(h.time, request)
		h.runFor(5 * time.Millisecond)
		expected := protocol.Release{Handle: request.Attempt.Handle, Ticket: 50, Reason: test.expected,
			KeepsHold: test.expected == protocol.StopNone}
		require.Equal(t, []protocol.Release{expected}, h.takeItems().Releases)
		require.Empty(t, h.finished, "the hold lasts until the leader ends it")
	}
}

func TestEvictedStreamIsNotBilledAsAbandoned(t *testing.T) {
	for _, generatedID := range []bool{false, true} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.GeneratedID, request.Attempt.Stream = generatedID, true
		link := h.startRunning(request)
		h.Workers.HandleChunk(
			h.time,
			link,
			&protocol.Chunk{Handle: h.getLastDispatch().Handle, HasContent: true, Data: []byte("abc")},
		)
		h.Evict(h.time, request)
		h.runFor(5 * time.Millisecond)
		if releases := h.takeItems().Releases; generatedID {
			require.Equal(
				t,
				[]protocol.Release{{Handle: request.Attempt.Handle, Ticket: 50, Reason: protocol.StopGatewayLost}},
				releases,
			)
		} else {
			expected := protocol.Release{Handle: request.Attempt.Handle, Ticket: 50, KeepsHold: true, HasDeliveredContent: true}
			require.Equal(t, []protocol.Release{expected}, releases, "the ticket keeps running for the retry")
		}
	}
}

func TestAbandonedAttemptIsCancelledWithoutDispatch(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	request.Attempt.GeneratedID = true
	h.Abandon(h.time, h.submit(request))
	h.assign(request, 1, 1)
	require.Equal(t, protocol.StopCancelUnbilled, h.takeItems().Releases[0].Reason)
	require.Empty(t, h.dialed)
}

func TestLookupPollsUntilWaitEnds(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	request.Kind, request.Wait = KindLookup, 100*time.Millisecond
	h.submit(request)
	for range 3 {
		require.Empty(t, h.finished)
		require.Len(t, h.takeItems().Queries, 1)
		h.assign(request, 1, 1)
		h.runFor(50 * time.Millisecond)
	}
	require.Len(t, h.finished, 1)
	require.Empty(t, h.dialed)
}

func TestHoldEndsAfterRequestTimeout(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.publish(catalog.Change{Settings: []catalog.Settings{{RequestTimeout: time.Second}}})
	request := h.submit(newRequest(assuredTenant))
	h.update(request, protocol.Update{State: protocol.StateQueued})
	h.runFor(holdGrace + 2*time.Second)
	require.Equal(t, EndUnavailable, request.EndReason)
	require.Len(t, h.takeItems().Releases, 1)
}

func TestHoldWaitsForItsOutcomeAfterADecreaseOfRequestTimeout(t *testing.T) {
	const age = 20 * time.Second
	for name, test := range map[string]struct {
		// timeouts are the successive values of request_timeout. All but the first are set at the hold's age.
		timeouts     []time.Duration
		expectedWait time.Duration
	}{
		"one decrease":           {[]time.Duration{time.Minute, 8 * time.Second}, time.Second + holdGrace},
		"two decreases":          {[]time.Duration{time.Minute, 8 * time.Second, time.Second}, time.Second + holdGrace},
		"previous timeout first": {[]time.Duration{age - 2*time.Second, 8 * time.Second}, holdGrace - 2*time.Second},
	} {
		h := newHarness(t, 1, RouteAuto)
		h.publish(catalog.Change{Settings: []catalog.Settings{{RequestTimeout: test.timeouts[0]}}})
		request := h.submit(newRequest(assuredTenant))
		h.update(request, protocol.Update{State: protocol.StateQueued})
		h.runFor(age)
		for _, timeout := range test.timeouts[1:] {
			h.publish(catalog.Change{Settings: []catalog.Settings{{RequestTimeout: timeout}}})
		}
		h.runFor(test.expectedWait - 100*time.Millisecond)
		require.Empty(t, h.finished, name)
		h.runFor(expiryInterval + 200*time.Millisecond)
		require.Equal(t, EndUnavailable, request.EndReason, name)
	}
}

func TestLargestRequestTimeoutEndsNoHold(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.publish(catalog.Change{Settings: []catalog.Settings{{RequestTimeout: math.MaxInt64}}})
	h.update(h.submit(newRequest(assuredTenant)), protocol.Update{State: protocol.StateQueued})
	h.runFor(holdGrace + 2*time.Second)
	require.Empty(t, h.finished)
}

// A tenant can fill a gateway with its own connections, and so cause the eviction.
func TestEvictedStreamWithoutAKeyIsNotFree(t *testing.T) {
	knownbug.ExpectFailure(t, "delivered output is free", func(t *testing.T) {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.GeneratedID, request.Attempt.Stream = true, true
		h.pushChunk(h.startRunning(request), 0, []byte("abc"), true)
		h.Evict(h.time, request)
		h.runFor(5 * time.Millisecond)
		require.NotEqual(t, protocol.StopGatewayLost, h.takeItems().Releases[0].Reason, "delivered output is free")
	})
}
