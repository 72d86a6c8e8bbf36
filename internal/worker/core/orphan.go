package core

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
)

// keylessClient is the only recipient of a completed job with Dispatch.IsKeyless.
type keylessClient struct {
	session *Session // nil if any gateway may fetch the output
	// probedFrameCount is session.frameCount at the first StopOrphan, if isProbed.
	probedFrameCount uint64
	isProbed         bool
}

// handleDispatch follows the client to its gateway's next connection. A duplicate shows that the request ID is known.
func (c *keylessClient) handleDispatch(session *Session, dispatch *protocol.Dispatch) {
	if c.session == nil || !dispatch.IsKeyless {
		session = nil
	}
	*c = keylessClient{session: session}
}

// resolveFinishedOrphan answers StopOrphan for a job that has ended with outcome. A keyless completion whose gateway
// is gone fails. Its output stays, because that gateway's report of the completion may commit first.
func (h *Host) resolveFinishedOrphan(
	now protocol.Time,
	stop *protocol.Stop,
	outcome protocol.Outcome,
) (protocol.JobState, protocol.Outcome) {
	stored := h.store.outputs[resultcache.Key{Shard: stop.Shard, Ticket: stop.Ticket}]
	if outcome.Cause != protocol.CodeNone || stored == nil || stored.client.session == nil {
		return protocol.JobFinished, outcome
	}
	client := &stored.client
	if !client.isProbed {
		client.isProbed, client.probedFrameCount = true, client.session.frameCount
	}
	switch {
	case client.session.isClosed():
	case client.session.frameCount != client.probedFrameCount:
		return protocol.JobFinished, outcome
	case client.session.probeGateway(now) < orphanSilenceTimeout:
		return protocol.JobRunning, protocol.Outcome{}
	}
	outcome.Cause, outcome.Billed, outcome.Estimated = protocol.CodeGatewayLost, false, false
	return protocol.JobFinished, outcome
}
