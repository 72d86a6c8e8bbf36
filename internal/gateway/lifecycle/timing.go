package lifecycle

import "time"

// Hop is a part of a request's latency. Each is measured on one clock, or is the difference of
// two such durations, so none depends on a clock offset.
type Hop uint8

// The hops, in the order of a request. With the execution they add up to the time from the socket to the outcome.
const (
	// HopSocket is the wait in the kernel before Submit.
	HopSocket Hop = iota
	// HopAdmissionFlush ends when the attempt first enters a batch.
	HopAdmissionFlush
	// HopAdmissionTrip ends with the committed decision, and so includes the leader's stages and any failover.
	HopAdmissionTrip
	// HopLeaderQueue ends with the last assignment.
	HopLeaderQueue
	// HopWorkerTrip is the time from there to the result, without the worker's queue and the execution.
	HopWorkerTrip
	HopWorkerQueue
	// HopOutcomeFlush ends when the report first enters a batch, and HopOutcomeTrip with the committed outcome.
	HopOutcomeFlush
	HopOutcomeTrip
	HopCount
)

var hopNames = [HopCount]string{"socket", "admission_flush", "admission_trip", "leader_queue",
	"worker_trip", "worker_queue", "outcome_flush", "outcome_trip"}

// String returns the hop's label in metrics.
func (h Hop) String() string { return hopNames[h] }

// Timing holds the times that only a sampled request records.
type Timing struct {
	// Each monotonic time is 0 until it is reached.
	attemptSentAt, resultAt, reportSentAt, closedAt time.Duration
	// GuardAddress is that of the guard to which the session led when the result arrived, or "".
	GuardAddress string
}

// GetHops returns the durations of a sampled request's hops. It returns false unless this
// request obtained its ticket, reported the worker's result and saw the outcome.
func (r *Request) GetHops() (hops [HopCount]time.Duration, isComplete bool) {
	timing, outcome := r.Timing, &r.Status.Outcome
	if timing == nil || timing.reportSentAt == 0 || timing.closedAt == 0 || r.Status.Replayed {
		return hops, false
	}
	return [HopCount]time.Duration{
		HopSocket:         r.InputAge,
		HopAdmissionFlush: timing.attemptSentAt - r.ReceivedAt,
		HopAdmissionTrip:  r.DecidedAt - timing.attemptSentAt,
		HopLeaderQueue:    r.AssignedAt - r.DecidedAt,
		HopWorkerTrip:     max(timing.resultAt-r.AssignedAt-outcome.WorkerQueue-outcome.Execution, 0),
		HopWorkerQueue:    outcome.WorkerQueue,
		HopOutcomeFlush:   timing.reportSentAt - timing.resultAt,
		HopOutcomeTrip:    max(timing.closedAt-timing.reportSentAt, 0),
	}, true
}

// The methods below do nothing for a request that is not sampled, whose Timing is nil.

func (t *Timing) recordAttemptSent(now time.Duration) {
	if t != nil && t.attemptSentAt == 0 {
		t.attemptSentAt = now
	}
}

// recordResult takes the worker's result, whose report leaves with the next batch of s.
func (t *Timing) recordResult(now time.Duration, s *session) {
	if t != nil && t.resultAt == 0 {
		t.resultAt = now
		s.addTimedReport(t)
	}
}

func (t *Timing) recordReportSent(now time.Duration) { t.reportSentAt = now }

func (t *Timing) recordOutcome(now time.Duration) {
	if t != nil {
		t.closedAt = now
		if t.resultAt != 0 && t.reportSentAt == 0 { // The worker's own report was faster.
			t.reportSentAt = t.resultAt
		}
	}
}
