package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// countWindows adds one request to the window counts behind P1, P2 and P3. A refusal leaves the ID
// free, so each refused attempt is an offer of its own; a duplicate of a ticket is none.
func (t *aggregate) countWindows(r *request) {
	tenant := r.key.Tenant
	for index, own := range r.tickets {
		counts := t.getWindow(tenant, own.window)
		if t.run.Tenants[tenant].MaxConcurrency != 0 {
			t.sampleTicket(r, &r.tickets[index])
		}
		if !own.assured {
			counts.bestEffort++
			continue
		}
		// A ticket that no client saw must not cost a second unit of floor.
		replaced := own.seen == nil && len(r.tickets) > 1
		if replaced && slices.ContainsFunc(r.tickets, func(other ticket) bool {
			return other.assured && other.window == own.window && (other.seen != nil || other.id < r.tickets[index].id)
		}) {
			continue
		}
		counts.assured++
		if replaced {
			counts.superseded++
		}
	}
	if !t.run.Tenants[tenant].HasContract() {
		return
	}
	tolerance := t.run.Limits.ClockTolerance.Microseconds()
	countRefusal := func(window uint32, code history.Code, sentAt, decidedBy int64) {
		t.sampleRefusal(tenant, window, sentAt, decidedBy)
		counts := t.getWindow(tenant, window)
		counts.refused++
		switch code {
		case history.CodeOverloaded:
			counts.overloaded++
		case history.CodeCapacityShortfall:
			counts.shortfall++
		}
	}
	countRefusedAttempt := func(window uint32, attempt *history.Attempt) {
		countRefusal(window, attempt.Code, attempt.GetSendTime(), attempt.GetEndTime())
		t.getWindow(tenant, window).addRefusal(
			refusal{attempt.GetSendTime(), attempt.Gateway, answer{attempt.Status, attempt.Code, attempt.Failure}})
	}
	for _, event := range r.events {
		if event.Type == history.AuditRefuse &&
			(event.Code == history.CodeOverloaded || event.Code == history.CodeCapacityShortfall) &&
			!slices.ContainsFunc(
				r.attempts,
				func(a history.Attempt) bool { return a.Decision == event.Decision && a.Code == event.Code },
			) {
			countRefusal(event.Window, event.Code, r.start, event.Time+tolerance)
		}
	}
	for index := range r.attempts {
		attempt := &r.attempts[index]
		if attempt.Kind != history.KindSubmit {
			continue
		}
		t.checkWindowHeader(r, attempt)
		window := cmp.Or(attempt.Window, uint32(attempt.GetSendTime()/history.Second))
		switch {
		case attempt.Has(history.FlagTicket) || attempt.Failure == history.FailureNotSent || attempt.Code.IsClientError():
		case attempt.Code == history.CodeOverloaded || attempt.Code == history.CodeCapacityShortfall:
			countRefusedAttempt(window, attempt)
		case r.isDuplicate(attempt, window):
		case attempt.Failure == history.FailureDisconnect || t.isOnFailingGateway(attempt):
			if attempt.Failure != history.FailureDisconnect {
				t.getPhase(r.start).counts[countLostOnFailingGateway]++
			}
			if !t.hasAudit && isUndecided(attempt) {
				t.getWindow(tenant, window).unknown++
				t.sampleUnknown(tenant, window, attempt)
			}
		default:
			countRefusedAttempt(window, attempt)
		}
	}
}

// isDuplicate reports whether an attempt without a ticket repeats a request that already had one,
// and so could use no floor.
func (r *request) isDuplicate(attempt *history.Attempt, window uint32) bool {
	return slices.ContainsFunc(r.tickets, func(ticket ticket) bool {
		if ticket.origin == nil {
			return ticket.window <= window
		}
		freed := ticket.result != nil && ticket.result.Has(history.FlagShouldRetry) &&
			ticket.result.GetEndTime() <= attempt.GetSendTime()
		// guard_unavailable is a refusal for its own attempt, even if the guard admitted that attempt later.
		return ticket.origin.GetSendTime() <= attempt.GetEndTime() && !freed &&
			(ticket.origin != attempt || attempt.Code != history.CodeGuardUnavailable)
	})
}

// checkWindowHeader checks that the window which the cluster names lies within the attempt's
// lifetime. Otherwise a cluster could hide a refusal in a window that was already full.
func (t *aggregate) checkWindowHeader(r *request, attempt *history.Attempt) {
	if attempt.Decision == 0 && attempt.Window == 0 ||
		attempt.Has(history.FlagTicket) && len(r.attempts) > 1 && attempt != r.findTicket(attempt.Decision).origin {
		return
	}
	tolerance := t.run.Limits.ClockTolerance.Microseconds()
	first := (attempt.GetSendTime() - tolerance) / history.Second
	last := (attempt.GetEndTime() + tolerance) / history.Second
	if attempt.Has(history.FlagTicket) {
		// A retry may take over the ticket of an earlier attempt.
		first = (r.start - tolerance) / history.Second
	}
	if window := int64(attempt.Window); window < first || window > last {
		t.reportRequest(ruleWrongWindow, r, "Floorguard-Window is %d, expected %d to %d", window, first, last)
	}
}

// describeRefusal returns a clause about a windowAggregate.firstRefusal, or "".
func (t *aggregate) describeRefusal(first refusal) string {
	if first.sentAt == 0 {
		return ""
	}
	return fmt.Sprintf("; the first refusal is %q from %s, sent at %.3f s", first.answer,
		t.run.Gateways[first.gateway], float64(first.sentAt-t.run.Start)/float64(history.Second))
}

// checkWindows compares each contract's windows against the capacity that the faults left (P1, P2, P3).
func (t *aggregate) checkWindows(report *Report) {
	type modelWindow struct {
		model  string
		window uint32
	}
	bestEffortAdmitted := make(map[modelWindow]int)
	for key, counts := range t.windows {
		if tenant := &t.run.Tenants[key.tenant]; !tenant.HasContract() {
			bestEffortAdmitted[modelWindow{tenant.Model, key.window}] += counts.bestEffort
		}
	}
	keys := slices.SortedFunc(maps.Keys(t.windows), func(a, b windowKey) int {
		return cmp.Or(cmp.Compare(a.window, b.window), cmp.Compare(a.tenant, b.tenant))
	})
	tolerance := t.run.Limits.ClockTolerance.Microseconds()
	for _, key := range keys {
		tenant, counts := t.run.Tenants[key.tenant], t.windows[key]
		if !tenant.HasContract() {
			continue
		}
		line, start := t.modelTimelines[tenant.Model], int64(key.window)*history.Second
		lower, upper := line.getCapacityBounds(start-tolerance, start+history.Second+tolerance)
		guaranteed, _ := line.getReservation(tenant.FloorRPS, lower)
		_, allowed := line.getReservation(tenant.FloorRPS, upper)
		admitted := counts.assured + counts.unknown
		offered := admitted + counts.bestEffort + counts.refused
		reportWindow := func(rule rule, count int, detail string) {
			t.reportViolation(
				rule,
				start,
				count,
				"tenant %s, window %d: %s (floor %d, offered %d, assured %d, best-effort %d, refused %d)",
				tenant.Name,
				key.window,
				detail,
				tenant.FloorRPS+tenant.FloorTokens,
				offered,
				counts.assured,
				counts.bestEffort,
				counts.refused,
			)
		}
		t.checked["P3"]++
		if tenant.RejectsOverflow && counts.bestEffort > 0 {
			reportWindow(ruleOverflowAdmitted, 1, "a best-effort admission under overflow: reject")
		}
		if tenant.FloorTokens == 0 && counts.assured-counts.superseded > allowed {
			reportWindow(ruleReservationExceeded, 1, "more assured admissions than the reservation")
		}
		if line.lacksMajority(&tenant, start-tolerance, start+history.Second+tolerance) {
			report.Exclusions.WindowsWithoutMajority++
			continue
		}
		missed, aboveFloorCount := min(offered, guaranteed)-admitted, max(0, offered-tenant.FloorRPS)
		if tenant.MaxConcurrency != 0 { // checkBalances decides which of its requests were in-floor.
			missed, aboveFloorCount = 0, offered
		}
		if lower >= line.floorSum {
			t.checked["P1"]++
			if missed > 0 {
				reportWindow(ruleFloorMissed, 1,
					"fewer assured admissions than min(offered, floor)"+t.describeRefusal(counts.firstRefusal))
				report.Phases[t.run.FindPhase(start)].MissedRequests += int64(missed)
				report.Tenants[key.tenant].MissedFloors++
			}
			report.Phases[t.run.FindPhase(start)].InFloorOverloaded += int64(max(counts.overloaded-aboveFloorCount, 0))
			if counts.shortfall > 0 {
				reportWindow(ruleFalseShortfall, 1, "capacity_shortfall while capacity covered the floors")
			}
			continue
		}
		t.checked["P2"]++
		report.Exclusions.WindowsInShortfall++
		if missed > 0 {
			reportWindow(ruleReservationMissed, 1, "fewer assured admissions than the pro rata reservation")
		}
		if counts.overloaded > aboveFloorCount {
			reportWindow(ruleUnreportedShortfall, 1, "an in-floor request got overloaded instead of capacity_shortfall")
		}
		if upper < line.floorSum && counts.shortfall > 0 && bestEffortAdmitted[modelWindow{tenant.Model, key.window}] > 0 {
			reportWindow(ruleBestEffortNotShed, 1, "in-floor requests were refused while tenants with no contract were admitted")
		}
	}
}

// checkCapacityHistory verifies what the audit log, status and metrics said about a model's capacity (P2, P3).
func (t *aggregate) checkCapacityHistory(model string) {
	line, tolerance := t.modelTimelines[model], t.run.Limits.ClockTolerance.Microseconds()
	checkReading := func(source string, start, end int64, shortfall int) {
		if line.noControl.overlaps(start-reportBound, end) {
			return
		}
		t.checked["P2"]++
		lower, upper := line.getCapacityBounds(start-reportBound-tolerance, end+tolerance)
		if shortfall > 0 && lower >= line.floorSum {
			t.reportViolation(
				ruleFalseShortfall,
				start,
				1,
				"%s shows a shortfall of %d, but capacity %d covers the floors' sum %d",
				source,
				shortfall,
				lower,
				line.floorSum,
			)
		}
		if shortfall == 0 && upper < line.floorSum {
			t.reportViolation(
				ruleUnreportedShortfall,
				start,
				1,
				"%s shows no shortfall, but capacity %d is below the floors' sum %d",
				source,
				upper,
				line.floorSum,
			)
		}
	}
	for _, sample := range t.observations.Shortfalls {
		if sample.Model == model {
			checkReading(sample.Source, sample.Start, sample.End, sample.ShortfallRPS)
		}
	}
	if !t.hasAudit {
		return
	}
	capacities := slices.DeleteFunc(slices.Clone(t.capacities), func(c history.Capacity) bool { return c.Model != model })
	for _, record := range capacities {
		if record.ReservedRPS > record.LiveRPS {
			t.reportViolation(
				ruleOverReserved,
				record.Time,
				1,
				"reservations sum to %d, live capacity is %d",
				record.ReservedRPS,
				record.LiveRPS,
			)
		}
		if record.Time >= t.run.Start && record.Time < t.run.GetEnd() && record.ShortfallRPS > 0 {
			checkReading("the audit log", record.Time, record.Time, record.ShortfallRPS)
		}
	}
	// A record holds until the next one, so the log is also read at a fixed interval.
	current, remaining := history.Capacity{LiveRPS: line.capacity}, capacities
	for at := t.run.Start; at < t.run.GetEnd(); at += history.Second / 10 {
		for len(remaining) > 0 && remaining[0].Time <= at {
			current, remaining = remaining[0], remaining[1:]
		}
		checkReading("the audit log", at, at, current.ShortfallRPS)
		if _, upper := line.getCapacityBounds(at-tolerance, at+tolerance); current.LiveRPS > upper {
			t.reportViolation(
				ruleDeadWorkerCounted,
				at,
				1,
				"the audit log has live capacity %d, but live workers declare %d",
				current.LiveRPS,
				upper,
			)
		}
	}
}
