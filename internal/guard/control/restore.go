package control

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// maxResumeSpread is how long after the control group a shard may resume as part of the same restore.
const maxResumeSpread = time.Minute

// StartEpoch logs that a group has resumed from copied data in epoch. For the control group itself it
// must be the first change after the resumption.
func StartEpoch(group uint32, epoch protocol.ClusterEpoch) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		previous := current.Restore
		if epoch <= previous.Epoch {
			return nil
		}
		next := catalog.Restore{Epoch: epoch, ResumedAt: change.Time}
		if group == protocol.ControlGroup {
			next.LostAfter = current.Time
		} else if previous.Loss != catalog.LossAcknowledged && change.Time.Sub(previous.ResumedAt) <= maxResumeSpread {
			next.LostAfter, next.ResumedAt = previous.LostAfter, previous.ResumedAt
		}
		if epoch.IsDeclared() {
			next.Loss = catalog.LossUnacknowledged
		}
		if previous.Loss == catalog.LossUnacknowledged { // The notice covers both restores.
			next.Loss, next.LostAfter = previous.Loss, previous.LostAfter
		}
		change.Restore = next
		return nil
	}
}

// ApplyRestoreReport revokes again the API keys whose revocation a restore has lost. It accepts only a
// report of the lost period, and none after the acknowledgement, so a gateway has no such power otherwise.
func ApplyRestoreReport(report *catalog.RestoreReport) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		restore := current.Restore
		if restore.LostAfter == 0 || restore.Loss == catalog.LossAcknowledged ||
			report.CatalogTime <= restore.LostAfter || report.CatalogTime >= restore.ResumedAt {
			return nil
		}
		if restore.Loss == catalog.NoLossKnown {
			restore.Loss = catalog.LossUnacknowledged
			change.Restore = restore
		}
		isRevoked := make(map[catalog.SecretHash]bool, len(report.RevokedKeys))
		for _, hash := range report.RevokedKeys {
			isRevoked[hash] = true
		}
		for _, key := range current.Keys {
			if key.Tenant != 0 && !key.Revoked && isRevoked[key.Hash] {
				key.Revoked = true
				change.Keys = append(change.Keys, key)
			}
		}
		return nil
	}
}

// AcknowledgeRestore records that an operator knows what the last restore lost.
func AcknowledgeRestore(current *catalog.Catalog, change *catalog.Change) error {
	if current.Restore.Loss == catalog.LossUnacknowledged {
		change.Restore = current.Restore
		change.Restore.Loss = catalog.LossAcknowledged
	}
	return nil
}
