package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A new generation of a session restates at once only the requests in transition. A leader takes the holder of a
// running ticket from the log until the session is synchronized, so such a hold is restated when it has something to
// report, or in the background.

const (
	// A session restates backgroundWatchCount running tickets in each tick, or in backgroundRetryMultiple retry
	// intervals if that is longer. Whatever its gateways, a leader so gets about 200,000 a second at most.
	backgroundWatchCount    = 32
	backgroundRetryMultiple = 6
)

// restatement has the handles of the requests that the session's generation has yet to restate.
type restatement struct {
	// bestEffort tickets in transition wait for the first reply, so that they follow
	// the assured requests of all gateways in the leader's queue.
	bestEffort []uint64
	running    []uint64
	nextAt     time.Duration // of the next running ones
}

func (r *restatement) isComplete() bool { return len(r.bestEffort)+len(r.running) == 0 }

// isRunning reports whether the request created its ticket, and only waits for the worker that has it.
func isRunning(request *Request) bool {
	return request.phase == phaseHolding && request.call.isRunning() && !request.client.isAbandoned() &&
		!request.client.isStopped() && !request.Status.Replayed
}

func (r *restatement) start(requests *requestList) {
	*r = restatement{}
	for request := range requests.all {
		switch {
		case isRunning(request):
			r.running = append(r.running, request.Attempt.Handle)
		case request.phase == phaseHolding && request.Status.Class == protocol.BestEffort:
			r.bestEffort = append(r.bestEffort, request.Attempt.Handle)
		default:
			restateRequest(request)
		}
	}
}

func (r *restatement) restateBestEffort(requests *requestTable) (hasRestated bool) {
	for _, handle := range r.bestEffort {
		if request := requests.find(handle); request != nil {
			restateRequest(request)
			hasRestated = true
		}
	}
	r.bestEffort = nil
	return hasRestated
}

// restateRunning enqueues the next running holds, if they are due. retryInterval is that of the leader's FanIn.
func (r *restatement) restateRunning(requests *requestTable, now, retryInterval time.Duration) {
	if now < r.nextAt {
		return
	}
	r.nextAt = now + max(busyTickInterval, backgroundRetryMultiple*retryInterval)
	for count := 0; count < backgroundWatchCount && len(r.running) > 0; r.running = r.running[1:] {
		if request := requests.find(r.running[0]); request != nil && needsWatch(request) {
			ensureWatched(request)
			count++
		}
	}
}
