package bench

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/tools/bench/workload"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

func (b *Bench) listCells(ctx context.Context) ([]admin.Cell, error) {
	client, err := admin.NewClientFromFile(b.Cluster)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return client.ListCells(ctx)
}

// planSteering takes the cells as they are before the run.
func (b *Bench) planSteering(ctx context.Context, run *history.Run) (*workload.Steering, error) {
	cells, err := b.listCells(ctx)
	if err != nil {
		return nil, err
	}
	steering, tenantCells := new(workload.Steering), map[string]int{}
	for index, cell := range cells {
		var gateways []uint16
		for _, name := range cell.Gateways {
			if gateway := slices.Index(run.Gateways, name); gateway >= 0 {
				gateways = append(gateways, uint16(gateway))
			}
		}
		if len(gateways) == 0 {
			return nil, fmt.Errorf("client.steered needs a gateway in each cell, but cell %d has none", cell.ID)
		}
		steering.CellGateways = append(steering.CellGateways, gateways)
		for _, name := range cell.Tenants {
			tenantCells[name] = index
		}
	}
	for _, tenant := range run.Tenants {
		steering.TenantCells = append(steering.TenantCells, tenantCells[tenant.Name])
	}
	return steering, nil
}

// addCell does what `shard add` and `shard rebalance` do.
func addCell(ctx context.Context, client *admin.Client, shard int, guards []string) error {
	if _, err := client.AddShard(ctx, admin.ShardPlacement{ID: shard, Replicas: guards}); err != nil {
		return err
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	plan, err := admin.PlanRebalance(status, math.MaxInt)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(plan.Moves, func(move admin.PlannedMove) bool { return move.To == shard }) {
		return fmt.Errorf("rebalancing moves no tenant to shard %d", shard)
	}
	for _, move := range plan.Moves {
		if err := client.MoveTenant(ctx, move.Tenant, move.To); err != nil {
			return err
		}
	}
	return nil
}
