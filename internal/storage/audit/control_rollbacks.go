package audit

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// controlRollback is the end of the history that survived when the control group resumed from copied data.
type controlRollback struct {
	epoch protocol.ClusterEpoch
	// lastTime is no later than the last entry that survived.
	lastTime         protocol.Time
	lastPlansVersion uint64
	lastTenant       protocol.TenantID
}

// controlRollbacks tells which entries of a shard can derive from catalogs that the control log has lost.
type controlRollbacks struct {
	byEpoch       []controlRollback
	isEpochLogged map[protocol.ClusterEpoch]bool
}

func (h *controlHistory) listRollbacks() controlRollbacks {
	rollbacks := controlRollbacks{isEpochLogged: map[protocol.ClusterEpoch]bool{0: true}}
	var end controlRollback
	for _, change := range h.changes {
		if restore := change.Restore; !rollbacks.isEpochLogged[restore.Epoch] && mayIncludeControlGroup(restore) {
			end.epoch, end.lastTime = restore.Epoch, max(end.lastTime, restore.LostAfter)
			rollbacks.byEpoch = append(rollbacks.byEpoch, end)
		}
		rollbacks.isEpochLogged[change.Restore.Epoch] = true
		end.lastTime, end.lastPlansVersion = change.Time, max(end.lastPlansVersion, change.PlansVersion)
		for _, tenant := range change.Tenants {
			end.lastTenant = max(end.lastTenant, tenant.ID)
		}
	}
	return rollbacks
}

// mayIncludeControlGroup is false if only shards are known to have resumed. A move of the control group's directories
// keeps the Suspension of an earlier restore that is unacknowledged.
func mayIncludeControlGroup(restore catalog.Restore) bool {
	return restore.Suspension.LastKeyID != 0 || !restore.Epoch.IsDeclared() && restore.Loss == catalog.LossUnacknowledged
}

// findRollback returns the rollback that may have lost the catalog of a shard's entry of epoch and time now.
// No plans version or tenant is known to have survived from an epoch that the control log lacks.
func (r controlRollbacks) findRollback(epoch protocol.ClusterEpoch, now protocol.Time) (_ controlRollback, found bool) {
	for _, rollback := range r.byEpoch {
		if rollback.epoch <= epoch {
			continue
		}
		if !r.isEpochLogged[epoch] {
			return controlRollback{epoch: rollback.epoch}, true
		}
		return rollback, now.Add(maxClockSkew) >= rollback.lastTime
	}
	return controlRollback{}, false
}
