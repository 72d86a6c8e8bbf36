package guard

import (
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// amendment is what a restore changes in the catalog so that every voter of the restored logs runs. It is kept in
// the identity file, and becomes part of the first change after the resumption: an entry that a restore appended
// to the log could conflict with that of a cluster which still runs.
type amendment struct {
	// CatalogVersion is that of the backup. Shards applies to no other. Members also applies to a later catalog,
	// because another guard may have restored a later backup.
	CatalogVersion uint64           `json:"catalog_version"`
	Members        []catalog.Member `json:"members,omitempty"`
	Shards         []catalog.Shard  `json:"shards,omitempty"`
}

// Replacement makes a guard take over the member ID, and so the replicas, of a guard of the backup.
type Replacement struct {
	OldName                           string
	Name, Address, AdminAddress, Zone string
}

// buildAmendment returns nil if the catalog of images needs no change.
func buildAmendment(images imageSet, replacements []Replacement) (*amendment, error) {
	current := images.getCatalog()
	result := &amendment{CatalogVersion: current.Version}
	for _, next := range replacements {
		old := current.FindMember(next.OldName)
		if old == nil || slices.ContainsFunc(result.Members, func(m catalog.Member) bool { return m.ID == old.ID }) {
			return nil, fmt.Errorf("--replace: guard %q is given twice, or was not a member at the backup", next.OldName)
		}
		member := *old
		member.Name, member.Address, member.AdminAddress, member.Zone = next.Name, next.Address, next.AdminAddress, next.Zone
		result.Members = append(result.Members, member)
	}
	if err := checkDistinctMembers(current, result.Members); err != nil {
		return nil, fmt.Errorf("--replace: %w", err)
	}
	// A shard's log may precede the move of a replica. The catalog follows the log's voters, because no admin request
	// continues the move after the restore.
	for _, shard := range current.Shards {
		image := images[shard.ID.Group()]
		if image == nil || len(image.voters) == 0 {
			continue
		}
		replicas := current.ListRestoredReplicas(&shard, image.voters)
		if !slices.Equal(replicas, shard.Replicas) {
			shard.Replicas = replicas
			result.Shards = append(result.Shards, shard)
		}
	}
	if len(result.Members)+len(result.Shards) == 0 {
		return nil, nil
	}
	return result, nil
}

// checkDistinctMembers fails if two members of current share a name or an address after the updates.
func checkDistinctMembers(current *catalog.Catalog, updates []catalog.Member) error {
	owners := map[string]catalog.Member{} // by name and by address
	for _, member := range current.Apply(&catalog.Change{Members: updates}).Members {
		for _, value := range []string{member.Name, member.Address, member.AdminAddress} {
			if member.Removed || value == "" {
				continue
			} else if owner, isTaken := owners[value]; isTaken && owner.ID != member.ID {
				return fmt.Errorf("guards %q and %q would both have %q", owner.Name, member.Name, value)
			}
			owners[value] = member
		}
	}
	return nil
}

// amendChange adds the amendment, which may be nil, to the change that follows current.
func (a *amendment) amendChange(current *catalog.Catalog, change *catalog.Change) {
	if a == nil {
		return
	}
	if a.CatalogVersion == current.Version {
		change.Shards = slices.Clone(a.Shards)
	}
	for _, next := range a.Members {
		if old := current.GetMember(next.ID); old != nil && !old.Removed {
			member := *old
			member.Name, member.Address, member.AdminAddress, member.Zone = next.Name, next.Address, next.AdminAddress, next.Zone
			change.Members = append(change.Members, member)
		}
	}
	// A later catalog may already have a replacement under its own member ID.
	if checkDistinctMembers(current, change.Members) != nil {
		change.Members = nil
	}
}

// amendCatalog returns current with the members and shards that it has after the resumption.
func (a *amendment) amendCatalog(current *catalog.Catalog) *catalog.Catalog {
	var change catalog.Change
	a.amendChange(current, &change)
	amended, next := *current, current.Apply(&change)
	amended.Members, amended.Shards = next.Members, next.Shards
	return &amended
}
