package catalog

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A worker keeps its unfetched results across restarts and lost leases, each of which gives it a new WorkerID.
//
// The retention of those results does not run while the worker is away, so the catalog keeps a lost worker for as long
// as a client can ask for them.

const (
	// retirementDelay is the least time for which operators see a lost worker.
	retirementDelay = 10 * time.Minute
	// maxPredecessors bounds the size of a Worker.
	maxPredecessors = 1024
	// minPredecessors are kept past their ResultExpiry, because a slow reader prolongs the retention of a result.
	minPredecessors = 8
	// lastCompletionDelay bounds the time from the end of a registration's heartbeats to its last billed completion.
	lastCompletionDelay = 10 * time.Second
	// version4PredecessorCount is the length of the list of IDs in format version 4: newest first, and then zeros.
	version4PredecessorCount = 8
)

// Predecessor is an earlier registration of a worker's name.
type Predecessor struct {
	ID protocol.WorkerID
	// ResultExpiry is the Elapsed by which its results have expired without an outage, or 0 if it was read from format
	// version 4.
	ResultExpiry time.Duration
}

// Code implements codec.Codable.
func (p *Predecessor) Code(c *codec.Coder) {
	codec.Uint(c, &p.ID)
	codec.Duration(c, &p.ResultExpiry)
}

func decodeVersion4Predecessors(c *codec.Coder) (predecessors []Predecessor) {
	for range version4PredecessorCount {
		var id protocol.WorkerID
		codec.Uint(c, &id)
		if id != 0 {
			predecessors = slices.Insert(predecessors, 0, Predecessor{ID: id})
		}
	}
	return predecessors
}

// GetResultExpiry returns the Elapsed by which the worker's results have expired, if its heartbeats ended at endedAt.
func (w *Worker) GetResultExpiry(endedAt time.Duration) time.Duration {
	expiry := endedAt + lastCompletionDelay
	expiry += min(w.ResultRetention, math.MaxInt64-expiry)
	if count := len(w.Predecessors); count > 0 {
		expiry = max(expiry, w.Predecessors[count-1].ResultExpiry)
	}
	return expiry
}

// IsRetired reports whether, at the lease clock elapsed, a lost worker is kept only so that gateways find its results
// if it returns. Operators no longer see it, and its drain has ended.
func (w *Worker) IsRetired(elapsed time.Duration) bool {
	return w.Liveness == Lost && elapsed-w.MissedSince > retirementDelay && elapsed > w.GetResultExpiry(w.MissedSince)
}

// IsRemoved reports whether no process of the worker is expected any more at the lease clock elapsed: it has shut down
// after a drain, or is retired.
func (w *Worker) IsRemoved(elapsed time.Duration) bool {
	return w.Liveness == Lost && w.Drained && w.Health == protocol.WorkerStopping || w.IsRetired(elapsed)
}

// HasExpiredRequestIDs reports whether request_id_retention has ended for all tickets of a lost worker.
func (c *Catalog) HasExpiredRequestIDs(worker *Worker) bool {
	return c.Elapsed-worker.MissedSince-lastCompletionDelay > c.Settings.RequestIDRetention
}

// Succeed makes w the next registration of previous, at the lease clock elapsed. An outage pauses the retention of
// results, so a predecessor stays for requestIDRetention past its ResultExpiry.
func (w *Worker) Succeed(previous *Worker, elapsed, requestIDRetention time.Duration) {
	w.Drained = previous.Drained && !previous.IsRetired(elapsed)
	// A registration from format version 4 has no ResultRetention.
	expiry := max(previous.GetResultExpiry(elapsed), w.GetResultExpiry(elapsed))
	for index, earlier := range previous.Predecessors {
		earlier.ResultExpiry = cmp.Or(earlier.ResultExpiry, expiry)
		if earlier.ResultExpiry >= elapsed-requestIDRetention || len(previous.Predecessors)-index < minPredecessors {
			w.Predecessors = append(w.Predecessors, earlier)
		}
	}
	w.Predecessors = append(w.Predecessors, Predecessor{ID: previous.ID, ResultExpiry: expiry})
	w.Predecessors = w.Predecessors[max(len(w.Predecessors)-maxPredecessors, 0):]
}

// FindWorkerOrSuccessor returns the worker with that ID, or the later registration that replaced it, or nil.
func (c *Catalog) FindWorkerOrSuccessor(id protocol.WorkerID) *Worker {
	if worker := c.GetWorker(id); worker != nil {
		return worker
	}
	for worker := range c.Workers.All() {
		_, found := slices.BinarySearchFunc(worker.Predecessors, id,
			func(earlier Predecessor, id protocol.WorkerID) int { return cmp.Compare(earlier.ID, id) })
		if found {
			return worker
		}
	}
	return nil
}

// IsSuccessorUnknown reports whether a full list of predecessors may have dropped id before its results expired.
func (c *Catalog) IsSuccessorUnknown(id protocol.WorkerID) bool {
	for worker := range c.Workers.All() {
		listed := worker.Predecessors
		if len(listed) == maxPredecessors && id < listed[0].ID &&
			listed[0].ResultExpiry >= c.Elapsed-c.Settings.RequestIDRetention {
			return true
		}
	}
	return false
}
