package shard

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// planCopier builds the Plans records of one leadership. It selects the shard's contracts only of the plans that have
// changed since its last record.
type planCopier struct {
	// source has the plans and owners from which the ledger's plans were copied, or none.
	source catalog.Catalog
}

// buildRecord returns the record that turns logged, the ledger's plans, into shard's part of those of current.
func (c *planCopier) buildRecord(
	current *catalog.Catalog,
	shard protocol.ShardID,
	loggedVersion uint64,
	logged catalog.Plans,
) *record.Plans {
	hasSameOwners := loggedVersion == c.source.PlansVersion && catalog.IsSameList(current.Ownerships, c.source.Ownerships)
	result := record.NewPlansFunc(current, shard, func(plan *catalog.Plan) *catalog.Plan {
		index := slices.IndexFunc(c.source.Plans, func(other catalog.Plan) bool {
			return catalog.IsSameList(other.Contracts, plan.Contracts)
		})
		if index < 0 || !hasSameOwners {
			return nil
		}
		return &logged[index]
	})
	c.source = catalog.Catalog{PlansVersion: current.PlansVersion, Plans: current.Plans, Ownerships: current.Ownerships}
	result.Edits = result.Plans.ComputeEdits(logged)
	return result
}
