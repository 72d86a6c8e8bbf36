package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestDrainTimeoutFailsNoKeylessRequestWhoseCompletionIsReported(t *testing.T) {
	response, completion := []byte("response"), protocol.Outcome{Billed: true}
	for refusalIndex := range 3 {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.GeneratedID = true
		link := h.startRunning(request)
		for index, runStep := range []func(){
			func() { h.sendResult(link, protocol.Result{OutputBytes: uint64(len(response)), Outcome: completion}) },
			func() {
				require.Contains(t, h.takeReportKinds(), protocol.ReportFinished)
				h.update(request, protocol.Update{State: protocol.StateClosed, Worker: 1, Outcome: completion})
			},
			func() { h.answerRead(link, response) },
		} {
			if index == refusalIndex {
				h.RefuseRequests(h.time)
			}
			require.Empty(t, h.finished)
			runStep()
			h.runFor(5 * time.Millisecond)
		}
		require.Len(t, h.finished, 1)
		require.Equal(t, EndAnswered, request.EndReason)
		require.Equal(t, response, request.Delivery.Response)
	}
}

func TestDrainTimeoutStopsARunningKeylessRequest(t *testing.T) {
	for _, scenario := range []string{"stopped", "released for a duplicate", "no outcome"} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.GeneratedID = true
		h.startRunning(request)
		h.RefuseRequests(h.time)
		h.runFor(5 * time.Millisecond)
		require.Equal(t, protocol.StopGatewayLost, h.takeItems().Releases[0].Reason)
		switch scenario {
		case "stopped":
			failure := protocol.Outcome{Cause: protocol.CodeGatewayLost}
			h.update(request, protocol.Update{State: protocol.StateClosed, Outcome: failure})
		case "released for a duplicate":
			h.update(request, protocol.Update{State: protocol.StateReleased})
		default:
			h.FailRequests(h.time)
		}
		require.Equal(t, EndUnavailable, request.EndReason, scenario)
	}
}

func TestDrainTimeoutDeliversAnInlineResponse(t *testing.T) {
	response, completion := []byte("response"), protocol.Outcome{Billed: true}
	for _, isRefusedBeforeResult := range []bool{true, false} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		request.Attempt.GeneratedID = true
		link := h.startRunning(request)
		h.takeItems()
		if isRefusedBeforeResult {
			h.RefuseRequests(h.time)
		}
		h.sendResult(link, protocol.Result{Body: response, Outcome: completion})
		h.runFor(100 * time.Millisecond)
		require.Contains(t, h.takeReportKinds(), protocol.ReportFinished)
		if !isRefusedBeforeResult {
			h.RefuseRequests(h.time)
		}
		require.Empty(t, h.finished)
		h.update(request, protocol.Update{State: protocol.StateClosed, Worker: 1, Outcome: completion})
		require.Len(t, h.finished, 1)
		require.Equal(t, EndAnswered, request.EndReason)
		require.Equal(t, response, request.Delivery.Response)
	}
}

func TestNewLeaderGetsTheStopOfADrainTimeout(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	request.Attempt.GeneratedID = true
	h.startRunning(request)
	h.RefuseRequests(h.time)
	h.runFor(5 * time.Millisecond)
	h.takeItems()
	h.currentLeader = protocol.Leader{Term: 2, Member: 3}
	h.sendPong(h.guards[1], 0)
	h.runFor(5 * time.Millisecond)
	releases := h.takeItems().Releases
	require.Len(t, releases, 1)
	require.Equal(t, protocol.StopGatewayLost, releases[0].Reason)
}
