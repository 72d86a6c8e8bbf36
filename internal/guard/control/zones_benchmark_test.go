package control_test

import (
	"strconv"
	"testing"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// BenchmarkZoneChecks has 2,000 workers in three zones, and 40 contracts.
func BenchmarkZoneChecks(b *testing.B) {
	change := catalog.Change{Survival: catalog.SurvivalZone, Models: []catalog.Model{{ID: 1, Name: "sim"}},
		PlansVersion: 1, Plans: catalog.Plans{{}}}
	for index := range 2000 {
		change.Workers = append(change.Workers, catalog.Worker{ID: protocol.WorkerID(index + 1), ModelID: 1,
			Registration: protocol.Registration{Slots: 8, CapacityRPS: 100, Zone: strconv.Itoa(index % 3)}})
	}
	for id := protocol.TenantID(1); id <= 40; id++ {
		change.Tenants = append(change.Tenants, catalog.Tenant{ID: id})
		change.Plans[0].Contracts = append(change.Plans[0].Contracts, catalog.Contract{Tenant: id, Model: 1, FloorRPS: 2500})
	}
	current := new(catalog.Catalog).Apply(&change)
	b.Run("survival", func(b *testing.B) {
		for b.Loop() {
			if err := control.CheckFloorSurvival(current, current); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("desired workers", func(b *testing.B) {
		for b.Loop() {
			control.ComputeDesiredWorkers(current)
		}
	})
}
