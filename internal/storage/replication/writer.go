package replication

import (
	"context"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

const (
	diskRetryInterval   = 100 * time.Millisecond
	maintenanceInterval = 200 * time.Millisecond
)

// retryDiskOperation repeats operation until it succeeds, as it does once a full disk has space
// again. It reports false if ctx was cancelled first.
func (g *Group) retryDiskOperation(ctx context.Context, name string, operation func() error) bool {
	for attempt := 0; ; attempt++ {
		err := operation()
		if err == nil {
			if attempt > 0 {
				g.logger.Info("disk operation succeeded again", "operation", name)
			}
			return true
		}
		if attempt == 0 && ctx.Err() == nil {
			g.logger.Error("disk operation failed and will be retried", "operation", name, "error", err)
		}
		if !wait.Sleep(ctx, diskRetryInterval) {
			return false
		}
	}
}

// runWriter makes batches durable, all that are queued with one fdatasync. ctx outlasts the
// replica by closeTimeout, for the last writes.
func (g *Group) runWriter(ctx context.Context) {
	var batches []wal.Batch
	var last wal.State
	appendBatches := func() error { return g.store.Append(ctx, batches...) }
	for running := true; running; {
		running = g.writes.receive(g.ctx, &batches)
		if !running {
			g.writes.drain(&batches)
			if len(batches) == 0 {
				break
			}
		}
		if !g.retryDiskOperation(ctx, "append to log", appendBatches) ||
			!g.retryDiskOperation(ctx, "write watermark", g.store.WriteWatermark) {
			return
		}
		last = batches[len(batches)-1].State
		g.stepNode(func(now time.Duration) { g.node.CompleteWrite(now, last.Sequence) })
	}
	// One more frame proves the previous one durable, so that damage to it is not taken for a torn write.
	batches = []wal.Batch{{State: last}}
	if g.retryDiskOperation(ctx, "append to log", appendBatches) {
		g.retryDiskOperation(ctx, "update watermark", func() error { return g.store.UpdateWatermark(ctx) })
	}
}

func (g *Group) runMaintenance() {
	maintain := func() error { return g.store.Maintain(g.ctx) }
	ticks := time.Tick(maintenanceInterval)
	for g.retryDiskOperation(g.ctx, "prepare log file and update watermark", maintain) {
		select {
		case <-ticks:
		case <-g.store.GetRotationSignal():
		case <-g.ctx.Done():
			return
		}
	}
}
