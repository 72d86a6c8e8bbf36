package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestSmallFleetIsDialedInAdvanceWithBothLinks(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	h.config.MaxWorkerLinks, h.config.MaxPredialedWorkers = 10, 2
	h.publish(catalog.Change{Workers: []catalog.Worker{newWorker(1, "worker-a")}})
	h.runFor(predialInterval + 2*linkTickInterval)
	require.Len(t, h.dialed, 4)
	h.Workers.HandleWorkerConnect(h.time, h.dialed[0])
	h.Workers.HandleWorkerDisconnect(h.time, h.dialed[2])
	h.assign(h.submit(newRequest(assuredTenant)), 1, 1)
	require.Len(t, h.dispatches, 1)

	h.runFor(predialInterval + 2*linkTickInterval)
	require.Len(t, h.dialed, 5)
	require.Equal(t, "worker-b", h.dialed[4].Address)
}

func TestOnlyBestEffortStreamsAndLargeBodiesUseTheBulkLink(t *testing.T) {
	for name, test := range map[string]struct {
		tenant              protocol.TenantID
		isStream            bool
		bodyBytes, maxLinks int
		isBulkExpected      bool
	}{
		"assured stream":         {assuredTenant, true, 1 << 20, 2, false},
		"small unary request":    {bestEffortTenant, false, protocol.LargeBodyBytes - 1, 2, false},
		"large unary request":    {bestEffortTenant, false, protocol.LargeBodyBytes, 2, true},
		"best-effort stream":     {bestEffortTenant, true, 1, 2, true},
		"no room for bulk links": {bestEffortTenant, true, 1, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			h, request := newHarness(t, 1, RouteDirect), newRequest(test.tenant)
			h.config.MaxWorkerLinks = test.maxLinks
			request.Attempt.Stream, request.Body = test.isStream, make([]byte, test.bodyBytes)
			var options protocol.LinkOptions
			h.handleWorkerFrame = func(frame protocol.Frame, message codec.Codable) {
				if frame == protocol.FrameLinkOptions {
					options = *message.(*protocol.LinkOptions)
				}
			}
			require.Equal(t, test.isBulkExpected, h.startRunning(request).IsBulk())
			require.Equal(t, test.isBulkExpected, options.IsBulk)
		})
	}
}

func TestStreamGapReachesOnlyLinksWithStreams(t *testing.T) {
	for isStream, expected := range map[bool][]time.Duration{false: nil, true: {time.Second, 0}} {
		h, request := newHarness(t, 1, RouteDirect), newRequest(assuredTenant)
		request.Attempt.Stream = isStream
		var gaps []time.Duration
		h.handleWorkerFrame = func(_ protocol.Frame, message codec.Codable) {
			if options, isOptions := message.(*protocol.LinkOptions); isOptions {
				gaps = append(gaps, options.StreamGap)
			}
		}
		h.startRunning(request)
		for _, gap := range []time.Duration{time.Second, 0} {
			h.Workers.SetStreamGap(gap)
			h.runFor(3 * linkTickInterval)
		}
		require.Equal(t, expected, gaps)
	}
}

func TestOutputBacklogShedsOnlyBestEffortStreams(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	submitRequest := func(tenant protocol.TenantID, isStream bool) (isShed bool) {
		request := newRequest(tenant)
		request.Attempt.Stream, request.Attempt.GeneratedID = isStream, true
		return h.submit(request).EndReason == EndShed
	}
	h.SetOutputDelay(MaxOutputDelay + 1)
	require.True(t, submitRequest(bestEffortTenant, true))
	require.False(t, submitRequest(assuredTenant, true))
	require.False(t, submitRequest(bestEffortTenant, false))
	h.SetOutputDelay(0)
	require.False(t, submitRequest(bestEffortTenant, true))
}

func TestSilentLinkIsLeftWithinADeadline(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	link := h.startRunning(newRequest(assuredTenant))
	h.runFor(2*minLinkTimeout + 2*linkTickInterval)
	require.Equal(t, []protocol.ReportKind{protocol.ReportUnreachable}, h.takeReportKinds())

	// A later assignment is never written, which lets the leader move it without the worker's answer.
	h.assign(h.submit(newRequest(assuredTenant)), 1, 2)
	require.Len(t, h.dispatches, 1)
	require.Equal(t, []protocol.ReportKind{protocol.ReportUndelivered}, h.takeReportKinds())

	h.Workers.HandleWorkerPong(h.time, link)
	h.assign(h.submit(newRequest(assuredTenant)), 1, 3)
	require.Len(t, h.dispatches, 2)
}

func TestEarlierResultDoesNotConfirmALaterDispatch(t *testing.T) {
	h, later := newHarness(t, 1, RouteDirect), newRequest(assuredTenant)
	link := h.startRunning(newRequest(assuredTenant))
	h.assign(h.submit(later), 1, 2)
	h.Workers.HandleResult(h.time, link, &protocol.Result{Handle: h.dispatches[0].Handle})
	h.runFor(2*minLinkTimeout + 2*linkTickInterval)
	require.Equal(t, protocol.ReportUnreachable, later.call.report.Kind)
}

func TestSuspectedLinkWithoutCallsIsClosed(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	request := newRequest(assuredTenant)
	link := h.startRunning(request)
	h.runFor(2*minLinkTimeout + 2*linkTickInterval)
	h.update(request, protocol.Update{State: protocol.StateQueued})
	h.runFor(linkCloseTimeout)
	require.True(t, link.closed)
}

func TestExplainedSilenceIsNotReportedEarly(t *testing.T) {
	for name, start := range map[string]func(*harness, *Request){
		"large body": func(h *harness, request *Request) {
			request.Body = make([]byte, protocol.BodyBlockBytes)
			h.startRunning(request)
		},
		"distant worker": func(h *harness, request *Request) {
			h.assign(h.submit(request), 1, 1)
			h.runFor(dialRoundTrips * 100 * time.Millisecond)
			h.connectWorker()
		},
		"dispatch has arrived": func(h *harness, request *Request) {
			link := h.startRunning(request)
			h.runFor(minLinkTimeout + linkTickInterval)
			h.Workers.HandleWorkerPong(h.time, link)
		},
		"gateway hears nobody": func(h *harness, request *Request) {
			h.startRunning(request)
			h.silentShards[0] = true
			h.submit(newRequest(assuredTenant))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, request := newHarness(t, 1, RouteDirect), newRequest(assuredTenant)
			start(h, request)
			h.runFor(maxLinkPingTimeout)
			require.False(t, request.call.hasReport)
			h.runFor(maxLinkPongTimeout + 2*linkTickInterval)
			require.Equal(t, protocol.ReportUnreachable, request.call.report.Kind)
		})
	}
}

func TestAssignmentDoesNotWaitForTheRedialOfAnUnreachableWorker(t *testing.T) {
	for name, failLink := range map[string]func(*harness){
		"dial times out": func(h *harness) {
			h.assign(h.submit(newRequest(assuredTenant)), 1, 1)
			h.runFor(linkCloseTimeout + 2*linkTickInterval)
		},
		"dial fails after a delay": func(h *harness) {
			h.assign(h.submit(newRequest(assuredTenant)), 1, 1)
			h.runFor(time.Second)
			h.Workers.HandleWorkerDisconnect(h.time, h.dialed[0])
		},
		"predial times out": func(h *harness) {
			h.config.MaxWorkerLinks, h.config.MaxPredialedWorkers = 10, 10
			h.publish(catalog.Change{Workers: []catalog.Worker{newWorker(1, "worker-a")}})
			h.runFor(predialInterval + linkCloseTimeout + 4*linkTickInterval)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, RouteDirect)
			failLink(h)
			for assignment := protocol.AssignmentID(2); assignment < 50; assignment++ {
				h.takeReportKinds()
				h.assign(h.submit(newRequest(assuredTenant)), 1, assignment)
				require.Equal(t, []protocol.ReportKind{protocol.ReportUndelivered}, h.takeReportKinds())
				h.runFor(100 * time.Millisecond)
			}

			h.Workers.HandleWorkerConnect(h.time, h.Workers.links.byName[linkName{address: "worker-a"}])
			h.assign(h.submit(newRequest(assuredTenant)), 1, 50)
			require.Len(t, h.dispatches, 1)
		})
	}
}

func TestRedialEndsAfterARefusalOrTheWorkersLoss(t *testing.T) {
	for name, endRedial := range map[string]func(*harness){
		"refusal": func(h *harness) { h.Workers.HandleWorkerDisconnect(h.time, h.dialed[1]) },
		"loss": func(h *harness) {
			worker := newWorker(1, "worker-a")
			worker.Liveness = catalog.Lost
			h.publish(catalog.Change{Workers: []catalog.Worker{worker}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, RouteDirect)
			h.assign(h.submit(newRequest(assuredTenant)), 1, 1)
			h.runFor(linkCloseTimeout + linkTickInterval)
			require.Len(t, h.dialed, 2)
			endRedial(h)
			h.runFor(3 * linkCloseTimeout)
			require.Len(t, h.dialed, 2)
		})
	}
}

// assignConforming assigns a new conforming request to worker 1, after a quiet period on its link.
func (h *harness) assignConforming(assignment protocol.AssignmentID) {
	h.runFor(quietLinkTime)
	h.assignConformingAtOnce(assignment)
}

func TestConformingRequestIsWrittenOnceAQuietLinkAnswers(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	link := h.startRunning(newRequest(assuredTenant))
	h.assignConforming(2)
	h.assignConforming(3)
	require.Len(t, h.dispatches, 1)
	require.Equal(t, 1, h.workerPings)
	h.Workers.HandleWorkerPong(h.time, link)
	require.Len(t, h.dispatches, 3)
	require.Empty(t, h.takeReportKinds())
}

func TestRequestForAFailedWorkerIsProvenUndelivered(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	link := h.startRunning(newRequest(assuredTenant))
	h.assignConforming(2)
	h.assignConforming(3)
	h.runFor(minLinkTimeout + linkTickInterval)
	require.ElementsMatch(t,
		[]protocol.ReportKind{protocol.ReportUnreachable, protocol.ReportUndelivered, protocol.ReportUndelivered},
		h.takeReportKinds())
	h.Workers.HandleWorkerPong(h.time, link)
	require.Len(t, h.dispatches, 1)
}

// startStream returns a link with a running stream, and a function that delivers frames on it for a duration.
func (h *harness) startStream() (link *Link, receiveFrames func(time.Duration)) {
	stream := newRequest(assuredTenant)
	stream.Attempt.Stream = true
	link = h.startRunning(stream)
	return link, func(duration time.Duration) {
		for end := h.time + duration; h.time < end; {
			h.runFor(quietLinkTime / 2)
			h.Workers.HandleChunk(h.time, link, &protocol.Chunk{Kind: protocol.ChunkPushed})
		}
	}
}

func TestOutputOfAStreamDoesNotProveThatAWorkerReceives(t *testing.T) {
	for name, isQuiet := range map[string]bool{"between two chunks": true, "just after a chunk": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, RouteDirect)
			link, receiveFrames := h.startStream()
			receiveFrames(2 * quietLinkTime)
			if isQuiet {
				h.runFor(quietLinkTime)
			}
			h.assignConformingAtOnce(2)
			receiveFrames(minLinkTimeout + linkTickInterval)
			require.Equal(t, []protocol.ReportKind{protocol.ReportUndelivered}, h.takeReportKinds())
			require.Len(t, h.dispatches, 1)
			require.False(t, link.isSuspected(), "the stream continues")
		})
	}
}

func TestStreamLinkHoldsCallsOnlyWhileItsPongsArePrompt(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	link, receiveFrames := h.startStream()
	for index, step := range []struct {
		isHeld    bool
		pongDelay time.Duration
	}{{true, 0}, {true, 3 * quietLinkTime}, {false, 3 * quietLinkTime}, {false, 0}, {true, 0}} {
		receiveFrames(2 * quietLinkTime)
		h.assignConformingAtOnce(protocol.AssignmentID(index + 2))
		require.Equal(t, step.isHeld, len(h.dispatches) == index+1, "step %d", index)
		receiveFrames(step.pongDelay)
		h.Workers.HandleWorkerPong(h.time, link)
		require.Len(t, h.dispatches, index+2)
	}
	require.Empty(t, h.takeReportKinds())
}

func (h *harness) assignConformingAtOnce(assignment protocol.AssignmentID) {
	h.update(h.submit(newRequest(assuredTenant)), protocol.Update{State: protocol.StateAssigned, Worker: 1,
		Class: protocol.Assured, Assignment: protocol.Assignment{ID: assignment, Deadline: time.Second}})
}
