package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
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

// creditDelay is the 30 s of silence after which a gateway's undelivered keyless results are credited, and 5 s for
// the election that restarts them.
const creditDelay = 35 * time.Second

// waitForCredits waits until the audit log must have every credit of a keyless request that a fault can have caused.
func (b *Bench) waitForCredits(ctx context.Context, run *history.Run, s *scenario.Scenario) {
	delay := time.Until(time.UnixMicro(run.GetEnd()).Add(creditDelay))
	if delay > 0 && slices.ContainsFunc(run.Tenants, func(tenant history.Tenant) bool { return tenant.SendsKeyless }) &&
		slices.ContainsFunc(s.Phases, func(phase scenario.Phase) bool { return len(phase.Faults) > 0 }) {
		b.printProgress("waiting %.0f s for the credits of keyless requests", delay.Seconds())
		wait.Sleep(ctx, delay)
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
