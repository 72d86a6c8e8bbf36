package remote

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
)

// usageIdleRatio limits the tenants' queries to a quarter of the time of one reader.
const usageIdleRatio = 3

// usageBatches runs one scan at a time. A scan decodes the newest segments for any tenant, so one serves all the
// waiting queries of its range.
type usageBatches struct {
	turn *semaphore.Weighted

	mutex   sync.Mutex // protects waiting, and its batches' through, tenant and queryCount
	waiting map[usageBatchKey]*usageBatch
}

type usageBatchKey struct {
	group    uint32
	from, to protocol.Time
}

type usageBatch struct {
	through uint64
	// tenant is 0 once several tenants have joined.
	tenant     protocol.TenantID
	queryCount int
	cancel     context.CancelFunc

	done   chan struct{} // closed once usages and err are set
	usages map[protocol.TenantID]audit.ShardUsage
	err    error
}

// sumUsage returns the usage of selected in the entries of group, which must be readable up to index through.
func (h *handler) sumUsage(
	ctx context.Context,
	group uint32,
	through uint64,
	selected audit.TenantRange,
) (audit.ShardUsage, error) {
	batches, key := &h.usageBatches, usageBatchKey{group, selected.From, selected.To}
	batches.mutex.Lock()
	batch := batches.waiting[key]
	if batch == nil {
		scanContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
		batch = &usageBatch{tenant: selected.Tenant, cancel: cancel, done: make(chan struct{})}
		batches.waiting[key] = batch
		go func() {
			defer close(batch.done)
			batch.usages, batch.err = h.scanBatch(scanContext, key, batch)
		}()
	} else if batch.tenant != selected.Tenant {
		batch.tenant = 0
	}
	batch.through, batch.queryCount = max(batch.through, through), batch.queryCount+1
	batches.mutex.Unlock()
	defer batches.leave(key, batch)
	select {
	case <-batch.done:
		return batch.usages[selected.Tenant], batch.err
	case <-ctx.Done():
		return audit.ShardUsage{}, ctx.Err()
	}
}

// leave ends batch with its last query.
func (b *usageBatches) leave(key usageBatchKey, batch *usageBatch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if batch.queryCount--; batch.queryCount == 0 {
		batch.cancel()
		b.closeLocked(key, batch)
	}
}

// closeLocked makes the later queries of key start another batch.
func (b *usageBatches) closeLocked(key usageBatchKey, batch *usageBatch) {
	if b.waiting[key] == batch {
		delete(b.waiting, key)
	}
}

func (h *handler) scanBatch(
	ctx context.Context,
	key usageBatchKey,
	batch *usageBatch,
) (map[protocol.TenantID]audit.ShardUsage, error) {
	batches := &h.usageBatches
	if err := batches.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	start := time.Now()
	defer func() { time.AfterFunc(usageIdleRatio*time.Since(start), func() { batches.turn.Release(1) }) }()
	batches.mutex.Lock()
	batches.closeLocked(key, batch)
	batches.mutex.Unlock()
	segments := h.getCachedListing(key.group)
	if !reachesIndex(segments, batch.through) {
		var err error
		if segments, err = h.readListing(ctx, key.group, batch.through); err != nil {
			return nil, err
		}
	}
	return audit.SumShardUsage(ctx, protocol.ShardID(key.group-1), segments,
		audit.TenantRange{Tenant: batch.tenant, From: key.from, To: key.to})
}
