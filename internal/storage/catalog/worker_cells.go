package catalog

import (
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// MaxSharedPoolWorkers is the most workers of a pool in which every shard has a part of every worker.
// In a larger pool, each worker belongs to one cell.
const MaxSharedPoolWorkers = 512

// WorkerCell names the cell whose shard fills a worker's slots. It is a scheduling hint: reservations rest on the
// whole pool, and the worker enforces its own slots.
type WorkerCell struct {
	Worker protocol.WorkerID
	Cell   protocol.ShardID
}

// GetListID implements Entity.
func (w *WorkerCell) GetListID() uint64 { return uint64(w.Worker) }

// Code implements codec.Codable.
func (w *WorkerCell) Code(c *codec.Coder) {
	codec.Uint(c, &w.Worker)
	codec.Uint(c, &w.Cell)
}

// GetWorkerCell returns the cell of a worker of a large pool. Until the control leader has chosen one, the ID does.
func (c *Catalog) GetWorkerCell(id protocol.WorkerID) protocol.ShardID {
	if entry := c.WorkerCells.Get(uint64(id)); entry != nil {
		return entry.Cell
	}
	return protocol.ShardID(int(id) % max(len(c.Shards), 1))
}

func applyWorkerCells(cells List[WorkerCell], change *Change) List[WorkerCell] {
	editor := listEditor[WorkerCell]{List: Put(cells, change.WorkerCells...), original: cells}
	for _, id := range change.RemovedWorkers {
		editor.removeElement(uint64(id))
	}
	return editor.List
}
