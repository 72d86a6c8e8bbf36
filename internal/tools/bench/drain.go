package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/admin"
)

// Drain waits until no shard has had an open ticket for flushDelay, so that execution logs and audit
// exports that are copied afterwards are complete. An overloaded cluster runs its backlog after the clients have left.
func (b *Bench) Drain(ctx context.Context, timeout time.Duration) error {
	client, err := admin.NewClientFromFile(b.Cluster)
	if err != nil {
		return err
	}
	defer client.Close()
	deadline := time.Now().Add(timeout)
	for wasDrained := false; ; {
		err := checkDrained(ctx, client)
		if err == nil && wasDrained {
			return nil
		} else if err != nil && time.Now().After(deadline) {
			return fmt.Errorf("the cluster has not drained within --timeout %s: %w", timeout, err)
		}
		wasDrained = err == nil
		if !wait.Sleep(ctx, flushDelay) {
			return ctx.Err()
		}
	}
}

func checkDrained(ctx context.Context, client *admin.Client) error {
	status, err := client.GetStatusSummary(ctx)
	if err != nil {
		return err
	}
	for _, shard := range status.Shards {
		if !shard.LeaderReported {
			return fmt.Errorf("the leader of shard %d does not report", shard.ID)
		} else if shard.OpenTickets > 0 {
			return fmt.Errorf("shard %d has %d open tickets", shard.ID, shard.OpenTickets)
		}
	}
	return nil
}
