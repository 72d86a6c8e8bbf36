package core

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The leader normally stops a job whose clients have left. If their gateway cannot reach it, the worker does so itself.
const (
	// departureCheckInterval is the least time between two checks of a pendingStop.
	// Checks are counted instead of time, because this process may have been paused with a duplicate's Dispatch unread.
	departureCheckInterval = 250 * time.Millisecond
	// A job is stopped once that many consecutive checks have found no client. It may have a duplicate whose
	// gateway has yet to attach, even if it is keyless: a generated request ID is a valid key.
	departureCheckCount = int(resumeTimeout / departureCheckInterval)
)

// pendingStop is a departure that cancels its job. It ends with its attachment, which the gateway
// detaches if the leader releases its hold for another client.
type pendingStop struct {
	target  attachment
	reason  protocol.StopReason
	checkAt protocol.Time
	// checkCount counts the consecutive checks that found no client.
	checkCount int
}

func (h *Host) addPendingStop(now protocol.Time, target attachment, reason protocol.StopReason) {
	if job := h.attached[target]; job != nil && reason != protocol.StopNone {
		job.departureReason = reason
		h.pendingStops = append(h.pendingStops,
			pendingStop{target: target, reason: reason, checkAt: now.Add(departureCheckInterval)})
	}
}

func (h *Host) applyPendingStops(now protocol.Time) {
	for len(h.pendingStops) > 0 && h.pendingStops[0].checkAt <= now {
		pending := h.pendingStops[0]
		h.pendingStops = h.pendingStops[1:]
		job := h.attached[pending.target]
		if job == nil || job.phase != phaseQueued && !job.acceptsClients() || pending.target.session.isClosed() {
			continue // A gateway restates a departure on its next connection.
		}
		pending.checkCount++
		if job.waitsForClient(now) || job.heldAt != 0 && now.Sub(job.heldAt) < protocol.SessionTimeout {
			pending.checkCount = 0
		}
		switch worker := job.Worker; {
		case pending.checkCount < departureCheckCount:
			pending.checkAt = now.Add(departureCheckInterval)
			h.pendingStops = append(h.pendingStops, pending)
		case job.phase == phaseQueued:
			h.rejectJob(now, job)
			h.scheduleJobs(now, worker)
		case pending.reason == protocol.StopCancelUnbilled: // Another client may have received content.
			h.stopStartedJob(now, job, protocol.StopCancel)
		default:
			h.stopStartedJob(now, job, pending.reason)
		}
	}
}

// isAbandonedWithoutContent reports whether the job's only client has cancelled it, and cannot ask for its result.
// The client of a stream may have the request ID from the response headers.
func (j *Job) isAbandonedWithoutContent() bool {
	return j.departureReason == protocol.StopCancelUnbilled && j.isKeyless && !j.Stream && len(j.attachments) == 1 &&
		slices.Contains(j.departures, j.attachments[0]) && !j.hasDeliveredContent()
}
