package control

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// maxCellMovesPerChange bounds Change.WorkerCells to about 64 KiB.
const maxCellMovesPerChange = 16384

// updateWorkerCells makes the cells of each large pool follow its allotment.
func (l *Leader) updateWorkerCells(change *catalog.Change) {
	current := l.catalog
	if len(current.Shards) < 2 || !l.hasNewWorkers && len(change.Allotments) == 0 {
		return
	}
	next := current.Apply(&catalog.Change{Allotments: change.Allotments})
	for _, allotment := range next.Allotments {
		change.WorkerCells = append(change.WorkerCells, AssignWorkerCells(current, allotment)...)
	}
	l.hasNewWorkers = len(change.WorkerCells) > maxCellMovesPerChange
	change.WorkerCells = change.WorkerCells[:min(len(change.WorkerCells), maxCellMovesPerChange)]
}

// cellBalance is a cell's part of one pool.
type cellBalance struct {
	// surplus is its slots above its allotment.
	surplus     float64
	workerCount int
	hasWeight   bool
}

// getNeed is highest for the cell that should get the next worker.
func (b *cellBalance) getNeed() float64 {
	switch {
	case !b.hasWeight:
		return math.Inf(-1)
	case b.workerCount == 0:
		return math.Inf(1)
	}
	return -b.surplus
}

func (b *cellBalance) addWorkers(count int, slots uint32) {
	b.workerCount += count
	b.surplus += float64(count) * float64(slots)
}

// poolMember is a worker that counts as capacity.
type poolMember struct {
	id    protocol.WorkerID
	slots uint32
	cell  *cellBalance // nil if it has none
	// order is lowest for the workers that must move, and otherwise a hash. So a cell has a part of every machine and
	// zone, whose workers often have consecutive IDs, and always lends the same workers first.
	order uint64
}

// AssignWorkerCells returns the moves after which no cell's slots differ from its allotment by more than those of one
// worker. A cell with a weight gets at least one worker. A small pool needs no moves.
func AssignWorkerCells(current *catalog.Catalog, allotment catalog.Allotment) (moves []catalog.WorkerCell) {
	model, weightSum := current.GetModel(allotment.Model), sumWeights(allotment.Weights)
	if model == nil || model.LiveWorkers <= catalog.MaxSharedPoolWorkers || weightSum == 0 {
		return nil
	}
	cells := make([]cellBalance, max(len(current.Shards), len(allotment.Weights)))
	for cell, weight := range allotment.Weights {
		cells[cell] = cellBalance{surplus: -float64(model.LiveSlots) * float64(weight) / weightSum, hasWeight: weight > 0}
	}
	var id [8]byte
	members := make([]poolMember, 0, model.LiveWorkers)
	for worker := range current.Workers.All() {
		if worker.ModelID != model.ID || !worker.CountsAsCapacity() {
			continue
		}
		added := poolMember{id: worker.ID, slots: worker.Slots}
		if entry := current.WorkerCells.Get(uint64(worker.ID)); entry != nil && int(entry.Cell) < len(cells) {
			added.cell = &cells[entry.Cell]
			added.cell.addWorkers(1, worker.Slots)
		}
		binary.LittleEndian.PutUint64(id[:], uint64(worker.ID))
		if added.order = xxh3.Hash(id[:]) >> 1; added.cell != nil && added.cell.hasWeight {
			added.order |= 1 << 63
		}
		members = append(members, added)
	}
	taker := findNeediestCell(cells)
	shouldMove := func(m poolMember) bool {
		return m.cell == nil || !m.cell.hasWeight || m.cell.workerCount > 1 && (cells[taker].workerCount == 0 ||
			m.cell.surplus > 0 && m.cell.surplus+cells[taker].getNeed() > float64(m.slots))
	}
	if !slices.ContainsFunc(members, shouldMove) {
		return nil
	}
	slices.SortFunc(members, func(a, b poolMember) int { return cmp.Compare(a.order, b.order) })
	for _, member := range members {
		if !shouldMove(member) {
			continue
		}
		if member.cell != nil {
			member.cell.addWorkers(-1, member.slots)
		}
		cells[taker].addWorkers(1, member.slots)
		moves = append(moves, catalog.WorkerCell{Worker: member.id, Cell: protocol.ShardID(taker)})
		taker = findNeediestCell(cells)
	}
	return moves
}

func findNeediestCell(cells []cellBalance) (neediest int) {
	for index := range cells {
		if cells[index].getNeed() > cells[neediest].getNeed() {
			neediest = index
		}
	}
	return neediest
}
