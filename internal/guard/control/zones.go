package control

import (
	"cmp"
	"fmt"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// MaxZones bounds the cost of a check of every zone. With more, survival is unknown.
const MaxZones = 32

// ListCheckedZones returns the zones whose loss a check must consider. Without any, that is "", which is the zone
// of every node.
func ListCheckedZones(current *catalog.Catalog) ([]string, error) {
	switch zones := current.ListZones(); {
	case len(zones) == 0:
		return []string{""}, nil
	case len(zones) > MaxZones:
		return nil, fmt.Errorf("the guards and workers have %d zones, and at most %d are checked", len(zones), MaxZones)
	default:
		return zones, nil
	}
}

// MayBeInZone reports whether a node of nodeZone may be lost with zone. One without a zone may be in any.
func MayBeInZone(nodeZone, zone string) bool { return nodeZone == zone || nodeZone == "" }

// ProjectZoneLoss is Project without every worker that may be in zone.
func ProjectZoneLoss(current *catalog.Catalog, plan *catalog.Plan, zone string) Projection {
	return Project(current, plan, func(worker *catalog.Worker) bool { return MayBeInZone(worker.Zone, zone) })
}

// DescribeCapacity compares a model's capacity with its floors.
func DescribeCapacity(model *catalog.Model) string {
	capacity, floors := model.GetCapacity(), model.GetFloorSum()
	if floors.Tokens == 0 {
		capacity.Tokens = 0
	} else if floors.Requests == 0 {
		capacity.Requests = 0
	}
	return fmt.Sprintf("model %q %v for floors of %v", model.Name, capacity, floors)
}

// DescribeZoneLoss names the loss of zone, and of the nodes without a zone if includesUnzoned is set.
func DescribeZoneLoss(zone string, includesUnzoned bool) string {
	switch {
	case zone == "":
		return "the loss of the nodes without a zone"
	case includesUnzoned:
		return fmt.Sprintf("the loss of zone %q and of the nodes without a zone", zone)
	default:
		return fmt.Sprintf("the loss of zone %q", zone)
	}
}

// CheckFloorSurvival enforces catalog.SurvivalZone in every period. It permits a change that leaves
// no zone's loss a larger shortfall than before, so that floors can be lowered during an outage.
func CheckFloorSurvival(before, after *catalog.Catalog) error {
	if after.Survival != catalog.SurvivalZone {
		return nil
	}
	zones, err := ListCheckedZones(after)
	earlier, later, from := before.ListContracts(), after.ListContracts(), after.Plans.GetLatest().From
	if before.Survival != catalog.SurvivalZone {
		earlier = nil
	}
	type capacities struct{ before, after catalog.Catalog }
	remaining := make([]capacities, len(zones))
	for index, zone := range zones {
		remaining[index].before.Models = ProjectZoneLoss(before, new(catalog.Plan), zone).Models
		remaining[index].after.Models = ProjectZoneLoss(after, new(catalog.Plan), zone).Models
	}
	return cmp.Or(CheckFloorSums(earlier, later, from, classifyByModel, func(id protocol.ModelID, sums FloorSums) error {
		for index, zone := range zones {
			model := *remaining[index].after.GetModel(id)
			previous := cmp.Or(remaining[index].before.GetModel(id), new(catalog.Model))
			if !sums.After.Fits(model.GetCapacity()) &&
				(sums.After.Exceeds(sums.Before) || previous.GetCapacity().Exceeds(model.GetCapacity())) {
				model.FloorSumRPS, model.FloorSumTokens = sums.After.Requests, sums.After.Tokens
				return fmt.Errorf("%s would leave %s",
					DescribeZoneLoss(zone, hasUnzonedWorker(after, &model)), DescribeCapacity(&model))
			}
		}
		return nil
	}), err)
}

func hasUnzonedWorker(current *catalog.Catalog, model *catalog.Model) bool {
	for worker := range current.Workers.All() {
		if worker.ModelID == model.ID && worker.Zone == "" && worker.CountsAsCapacity() {
			return true
		}
	}
	return false
}
