package dispatch

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// signal is one error rate that the monitor scores.
type signal uint8

const (
	signalAbsent signal = iota
	signalDemoted
	signalPromoted
	signalIdleRefusal
	signalPlacement
	signalPrediction
	signalCount
)

// signalRules gives each signal's reason and the error rate that switches to the
// baseline policy. The learner returns only below half of every rate.
var signalRules = [signalCount]struct {
	reason string
	limit  float64
}{
	signalAbsent:      {"no_proposals", 0.9},
	signalDemoted:     {"in_floor_overrides", 0.1},
	signalPromoted:    {"class_overrides", 0.1},
	signalIdleRefusal: {"idle_refusals", 0.3},
	signalPlacement:   {"worker_overrides", 0.6},
	signalPrediction:  {"prediction_error", 0.6},
}

const (
	// A rate is evaluated once it has both minSignalSamples and signalInterval of history.
	minSignalSamples = 16
	signalInterval   = 500 * time.Millisecond
	// signalExpiry discards a bad rate that has had too few samples since to be evaluated again.
	signalExpiry = 10 * time.Second
	// The delay before the learner returns doubles with each repeated fallback within recurrenceInterval.
	minRecoveryDelay   = 2 * time.Second
	maxRecoveryDelay   = 16 * time.Second
	recurrenceInterval = 10 * time.Second
	// windowEdge is how far the learner's clock may lag the arrival times.
	windowEdge = 100 * time.Millisecond
	// predictionFactor is how far an execution time may be from the predicted median.
	predictionFactor = 4
	// reasonRecoveryDelay is the reason of a fallback while no rate is too high.
	reasonRecoveryDelay = "probation"
)

type errorRate struct {
	sampleCount, errorCount int
	rate                    float64
	evaluatedAt             protocol.Time
}

// monitor is the Simplex switch between the learner and the baseline policy.
// Proposals are scored in both modes.
type monitor struct {
	rates    [signalCount]errorRate
	fallback bool
	// isInherited is set for a fallback that an earlier leader began, until a rate is too high.
	isInherited   bool
	recoveryDelay time.Duration
	// goodSince is the start of the current run of good rates, or 0.
	goodSince, restoredAt protocol.Time
}

func (m *monitor) record(signal signal, isError bool) {
	m.rates[signal].sampleCount++
	if isError {
		m.rates[signal].errorCount++
	}
}

// scoreProposal scores the class label and admission that a job's proposal gave.
func (m *monitor) scoreProposal(job *Job) {
	proposal := &job.Proposal
	m.record(signalAbsent, !proposal.Present)
	if job.Class == protocol.Assured {
		job.flow.countAttempt(job.Arrival)
	}
	switch {
	case !proposal.Present:
	case job.Class == protocol.Assured:
		// For a tenant above its floor, a learner whose clock lags still counts in the previous window.
		isEdge := job.flow.usage != 0 && job.Arrival.Sub(job.Arrival.Window().Start()) <= windowEdge
		if !isEdge && job.flow.attemptCount <= job.Features.FloorRPS {
			m.record(signalDemoted, !proposal.Admit || proposal.Class != protocol.Assured)
		}
	case job.Features.Deadline == 0: // the learner can only estimate when a floor is used up
		m.record(signalPromoted, proposal.Class == protocol.Assured)
	}
}

func (m *monitor) scorePrediction(median, execution time.Duration) {
	median, execution = max(median, timerGranularity), max(execution, timerGranularity)
	m.record(signalPrediction, execution/predictionFactor > median || median/predictionFactor > execution)
}

func (m *monitor) evaluate(now protocol.Time) {
	isGood, hasSamples := true, false
	for signal := range m.rates {
		r, rule := &m.rates[signal], &signalRules[signal]
		if age := now.Sub(r.evaluatedAt); r.sampleCount >= minSignalSamples && age >= signalInterval {
			*r = errorRate{rate: float64(r.errorCount) / float64(r.sampleCount), evaluatedAt: now}
			hasSamples = true
			if r.rate > rule.limit {
				m.enterFallback(now)
			}
		} else if age >= signalExpiry && r.errorCount == 0 {
			r.rate = 0
		}
		isGood = isGood && r.rate <= rule.limit/2
	}
	switch {
	case !isGood:
		m.goodSince = 0
	case !m.fallback || !hasSamples:
	case m.goodSince == 0:
		m.goodSince = now
	case now.Sub(m.goodSince) >= m.recoveryDelay:
		m.fallback = false
		m.restoredAt = now
	}
}

func (m *monitor) enterFallback(now protocol.Time) {
	if m.fallback && !m.isInherited {
		return
	}
	if m.restoredAt != 0 && now.Sub(m.restoredAt) < recurrenceInterval {
		m.recoveryDelay = min(2*m.recoveryDelay, maxRecoveryDelay)
	} else {
		m.recoveryDelay = minRecoveryDelay
	}
	m.fallback = true
	m.isInherited = false
}

// findReason names the first rate above its limit, or else the first that prevents the learner's return.
func (m *monitor) findReason() string {
	for _, divisor := range [...]float64{1, 2} {
		for signal, rule := range signalRules {
			if m.rates[signal].rate > rule.limit/divisor {
				return rule.reason
			}
		}
	}
	return reasonRecoveryDelay
}

// CountUnscheduled notes an attempt of a contract that used no floor, such as a retry or a hedged duplicate.
// The learner cannot tell it from a new request, so it is not wrong to find the floor used up that much sooner.
func (s *Scheduler) CountUnscheduled(features protocol.Features, arrival protocol.Time) {
	s.inventory.getFlow(&features).countAttempt(arrival)
}

func (f *flow) countAttempt(arrival protocol.Time) {
	if window := arrival.Window(); window > f.attemptWindow {
		f.attemptWindow, f.attemptCount = window, 0
	}
	f.attemptCount++
}

// SetFallback sets the mode that the log holds, after an election.
func (s *Scheduler) SetFallback(fallback bool) {
	s.monitor = monitor{fallback: fallback, isInherited: fallback, recoveryDelay: minRecoveryDelay}
}

// GetLearnerMode reports whether the baseline policy is in charge, and why that is so now.
func (s *Scheduler) GetLearnerMode() (fallback bool, reason string) {
	if !s.monitor.fallback {
		return false, ""
	}
	return true, s.monitor.findReason()
}
