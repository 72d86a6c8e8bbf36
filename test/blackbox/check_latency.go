package blackbox

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// findConformingTickets returns the assured tickets that the log marks conforming, and also those that fit
// a token bucket of half the default depth, so that the guard cannot escape P7 by withholding the mark.
func (c *checker) findConformingTickets() map[string]bool {
	admissions := map[string][]*AuditRecord{}
	for _, t := range c.tickets {
		if t.admit.Class == "assured" {
			admissions[t.admit.Tenant] = append(admissions[t.admit.Tenant], t.admit)
		}
	}
	conforming := map[string]bool{}
	for name, records := range admissions {
		slices.SortFunc(records, func(a, b *AuditRecord) int { return a.ArrivalTime.Compare(b.ArrivalTime) })
		floor := float64(c.tenants[name].FloorRPS)
		depth := min(max(floor/10, 3*math.Sqrt(floor)), floor) / 2
		tokens, previous := depth, records[0].ArrivalTime
		for _, r := range records {
			tokens = min(depth, tokens+floor*r.ArrivalTime.Sub(previous).Seconds()) - 1
			previous = r.ArrivalTime
			conforming[r.ID] = r.Conforming || tokens >= 0
		}
	}
	return conforming
}

// getServiceTime returns the model server's time to the end of the response, or to a stream's first token.
func (a *Attempt) getServiceTime() time.Duration {
	if a.Stream {
		return a.Prefill + getTokenTime(a.Model)
	}
	return a.Prefill + time.Duration(a.OutputTokens)*getTokenTime(a.Model)
}

// checkPreemption checks that a ticket which the log calls conforming is not preempted while capacity covers the floors.
func (c *checker) checkPreemption(t *ticket) {
	if bounds := c.getCapacityBounds(t.admit.Model, t.admit.Time, t.outcome.Time); t.admit.Conforming &&
		bounds.minimum >= bounds.floorSum {
		c.expect("P7 no conforming request is preempted", t.outcome.Code != "preempted", t.admit, t.outcome)
	}
}

// checkDeadlines checks P7 by the client's clock, from before the connection is made.
// An asynchronous request ends at its logged outcome.
func (c *checker) checkDeadlines() {
	conforming := c.findConformingTickets()
	coveredCounts, lateAttempts := map[string]int{}, map[string][]*Attempt{}
	for i := range c.Attempts {
		a := &c.Attempts[i]
		t := c.tickets[a.Ticket]
		if a.Kind == kindLookup || a.Kind == kindCancel || a.Replayed || !conforming[a.Ticket] || t.outcome == nil {
			continue
		}
		end, isServed := a.Finished, a.State == "completed"
		if a.Async {
			end, isServed = t.outcome.Time, t.outcome.State == "completed"
		} else if !a.FirstToken.IsZero() {
			end, isServed = a.FirstToken, true
		}
		bounds := c.getCapacityBounds(a.Model, a.Sent, end)
		switch {
		case 4*bounds.minimum < 5*bounds.floorSum:
			c.Counts["P7 not covered: capacity below 1.25 times the floors"]++
		case !isServed && (t.outcome.Code == "cancelled" || a.Abandoned):
			c.Counts["P7 not covered: cancelled or abandoned"]++
		case 3*a.getServiceTime() > 2*c.Plan.Deadline:
			c.Counts["P7 not covered: needs over two thirds of the deadline"]++
		case c.faults.mayAffect(a.Gateway, a.Sent, end) || c.faults.mayAffect(NodeMajority, a.Sent, end) ||
			slices.ContainsFunc(t.assignments, func(r *AuditRecord) bool {
				// A worker that has been down for shortfallBound is no longer failing, so an assignment to it is no excuse.
				return c.faults.mayAffect(r.Worker, a.Sent, end) &&
					!c.faults.isDownThroughout(r.Worker, r.Time.Add(-shortfallBound), r.Time)
			}):
			c.Counts["P7 not covered: on a faulty machine, or no majority"]++
		default:
			name := a.Tenant
			if c.faults.mayAffect("learner", a.Sent, end) {
				name += " in learner faults" // Counted apart, so that many such trials cannot dilute the other faults.
			}
			coveredCounts[name]++
			if !isServed || end.Sub(a.Sent) > c.Plan.Deadline {
				lateAttempts[name] = append(lateAttempts[name], a)
				timeline, longestPhase := c.describeTimeline(a, end)
				c.LateRequests = append(c.LateRequests, timeline)
				c.Counts[fmt.Sprintf("P7 late after %s, longest phase %s", c.describeTime(end), longestPhase)]++
			}
		}
	}
	for name, coveredCount := range coveredCounts {
		late := lateAttempts[name]
		c.Counts[fmt.Sprintf("P7 covered requests of %s (%d late)", name, len(late))] = coveredCount
		c.expect(
			"P7 99.9% of conforming requests meet the deadline (contracts)",
			1000*len(late) <= coveredCount,
			name,
			len(late),
			coveredCount,
			late[:min(2, len(late))],
		)
	}
}
