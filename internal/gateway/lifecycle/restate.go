package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A new epoch restates at once only the requests in transition. A leader takes the holder of a running ticket from the
// log until the session is synchronized, so such a hold is restated when it has something to
// report, or in the background.

const (
	// A session restates backgroundWatchCount running tickets in each tick, or in backgroundRetryMultiple retry
	// intervals if that is longer. Whatever its gateways, a leader so gets about 200,000 a second at most.
	backgroundWatchCount    = 32
	backgroundRetryMultiple = 6
)

// restatement has the handles of the requests that the session's epoch has yet to restate.
type restatement struct {
	// bestEffort tickets in transition wait for the first reply, so that they follow
	// the assured requests of all gateways in the leader's queue.
	bestEffort []uint64
	running    []uint64
	nextAt     time.Duration // of the next running ones
}

func (r *restatement) isComplete() bool { return len(r.bestEffort)+len(r.running) == 0 }

// isRunning reports whether the request created its ticket, and only waits for the worker that has it.
func (r *Request) isRunning() bool {
	call := &r.call
	return r.phase == phaseHolding && call.handle != 0 && !call.hasReport && !r.abandoned &&
		r.stop == protocol.StopNone && !r.Status.Replayed
}

func (m *Machine) startRestatement(s *session) {
	s.restatement = restatement{}
	for request := s.first; request != nil; request = request.next {
		switch {
		case request.isRunning():
			s.restatement.running = append(s.restatement.running, request.Attempt.Handle)
		case request.phase == phaseHolding && request.Status.Class == protocol.BestEffort:
			s.restatement.bestEffort = append(s.restatement.bestEffort, request.Attempt.Handle)
		default:
			m.restateRequest(request)
		}
	}
	s.pending.counts = append(s.pending.counts, s.counter.unacknowledged...)
}

// continueRestatement enqueues the holds that are due. The leader must have answered in this epoch.
func (m *Machine) continueRestatement(s *session) {
	r := &s.restatement
	for _, handle := range r.bestEffort {
		if request := m.FindRequest(handle); request != nil {
			m.restateRequest(request)
			m.nextFlush = min(m.nextFlush, m.now)
		}
	}
	r.bestEffort = nil
	if m.now < r.nextAt {
		return
	}
	r.nextAt = m.now + max(busyTickInterval, backgroundRetryMultiple*s.retryInterval)
	for count := 0; count < backgroundWatchCount && len(r.running) > 0; r.running = r.running[1:] {
		if request := m.FindRequest(r.running[0]); request != nil && request.needsWatch() {
			m.ensureWatched(request)
			count++
		}
	}
}

func (r *Request) needsWatch() bool {
	return r.phase == phaseHolding && r.statedEpoch != r.session.epoch
}

// ensureWatched restates a hold, unless this epoch has stated it. It must precede any other item about the ticket.
func (m *Machine) ensureWatched(request *Request) {
	if !request.needsWatch() {
		return
	}
	s, key := request.session, request.getKey()
	if request.isSuperseded {
		key = protocol.NewFreedTicketKey(request.Attempt.Tenant, request.Status.Decision)
	}
	request.statedEpoch = s.epoch
	enqueue(m, s, &s.pending.watches, protocol.Watch{
		Handle:     request.Attempt.Handle,
		Ticket:     request.Status.Decision,
		Assignment: request.call.assignment,
		Key:        key,
	})
}
