package lifecycle

import "github.com/floorguard/floorguard/internal/net/protocol"

// clientState says whether a request's client is still there, and what its absence does to the ticket.
type clientState struct {
	// abandonedAt is the cluster time at which the client left or was evicted.
	abandonedAt protocol.Time
	// stop is the reason of the cancelling Release, or StopNone.
	stop                    protocol.StopReason
	hasLeft, hasBeenEvicted bool
	isDispatchDeferred      bool // see Request.DeferDispatch
}

func (c *clientState) isAbandoned() bool { return c.hasLeft }

// isEvicted reports whether the gateway ended the connection, and not the client.
func (c *clientState) isEvicted() bool { return c.hasBeenEvicted }

// getAbandonedAt returns 0 while the client is there.
func (c *clientState) getAbandonedAt() protocol.Time { return c.abandonedAt }

func (c *clientState) getStop() protocol.StopReason { return c.stop }

// isStopped reports whether the request asks the leader to cancel its ticket.
func (c *clientState) isStopped() bool { return c.stop != protocol.StopNone }

// interrupt cancels the ticket, unbilled, for a reason that is not the client's.
func (c *clientState) interrupt() { c.stop = protocol.StopGatewayLost }

// isInterrupted reports whether the gateway is stopping the job of a client that still waits.
func (c *clientState) isInterrupted() bool { return c.stop == protocol.StopGatewayLost && !c.hasLeft }

// DeferDispatch is for an Output.Admit whose client may not get the ticket. The job does not start before
// Machine.ResumeDispatch, so Machine.Abandon can cancel it unbilled.
func (r *Request) DeferDispatch() { r.client.isDispatchDeferred = true }

func (c *clientState) endDeferral() { c.isDispatchDeferred = false }

func (c *clientState) allowsDispatch() bool { return !c.isStopped() && !c.isDispatchDeferred }

// recordDeparture takes Machine.Abandon or Machine.Evict, and decides whether that cancels the ticket.
func (r *Request) recordDeparture(now protocol.Time, isEvicted bool) {
	c := &r.client
	c.hasLeft, c.hasBeenEvicted, c.abandonedAt, r.Wait = true, isEvicted, now, 0
	switch {
	case r.Kind != KindExecute || r.phase >= phaseFetching || c.isStopped():
	case !isEvicted && r.Delivery.HasDeliveredContent:
		c.stop = protocol.StopCancelBilled
	case r.Attempt.GeneratedID && isEvicted:
		c.stop = protocol.StopGatewayLost
	case r.Attempt.GeneratedID:
		c.stop = protocol.StopCancelUnbilled
	}
}

// hasDeparted reports whether the request no longer keeps another client from cancelling its ticket.
func (r *Request) hasDeparted() bool {
	return r.client.isStopped() || r.client.hasLeft && r.Attempt.Stream
}
