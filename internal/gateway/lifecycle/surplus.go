package lifecycle

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Until a leader states that a window's floor is full, any request of the contract may be in-floor. If all were sent
// without credit, a tenant far above its floor could delay that statement past the end of every window.
// So an attempt is surplus if its contract has just exceeded a floor, and floor_rps others of its window are undecided
// on this gateway. It is in-floor only if some of those use no floor. It needs credit, which it gets before
// best-effort attempts, and is not shed before the statement.

// floorCounter counts the undecided attempts of one contract and window that are not surplus.
type floorCounter struct {
	window         protocol.Window
	undecidedCount uint32
}

// countFloorAttempt adds a request that may be in-floor to its floorCounter, or marks it as surplus.
func (m *Machine) countFloorAttempt(request *Request) {
	attempt := &request.Attempt
	key, window := poolKey{attempt.Tenant, attempt.Model}, attempt.Arrival.Window()
	counter := m.floorCounters[key]
	if counter == nil || counter.window != window {
		counter = &floorCounter{window: window}
		m.floorCounters[key] = counter
	}
	if counter.undecidedCount >= request.FloorRPS {
		hint := m.shedHints[key]
		request.isSurplus = hint.floorFull && hint.window >= attempt.Arrival.Add(-protocol.MaxAttemptAge).Window()
	}
	if !request.isSurplus {
		counter.undecidedCount++
		request.floorCounter = counter
	}
}

func (r *Request) releaseFloorCounter() {
	if r.floorCounter != nil {
		r.floorCounter.undecidedCount--
		r.floorCounter = nil
	}
}

// reclassifyAttempts treats the unsent attempts of list whose floors are now full like those that arrive now.
func (m *Machine) reclassifyAttempts(list *[]*Request) {
	var aboveFloor []*Request
	*list = slices.DeleteFunc(*list, func(request *Request) bool {
		if request.phase != phaseUndecided {
			return true
		}
		isCounted := request.isSurplus || request.floorCounter != nil
		if !isCounted || request.Attempt.Resent || !m.isFloorFull(&request.Attempt) {
			return false
		}
		aboveFloor = append(aboveFloor, request)
		return true
	})
	for _, request := range aboveFloor {
		request.releaseFloorCounter()
		request.isSurplus = false
		m.startRequest(request)
	}
}
