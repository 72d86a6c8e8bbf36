package shard

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/ledgerstate"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// After an outage of the shard, an overdue ticket waits for its worker's answer for half as long as the outage lasted,
// so that an election hardly delays a timeout. maxOutcomeGrace covers the reconnection of the worker and the gateways.
const maxOutcomeGrace = 2 * time.Second

// outageTracker knows when the shard last took no step, and when clients last could not fetch its results.
// Its times are in the base of stepState.elapsed, and may precede the leadership.
type outageTracker struct {
	step     *stepState
	sessions *sessionTable

	hasStarted bool
	// outcomeGraceEnd ends the wait for the outcomes from the last outage of the shard.
	outcomeGraceEnd time.Duration
	// unreachableAt is the last time at which no client could fetch a result. That pauses a worker's retention.
	unreachableAt time.Duration
	// gatewayHeardAt is the last time of a session, or of the idle Counts of a gateway without one.
	gatewayHeardAt time.Duration
}

// recordStep must precede the step's records. previousTime is the ledger's before the step.
func (o *outageTracker) recordStep(current *ledger.Ledger, previousTime protocol.Time) {
	step := o.step
	isFirst, gap := !o.hasStarted, step.now.Sub(previousTime)
	if isFirst { // An election is no outage, so the log says when the last one ended.
		o.hasStarted = true
		o.gatewayHeardAt = step.elapsed - step.now.Sub(current.GatewayHeardAt)
		o.unreachableAt = step.elapsed - step.now.Sub(current.GatewaysResumedAt)
		silenceStart := current.GatewaysResumedAt.Add(-ledgerstate.MaxGatewaySilence)
		if step.catalog.Clocks.SumSteps(silenceStart, current.GatewaysResumedAt) == 0 {
			o.outcomeGraceEnd = o.unreachableAt + maxOutcomeGrace
		}
	}
	if isFirst || gap > maxElapsedStep { // A step of cluster time makes no ticket overdue.
		o.outcomeGraceEnd = max(o.outcomeGraceEnd, step.elapsed+min(step.getAge(previousTime)/2, maxOutcomeGrace))
	}
	if max(gap, step.elapsed-o.gatewayHeardAt) > ledgerstate.MaxGatewaySilence ||
		step.catalog.Restore.Suspension.CoversAPIKeys() {
		o.unreachableAt = step.elapsed
	}
	if len(o.sessions.ordered) > 0 {
		o.recordGateway()
	}
}

func (o *outageTracker) recordGateway() { o.gatewayHeardAt = o.step.elapsed }

// mayOutcomeBeWaiting reports whether an outcome from the last outage may not have reached this leader yet.
func (o *outageTracker) mayOutcomeBeWaiting() bool { return o.step.elapsed < o.outcomeGraceEnd }

// getTimeSinceOutage returns for how long a client could have fetched the ticket's result without interruption.
func (o *outageTracker) getTimeSinceOutage(ticket protocol.DecisionID) time.Duration {
	if uint64(ticket) <= o.step.catalog.Restore.Epoch.GetBase() { // The log lacks the end of a restore's suspension.
		return o.step.elapsed - max(o.unreachableAt, 0)
	}
	return o.step.elapsed - o.unreachableAt
}
