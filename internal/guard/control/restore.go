package control

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// MaxRevocationLead bounds the time for which a wrong clock can keep a name from getting a valid certificate.
const MaxRevocationLead = time.Hour

// maxResumeSpread is how long after the control group a shard may resume as part of the same restore.
const maxResumeSpread = time.Minute

// lateReportPeriod is how long after an acknowledged restore's resumption a gateway's report may revoke admin tokens
// and certificates, which could stop the cluster. API keys have no such limit, since a gateway sees their secrets.
const lateReportPeriod = time.Hour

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
			next.Suspension.LastKeyID = current.GetLastKeyID()
			for _, shard := range current.Shards {
				change.UnmergedShards = append(change.UnmergedShards,
					catalog.UnmergedShard{Shard: shard.ID, ResumedAt: change.Time, LastTenantID: current.GetLastTenantID()})
			}
		} else if previous.Loss != catalog.LossAcknowledged && change.Time.Sub(previous.ResumedAt) <= maxResumeSpread {
			next.LostAfter, next.ResumedAt = previous.LostAfter, previous.ResumedAt
			next.Suspension = previous.Suspension
		}
		if epoch.IsDeclared() {
			next.Loss = catalog.LossUnacknowledged
		}
		if previous.Loss == catalog.LossUnacknowledged { // The notice covers both restores.
			next.Loss, next.LostAfter = previous.Loss, previous.LostAfter
			next.Suspension = previous.Suspension
		}
		if group == protocol.ControlGroup && epoch.IsDeclared() {
			next.LostAfter = cmp.Or(next.LostAfter, current.Time) // The earlier restore may have been a shard's.
			next.Suspension = catalog.Suspension{LastKeyID: current.GetLastKeyID(), APIKeys: true, AdminTokens: true}
		}
		change.Restore = next
		return nil
	}
}

// ResumeShard is StartEpoch for a shard that an operator declared restored. It also extends the lost period back to
// the shard's last entry, which may be older than the control group's. It is idempotent.
func ResumeShard(resumption *catalog.ShardResumption) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if err := StartEpoch(resumption.Shard.Group(), resumption.Epoch)(current, change); err != nil {
			return err
		}
		restore := cmp.Or(change.Restore, current.Restore)
		if restore.Loss == catalog.NoLossKnown { // The control group resumed from copied data in a later epoch.
			restore.Loss = catalog.LossUnacknowledged
		}
		if restore.Suspension.LastKeyID != 0 {
			restore.Suspension.APIKeys, restore.Suspension.AdminTokens = true, true
		}
		if lostAfter := cmp.Or(resumption.LastEntryTime, findFirstKeyTime(current, resumption.Shard)); lostAfter != 0 {
			restore.LostAfter = min(cmp.Or(restore.LostAfter, lostAfter), lostAfter)
		}
		if restore != current.Restore {
			change.Restore = restore
		}
		// The guard that amended the catalog may have restored another backup of the shard.
		if shard := current.GetShard(resumption.Shard); shard != nil && len(shard.Pending) == 0 {
			replicas := current.ListRestoredReplicas(shard, resumption.Voters)
			if len(replicas) > 0 && !slices.Equal(replicas, shard.Replicas) {
				change.Shards = append(change.Shards, catalog.Shard{ID: shard.ID, Replicas: replicas, Removed: shard.Removed})
			}
		}
		// The shard's plans may be of the lost history. It accepts others, and a lease, only with a higher version.
		if resumption.PlansVersion >= max(current.PlansVersion, 1) {
			change.PlansVersion, change.Plans = resumption.PlansVersion+1, current.Plans
		}
		return nil
	}
}

// findFirstKeyTime returns the creation time of the first API key of any tenant that shard has owned, or 0 if there
// is none. The shard cannot have billed anything earlier.
func findFirstKeyTime(current *catalog.Catalog, shard protocol.ShardID) protocol.Time {
	for key := range current.Keys.All() {
		if key.Tenant != 0 && current.HasOwner(current.GetTenant(key.Tenant), shard, catalog.OwnerExpired) {
			return key.Created
		}
	}
	return 0
}

// ApplyRestoreReport repeats the revocations that a restore has lost, and suspends the keys if the report shows that
// moved data were old. It accepts only a report of the lost period, and only for credentials from before the restore.
// No report ends a suspension: a gateway cannot know that it saw the last revocation.
// The caller repeats the command while it revokes anything, since one change may not hold all.
func ApplyRestoreReport(report *catalog.RestoreReport) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		restore := current.Restore
		if restore.LostAfter == 0 || report.CatalogTime < restore.LostAfter || report.CatalogTime >= restore.ResumedAt {
			return nil
		}
		if restore.Loss == catalog.NoLossKnown {
			if report.CatalogTime == restore.LostAfter {
				return nil
			}
			restore.Loss = catalog.LossUnacknowledged
			restore.Suspension.APIKeys = true
			restore.Suspension.AdminTokens = true
		}
		if restore != current.Restore {
			change.Restore = restore
		}
		isRevoked := make(map[catalog.SecretHash]bool, len(report.RevokedKeys))
		for _, hash := range report.RevokedKeys {
			isRevoked[hash] = true
		}
		isAcknowledged := restore.Loss == catalog.LossAcknowledged
		isOnlyForAPIKeys := isAcknowledged && change.Time.Sub(restore.ResumedAt) > lateReportPeriod
		// After the acknowledgement, no token can be recovered, so one that can write must remain.
		mayRevokeTokens := !isAcknowledged
		for key := range current.Keys.All() {
			mayRevokeTokens = mayRevokeTokens ||
				!isOnlyForAPIKeys && key.Tenant == 0 && !key.Revoked && !key.ReadOnly &&
					(!isRevoked[key.Hash] || key.Created >= restore.ResumedAt)
		}
		revokeKeys(current, change, 0, func(key *catalog.Key) bool {
			// The acknowledgement has cleared LastKeyID.
			precedesRestore := key.ID <= restore.Suspension.LastKeyID || isAcknowledged && key.Created < restore.ResumedAt
			mayRevoke := key.Tenant != 0 || mayRevokeTokens || key.ReadOnly && !isOnlyForAPIKeys
			return precedesRestore && isRevoked[key.Hash] && mayRevoke
		})
		if !isOnlyForAPIKeys {
			change.Revocations = listLostRevocations(current, report.Revocations)
		}
		return nil
	}
}

// listLostRevocations returns those of reported that current lacks, as far as they fit one change and the catalog.
func listLostRevocations(current *catalog.Catalog, reported protocol.Revocations) (lost protocol.Revocations) {
	const maxCount = maxRevocationBytes / protocol.MaxNameBytes
	for _, revocation := range reported {
		// No revocation of the lost period can be later, so a false report cannot lock a name out for good.
		revocation.IssuedUntil = min(revocation.IssuedUntil, current.Restore.ResumedAt.Add(MaxRevocationLead))
		if len(lost) < min(maxCount, protocol.MaxRevocations-len(current.Revocations)) &&
			len(
				revocation.Name,
			) <= protocol.MaxNameBytes && !current.Revocations.Covers(revocation.Name, revocation.IssuedUntil) {
			lost = append(lost, revocation)
		}
	}
	return lost
}

// keyIDOrigin is the time from which the first key ID of an epoch counts microseconds. The IDs are below 2^53,
// and so exact in every JSON parser, until 2300.
var keyIDOrigin = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// keyIDsPerEpoch separates the first key IDs of consecutive epochs that have the same ResumedAt.
const keyIDsPerEpoch = 1 << 16

// getNextKeyID returns an unused key ID. A lost history may have issued the IDs that follow the catalog's last one,
// and operators repeat its revocations by ID, so a new epoch continues from the time of its start. No history
// overtakes that clock: the control group cannot commit one key per microsecond.
// Restores of data that are ahead of the wall clocks all start at the same time, so the epoch is added too.
func getNextKeyID(current *catalog.Catalog) protocol.KeyID {
	microseconds := max(current.Restore.ResumedAt.UTC().Sub(keyIDOrigin).Microseconds(), 0)
	return max(current.GetLastKeyID()+1, protocol.KeyID(microseconds)+protocol.KeyID(current.Restore.Epoch)*keyIDsPerEpoch)
}

// RecoverToken creates an admin token, but only while a restore has suspended the earlier ones.
func RecoverToken(hash catalog.SecretHash) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if !current.Restore.Suspension.AdminTokens {
			return errors.New("no restore has suspended the admin tokens")
		}
		return CreateKeys([]catalog.Key{{Hash: hash, Label: "recovered"}})(current, change)
	}
}

// AcknowledgeRestore records that an operator has repeated the revocations that the last restore lost.
func AcknowledgeRestore(current *catalog.Catalog, change *catalog.Change) error {
	if current.Restore.Loss == catalog.LossUnacknowledged {
		change.Restore = current.Restore
		change.Restore.Loss = catalog.LossAcknowledged
		change.Restore.Suspension = catalog.Suspension{}
	}
	return nil
}
