package catalog

import (
	"fmt"
	"slices"
)

// Survival is the setting survive: the loss that the floors and the replica groups must survive.
type Survival uint8

// The values of Survival.
const (
	// SurvivalUnset enforces nothing, and counts a zone whose loss is not survived as lost redundancy.
	SurvivalUnset Survival = iota
	// SurvivalNone accepts such a zone.
	SurvivalNone
	// SurvivalZone refuses the changes that lead to one.
	SurvivalZone
)

var survivalNames = []string{"", "none", "zone"}

// ParseSurvival returns the Survival that the tenants file spells as name.
func ParseSurvival(name string) (Survival, error) {
	index := slices.Index(survivalNames, name)
	if index < 0 {
		return 0, fmt.Errorf("survive is %q, expected zone or none", name)
	}
	return Survival(index), nil
}

func (s Survival) String() string {
	if s == SurvivalUnset || int(s) >= len(survivalNames) {
		return "unset"
	}
	return survivalNames[s]
}

// ListZones returns the sorted zones of the guards, and of the workers that count as capacity.
func (c *Catalog) ListZones() (zones []string) {
	addZone := func(zone string) {
		if index, found := slices.BinarySearch(zones, zone); !found && zone != "" {
			zones = slices.Insert(zones, index, zone)
		}
	}
	for _, member := range c.Members {
		if !member.Removed {
			addZone(member.Zone)
		}
	}
	for worker := range c.Workers.All() {
		if worker.CountsAsCapacity() {
			addZone(worker.Zone)
		}
	}
	return zones
}
