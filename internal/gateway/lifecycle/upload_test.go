package lifecycle

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// limitedLink carries frames to a worker in order, at a fixed rate. The worker answers only Pings and BodyBlocks.
type limitedLink struct {
	*harness
	link                  *Link
	bytesPerSecond        int
	roundTripTime, idleAt time.Duration
	// maxQueueTime is the longest time from a frame's sending to the end of its transmission.
	maxQueueTime time.Duration
	isBroken     bool
	inTransit    []func()
	partial      map[uint64][]byte
	// These maps describe the Dispatches that have arrived, by assignment.
	bodies         map[protocol.AssignmentID][]byte
	arrivedAt      map[protocol.AssignmentID]time.Duration
	lastAssignment protocol.AssignmentID
}

func newLimitedLink(t *testing.T, megabitsPerSecond int, roundTripTime time.Duration) *limitedLink {
	l := &limitedLink{
		harness:        newHarness(t, 1, RouteDirect),
		bytesPerSecond: megabitsPerSecond * 1e6 / 8,
		roundTripTime:  roundTripTime,
		partial:        map[uint64][]byte{},
		bodies:         map[protocol.AssignmentID][]byte{},
		arrivedAt:      map[protocol.AssignmentID]time.Duration{},
	}
	l.handleWorkerFrame = l.transmitFrame
	l.assignRequest(assuredTenant, protocol.PriorityConforming, 1)
	l.link = l.connectWorker()
	return l
}

func (l *limitedLink) assignRequest(tenant protocol.TenantID, priority protocol.Priority, bodyBytes int) *Request {
	l.lastAssignment++
	request := newRequest(tenant)
	request.Body = make([]byte, bodyBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(l.lastAssignment)}).Read(request.Body)
	l.Submit(l.time, request)
	l.runFor(time.Millisecond)
	l.sendReply(0, protocol.Update{
		Handle:     request.Attempt.Handle,
		Decision:   protocol.DecisionID(l.lastAssignment),
		State:      protocol.StateAssigned,
		Class:      protocol.Assured,
		Worker:     1,
		Assignment: protocol.Assignment{ID: l.lastAssignment, Priority: priority},
	})
	l.runFor(time.Millisecond)
	return request
}

func (l *limitedLink) transmitFrame(frame protocol.Frame, message codec.Codable) {
	payload := codec.Append(nil, message)
	l.idleAt = max(l.idleAt, l.time) + time.Duration(len(payload))*time.Second/time.Duration(l.bytesPerSecond)
	l.maxQueueTime = max(l.maxQueueTime, l.idleAt-l.time)
	l.inTransit = append(l.inTransit, func() { l.receiveFrame(frame, payload) })
	l.deliverAfter(l.idleAt-l.time+l.roundTripTime, func() { // It keeps no order within a millisecond.
		receive := l.inTransit[0]
		l.inTransit = l.inTransit[1:]
		if !l.isBroken {
			receive()
		}
	})
}

func (l *limitedLink) receiveFrame(frame protocol.Frame, payload []byte) {
	switch frame {
	case protocol.FrameBodyBlock:
		var block protocol.BodyBlock
		require.NoError(l.t, codec.Decode(payload, &block))
		l.partial[block.Handle] = append(l.partial[block.Handle], block.Data...)
		require.NoError(l.t, l.Workers.HandleWorkerFrame(l.time, l.link, protocol.FrameBodyAck, nil))
	case protocol.FrameDispatch:
		var dispatch protocol.Dispatch
		require.NoError(l.t, codec.Decode(payload, &dispatch))
		l.bodies[dispatch.Assignment.ID] = append(l.partial[dispatch.Handle], dispatch.Body...)
		l.arrivedAt[dispatch.Assignment.ID] = l.time
		delete(l.partial, dispatch.Handle)
	case protocol.FrameDetach:
		var detach protocol.Detach
		require.NoError(l.t, codec.Decode(payload, &detach))
		delete(l.partial, detach.Handle)
	case protocol.FrameLinkOptions:
	default:
		l.Workers.HandleWorkerPong(l.time, l.link)
	}
}

func (l *limitedLink) requireArrival(request *Request, timeout time.Duration) {
	l.t.Helper()
	id := request.Status.Assignment.ID
	l.runFor(request.AssignedAt + timeout - l.time)
	require.Contains(l.t, l.arrivedAt, id)
	require.LessOrEqual(l.t, l.arrivedAt[id]-request.AssignedAt, timeout)
	require.True(l.t, bytes.Equal(request.Body, l.bodies[id]), "the body of assignment %d differs", id)
}

func TestBodiesUseTheLinkWithoutOverflowOrFailureReport(t *testing.T) {
	for name, test := range map[string]struct {
		megabitsPerSecond, requestCount, bodyBytes int
		roundTripTime, timeout, maxQueueTime       time.Duration
	}{
		"slow link":      {50, 1, 8e6, 0, 1400 * time.Millisecond, 100 * time.Millisecond},
		"burst":          {1000, 20, 8e6, 0, 1400 * time.Millisecond, 100 * time.Millisecond},
		"distant worker": {1000, 1, 30 << 20, 50 * time.Millisecond, 700 * time.Millisecond, 100 * time.Millisecond},
		"medium bodies":  {20, 64, 60e3, 0, 1700 * time.Millisecond, 200 * time.Millisecond},
		"small bodies":   {10, 64, 15e3, 0, time.Second, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLimitedLink(t, test.megabitsPerSecond, test.roundTripTime)
			var requests []*Request
			for range test.requestCount {
				requests = append(requests, l.assignRequest(assuredTenant, protocol.PriorityConforming, test.bodyBytes))
			}
			for _, request := range requests {
				l.requireArrival(request, test.timeout)
			}
			require.Empty(t, l.takeReportKinds())
			require.Less(t, l.maxQueueTime, test.maxQueueTime)
		})
	}
}

func TestLargeBodiesDelayNoOtherTenantOrHigherPriority(t *testing.T) {
	l := newLimitedLink(t, 100, 0)
	l.assignRequest(assuredTenant, protocol.PriorityBorrowed, 8e6)
	l.requireArrival(l.assignRequest(assuredTenant, protocol.PriorityConforming, 600e3), 90*time.Millisecond)
	for range 4 {
		l.assignRequest(assuredTenant, protocol.PriorityConforming, 8e6)
	}
	l.requireArrival(l.assignRequest(lightTenant, protocol.PriorityConforming, 100), 50*time.Millisecond)
	l.requireArrival(l.assignRequest(lightTenant, protocol.PriorityConforming, 600e3), 200*time.Millisecond)
	require.Len(t, l.partial, 2, "incomplete bodies, one for each priority")
}

func TestEndedCallStopsItsUpload(t *testing.T) {
	l := newLimitedLink(t, 50, 0)
	ended := l.assignRequest(assuredTenant, protocol.PriorityConforming, 8e6)
	next := l.assignRequest(assuredTenant, protocol.PriorityConforming, 600e3)
	l.update(ended, protocol.Update{State: protocol.StateQueued})
	l.requireArrival(next, 200*time.Millisecond)
	require.Empty(t, l.partial)
}

func TestLinkFailureDuringAnUploadIsReported(t *testing.T) {
	l := newLimitedLink(t, 50, 0)
	request := l.assignRequest(assuredTenant, protocol.PriorityConforming, 8e6)
	l.runFor(time.Second)
	require.False(t, request.call.hasReport)
	l.isBroken = true
	l.runFor(maxLinkPingTimeout + maxLinkPongTimeout + 2*linkTickInterval)
	require.Equal(t, protocol.ReportUnreachable, request.call.report.Kind)
}

func TestBodyIsUploadedWholeOnANewLink(t *testing.T) {
	l := newLimitedLink(t, 1000, 0)
	request := l.assignRequest(assuredTenant, protocol.PriorityConforming, 600e3)
	l.requireArrival(request, 50*time.Millisecond)
	clear(l.bodies)
	l.Workers.HandleWorkerDisconnect(l.time, l.link)
	l.runFor(2 * redialDelay)
	l.link = l.connectWorker()
	l.requireArrival(request, 250*time.Millisecond)
}

func TestBestEffortBodiesKeepTheQueueShort(t *testing.T) {
	l, request := newLimitedLink(t, 100, 0), newRequest(bestEffortTenant)
	l.config.MaxWorkerLinks = 2
	request.Body = make([]byte, 8e6)
	l.assign(l.submit(request), 1, 2)
	l.link = l.connectWorker()
	l.requireArrival(request, 750*time.Millisecond)
	require.Less(t, l.maxQueueTime, 40*time.Millisecond) // See windowLimits.MaxDelay.
}

func TestSmallBodiesKeepTheQueueShort(t *testing.T) {
	l := newLimitedLink(t, 10, time.Millisecond)
	var requests []*Request
	for range 200 {
		requests = append(requests, l.assignRequest(assuredTenant, protocol.PriorityConforming, protocol.LargeBodyBytes-1))
	}
	require.Less(t, l.maxQueueTime, time.Second)
	l.requireArrival(l.assignRequest(lightTenant, protocol.PriorityConforming, 100), 600*time.Millisecond)
	for _, request := range requests {
		l.requireArrival(request, 2700*time.Millisecond) // The link needs 2.62 s for all bodies.
	}
	require.Empty(t, l.takeReportKinds())
	require.Empty(t, l.partial)
	require.True(t, l.link.canSendInline(protocol.LargeBodyBytes-1), "the idle link takes no body in a Dispatch")
}
