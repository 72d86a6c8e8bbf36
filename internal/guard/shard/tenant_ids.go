package shard

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// maxUnknownIDs limits each result of ListUnknownIDs, and so the size of a report and of a catalog change.
const maxUnknownIDs = 1000

// ListUnknownIDs returns the highest tenant and model IDs that have an account in the ledger, and that current lacks.
func (l *Leader) ListUnknownIDs(current *catalog.Catalog) (tenants []protocol.TenantID, models []protocol.ModelID) {
	if current.Restore.Epoch == 0 {
		return nil, nil
	}
	accounts := l.ledger.GetAccounts()
	for index := range accounts {
		if id := accounts[index].Tenant; id != 0 && current.GetTenant(id) == nil {
			tenants = append(tenants, id)
		}
		if id := accounts[index].Model; id != 0 && current.GetModelName(id) == "" {
			models = append(models, id)
		}
	}
	return selectHighestIDs(tenants), selectHighestIDs(models)
}

func selectHighestIDs[ID ~uint32](ids []ID) []ID {
	slices.Sort(ids)
	ids = slices.Compact(ids)
	return ids[max(len(ids)-maxUnknownIDs, 0):]
}
