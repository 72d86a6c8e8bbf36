package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const acknowledgeRestorePath = "/v1/restore/acknowledge"

var errTokensSuspended = &Error{http.StatusUnauthorized, "the admin token is not valid: a restore has suspended all " +
	"earlier ones, because it may have lost their revocation; create one with 'floorguard token recover'"}

// RestoreStatus describes the last restore that lost data.
type RestoreStatus struct {
	Epoch uint64 `json:"epoch"`
	// LostAfter is the end of the history that survived in all groups. It is absent while that is unknown.
	LostAfter    time.Time `json:"lost_after,omitzero"`
	ResumedAt    time.Time `json:"resumed_at"`
	Acknowledged bool      `json:"acknowledged"`
	// APIKeysSuspended is set while the API keys from before the restore are refused.
	APIKeysSuspended bool `json:"api_keys_suspended,omitzero"`
	// ShardsOnly is set, until the acknowledgement, if the control group lost nothing.
	ShardsOnly bool `json:"shards_only,omitzero"`
}

// newRestoreStatus returns nil if the last restore is not known to have lost data.
func newRestoreStatus(restore catalog.Restore) *RestoreStatus {
	if restore.Loss == catalog.NoLossKnown {
		return nil
	}
	status := &RestoreStatus{Epoch: uint64(restore.Epoch), ResumedAt: restore.ResumedAt.UTC(),
		Acknowledged: restore.Loss == catalog.LossAcknowledged, APIKeysSuspended: restore.Suspension.CoversAPIKeys()}
	status.ShardsOnly = !status.Acknowledged && restore.Suspension.LastKeyID == 0
	if restore.LostAfter != 0 {
		status.LostAfter = restore.LostAfter.UTC()
	}
	return status
}

// Describe says what the restore lost.
func (r *RestoreStatus) Describe() string {
	resumedAt := r.ResumedAt.Format(time.RFC3339)
	if r.LostAfter.IsZero() {
		return fmt.Sprintf("a shard was restored at %s; its bills and request IDs after its backup are lost", resumedAt)
	}
	if r.ShardsOnly {
		return fmt.Sprintf("a shard was restored at %s; its bills and request IDs after %s are lost",
			resumedAt, r.LostAfter.Format(time.RFC3339))
	}
	return fmt.Sprintf(
		"the cluster was restored at %s; bills, request IDs, and changes to tenants, keys and admin tokens "+
			"after %s are lost",
		resumedAt,
		r.LostAfter.Format(time.RFC3339),
	)
}

func appendRestoreProblem(problems []string, restore *RestoreStatus) []string {
	if restore == nil || restore.Acknowledged {
		return problems
	}
	description := restore.Describe()
	if restore.APIKeysSuspended {
		description += "; the earlier API keys are suspended"
	}
	return append(problems, description+": repeat later revocations, then run 'floorguard restore acknowledge'")
}

func listUnmergedShardWarnings(current *catalog.Catalog) (warnings []string) {
	for _, unmerged := range current.UnmergedShards {
		if current.MayUnmergedShardHaveRequestID(unmerged.LastTenantID, 0, current.Time) {
			warnings = append(warnings, fmt.Sprintf("shard-%d has had no leader since the control group resumed from "+
				"copied data; until it has one, or until %s, an Idempotency-Key that it may have gets guard_unavailable",
				unmerged.Shard, unmerged.ResumedAt.Add(current.Settings.RequestIDRetention).UTC().Format(time.RFC3339)))
		}
	}
	return warnings
}

// shardResumeTimeout is how long after a resumption an acknowledgement waits for the shards instead of failing.
const shardResumeTimeout = 10 * time.Second

type acknowledgeRequest struct {
	Force bool `json:"force,omitempty"`
}

func (s *server) acknowledgeRestore(ctx context.Context, r *request) (any, error) {
	var body acknowledgeRequest
	if err := r.decodeBody(&body); err != nil {
		return nil, err
	}
	if s.node.IsRepeatingRevocations() {
		return nil, newRetryError("a gateway is still repeating the revocations that the restore has lost")
	}
	_, after, err := s.executeCommand(ctx, r, func(current *catalog.Catalog, change *catalog.Change) error {
		if body.Force || !control.MayHaveLostMoves(current) {
			return control.AcknowledgeRestore(current, change)
		}
		if change.Time.Sub(current.Restore.ResumedAt) < shardResumeTimeout {
			return control.ErrDeferred
		}
		return errors.New("a shard has had no leader since the restore, and a tenant may have moved to it in the lost " +
			"period, so a retry could run twice; start its guards (see 'floorguard status'), or use --force, which " +
			"refuses each Idempotency-Key that it may have")
	})
	if err != nil {
		return nil, err
	}
	return nil, s.repeatLostFinalization(ctx, r, after)
}

// repeatLostFinalization raises the cluster version to that of a shard which has outlived the control group's restore.
// Such a shard never returns to the earlier formats.
func (s *server) repeatLostFinalization(ctx context.Context, r *request, current *catalog.Catalog) error {
	version, reports := current.ClusterVersion, s.gatherReports(ctx, current, r.token, true)
	for _, shard := range current.Shards {
		if _, report := buildGroupStatus(current, shard.ID.Group(), reports[shard.ID.Group()]); report.Leader != 0 {
			version = max(version, report.ClusterVersion)
		}
	}
	if version == current.ClusterVersion {
		return nil
	}
	_, _, err := s.executeCommand(ctx, r, func(current *catalog.Catalog, change *catalog.Change) error {
		change.ClusterVersion = max(current.ClusterVersion, version)
		return nil
	})
	return err
}

// AcknowledgeRestore ends the suspension of keys and the problem that status reports after a restore.
// Without force, it fails until every shard has reported its tenants' moves.
func (c *Client) AcknowledgeRestore(ctx context.Context, force bool) error {
	call := apiCall{method: http.MethodPost, path: acknowledgeRestorePath, body: acknowledgeRequest{force}}
	return c.sendWithRetries(ctx, call)
}
