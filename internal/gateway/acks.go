package gateway

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
)

// ackScanInterval is the least time between two scans of the responses that their first flush did not complete.
const ackScanInterval = 25 * time.Millisecond

// unwrittenResponse is a response that a worker must keep, because a part of it is still in this process.
type unwrittenResponse struct {
	tracker *httpserver.WriteTracker
	ack     lifecycle.DeferredAck
}

// unwrittenList holds such responses. The first checkedCount were still pending at their last check.
type unwrittenList struct {
	responses    []unwrittenResponse
	checkedCount int
	nextScan     time.Duration

	ids []unsentID
	// unconfirmed has the HTTP/2 exchanges that wait for their connections' input.
	unconfirmed []*exchange
}

var writeResults = [...]lifecycle.WriteResult{
	httpserver.WriteComplete: lifecycle.WroteAll,
	httpserver.WriteFailed:   lifecycle.WrotePart,
	httpserver.WriteUnsent:   lifecycle.WroteNothing,
}

func (l *unwrittenList) hasTrackedWrites() bool { return len(l.responses)+len(l.ids) > 0 }

func (l *unwrittenList) hasPendingWrite() bool {
	return slices.ContainsFunc(l.responses, func(response unwrittenResponse) bool {
		return response.tracker.GetState() == httpserver.WritePending
	})
}

// deferAck must precede the end of a successful response.
func (g *gateway) deferAck(x *exchange) {
	if ack, isDeferred := x.DeferAck(); isDeferred {
		g.unwritten.responses = append(g.unwritten.responses, unwrittenResponse{x.conn.TrackWrite(), ack})
	}
}

// acknowledgeWrites queues the Acks of the responses whose writes have ended. The caller holds the mutex.
func (g *gateway) acknowledgeWrites(now time.Duration) {
	g.startAcceptedJobs(now)
	list := &g.unwritten
	if now >= list.nextScan {
		list.checkedCount, list.nextScan = 0, now+ackScanInterval
	}
	list.checkedCount += len(slices.DeleteFunc(list.responses[list.checkedCount:], func(response unwrittenResponse) bool {
		state := response.tracker.GetState()
		if state != httpserver.WritePending {
			g.machine.Workers.QueueDeferredAck(response.ack, writeResults[state])
		}
		return state != httpserver.WritePending
	}))
	list.responses = list.responses[:list.checkedCount]
}
