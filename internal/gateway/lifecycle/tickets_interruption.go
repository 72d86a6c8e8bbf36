package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// detachClient takes Machine.Abandon, or with isEvicted Machine.Evict.
func (t *ticketTracker) detachClient(request *Request, isEvicted bool) {
	if request.phase == phaseFinished || request.client.isAbandoned() {
		return
	}
	request.recordDeparture(t.getClusterTime(), isEvicted)
	switch {
	case request.Kind == KindLookup || request.phase >= phaseFetching:
		t.finishRequest(request, EndUnavailable)
	case request.phase == phaseHolding:
		detachDuplicate(request)
		t.announceAbsence(request)
		if isRedundantDuplicate(request) {
			t.releaseAndFail(request)
		}
	}
}

// announceAbsence tells the leader and the worker that the request no longer needs its held ticket to run.
func (t *ticketTracker) announceAbsence(request *Request) {
	reportAbsence(request)
	t.workers.announceAbsence(request)
}

func (t *ticketTracker) releaseAndFail(request *Request) {
	if request.phase == phaseHolding {
		// A client without an Idempotency-Key cannot resume, and the interruption is not its own.
		if !request.client.isStopped() && request.Attempt.GeneratedID && !request.Async {
			request.client.interrupt()
		}
		sendRelease(request, protocol.Release{Reason: request.client.getStop()})
	}
	t.finishRequest(request, EndUnavailable)
}

// failUnlessBilled is releaseAndFail, except for a client that cannot retry its ticket. Only the committed outcome
// shows whether that job is stopped before it completes, so the request stays open until then.
func (t *ticketTracker) failUnlessBilled(request *Request) {
	switch {
	case request.Kind != KindExecute || !request.Attempt.GeneratedID || request.Async || request.client.isAbandoned() ||
		request.phase < phaseHolding:
		t.releaseAndFail(request)
	case request.phase == phaseHolding:
		request.client.interrupt()
		t.announceAbsence(request)
	}
}

// deferHoldExpiry precedes a decrease of request_timeout to nextTimeout. The leader leaves running streams the margin
// of that value, so holdGrace starts at the margin's end.
func (t *ticketTracker) deferHoldExpiry(nextTimeout time.Duration) {
	t.previousTimeout = t.getHoldTimeout()
	t.previousTimeoutEnd = max(t.previousTimeoutEnd, t.now+protocol.GetTimeoutMargin(nextTimeout)+holdGrace)
}

func (t *ticketTracker) getHoldTimeout() time.Duration {
	if t.now < t.previousTimeoutEnd {
		return max(t.previousTimeout, t.catalog.Settings.RequestTimeout)
	}
	return t.catalog.Settings.RequestTimeout
}

// expireHolds ends the requests whose tickets have outlived request_timeout by holdGrace. After a pause of this
// process their outcomes may be unread. A stream that is delivered whole, or in part to a client that has left, waits
// for a leader, to state that.
func (t *ticketTracker) expireHolds() {
	if t.pauses.hasLongPauseAfter(t.now - holdGrace) {
		return
	}
	for _, s := range t.shards {
		hasLeader := s.settlements.getUnbrokenLeaseTime() >= holdGrace
		for request := range s.requests.all {
			if t.now-request.ReceivedAt-holdGrace <= t.getHoldTimeout() {
				break
			}
			hasDelivery := request.Delivery.HasDeliveredContent && (request.client.isAbandoned() || request.Delivery.HasOutput)
			if request.phase == phaseHolding && (hasLeader || !hasDelivery) {
				t.releaseAndFail(request)
			}
		}
	}
}
