package lifecycle

import (
	"maps"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A crash loses a worker's results, and a graceful shutdown saves them. The catalog cannot tell the two apart, because
// a worker also stops while it reaches no guard. A gateway that is connected at that time can: a stopping worker asks
// for the Acks before it exits. Any other gateway gives no final answer until the worker returns or is removed.

const (
	// maxCrashSkew bounds the time between the end of a crashed worker's connection and that of its heartbeats, on the
	// lease clock. It is less than the 2 s for which a stopping worker tries to reach the guards.
	maxCrashSkew = MaxCatalogAge + protocol.HeartbeatInterval
	// abruptCloseRetention is the time for which the catalog lists a lost worker.
	abruptCloseRetention = 10 * time.Minute
)

// recordDisconnect notes a connection that the worker's side ended without announcing a shutdown.
func (w *WorkerClient) recordDisconnect(link *Link) {
	if !link.connected {
		return
	}
	maps.DeleteFunc(w.abruptCloses, func(address string, closedAt time.Duration) bool {
		return address == link.Address || w.catalog.Elapsed-closedAt > abruptCloseRetention
	})
	if !link.isWorkerStopping && w.isFresh() {
		w.abruptCloses[link.Address] = w.catalog.Elapsed
	}
}

// isLostWithoutShutdown reports whether the guards have lost a worker and know of no graceful shutdown.
func isLostWithoutShutdown(worker *catalog.Worker) bool {
	return worker != nil && worker.Liveness == catalog.Lost && worker.Health != protocol.WorkerStopping
}

// hasCrashed reports whether a worker's connection and its heartbeats ended together, and without an announcement.
func (w *WorkerClient) hasCrashed(worker *catalog.Worker) bool {
	if !isLostWithoutShutdown(worker) {
		return false
	}
	closedAt, found := w.abruptCloses[worker.Address]
	return found && (closedAt-worker.MissedSince).Abs() <= maxCrashSkew
}
