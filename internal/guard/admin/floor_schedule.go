package admin

import (
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// FloorSchedule has the change of a sum of floors, in requests a second, by the window in which it takes effect.
type FloorSchedule map[protocol.Window]int64

// listFloorSchedules returns the starts and ends of each tenant's contracts that follow the latest plan.
func listFloorSchedules(current *catalog.Catalog) map[protocol.TenantID]FloorSchedule {
	schedules, from := map[protocol.TenantID]FloorSchedule{}, current.Plans.GetLatest().From
	for _, contract := range current.ListContracts() {
		floorRPS := int64(current.GetModel(contract.Model).EstimateRPS(contract.GetFloor()))
		addChange := func(window protocol.Window, changeRPS int64) {
			if window <= from {
				return
			} else if schedules[contract.Tenant] == nil {
				schedules[contract.Tenant] = FloorSchedule{}
			}
			schedules[contract.Tenant][window] += changeRPS
		}
		addChange(contract.StartsAt, floorRPS)
		addChange(contract.EndsAt, -floorRPS)
	}
	return schedules
}

// addTenant adds the floors of placement, multiplied by sign. Its current floor is a change in window 0.
func (s FloorSchedule) addTenant(placement *TenantPlacement, sign int64) {
	s[0] += sign * int64(placement.FloorRPS)
	for window, changeRPS := range placement.FloorChanges {
		s[window] += sign * changeRPS
	}
}

// findPeak returns the highest sum that the changes reach.
func (s FloorSchedule) findPeak() uint64 {
	var sumRPS, peakRPS int64
	for _, window := range slices.Sorted(maps.Keys(s)) {
		sumRPS += s[window]
		peakRPS = max(peakRPS, sumRPS)
	}
	return uint64(peakRPS)
}
