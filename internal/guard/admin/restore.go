package admin

import (
	"context"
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
		Acknowledged: restore.Loss == catalog.LossAcknowledged, APIKeysSuspended: restore.Suspension.APIKeys}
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

func (s *server) acknowledgeRestore(ctx context.Context, r *request) (any, error) {
	_, _, err := s.executeCommand(ctx, r, control.AcknowledgeRestore)
	return nil, err
}

// AcknowledgeRestore ends the suspension of keys and the problem that status reports after a restore.
func (c *Client) AcknowledgeRestore(ctx context.Context) error {
	return c.sendWithRetries(ctx, apiCall{method: http.MethodPost, path: acknowledgeRestorePath})
}
