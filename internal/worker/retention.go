package worker

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	// availabilityInterval is the time between two requests for a protocol.Availability, which is valid for
	// availabilityTimeout.
	availabilityInterval = 250 * time.Millisecond
	availabilityTimeout  = time.Second
	// requestsPerDial is the count of requests without a complete answer after which another gateway is asked to dial.
	requestsPerDial = 4
)

// retentionClock runs the retention of a shard's results only while a gateway confirms that clients can fetch them.
type retentionClock struct {
	// latest is the answer of source, which holds until validUntil.
	latest     protocol.Availability
	source     *peer
	validUntil protocol.Time
	// requestCount counts the requests since the last answer with HasAllShards.
	requestCount           int
	nextRequest, checkedAt protocol.Time
	// outageTime is the total time without a valid answer with HasAllShards.
	outageTime time.Duration
}

// extendRetentionLocked excludes the time since its last call from the retention of the unavailable results.
func (a *agent) extendRetentionLocked(now protocol.Time) {
	clock := &a.retention
	if now > clock.validUntil {
		clock.latest = protocol.Availability{}
	}
	if clock.checkedAt != 0 && !clock.latest.HasAllShards {
		a.host.ExtendRetention(now.Sub(clock.checkedAt), clock.latest)
		clock.outageTime += now.Sub(clock.checkedAt)
	}
	clock.checkedAt = now
}

// requestAvailabilityLocked asks one gateway at a time, so that the cost does not grow with their count.
func (a *agent) requestAvailabilityLocked(now protocol.Time) {
	clock := &a.retention
	if now < clock.nextRequest || !a.host.HasRetainedOutput() {
		return
	}
	clock.nextRequest = now.Add(availabilityInterval)
	if len(a.gateways) > 0 {
		target := clock.source
		if _, isConnected := a.gateways[target]; !isConnected || clock.requestCount > 0 {
			target = slices.Collect(maps.Keys(a.gateways))[rand.N(len(a.gateways))]
		}
		target.Send(protocol.FrameAvailabilityRequest, transport.Raw(nil))
	}
	clock.requestCount++
	if clock.requestCount%requestsPerDial == 0 && a.guard != nil {
		a.guard.Send(protocol.FrameDialRequest, &protocol.DialRequest{Address: a.config.Address})
	}
}

func (a *agent) handleAvailabilityLocked(now protocol.Time, source *peer, payload []byte) error {
	var answer protocol.Availability
	if err := codec.Decode(payload, &answer); err != nil {
		return err
	}
	a.extendRetentionLocked(now)
	clock := &a.retention
	clock.latest, clock.source, clock.validUntil = answer, source, now.Add(availabilityTimeout)
	if answer.HasAllShards {
		clock.requestCount = 0
	}
	return nil
}

// excludeDowntime gives each result the retention that it had left at savedAt. That is a file's modification time,
// which a copy may have changed, so no result gains more than maxRemaining from now.
func excludeDowntime(results []core.UnfetchedResult, savedAt time.Time, maxRemaining time.Duration) {
	now := protocol.Time(time.Now().UnixMicro())
	downtime := now - protocol.Time(savedAt.UnixMicro())
	for index := range results {
		expiry := &results[index].Result.Expiry
		*expiry = max(*expiry, min(*expiry+downtime, now.Add(maxRemaining)))
	}
}
