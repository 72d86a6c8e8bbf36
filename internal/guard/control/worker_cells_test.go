package control_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func newPoolCatalog(workerCount, shardCount int) *catalog.Catalog {
	change := &catalog.Change{Models: []catalog.Model{
		{ID: 1, LiveWorkers: uint64(workerCount), LiveSlots: 8 * uint64(workerCount)},
	}}
	for id := range protocol.WorkerID(workerCount) {
		change.Workers = append(change.Workers,
			catalog.Worker{ID: id + 1, ModelID: 1, Registration: protocol.Registration{Slots: 8}})
	}
	for id := range protocol.ShardID(shardCount) {
		change.Shards = append(change.Shards, catalog.Shard{ID: id})
	}
	return new(catalog.Catalog).Apply(change)
}

func TestWorkerCellsFollowTheAllotmentWithTheFewestMoves(t *testing.T) {
	current := newPoolCatalog(1200, 4)
	for _, step := range []struct {
		weights        []uint32
		expectedCounts []int
		moveCount      int
	}{
		{[]uint32{1, 1, 1}, []int{400, 400, 400, 0}, 1200},
		{[]uint32{1, 1, 1, 1}, []int{300, 300, 300, 300}, 300},
		{[]uint32{3, 1, 1, 1}, []int{600, 200, 200, 200}, 300},
		{[]uint32{1, 100_000, 100_000, 0}, []int{1, 600, 599, 0}, 799},
	} {
		allotment := catalog.Allotment{Model: 1, Weights: step.weights}
		moves := control.AssignWorkerCells(current, allotment)
		current = current.Apply(&catalog.Change{WorkerCells: moves})
		counts, countsInFirstZone := make([]int, 4), make([]int, 4)
		for worker := range current.Workers.All() {
			counts[current.GetWorkerCell(worker.ID)]++
			if worker.ID <= 400 {
				countsInFirstZone[current.GetWorkerCell(worker.ID)]++
			}
		}
		require.Equal(t, step.expectedCounts, counts)
		require.Len(t, moves, step.moveCount)
		require.Empty(t, control.AssignWorkerCells(current, allotment))
		for cell, count := range counts {
			require.InDelta(t, count/3, countsInFirstZone[cell], 1.5*math.Sqrt(float64(count)), "consecutive IDs must be spread")
		}
	}
}

func TestSmallPoolHasNoCells(t *testing.T) {
	current := newPoolCatalog(catalog.MaxSharedPoolWorkers, 2)
	require.Empty(t, control.AssignWorkerCells(current, catalog.Allotment{Model: 1, Weights: []uint32{1, 1}}))
}
