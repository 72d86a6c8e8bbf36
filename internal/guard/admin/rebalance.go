package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// balanceTolerance is the share of the mean load by which a shard may exceed the least loaded one. It is above the
// noise of the rates, so that a repeated rebalance moves nothing.
const balanceTolerance = 0.2

// RebalancePlan is a list of moves, with the load of each shard before and after them, in requests/s.
type RebalancePlan struct {
	Moves       []PlannedMove `json:"moves"`
	LoadsBefore []uint64      `json:"loads_before"`
	LoadsAfter  []uint64      `json:"loads_after"`
}

// PlannedMove is one move of a RebalancePlan.
type PlannedMove struct {
	Tenant  string `json:"tenant"`
	From    int    `json:"from"`
	To      int    `json:"to"`
	LoadRPS uint64 `json:"load_rps"`
}

// PlanRebalance returns up to maxMoveCount moves that even out the shards' loads. No tenant moves twice.
func PlanRebalance(status *Status, maxMoveCount int) (*RebalancePlan, error) {
	if status.Stale {
		return nil, errors.New("the loads are unknown: no guard has contact with a majority")
	}
	var targets []int
	for index, shard := range status.Shards {
		if shard.Removed {
			continue
		}
		if targets = append(targets, index); !shard.LeaderReported {
			return nil, fmt.Errorf("the load of shard-%d is unknown: it has no leader that answers", shard.ID)
		}
	}
	loads := make([]uint64, len(status.Shards))
	var loadSum uint64
	for _, placement := range status.Placements {
		loads[placement.Shard] += placement.GetLoad()
		loadSum += placement.GetLoad()
	}
	tolerance := uint64(balanceTolerance * float64(loadSum) / float64(len(targets)))
	plan := &RebalancePlan{Moves: []PlannedMove{}, LoadsBefore: slices.Clone(loads), LoadsAfter: loads}
	candidates := slices.Clone(status.Placements)
	for len(plan.Moves) < maxMoveCount {
		target := slices.MinFunc(targets, func(a, b int) int { return cmp.Compare(loads[a], loads[b]) })
		index := findBestMove(candidates, loads, target, tolerance)
		if index < 0 {
			break
		}
		moved := candidates[index]
		plan.Moves = append(plan.Moves, PlannedMove{moved.Tenant, moved.Shard, target, moved.GetLoad()})
		loads[moved.Shard] -= moved.GetLoad()
		loads[target] += moved.GetLoad()
		candidates = slices.Delete(candidates, index, index+1)
	}
	return plan, nil
}

// findBestMove returns the candidate whose move to target most lowers the sum of the squared loads, or -1.
func findBestMove(candidates []TenantPlacement, loads []uint64, target int, tolerance uint64) int {
	best := -1
	var bestGain float64
	for index := range candidates {
		load := candidates[index].GetLoad()
		difference := loads[candidates[index].Shard] - loads[target]
		// A tenant of nearly the whole difference would only exchange the loads of the two shards.
		if difference <= tolerance || load+tolerance/2 >= difference {
			continue
		}
		if gain := float64(load) * float64(difference-load); gain > bestGain {
			best, bestGain = index, gain
		}
	}
	return best
}
