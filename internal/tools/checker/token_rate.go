package checker

import (
	"cmp"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// tokenRateResult is how one assured ticket counts for P10 if P7 covers it.
type tokenRateResult uint8

const (
	// tokenRateUnchecked is no stream, a stream of one token, or one that a machine's failure affected.
	tokenRateUnchecked tokenRateResult = iota
	tokenRateMet
	// tokenRateMissed is a stream below its contract's rate, or one that did not complete.
	tokenRateMissed
)

// getTokenRateResult checks the stream of a ticket's own submission. A duplicate's replay has no rate of its own.
func (t *aggregate) getTokenRateResult(r *request, ticket *ticket) tokenRateResult {
	attempt, minRate := ticket.origin, int64(t.run.Tenants[r.key.Tenant].MinOutputTokensPerSecond)
	if minRate == 0 || !attempt.Has(history.FlagStream) || attempt.Has(history.FlagReplayed) {
		return tokenRateUnchecked
	}
	start, end := attempt.GetSendTime(), attempt.GetEndTime()
	switch {
	case t.isOnFailingMachine(r, ticket, start, end), t.timeline.lacksMajority(&t.run.Tenants[r.key.Tenant], start, end):
		return tokenRateUnchecked
	case !isReceived(attempt):
		return tokenRateMissed
	case attempt.CompletionTokens < 2:
		return tokenRateUnchecked
	case int64(attempt.CompletionTokens-1)*history.Second < minRate*int64(attempt.LastToken-attempt.FirstToken):
		return tokenRateMissed
	}
	return tokenRateMet
}

// checkTokenRate checks P10 for one contract over the whole run, from its classified samples.
func (t *aggregate) checkTokenRate(tenant history.Tenant, samples []deadlineSample) {
	var checkedCount, missedCount, firstMissTime int64
	for _, sample := range samples {
		if sample.exclusion != covered || sample.tokenRate == tokenRateUnchecked {
			continue
		}
		checkedCount++
		if sample.tokenRate == tokenRateMissed {
			missedCount++
			firstMissTime = cmp.Or(firstMissTime, sample.arrival)
		}
	}
	t.checked["P10"] += checkedCount
	if 100*missedCount > checkedCount {
		t.reportViolation(ruleTokenRateMissed, firstMissTime, 1,
			"tenant %s: %d of %d covered streams failed or were below min_output_tokens_per_second %d",
			tenant.Name, missedCount, checkedCount, tenant.MinOutputTokensPerSecond)
	}
}
