package blackbox

import (
	"fmt"
	"strings"
	"time"
)

// describeTimeline returns the milliseconds that a late attempt spent in each phase until end, and
// the longest phase's name.
// The logged times are cluster time and the others the client's, so a clock error moves time between adjacent phases.
func (c *checker) describeTimeline(a *Attempt, end time.Time) (description, longestPhase string) {
	type phase struct {
		name string
		end  time.Time
	}
	t, worker := c.tickets[a.Ticket], "none"
	phases := []phase{{"to_gateway", t.admit.ArrivalTime}, {"to_decision", t.admit.Time}}
	if count := len(t.assignments); count > 0 {
		last := t.assignments[count-1]
		phases = append(phases, phase{"to_first_assignment", t.assignments[0].Time}, phase{"to_last_assignment", last.Time})
		worker = last.Worker
	}
	for _, e := range c.histories[formatKey(a.Tenant, a.RequestID)].executions {
		phases = append(phases, phase{"to_execution", e.Start})
		if !a.Stream {
			phases = append(phases, phase{"execution", e.End}, phase{"to_outcome", t.outcome.Time})
		}
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%s %s %s %s %s stream=%t code=%s total=%d admission=%.0f", a.Sent.UTC().Format("15:04:05.000"),
		a.Tenant, a.Ticket, a.Gateway, worker, a.Stream, t.outcome.Code, end.Sub(a.Sent).Milliseconds(), a.AdmissionMs)
	start, longest := a.Sent, time.Duration(0)
	for _, p := range append(phases, phase{"to_client", end}) {
		duration := p.end.Sub(start)
		fmt.Fprintf(&text, " %s=%d", p.name, duration.Milliseconds())
		if duration > longest {
			longest, longestPhase = duration, p.name
		}
		start = p.end
	}
	return text.String(), longestPhase
}
