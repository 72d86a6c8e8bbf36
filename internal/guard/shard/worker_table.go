package shard

import (
	"cmp"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// workerState is what the leader knows of a worker and its assignments.
type workerState struct {
	// watermark is at most the lowest open assignment, or 0 if none is open. It lags by up to two passes of the sweep,
	// which costs far less than an ordered list of each worker's tickets.
	watermark protocol.AssignmentID
	// lowestSeen is the lowest assignment that was made, or found open, during the current pass; 0 if none.
	lowestSeen  protocol.AssignmentID
	incarnation protocol.Incarnation // 0 if this leader's catalogs never listed the worker
	model       protocol.ModelID     // 0 unless the catalog lists the worker as not lost
	isLost      bool                 // meaningless while watermark is 0
}

func (w *workerState) recordOpen(id protocol.AssignmentID) {
	w.lowestSeen = min(w.lowestSeen-1, id-1) + 1 // 0 wraps to the highest value.
}

func (w *workerState) hasIncarnation(incarnation protocol.Incarnation) bool {
	return w.incarnation != 0 && w.incarnation == incarnation
}

// workerTable is indexed by worker ID.
type workerTable []workerState

func (t *workerTable) get(id protocol.WorkerID) *workerState { return &(*t)[id] }

func (t *workerTable) grow(id protocol.WorkerID) {
	if missing := int(id) + 1 - len(*t); missing > 0 {
		*t = append(*t, make([]workerState, missing)...)
	}
}

// setCatalog follows the changes since previous, which is nil for a new leader.
func (t *workerTable) setCatalog(previous, current *catalog.Catalog) {
	var known catalog.List[catalog.Worker]
	if previous != nil {
		known = previous.Workers
	}
	for before, after := range current.Workers.Changes(known) {
		worker := cmp.Or(after, before)
		t.grow(worker.ID)
		state := t.get(worker.ID)
		state.incarnation, state.model, state.isLost = worker.Incarnation, 0, current.IsWorkerLost(worker.ID)
		if after != nil && !state.isLost {
			state.model = worker.ModelID
		}
	}
	if previous != nil && previous.LastWorkerID == current.LastWorkerID {
		return
	}
	for id := range *t { // Restored tickets may have workers that no catalog of this leader lists.
		if state := &(*t)[id]; state.model == 0 {
			state.isLost = state.watermark != 0 && current.IsWorkerLost(protocol.WorkerID(id))
		}
	}
}

func (t *workerTable) servesModel(id protocol.WorkerID, model protocol.ModelID) bool {
	return uint64(id) < uint64(len(*t)) && (*t)[id].model == model
}

// addAssignment records an assignment, which must be higher than all earlier ones.
func (t *workerTable) addAssignment(id protocol.WorkerID, assignment protocol.AssignmentID) {
	t.grow(id)
	state := &(*t)[id]
	state.recordOpen(assignment)
	if state.watermark == 0 {
		state.watermark = assignment
	}
}

// raiseWatermarks ends a pass of the sweep. Each open assignment was either made during the pass, or seen by it.
func (t *workerTable) raiseWatermarks() {
	for id := range *t {
		state := &(*t)[id]
		state.watermark, state.lowestSeen = state.lowestSeen, 0
	}
}

func (t *workerTable) prefetchState(id protocol.WorkerID) {
	if int(id) < len(*t) {
		prefetch.Value(&(*t)[id])
	}
}
