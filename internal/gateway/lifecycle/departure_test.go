package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestResponseThatWasCutIsNotReleased(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	request.Attempt.GeneratedID = true
	h.startFetch(request)
	link := h.connectWorker()
	h.answerRead(link, newOutput(3*blockBytes))
	h.Abandon(h.time, request)
	h.Workers.HandleAckRequest(h.time, link, &protocol.AckRequest{})
	require.True(t, h.acks[len(h.acks)-1].HasRead)
	require.False(t, h.acks[len(h.acks)-1].IsFetched)
}

func TestDepartureAndLostContentAreRestatedOnANewLink(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	request.Attempt.Stream = true
	link := h.startRunning(request)
	h.pushChunk(link, 0, []byte("event"), true)
	request.RetractContent()
	h.Abandon(h.time, request)
	require.Equal(t, 1, h.detaches)

	h.Workers.HandleWorkerDisconnect(h.time, link)
	h.acks = nil
	h.runFor(100 * time.Millisecond)
	h.connectWorker()
	require.Equal(t, []protocol.Ack{newContentAck(request, false)}, h.acks)
	require.Equal(t, 2, h.detaches)
}

// The leader may have made each of the attempts a holder, and would end the holds that a synchronized session lacks.
func TestSessionIsNotSynchronizedWhileAResentAttemptWaitsForCredit(t *testing.T) {
	const attemptCount = 4 * testCredit
	h := newHarness(t, 1, RouteAuto)
	for range attemptCount {
		h.Submit(h.time, newRequest(bestEffortTenant))
	}
	h.runFor(200 * time.Millisecond)
	require.Len(t, h.takeItems().Attempts, attemptCount)
	h.shards[0].session.open(h.shards[0].route.guard)
	h.runFor(time.Millisecond)
	h.silentShards[0] = true
	for range 3 { // A batch follows the one that uses up the credit.
		h.shards[0].session.scheduleBatch()
		h.runFor(2 * time.Millisecond)
	}
	h.silentShards[0] = false
	h.shards[0].session.scheduleBatch()
	h.runFor(200 * time.Millisecond)
	resentCount := 0
	for _, batch := range h.batches {
		resentCount += len(batch.Attempts)
		require.Equal(t, resentCount == attemptCount, batch.Synchronized, "%d attempts are resent", resentCount)
	}
	require.Equal(t, attemptCount, resentCount)
}

func TestPingOfAWorkerIsAnswered(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	link := h.startRunning(newRequest(assuredTenant))
	var frames []protocol.Frame
	h.handleWorkerFrame = func(frame protocol.Frame, _ codec.Codable) { frames = append(frames, frame) }
	require.NoError(t, h.Workers.HandleWorkerFrame(h.time, link, protocol.FramePing, nil))
	require.Equal(t, []protocol.Frame{protocol.FramePong}, frames)
}

func TestDepartureTellsTheWorkerItsStopReason(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	request.Attempt.GeneratedID = true
	h.startRunning(request)
	var reasons []protocol.StopReason
	h.handleWorkerFrame = func(_ protocol.Frame, message codec.Codable) {
		if detach, isDetach := message.(*protocol.Detach); isDetach {
			reasons = append(reasons, detach.Reason)
		}
	}
	h.Abandon(h.time, request)
	require.Equal(t, []protocol.StopReason{protocol.StopCancelUnbilled}, reasons)
}
