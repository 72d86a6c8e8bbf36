package core

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// GetHealth returns the health that the worker reports.
func (h *Host) GetHealth(worker *Worker) protocol.WorkerHealth {
	switch {
	case h.stopping:
		return protocol.WorkerStopping
	case worker.available:
		return protocol.WorkerHealthy
	default:
		return protocol.WorkerUnhealthy
	}
}

// BeginShutdown makes every worker report WorkerStopping. They still run the tickets assigned to them.
// Every unfetched result is stored from now on.
func (h *Host) BeginShutdown() {
	h.stopping, h.heartbeatDue = true, true
	for _, stored := range h.store.outputs {
		h.store.queueWrite(stored)
	}
}

// IsStopping reports whether BeginShutdown was called.
func (h *Host) IsStopping() bool { return h.stopping }

// IsHeartbeatDue reports whether a health or an incarnation has changed since BuildHeartbeats.
func (h *Host) IsHeartbeatDue() bool { return h.heartbeatDue }

// RequestHeartbeat makes a heartbeat due.
func (h *Host) RequestHeartbeat() { h.heartbeatDue = true }

// BuildHeartbeats appends one Heartbeat for each hosted worker.
func (h *Host) BuildHeartbeats(heartbeats []protocol.Heartbeat) []protocol.Heartbeat {
	h.heartbeatDue = false
	for _, worker := range h.workers {
		heartbeats = append(heartbeats, protocol.Heartbeat{Incarnation: worker.Incarnation, Health: h.GetHealth(worker),
			Register: !worker.registered, Registration: worker.Registration, UpdatesCancelDelay: worker.hasNewCancelDelay,
			Problem: worker.Problem})
	}
	return heartbeats
}

// EstimateLeaseClock returns Heartbeats.SentAt. It stops one HeartbeatInterval after the last answer, so
// that a worker which cannot receive loses its lease. Before the first answer it is the oldest
// time, because the guard could not tell how long such heartbeats were delayed.
func (h *Host) EstimateLeaseClock(now protocol.Time) time.Duration {
	if h.answeredAt == 0 {
		return time.Microsecond
	}
	return h.answeredElapsed + min(now.Sub(h.answeredAt), protocol.HeartbeatInterval)
}

// ObserveLeaseClock takes Leases.Elapsed. If the last heartbeats understated it, others are due.
func (h *Host) ObserveLeaseClock(now protocol.Time, elapsed time.Duration) {
	h.heartbeatDue = h.heartbeatDue || elapsed-h.EstimateLeaseClock(now) > protocol.HeartbeatInterval
	h.answeredAt, h.answeredElapsed = now, elapsed
}

// HandleLeases applies the control leader's answers. A worker that has lost its
// registration aborts its jobs and registers under a new incarnation, so that
// neither a late Dispatch nor a late LeaseUnknown of the old one has any effect.
func (h *Host) HandleLeases(now protocol.Time, leases []protocol.Lease) {
	for _, lease := range leases {
		worker := h.byIncarnation[lease.Incarnation]
		if worker == nil {
			continue
		}
		if lease.State == protocol.LeaseUnknown && worker.registered {
			h.Counters.LostRegistrations++
			h.AbortJobs(now, worker, protocol.CodeWorkerLost)
			h.renewIncarnation(worker)
			continue
		}
		if lease.State != protocol.LeaseGranted { // The leader may not have looked the worker up.
			lease.IsDrained = lease.IsDrained || worker.Lease.IsDrained
		}
		worker.Lease = lease
		worker.registered = worker.registered || lease.State == protocol.LeaseGranted
	}
}

// renewIncarnation requires that the worker has no open jobs.
func (h *Host) renewIncarnation(worker *Worker) {
	delete(h.byIncarnation, worker.Incarnation)
	worker.Incarnation, worker.registered = h.newIncarnation(), false
	worker.Lease = protocol.Lease{
		Incarnation: worker.Incarnation,
		State:       protocol.LeasePending,
		IsDrained:   worker.Lease.IsDrained,
	}
	worker.checks = nil
	h.byIncarnation[worker.Incarnation], h.heartbeatDue = worker, true
}

// RejectNewJobs ends a shutdown's last phase in which jobs start.
func (h *Host) RejectNewJobs() { h.isClosed = true }

// MayBeCapacity reports whether the guards may count the worker as capacity, by its last lease.
func (w *Worker) MayBeCapacity() bool {
	return w.registered && !w.Lease.IsDrained && w.Lease.Health == protocol.WorkerHealthy
}
