package worker

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// maxLeasesGap is the longest time between two Leases that is no outage.
	maxLeasesGap = time.Second
	// A worker that is short of room pings its gateways every gatewayPingInterval, and needs a frame from one of them
	// within maxGatewaySilence.
	gatewayPingInterval = time.Second
	maxGatewaySilence   = 3 * time.Second
)

// retentionClock stops the retention of results during outages, in which clients cannot fetch them.
type retentionClock struct {
	// servedUntil is when the last Leases that showed no outage ceases to hold.
	servedUntil                          protocol.Time
	lastGatewayFrameAt, nextPing, tickAt protocol.Time
	// outageTime is the total of the outages.
	outageTime time.Duration
}

func (c *retentionClock) recordLeases(now protocol.Time, leases *protocol.Leases) {
	c.servedUntil = 0
	if leases.HasGateway && len(leases.SilentShards) == 0 && !leases.AreKeysSuspended {
		c.servedUntil = now.Add(maxLeasesGap)
	}
}

// extendRetentionLocked requires a link to a gateway only while the retention removes results, because gateways do not
// dial idle workers.
func (a *agent) extendRetentionLocked(now protocol.Time) {
	clock := &a.retention
	needsGateway := a.host.IsShortOfRoom() && !a.host.IsStopping()
	if needsGateway && now >= clock.nextPing {
		clock.nextPing = now.Add(gatewayPingInterval)
		for gateway := range a.gateways {
			gateway.Send(protocol.FramePing, &protocol.Ping{})
		}
	}
	isOutage := now > clock.servedUntil || needsGateway && now.Sub(clock.lastGatewayFrameAt) > maxGatewaySilence
	if isOutage && clock.tickAt != 0 {
		a.host.ExtendRetention(now.Sub(clock.tickAt))
		clock.outageTime += now.Sub(clock.tickAt)
	}
	clock.tickAt = now
}
