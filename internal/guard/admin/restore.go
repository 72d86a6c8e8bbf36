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

// RestoreStatus describes the last restore that lost data.
type RestoreStatus struct {
	Epoch uint64 `json:"epoch"`
	// LostAfter is the end of the history that survived. It is absent if only shards were restored.
	LostAfter    time.Time `json:"lost_after,omitzero"`
	ResumedAt    time.Time `json:"resumed_at"`
	Acknowledged bool      `json:"acknowledged"`
}

// newRestoreStatus returns nil if the last restore is not known to have lost data.
func newRestoreStatus(restore catalog.Restore) *RestoreStatus {
	if restore.Loss == catalog.NoLossKnown {
		return nil
	}
	status := &RestoreStatus{Epoch: uint64(restore.Epoch), ResumedAt: restore.ResumedAt.UTC(),
		Acknowledged: restore.Loss == catalog.LossAcknowledged}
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
	return append(problems, restore.Describe()+": repeat later revocations, then run 'floorguard restore acknowledge'")
}

func (s *server) acknowledgeRestore(ctx context.Context, r *request) (any, error) {
	_, _, err := s.executeCommand(ctx, r, control.AcknowledgeRestore)
	return nil, err
}

// AcknowledgeRestore ends the problem that status reports after a restore.
func (c *Client) AcknowledgeRestore(ctx context.Context) error {
	return c.sendWithRetries(ctx, apiCall{method: http.MethodPost, path: acknowledgeRestorePath})
}
