package lifecycle

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const blockBytes = protocol.OutputBlockBytes

func newOutput(byteCount int) []byte {
	output := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(output)
	return output
}

// answerRead answers the oldest Read with its range of output.
func (h *harness) answerRead(link *Link, output []byte) protocol.Read {
	read := h.reads[0]
	h.reads = h.reads[1:]
	end := min(read.Offset-read.Offset%blockBytes+blockBytes, uint64(len(output)))
	h.Workers.HandleChunk(h.time, link, &protocol.Chunk{Handle: read.Handle, Kind: protocol.ChunkRead, Offset: read.Offset,
		RemainingBytes: uint64(len(output)) - end, Data: output[read.Offset:end]})
	return read
}

func (h *harness) pushChunk(link *Link, offset int, data []byte, hasContent bool) {
	h.Workers.HandleChunk(h.time, link,
		&protocol.Chunk{Handle: h.getLastDispatch().Handle, Offset: uint64(offset), Data: data, HasContent: hasContent})
}

func (h *harness) startFetch(request *Request) *Request {
	h.update(h.submit(request), completedOnWorker1)
	return request
}

// TestTransferSurvivesStallsAndBrokenLinks mixes pushes, a client that stalls, and links that break.
func TestTransferSurvivesStallsAndBrokenLinks(t *testing.T) {
	output := newOutput(20*blockBytes + 7)
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.Stream = seed%2 == 0
		link, generatedCount := h.startRunning(request), len(output)
		if request.Attempt.Stream {
			generatedCount = 0
		}
		for step := 0; len(h.finished) == 0; step++ {
			require.Less(t, step, 5000, "seed %d", seed)
			switch action := random.IntN(100); {
			case !link.connected:
				h.runFor(100 * time.Millisecond)
				link = h.connectWorker()
			case action < 2:
				h.Workers.HandleWorkerDisconnect(h.time, link)
				h.reads = nil
			case action < 12:
				h.isClientFull = action < 5
				h.runFor(busyTickInterval)
			case action < 40 && generatedCount < len(output):
				end := min(generatedCount+random.IntN(blockBytes/2), len(output))
				h.pushChunk(link, generatedCount, output[generatedCount:end], true)
				generatedCount = end
			case action < 45 && generatedCount == len(output) && request.phase == phaseHolding:
				h.update(request, completedOnWorker1)
			case len(h.reads) > 0:
				h.answerRead(link, output[:generatedCount])
			}
		}
		require.True(t, request.Delivery.HasOutput, "seed %d", seed)
		require.Equal(t, output, h.stream, "seed %d", seed)
		h.runFor(linkTickInterval + idleTickInterval)
		expected := protocol.Ack{Ticket: 50, Tenant: assuredTenant, IsFetched: true, HasRead: true,
			Recipient: request.getRecipient()}
		require.Equal(t, expected, h.acks[len(h.acks)-1], "seed %d", seed)
	}
}

func TestStalledClientIsSentNothingAndKeepsItsFetch(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.isClientFull = true
	h.startFetch(newRequest(assuredTenant))
	link := h.connectWorker()
	for range 30 {
		h.runFor(maxLinkPingTimeout)
		h.Workers.HandleWorkerPong(h.time, link)
	}
	require.Empty(t, h.reads)
	require.Empty(t, h.finished)
	h.isClientFull = false
	h.runFor(busyTickInterval)
	require.Len(t, h.reads, 1)
}

func TestDispatchAndReadHaveTheWindowOfTheTicket(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	h.update(h.submit(request),
		protocol.Update{State: protocol.StateAssigned, Worker: 1, Assignment: protocol.Assignment{ID: 1}, Window: 100})
	h.sendResult(h.connectWorker(), protocol.Result{OutputBytes: blockBytes})
	h.update(request, completedOnWorker1)
	require.Equal(t, protocol.Window(100), h.getLastDispatch().Window)
	require.Equal(t, protocol.Window(100), h.reads[0].Window)
}

func TestTenantsTakeTurnsOnALink(t *testing.T) {
	h, output := newHarness(t, 1, RouteAuto), newOutput(100*blockBytes)
	for range 50 {
		h.startFetch(newRequest(bestEffortTenant))
	}
	link := h.connectWorker()
	require.Len(t, h.reads, minReadLimit)
	small := h.startFetch(newRequest(assuredTenant))
	for range minReadLimit + 1 {
		require.Equal(t, bestEffortTenant, h.answerRead(link, output).Tenant)
	}
	h.answerRead(link, []byte("small"))
	require.Equal(t, "small", string(small.Delivery.Response))
}

func TestReadLimitFollowsTheLinksDelay(t *testing.T) {
	// A link answers one Read every blockTime, each at least roundTrip after it was sent.
	measureLimit := func(roundTrip, blockTime time.Duration) int {
		var queue readQueue
		var now time.Duration
		for range 1000 {
			queue.push(1, 1)
		}
		for range 500 {
			for queue.pop() != 0 {
				queue.recordRead(now)
			}
			now = max(now+blockTime, queue.window.pending[0].sentAt+roundTrip+blockTime)
			queue.recordAnswer(now)
		}
		return minReadLimit + queue.window.extraBytes/protocol.OutputBlockBytes
	}
	require.Equal(t, maxReadLimit, measureLimit(60*time.Millisecond, 50*time.Microsecond), "10 Gbit/s, far away")
	require.LessOrEqual(t, measureLimit(time.Millisecond, 5*time.Millisecond), 6, "100 Mbit/s")
	require.Equal(t, minReadLimit, measureLimit(time.Millisecond, 50*time.Millisecond), "10 Mbit/s")
}

func TestSmallResultIsAcknowledgedByTheNextDispatch(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	h.sendResult(h.startRunning(request), protocol.Result{Body: []byte("answer")})
	h.update(request, completedOnWorker1)
	h.runFor(maxAckDelay - 100*time.Millisecond)
	h.assign(h.submit(newRequest(assuredTenant)), 1, 2)
	require.Equal(t, []protocol.Ack{{Ticket: 50, Tenant: assuredTenant, IsFetched: true}}, h.getLastDispatch().Acks)
	require.Zero(t, h.ackMessageCount)
	require.Empty(t, h.reads)
}

func TestWaitingAcksAreSentWhenTheLastGuardDisconnects(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	h.sendResult(h.startRunning(request), protocol.Result{Body: []byte("answer")})
	h.update(request, completedOnWorker1)
	for _, guard := range h.guards {
		require.Empty(t, h.acks)
		h.Guards.HandleGuardDisconnect(h.time, guard)
	}
	require.Equal(t, []protocol.Ack{{Ticket: 50, Tenant: assuredTenant, IsFetched: true}}, h.acks)
}

func TestResultThatNoClientReceivedIsNotAcknowledged(t *testing.T) {
	for _, isAsync := range []bool{false, true} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Async = isAsync
		link := h.startRunning(request)
		h.sendResult(link, protocol.Result{Body: []byte("answer")})
		if !isAsync {
			h.Abandon(h.time, request)
		}
		h.update(request, completedOnWorker1)
		h.Workers.HandleAckRequest(h.time, link, &protocol.AckRequest{})
		require.Len(t, h.finished, 1)
		require.Equal(t, []protocol.Ack{{Ticket: 50, Tenant: assuredTenant, IsCommitted: true}}, h.acks)
	}
}

func TestResultWithoutAKeyIsReleasedOnlyIfItsClientLeft(t *testing.T) {
	for isEvicted, detach := range map[bool]func(*Machine, time.Duration, *Request){
		false: (*Machine).Abandon,
		true:  (*Machine).Evict,
	} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.GeneratedID = true
		h.startFetch(request)
		link := h.connectWorker()
		detach(h.Machine, h.time, request)
		h.Workers.HandleAckRequest(h.time, link, &protocol.AckRequest{})
		expected := protocol.Ack{Ticket: 50, Tenant: assuredTenant, IsFetched: !isEvicted, HasRead: true,
			Recipient: request.getRecipient()}
		require.Equal(t, []protocol.Ack{expected}, h.acks)
	}
}

func TestOnlyContentWrittenToAClientIsAcknowledged(t *testing.T) {
	for name, test := range map[string]struct{ hasContent, hasLeft, isClientFull, expected bool }{
		"content":      {hasContent: true, expected: true},
		"a comment":    {},
		"client left":  {hasContent: true, hasLeft: true},
		"client stall": {hasContent: true, isClientFull: true},
	} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.Stream = true
		link := h.startRunning(request)
		h.isClientFull = test.isClientFull
		if test.hasLeft {
			h.Abandon(h.time, request)
		}
		h.pushChunk(link, 0, []byte("event"), test.hasContent)
		h.Workers.HandleAckRequest(h.time, link, &protocol.AckRequest{Ticket: 50})
		require.Equal(t, 1, h.ackMessageCount, name)
		require.Equal(t, test.expected, len(h.acks) == 1 && h.acks[0].HasDeliveredContent, name)
	}
}

func TestOutputIsExpiredOnlyWithProof(t *testing.T) {
	answer := func(kind protocol.ChunkKind) func(*harness) {
		return func(h *harness) {
			link := h.connectWorker()
			h.Workers.HandleChunk(h.time, link, &protocol.Chunk{Handle: h.reads[0].Handle, Kind: kind})
		}
	}
	refuse := func(liveness catalog.Liveness, health protocol.WorkerHealth) func(*harness) {
		return func(h *harness) {
			worker := newWorker(1, "worker-a")
			worker.Liveness, worker.Health = liveness, health
			worker.MissedSince = h.state.Elapsed
			h.publish(catalog.Change{Workers: []catalog.Worker{worker}})
			h.runFor(2 * redialDelay)
			link := h.dialed[len(h.dialed)-1]
			h.Workers.HandleWorkerDisconnect(h.time, link)
		}
	}
	// The connection ends, and the heartbeats end heartbeatDuration later.
	exit := func(isAnnounced bool, heartbeatDuration time.Duration) func(*harness) {
		return func(h *harness) {
			link := h.connectWorker()
			if isAnnounced {
				h.Workers.HandleAckRequest(h.time, link, &protocol.AckRequest{})
			}
			h.Workers.HandleWorkerDisconnect(h.time, link)
			h.publish(catalog.Change{Elapsed: heartbeatDuration})
			refuse(catalog.Lost, protocol.WorkerHealthy)(h)
		}
	}
	remove := func(h *harness) { h.publish(catalog.Change{RemovedWorkers: []protocol.WorkerID{1}}) }
	for name, test := range map[string]struct {
		fail          func(*harness)
		isUnavailable bool
	}{
		"the worker has none":                {answer(protocol.ChunkExpired), false},
		"a crash, or a firewall's resets":    {exit(false, 0), true},
		"the retention has ended":            {remove, false},
		"only gateways know of the shutdown": {exit(true, 0), true},
		"the worker outlived its connection": {exit(false, 2*time.Second), true},
		"the gateway was not connected":      {refuse(catalog.Lost, protocol.WorkerHealthy), true},
		"the worker restarts":                {refuse(catalog.Lost, protocol.WorkerStopping), true},
		"a proxy refuses":                    {refuse(catalog.Live, protocol.WorkerHealthy), true},
		"another process":                    {answer(protocol.ChunkWrongWorker), true},
		"the link is cut off":                {func(*harness) {}, true},
	} {
		h := newHarness(t, 1, RouteAuto)
		request := h.startFetch(newRequest(assuredTenant))
		test.fail(h)
		h.runFor(repeatableFetchTimeout + time.Second)
		require.Len(t, h.finished, 1, name)
		require.False(t, request.Delivery.HasOutput, name)
		require.Equal(t, test.isUnavailable, request.Delivery.IsOutputUnavailable, name)
		require.Empty(t, h.takeReportKinds(), name)
	}
}

func TestOnlyASettledResultExpiresWithItsRemovedWorker(t *testing.T) {
	for name, test := range map[string]struct {
		isDrained, isUnsettled, isUnavailable bool
		absence                               time.Duration
	}{
		"drained":              {isDrained: true},
		"retired":              {absence: time.Hour},
		"restarting":           {isUnavailable: true},
		"drained, undelivered": {isDrained: true, isUnsettled: true, isUnavailable: true},
		"retired, undelivered": {absence: time.Hour, isUnsettled: true, isUnavailable: true},
	} {
		h, worker, closed := newHarness(t, 1, RouteAuto), newWorker(1, "worker-a"), completedOnWorker1
		worker.Liveness, worker.Health, worker.Drained = catalog.Lost, protocol.WorkerStopping, test.isDrained
		h.publish(catalog.Change{Workers: []catalog.Worker{worker}, Elapsed: test.absence})
		request := h.submit(newRequest(assuredTenant))
		closed.IsUnsettled = test.isUnsettled
		h.update(request, closed)
		h.Workers.HandleWorkerDisconnect(h.time, h.dialed[0])
		h.update(request, closed) // An unsettled ticket's failure is reported first.
		require.Len(t, h.finished, 1, name)
		require.Equal(t, test.isUnavailable, request.Delivery.IsOutputUnavailable, name)
	}
}

func TestFetchFollowsARestartedWorker(t *testing.T) {
	h, successor := newHarness(t, 1, RouteAuto), newWorker(3, "worker-c")
	successor.Succeed(h.state.GetWorker(1), h.state.Elapsed, 0)
	h.publish(
		catalog.Change{LastWorkerID: 3, Workers: []catalog.Worker{successor}, RemovedWorkers: []protocol.WorkerID{1}},
	)
	request := h.startFetch(newRequest(assuredTenant))
	link := h.connectWorker()
	require.Equal(t, "worker-c", link.Address)
	require.Equal(t, successor.Incarnation, h.answerRead(link, []byte("answer")).Worker)
	require.Equal(t, "answer", string(request.Delivery.Response))
}

func TestReadMarksTheWorkerThatRanTheTicket(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.startFetch(newRequest(assuredTenant))
	require.True(t, h.answerRead(h.connectWorker(), []byte("answer")).IsOriginalWorker)
}

func TestStalledClientIsRestatedOnceOnANewLink(t *testing.T) {
	h, output := newHarness(t, 1, RouteAuto), newOutput(20*blockBytes)
	h.startFetch(newRequest(assuredTenant))
	link := h.connectWorker()
	h.answerRead(link, output)
	h.isClientFull = true
	h.Workers.HandleWorkerDisconnect(h.time, link)
	h.reads = nil
	h.runFor(100 * time.Millisecond)
	link = h.connectWorker()
	require.Len(t, h.reads, 1)
	h.answerRead(link, output)
	h.runFor(busyTickInterval)
	require.Empty(t, h.reads)
}

func TestEveryAckHasTheTenantAndWindowOfItsTicket(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	h.update(h.submit(request),
		protocol.Update{State: protocol.StateAssigned, Worker: 1, Assignment: protocol.Assignment{ID: 1}, Window: 100})
	h.sendResult(h.connectWorker(), protocol.Result{State: protocol.JobFinished, Body: []byte("response")})
	var final DeferredAck
	final.describe(request)
	for index, ack := range []protocol.Ack{newContentAck(request, true), final.ack} {
		require.EqualValues(t, assuredTenant, ack.Tenant, index)
		require.Equal(t, protocol.Window(100), ack.Window, index)
	}
}
