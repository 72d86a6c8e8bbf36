package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestBusyGatewayReadsADisconnectBeforeItAnswers(t *testing.T) {
	for _, isKeyless := range []bool{true, false} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.GeneratedID, h.hasUnreadInput = isKeyless, true
		h.sendResult(h.startRunning(request), protocol.Result{Body: []byte("answer")})
		h.update(request, unsettledOnWorker1)
		require.Empty(t, h.finished)
		h.Abandon(h.time, request)
		h.runFor(2 * protocol.SessionHeartbeatInterval)
		items := h.takeItems()
		require.Empty(t, items.Delivered)
		require.Equal(t, isKeyless, len(items.Undelivered) == 1)
	}
}

func TestWholeStreamIsNotDeliveredToAClientThatHadLeft(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	request.Attempt.GeneratedID, request.Attempt.Stream, h.hasUnreadInput = true, true, true
	request.SharesConnection = true
	link := h.startRunning(request)
	h.pushChunk(link, 0, []byte("event"), true)
	h.sendResult(link, protocol.Result{OutputBytes: 5})
	h.update(request, unsettledOnWorker1)
	request.RetractContent()
	h.Abandon(h.time, request)
	h.runFor(2 * protocol.SessionHeartbeatInterval)
	require.Equal(t, onlyTicket, h.takeItems().Undelivered)
}

func TestFirstContentWaitsForTheClientOnlyBehindAClosedWindow(t *testing.T) {
	for _, isWindowClosed := range []bool{false, true} {
		for _, class := range []protocol.Class{protocol.BestEffort, protocol.Assured} {
			h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
			request.Attempt.Stream, request.SharesConnection = true, true
			h.hasUnreadInput, h.isWindowClosed = true, isWindowClosed
			link := h.startRunning(request)
			request.Status.Class = class
			h.pushChunk(link, 0, []byte("event"), true)
			require.Equal(t, !isWindowClosed || class == protocol.Assured, request.Delivery.HasDeliveredContent)
		}
	}
}

func TestNoContentIsReportedForAClientThatHadLeft(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	request.Attempt.Stream, h.hasUnreadInput = true, true
	h.pushChunk(h.startRunning(request), 0, []byte("event"), true)
	h.runFor(2 * maxAckDelay)
	require.Empty(t, h.acks, "the gateway may fail before it retracts this")
}

func TestRunningStreamReportsItsSentBytesEachInterval(t *testing.T) {
	const event, eventInterval, unsentBytes = "event", offsetAckInterval / 4, 7
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	request.Attempt.Stream, h.unsentBytes = true, unsentBytes
	running := h.startRunning(request)
	for index := range 10 {
		h.pushChunk(running, index*len(event), []byte(event), true)
		h.runFor(eventInterval)
	}
	var offsets []int
	for _, ack := range h.acks {
		offsets = append(offsets, int(ack.DeliveredBytes))
	}
	require.Equal(t, []int{len(event), 5*len(event) - unsentBytes, 9*len(event) - unsentBytes}, offsets)
}

func TestResponseOfWhichNothingWasWrittenIsNotDelivered(t *testing.T) {
	for _, test := range []struct {
		isKeyless              bool
		result                 WriteResult
		delivered, undelivered []protocol.DecisionID
	}{
		{isKeyless: true, result: WroteNothing, undelivered: onlyTicket},
		{isKeyless: true, result: WrotePart, delivered: onlyTicket},
		{result: WroteNothing},
		{result: WrotePart, delivered: onlyTicket},
	} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.GeneratedID = test.isKeyless
		var deferred DeferredAck
		h.onFinish = func(finished *Request) { deferred, _ = finished.DeferAck() }
		h.sendResult(h.startRunning(request), protocol.Result{Body: []byte("answer")})
		h.update(request, unsettledOnWorker1)
		h.Workers.QueueDeferredAck(deferred, test.result)
		h.runFor(2 * maxAckDelay)
		items := h.takeItems()
		require.Equal(t, test.delivered, items.Delivered, "%+v", test)
		require.Equal(t, test.undelivered, items.Undelivered, "%+v", test)
		require.Equal(t, test.undelivered != nil, h.acks[0].IsFetched, "%+v", test)
	}
}

func TestFailedReadIsReportedUntilItIsLogged(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	h.update(h.submit(request), unsettledOnWorker1)
	link := h.connectWorker()
	h.silentShards[0] = true
	h.Workers.HandleChunk(h.time, link, &protocol.Chunk{Handle: h.reads[0].Handle, Kind: protocol.ChunkExpired})
	h.runFor(2 * protocol.MaxAttemptAge)
	require.True(t, request.Delivery.IsOutputUnavailable)
	h.takeItems()
	h.silentShards[0] = false
	h.runFor(2 * protocol.MaxAttemptAge)
	require.Equal(t, []protocol.Watch{newVerification(request, protocol.ReadUnavailable)}, h.takeItems().Watches)
	require.False(t, h.shards[0].settlements.hasUncommitted())
}

func TestHoldOutlivesAPauseBeyondTheRequestTimeout(t *testing.T) {
	h, request := startKeyless(t)
	h.time += h.state.Settings.RequestTimeout + 2*holdGrace
	h.runFor(time.Second)
	require.Empty(t, h.finished)
	h.update(request, unsettledOnWorker1)
	require.True(t, request.Delivery.HasOutput)
}

func TestHoldOutlivesAShortPauseThatFollowsOneBeyondTheRequestTimeout(t *testing.T) {
	h, request := startKeyless(t)
	h.pause(h.state.Settings.RequestTimeout + 2*holdGrace)
	h.pause(300 * time.Millisecond)
	h.runFor(time.Second)
	require.Empty(t, h.finished)
	h.update(request, unsettledOnWorker1)
	require.True(t, request.Delivery.HasOutput)
}

func TestDeliveredContentIsStatedAfterAnOutageBeyondTheRequestTimeout(t *testing.T) {
	t.Run("client leaves", func(t *testing.T) { testDeliveryInALongOutage(t, true) })
	t.Run("client gets all tokens", func(t *testing.T) { testDeliveryInALongOutage(t, false) })
}

func testDeliveryInALongOutage(t *testing.T, hasLeft bool) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	settings := h.state.Settings
	settings.RequestTimeout = time.Second
	h.publish(catalog.Change{Settings: []catalog.Settings{settings}})
	request.Attempt.GeneratedID, request.Attempt.Stream = true, true
	link := h.startRunning(request)
	h.pushChunk(link, 0, []byte("event"), true)
	if h.silentShards[0] = true; hasLeft {
		h.Abandon(h.time, request)
	} else {
		h.sendResult(link, protocol.Result{OutputBytes: 5})
	}
	h.runFor(2 * holdGrace)
	h.silentShards[0] = false
	for h.shards[0].settlements.getUnbrokenLeaseTime() == 0 {
		h.runFor(100 * time.Millisecond)
	}
	h.update(request, unsettledOnWorker1)
	h.runFor(2 * protocol.SessionHeartbeatInterval)
	require.Equal(t, onlyTicket, h.takeItems().Delivered)
}

func TestDeferredJobStartsOnlyIfItsClientGotTheTicket(t *testing.T) {
	for _, isWritten := range []bool{true, false} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.GeneratedID, request.Async = true, true
		request.DeferDispatch()
		h.assign(h.submit(request), 1, 1)
		require.Empty(t, h.dialed)
		if isWritten {
			h.ResumeDispatch(h.time, request)
			h.connectWorker()
			require.Len(t, h.dispatches, 1)
		} else {
			h.Abandon(h.time, request)
			h.runFor(busyTickInterval)
			require.Equal(t, protocol.StopCancelUnbilled, h.takeItems().Releases[0].Reason)
		}
	}
}

func TestOnlyAFirstDecisionOnANewRequestStatesTheRemainingFloor(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	first, conflicting := h.submit(newRequest(assuredTenant)), h.submit(newRequest(assuredTenant))
	resent := h.submit(newRequest(assuredTenant))
	h.update(first, protocol.Update{State: protocol.StateQueued})
	h.update(conflicting,
		protocol.Update{State: protocol.StateRefused, Outcome: protocol.Outcome{Cause: protocol.CodeRequestIDConflict}})
	h.takeItems()
	h.HandleReply(h.time, &protocol.ShardReply{SessionHeader: h.headers[0].SessionHeader, Reset: true})
	h.runFor(200 * time.Millisecond)
	require.True(t, h.takeItems().Attempts[0].Resent)
	h.update(resent, protocol.Update{State: protocol.StateQueued})
	require.Equal(t, []bool{true, false, false},
		[]bool{first.HasFloorRemaining, conflicting.HasFloorRemaining, resent.HasFloorRemaining})
}

func TestRedirectedAttemptStatesTheRemainingFloor(t *testing.T) {
	h := newHarness(t, 2, RouteAuto)
	request := h.submit(newRequest(assuredTenant))
	h.update(request, protocol.Update{State: protocol.StateNotFound, IsRedirected: true, NextShard: 1})
	h.sendReply(1, protocol.Update{Handle: request.Attempt.Handle, State: protocol.StateQueued, Decision: 50})
	h.runFor(5 * time.Millisecond)
	require.True(t, request.HasFloorRemaining)
}
