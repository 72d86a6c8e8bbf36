package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// ticket joins what every source knows about one admission.
type ticket struct {
	id      uint64
	window  uint32
	assured bool
	// seen is the first attempt that carried the ticket, and result the first to end with its outcome.
	seen, result *history.Attempt
	// origin is the attempt that the guard admitted, as far as the client can tell.
	origin         *history.Attempt
	admit, outcome *history.AuditEvent
}

// getOutcome returns the ticket's state and error code, and the earliest time known for them.
func (t *ticket) getOutcome() (history.State, history.Code, int64) {
	switch {
	case t.outcome != nil:
		return t.outcome.State, t.outcome.Code, t.outcome.Time
	case t.result != nil:
		return t.result.State, t.result.Code, t.result.GetEndTime()
	}
	return history.StateUnknown, history.CodeNone, never
}

// request is every record with one key.
type request struct {
	records
	key history.Key
	// start is the time of the first record.
	start   int64
	tickets []ticket
}

// isKeyless reports whether the request had no Idempotency-Key. Its first attempt is then its only submission.
func (r *request) isKeyless() bool {
	return len(r.attempts) > 0 && r.attempts[0].Has(history.FlagKeyless)
}

func (r *request) findTicket(id uint64) *ticket {
	for index := range r.tickets {
		if r.tickets[index].id == id {
			return &r.tickets[index]
		}
	}
	return nil
}

func (r *request) findOrAddTicket(id uint64) *ticket {
	if found := r.findTicket(id); found != nil {
		return found
	}
	r.tickets = append(r.tickets, ticket{id: id})
	return &r.tickets[len(r.tickets)-1]
}

// takePrefix removes the records with the key from the front of a sorted slice and returns them.
func takePrefix[T any](values *[]T, key history.Key, getKey func(*T) history.Key) []T {
	count := 0
	for count < len(*values) && getKey(&(*values)[count]) == key {
		count++
	}
	prefix := (*values)[:count]
	*values = (*values)[count:]
	return prefix
}

// takeRequest moves the records with the smallest key into r. It returns false if there are none.
func (s *records) takeRequest(r *request) bool {
	r.key = history.Key{Request: history.MaxRequestNumber + 1}
	consider := func(key history.Key, time int64) {
		if compareKeys(key, r.key) < 0 {
			r.key, r.start = key, time
		}
	}
	if len(s.attempts) > 0 {
		consider(s.attempts[0].Key, s.attempts[0].Scheduled)
	}
	if len(s.executions) > 0 {
		consider(s.executions[0].Key, s.executions[0].Start)
	}
	if len(s.events) > 0 {
		consider(s.events[0].Key, s.events[0].Time)
	}
	r.attempts = takePrefix(&s.attempts, r.key, func(a *history.Attempt) history.Key { return a.Key })
	r.executions = takePrefix(&s.executions, r.key, func(e *history.Execution) history.Key { return e.Key })
	r.events = takePrefix(&s.events, r.key, func(e *history.AuditEvent) history.Key { return e.Key })
	r.tickets = r.tickets[:0]
	return r.key.Request <= history.MaxRequestNumber
}

// checkRecords applies every per-request check to a sorted partition.
func (t *aggregate) checkRecords(partition records) {
	r, previous := new(request), new(request)
	for partition.takeRequest(r) {
		t.joinTickets(r)
		t.checkOutcomes(r)
		t.checkAtMostOnce(r)
		t.checkAudit(r)
		t.checkIsolation(r, previous)
		t.countAttempts(r)
		t.countWindows(r)
		t.countWork(r)
		t.sampleStreams(r)
		t.sampleDeadlines(r)
		t.checkPreemption(r)
		t.sampleDecisionTimes(r)
		r, previous = previous, r
	}
}

// reportRequest reports one violation about a request, with the request ID to look up in the audit log.
func (t *aggregate) reportRequest(rule rule, r *request, format string, arguments ...any) {
	if r.isKeyless() {
		t.reportViolation(rule, r.start, 1, "tenant %s, keyless request with user %s: %s", t.run.Tenants[r.key.Tenant].Name,
			t.run.ID.AppendUser(nil, r.key), fmt.Sprintf(format, arguments...))
		return
	}
	var createdMs int64
	if len(r.attempts) > 0 && r.attempts[0].Has(history.FlagTimestampedID) {
		createdMs = r.start / 1000
	}
	t.reportViolation(rule, r.start, 1, "tenant %s, request %s: %s", t.run.Tenants[r.key.Tenant].Name,
		t.run.ID.MakeRequestID(r.key.Request, createdMs), fmt.Sprintf(format, arguments...))
}

// joinTickets fills r.tickets, in order of window.
func (t *aggregate) joinTickets(r *request) {
	for index := range r.attempts {
		attempt := &r.attempts[index]
		if !attempt.Has(history.FlagTicket) || attempt.Kind > history.KindCancel {
			continue
		}
		ticket := r.findOrAddTicket(attempt.Decision)
		if ticket.seen == nil {
			ticket.seen = attempt
		}
		if ticket.origin == nil && attempt.Kind == history.KindSubmit && !attempt.Has(history.FlagReplayed) {
			ticket.origin = attempt
		}
		if attempt.State != history.StateUnknown &&
			(ticket.result == nil || attempt.GetEndTime() < ticket.result.GetEndTime()) {
			ticket.result = attempt
		}
	}
	for index := range r.events {
		switch event := &r.events[index]; event.Type {
		case history.AuditAdmit:
			r.findOrAddTicket(event.Decision).admit = event
		case history.AuditOutcome:
			ticket := r.findOrAddTicket(event.Decision)
			if ticket.outcome != nil {
				t.reportRequest(ruleConflictingOutcomes, r, "the audit log has two outcomes for one ticket")
			}
			ticket.outcome = event
		}
	}
	for index := range r.tickets {
		ticket := &r.tickets[index]
		// A replay's window header may be the duplicate's own, so the audit log ranks above it.
		if source := cmp.Or(ticket.origin, ticket.seen); ticket.origin != nil || ticket.admit == nil && source != nil {
			ticket.window, ticket.assured = source.Window, source.Has(history.FlagAssured)
		} else if ticket.admit != nil {
			ticket.window, ticket.assured = ticket.admit.Window, ticket.admit.Assured
		}
		if ticket.origin == nil {
			ticket.origin = r.findUnansweredSubmit(ticket)
		}
	}
	slices.SortStableFunc(r.tickets, func(a, b ticket) int { return cmp.Compare(a.window, b.window) })
}

// findUnansweredSubmit returns the first submission that may have obtained a ticket which the client
// saw only as a replay, or not at all.
func (r *request) findUnansweredSubmit(ticket *ticket) *history.Attempt {
	for index := range r.attempts {
		attempt := &r.attempts[index]
		if attempt.Kind == history.KindSubmit && (attempt.Decision == ticket.id || isUndecided(attempt)) {
			return attempt
		}
	}
	return nil
}

// isUndecided reports whether a submission may have been admitted although the client got no ticket.
func isUndecided(attempt *history.Attempt) bool {
	return attempt.Decision == 0 &&
		(attempt.Failure > history.FailureConnect && attempt.Failure != history.FailureNotSent ||
			attempt.Code == history.CodeGuardUnavailable)
}

func (t *aggregate) isOnFailingGateway(attempt *history.Attempt) bool {
	spans, start, end := t.timeline.gateways[attempt.Gateway], attempt.GetSendTime(), attempt.GetEndTime()
	if spans.overlaps(start, end) {
		return true
	}
	tolerance := t.run.Limits.ClockTolerance.Microseconds()
	if attempt.Failure == history.FailureReset || attempt.Failure == history.FailureConnect {
		// The gateway's machine timed the fault, so by the client's clock a crash can reset a connection before it began.
		end += tolerance
	}
	if attempt.Failure == history.FailureConnect && t.run.Parts > 1 {
		// A gateway listens just before it is ready, so by another machine's clock it can refuse connections after that.
		start -= tolerance
	}
	return slices.ContainsFunc(spans, func(o outage) bool {
		return o.effect == history.EffectCrash && outages{o}.overlaps(start, end)
	})
}

// countAttempts fills the counts that only the report needs.
func (t *aggregate) countAttempts(r *request) {
	phase := t.getPhase(r.start)
	var completion *history.Attempt
	for index := range r.attempts {
		attempt := &r.attempts[index]
		phase.counts[countAttempts]++
		t.answers[answer{attempt.Status, attempt.Code, attempt.Failure}]++
		if attempt.Failure == history.FailureNotSent {
			phase.counts[countNotSent]++
		}
		if attempt.Code.IsClientError() {
			phase.counts[countClientErrors]++
		}
		if attempt.State == history.StateCompleted && (completion == nil || attempt.GetEndTime() < completion.GetEndTime()) {
			completion = attempt
		}
	}
	if len(r.attempts) == 0 || r.attempts[0].Kind != history.KindSubmit {
		return
	}
	phase.counts[countOffered]++
	t.tenants[r.key.Tenant].offered++
	lag := r.attempts[0].Lag
	if int64(lag) > t.run.Limits.MaxLag.Microseconds() {
		phase.counts[countLagged]++
	}
	phase.lags = append(phase.lags, lag)
	if len(r.tickets) > 0 {
		phase.counts[countAdmitted]++
	}
	if slices.ContainsFunc(r.tickets, func(ticket ticket) bool { return ticket.assured }) {
		phase.counts[countAssured]++
	}
	if completion != nil {
		phase.counts[countCompleted]++
		phase.counts[countPromptTokens] += int64(completion.PromptTokens)
		phase.counts[countCachedTokens] += int64(completion.CachedTokens)
		t.tenants[r.key.Tenant].completed++
		phase.latencies = append(phase.latencies, history.ClampDuration(completion.GetEndTime()-r.start))
	}
}

// countWork splits slot time into work whose completion a client received, and the rest.
func (t *aggregate) countWork(r *request) {
	delivered := slices.ContainsFunc(
		r.attempts,
		func(attempt history.Attempt) bool { return attempt.State == history.StateCompleted },
	)
	for _, execution := range r.executions {
		counter := countWastedMicroseconds
		if delivered && execution.State == history.StateCompleted {
			counter, delivered = countUsefulMicroseconds, false
		}
		end := execution.End
		if end == 0 {
			end = t.timeline.workers[execution.Node].findCrash(execution.Start)
		}
		t.countInterval(counter, execution.Start, end)
	}
}

// countInterval adds to each phase's counter its overlap with the time from start to end.
func (t *aggregate) countInterval(counter counter, start, end int64) {
	phaseStart := t.run.Start
	for index, phase := range t.run.Phases {
		phaseEnd := phaseStart + int64(phase.Seconds)*history.Second
		t.phases[index].counts[counter] += max(0, min(end, phaseEnd)-max(start, phaseStart))
		phaseStart = phaseEnd
	}
}
