package guard

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// checkDivergedShards fails if the control log of a shard's source has diverged from that of s, and their catalogs
// conflict. Divergence alone is valid: the shard may have stayed intact through a restore of the control group.
func (s imageSet) checkDivergedShards(ctx context.Context) error {
	control := s[protocol.ControlGroup]
	for _, shard := range control.catalog.Shards {
		image := s[shard.ID.Group()]
		if image == nil {
			continue
		}
		conflict := checkCatalogConflict(image.sourceCatalog, control.catalog, shard.ID)
		if conflict == nil {
			continue
		}
		source := filepath.Dir(image.directory)
		err := audit.CompareControlLogs(ctx, control.directory, filepath.Join(source, filepath.Base(control.directory)))
		if !errors.Is(err, wal.ErrOtherHistory) {
			if err == nil || image.sourceCatalog.Restore.Epoch == control.catalog.Restore.Epoch {
				continue // The conflict is a tenant's move within one history.
			}
			conflict = errors.Join(conflict, err)
		}
		return fmt.Errorf("an earlier restore separates %s from %s: for %s, pass a backup that was used for that "+
			"restore or taken after it, or pass only backups from before it: %w",
			source, filepath.Dir(control.directory), protocol.GetGroupName(shard.ID.Group()), conflict)
	}
	return nil
}

// checkCatalogConflict fails if current has another name for a model ID of source, or another name or shard for a
// tenant that shard has owned in source. The restored cluster reserves the IDs that current lacks.
func checkCatalogConflict(source, current *catalog.Catalog, shard protocol.ShardID) error {
	for tenant := range source.Tenants.All() {
		switch other := current.GetTenant(tenant.ID); {
		case other == nil || other.IsPlaceholder() || !source.HasOwner(tenant, shard, catalog.OwnerExpired):
		case other.Name != tenant.Name:
			return fmt.Errorf("tenant ID %d is both %q and %q", tenant.ID, tenant.Name, other.Name)
		case other.Shard != tenant.Shard || !current.HasOwner(other, shard, catalog.OwnerExpired):
			return fmt.Errorf("tenant %q is on different shards", tenant.Name)
		case !slices.EqualFunc(source.ListOwners(tenant), current.ListOwners(other), isSameOwner):
			return fmt.Errorf("tenant %q has different moves", tenant.Name)
		}
	}
	for _, model := range source.Models {
		if other := current.GetModel(model.ID); other != nil && !other.IsPlaceholder() && other.Name != model.Name {
			return fmt.Errorf("model ID %d is both %q and %q", model.ID, model.Name, other.Name)
		}
	}
	return nil
}

// isSameOwner ignores State, because an owner expires without a move.
func isSameOwner(a, b catalog.Owner) bool {
	return a.Sequence == b.Sequence && a.Shard == b.Shard && a.LastWindow == b.LastWindow
}
