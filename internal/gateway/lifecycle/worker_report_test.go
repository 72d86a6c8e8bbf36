package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func startWithSlowLeader(t *testing.T, request *Request) (*harness, *Link) {
	h := newHarness(t, 1, RouteDirect)
	h.shards[0].batches.roundTrip = 2 * minWorkerReportRoundTrip
	return h, h.startRunning(request)
}

func TestOnlyAnAssuredUnaryRequestOnASlowPathAsksForTheWorkersReport(t *testing.T) {
	stream := newRequest(assuredTenant)
	stream.Attempt.Stream = true
	for request, expected := range map[*Request]bool{
		newRequest(assuredTenant): true, newRequest(bestEffortTenant): false, stream: false,
	} {
		h, _ := startWithSlowLeader(t, request)
		require.Equal(t, expected, h.getLastDispatch().ReportsOutcome)
	}
	h := newHarness(t, 1, RouteDirect)
	h.startRunning(newRequest(assuredTenant))
	require.False(t, h.getLastDispatch().ReportsOutcome)
}

func TestOutcomeThatPrecedesTheResultWaitsForItWithoutARead(t *testing.T) {
	request := newRequest(assuredTenant)
	h, link := startWithSlowLeader(t, request)
	h.update(request, protocol.Update{State: protocol.StateClosed, Worker: 1})
	h.runFor(30 * time.Millisecond)
	require.Empty(t, h.finished)
	h.sendResult(link, protocol.Result{Body: []byte("response")})
	require.Equal(t, []*Request{request}, h.finished)
	require.Equal(t, "response", string(request.Delivery.Response))
	require.Empty(t, h.reads)
	require.Zero(t, h.detaches)
	require.Empty(t, h.takeReportKinds())
}

func TestResultThatIsLostAfterTheOutcomeIsFetched(t *testing.T) {
	request := newRequest(assuredTenant)
	h, link := startWithSlowLeader(t, request)
	h.update(request, protocol.Update{State: protocol.StateClosed, Worker: 1})
	h.Workers.HandleWorkerDisconnect(h.time, link)
	h.runFor(2 * redialDelay)
	link = h.connectWorker()
	require.Len(t, h.dispatches, 1)
	h.Workers.HandleChunk(
		h.time,
		link,
		&protocol.Chunk{Handle: h.reads[0].Handle, Kind: protocol.ChunkRead, Data: []byte("response")},
	)
	require.Equal(t, []*Request{request}, h.finished)
	require.Equal(t, "response", string(request.Delivery.Response))
}

func TestOnlyASlowGatewayAsksForReportsThroughARelay(t *testing.T) {
	for weight, expected := range map[int]bool{0: false, protocol.MaxWeight - 1: true, protocol.MaxWeight: false} {
		request := newRequest(assuredTenant)
		h, _ := startWithSlowLeader(t, request)
		h.shards[0].session.weight = weight
		h.shards[0].session.isRelayed = true
		h.Workers.writeCall(request)
		require.Equal(t, expected, h.getLastDispatch().ReportsOutcome, "weight %d", weight)
		require.Equal(t, expected, h.getLastDispatch().IsGatewaySlow, "weight %d", weight)
	}
}
