package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// minRecordedPause is above the delays of a busy scheduler, which would otherwise make most windows incomplete.
const minRecordedPause = 100 * time.Millisecond

// markUncertainArrival makes the windows incomplete in which a contract's request may have arrived. The kernel merges
// a connection's unread packets under the time of the last, so one that is read after a pause may be as old as that.
func (m *Machine) markUncertainArrival(s *session, request *Request) {
	attempt := &request.Attempt
	if m.lastPause.first == 0 || m.now-request.InputAge > m.lastPause.last+countingDelay || request.Kind != KindExecute {
		return
	}
	span := protocol.WindowSpan{First: m.clock.Now(m.lastPause.first).Window(), Last: attempt.Arrival.Window()}
	if span.First < span.Last && m.catalog.Plans.FindPlan(span.Last).FindContract(attempt.Tenant, attempt.Model) != nil {
		s.counter.uncounted.Extend(span)
	}
}
