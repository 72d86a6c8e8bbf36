package shard

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// shiftTime moves instant past the steps of cluster time between it and now.
func (s *stepState) shiftTime(instant protocol.Time) protocol.Time {
	return s.catalog.Clocks.ShiftTime(instant, s.now)
}

// shiftArrivals moves the arrival stamps of request past the steps of cluster time that its gateway had not seen.
// It returns false if the gateway or an earlier owner has seen a step that this leader has not. The gateway must then
// send the request again.
func (l *Leader) shiftArrivals(request *Request) bool {
	for index := range request.Attempts {
		attempt := &request.Attempts[index]
		if !l.ledger.AcceptsArrival(attempt.Arrival) {
			if attempt.Arrival.Sub(l.step.now) >= catalog.MinClockStep {
				return false
			}
			attempt.Arrival = l.step.shiftTime(attempt.Arrival)
		}
		if redirect := &attempt.Redirect; redirect.Window != 0 {
			if window := attempt.Arrival.Window(); redirect.Window > window {
				return false
			} else if redirect.Window < window { // The earlier owners were sealed before the step.
				redirect.Offered, redirect.Assured = 0, 0
			}
			redirect.Window = 0
		}
	}
	return true
}

// excludeSteps makes the latency of a ticket's outcome exclude the steps and corrections of cluster time since arrival.
func (s *stepState) excludeSteps(outcome *protocol.Outcome, arrival protocol.Time) {
	outcome.SkippedTime = s.catalog.Clocks.GetSkippedTime(arrival, s.now)
	if content := outcome.FirstContentTime; content != 0 {
		outcome.FirstContentTime = content.Add(s.catalog.Clocks.GetSkippedTime(content, s.now))
	}
}
