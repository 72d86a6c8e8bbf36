package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

var (
	unsettledOnWorker1 = protocol.Update{
		State: protocol.StateClosed, Worker: 1, Outcome: protocol.Outcome{Billed: true}, IsUnsettled: true,
	}
	creditedOnWorker1 = protocol.Update{
		State: protocol.StateClosed, Worker: 1, Outcome: protocol.Outcome{Billed: true}, IsCredited: true,
	}
	onlyTicket = []protocol.DecisionID{50}
)

// startKeyless returns a request without a key whose response has arrived, and whose outcome has not.
func startKeyless(t *testing.T) (*harness, *Request) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	request.Attempt.GeneratedID = true
	h.sendResult(h.startRunning(request), protocol.Result{Body: []byte("answer")})
	return h, request
}

func TestWorkerReleasesAResultOnlyAfterItsDeliveryHasCommitted(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	h.sendResult(h.startRunning(request), protocol.Result{Body: []byte("answer")})
	h.update(request, unsettledOnWorker1)
	require.True(t, request.Delivery.HasOutput)
	h.silentShards[0] = true
	h.runFor(protocol.MaxAttemptAge + time.Second)
	require.Greater(t, len(h.takeItems().Delivered), 1, "each new session repeats it")
	require.Empty(t, h.acks)
	h.silentShards[0] = false
	h.runFor(2*protocol.MaxAttemptAge + maxAckDelay)
	require.Equal(t, onlyTicket, h.takeItems().Delivered)
	require.Equal(t, []protocol.Ack{{Ticket: 50, Tenant: assuredTenant, IsFetched: true}}, h.acks)
}

func TestSettlementOfAClientThatLeaves(t *testing.T) {
	for _, test := range []struct {
		isKeyless, hasContent  bool
		delivered, undelivered []protocol.DecisionID
	}{
		{isKeyless: true, undelivered: onlyTicket},
		{isKeyless: true, hasContent: true, delivered: onlyTicket},
		{hasContent: true, delivered: onlyTicket},
		{},
	} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.GeneratedID, request.Attempt.Stream = test.isKeyless, true
		h.pushChunk(h.startRunning(request), 0, []byte("event"), test.hasContent)
		h.Abandon(h.time, request)
		h.update(request, unsettledOnWorker1)
		h.runFor(protocol.SessionHeartbeatInterval)
		items := h.takeItems()
		require.Equal(t, test.delivered, items.Delivered, "%+v", test)
		require.Equal(t, test.undelivered, items.Undelivered, "%+v", test)
	}
}

func TestResumedGatewayAnswersAWaitingKeylessClientAtOnce(t *testing.T) {
	h, request := startKeyless(t)
	h.time += 4 * time.Second
	h.update(request, unsettledOnWorker1)
	require.Equal(t, []*Request{request}, h.finished)
	require.True(t, request.Delivery.HasOutput)
}

func TestResumedGatewayReadsADisconnectBeforeItAnswers(t *testing.T) {
	h, request := startKeyless(t)
	h.time += 4 * time.Second
	h.hasUnreadInput = true
	h.update(request, unsettledOnWorker1)
	h.runFor(5 * time.Second)
	require.Empty(t, h.finished)
	h.Abandon(h.time, request)
	h.runFor(2 * busyTickInterval)
	require.Equal(t, onlyTicket, h.takeItems().Undelivered)
}

func TestOutcomeThatWaitedPastTheLeaseIsVerified(t *testing.T) {
	for _, answer := range []protocol.Update{unsettledOnWorker1, creditedOnWorker1} {
		h, request := startKeyless(t)
		h.takeItems()
		h.time += protocol.DeliveryLease
		h.update(request, unsettledOnWorker1)
		require.Empty(t, h.finished)
		require.Len(t, h.takeItems().Watches, 1)
		h.update(request, answer)
		require.Equal(t, []*Request{request}, h.finished)
		require.Equal(t, answer.IsUnsettled, request.Delivery.HasOutput)
		require.Equal(t, answer.IsCredited, request.Delivery.Response == nil)
	}
}

func TestKeylessTransferStopsWhenItsLeaseEnds(t *testing.T) {
	output := newOutput(2*blockBytes + 1)
	for _, answer := range []protocol.Update{unsettledOnWorker1, creditedOnWorker1} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.GeneratedID = true
		link := h.startRunning(request)
		h.sendResult(link, protocol.Result{OutputBytes: uint64(len(output))})
		h.update(request, unsettledOnWorker1)
		h.answerRead(link, output)
		h.time += protocol.DeliveryLease
		for len(h.reads) > 0 {
			h.answerRead(link, output)
		}
		require.Len(t, h.stream, blockBytes)
		h.runFor(busyTickInterval)
		h.update(request, answer)
		for len(h.reads) > 0 {
			h.answerRead(link, output)
		}
		require.Equal(t, []*Request{request}, h.finished)
		require.Equal(t, answer.IsUnsettled, string(h.stream) == string(output))
	}
}

func TestAbsentResultIsUnavailableUntilTheLeaderAnswers(t *testing.T) {
	for _, isAnswered := range []bool{true, false} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		h.update(h.submit(request), unsettledOnWorker1)
		link := h.connectWorker()
		h.Workers.HandleChunk(h.time, link, &protocol.Chunk{Handle: h.reads[0].Handle, Kind: protocol.ChunkExpired})
		h.runFor(busyTickInterval)
		require.Equal(t, protocol.ReadAbsent, h.takeItems().Watches[0].ReadFailure)
		if isAnswered {
			h.update(request, creditedOnWorker1)
		}
		h.runFor(time.Second)
		require.Equal(t, []*Request{request}, h.finished)
		require.Equal(t, isAnswered, request.Status.IsCredited)
		require.Equal(t, !isAnswered, request.Delivery.IsOutputUnavailable)
	}
}

func TestPendingCreditIsVerifiedAgainOncePerAnswer(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	h.update(h.submit(request), unsettledOnWorker1)
	link := h.connectWorker()
	h.Workers.HandleChunk(h.time, link, &protocol.Chunk{Handle: h.reads[0].Handle, Kind: protocol.ChunkExpired})
	pending := unsettledOnWorker1
	pending.IsCreditPending = true
	for _, answer := range []protocol.Update{pending, pending, creditedOnWorker1} {
		h.runFor(h.config.DecisionTimeout / 2)
		require.Len(t, h.takeItems().Watches, 1)
		require.Empty(t, h.finished)
		h.update(request, answer)
	}
	require.Equal(t, []*Request{request}, h.finished)
	require.True(t, request.Status.IsCredited)
}

// sendBarrier returns the items of the batches that follow, and the barrier of the last one.
func (h *harness) sendBarrier(barrier uint64, updates ...protocol.Update) protocol.ShardRequest {
	h.headers[0].Barrier = barrier
	h.sendReply(0, updates...)
	h.runFor(2 * protocol.SessionHeartbeatInterval)
	last := h.batches[len(h.batches)-1].Barrier
	items := h.takeItems()
	items.Barrier = last
	return items
}

func TestEchoOfABarrierListsAResponseUntilItsWriteIsSettled(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	h.sendResult(h.startRunning(request), protocol.Result{Body: []byte("answer")})
	var deferred DeferredAck
	h.onFinish = func(finished *Request) { deferred, _ = finished.DeferAck() }
	closed := unsettledOnWorker1
	closed.Handle, closed.Decision = request.Attempt.Handle, 50
	require.Equal(
		t,
		protocol.ShardRequest{Barrier: 7, Delivering: onlyTicket},
		selectSettlements(h.sendBarrier(7, closed)),
	)
	h.Workers.QueueDeferredAck(deferred, WroteAll)
	require.Equal(t, protocol.ShardRequest{Barrier: 8, Delivered: onlyTicket}, selectSettlements(h.sendBarrier(8)))
}

func selectSettlements(items protocol.ShardRequest) protocol.ShardRequest {
	return protocol.ShardRequest{Barrier: items.Barrier, Delivered: items.Delivered, Delivering: items.Delivering}
}

func TestEchoOfABarrierListsAReadUntilItFails(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	h.update(h.submit(request), unsettledOnWorker1)
	link := h.connectWorker()
	require.Equal(t, protocol.ShardRequest{Barrier: 7, Delivering: onlyTicket}, selectSettlements(h.sendBarrier(7)))
	h.Workers.HandleChunk(h.time, link, &protocol.Chunk{Handle: h.reads[0].Handle, Kind: protocol.ChunkExpired})
	require.Equal(t, protocol.ShardRequest{Barrier: 8}, selectSettlements(h.sendBarrier(8)))
}

func TestKeyedTransferIsVerifiedAfterItsSessionLeaseHasExpired(t *testing.T) {
	output := newOutput(2*blockBytes + 1)
	for _, isRenewed := range []bool{false, true} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		h.update(h.submit(request), unsettledOnWorker1)
		link := h.connectWorker()
		h.answerRead(link, output)
		if h.time += protocol.BarrierTimeout; isRenewed {
			h.runFor(2 * protocol.SessionHeartbeatInterval)
		}
		for len(h.reads) > 0 {
			h.answerRead(link, output)
		}
		h.runFor(busyTickInterval)
		h.update(request, creditedOnWorker1)
		require.Equal(t, []*Request{request}, h.finished)
		require.Len(t, h.stream, blockBytes)
	}
}
