package worker

import (
	"context"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const pendingStoreRetryDelay = time.Second

// pendingStore is the state of protocol.Leases.PendingResultStore, which gets no result until a worker has written its
// marker and the guards have logged that.
type pendingStore struct {
	url string
	// preparedURL is url once the marker is written, and problem the error of the last attempt until then.
	preparedURL, problem string
	needsSecondHeartbeat bool
	cancel               context.CancelFunc // nil without a url
}

func (a *agent) isStorePendingLocked() bool {
	return a.stores.pending.url != "" && a.stores.pending.url == a.host.GetResultStore()
}

func (a *agent) setPendingStoreLocked(url string) {
	pending := &a.stores.pending
	if url == pending.url {
		// The answer to the heartbeat with preparedURL precedes the activation, for which completions may be waiting.
		if pending.needsSecondHeartbeat {
			pending.needsSecondHeartbeat = false
			a.host.RequestHeartbeat()
		}
		return
	} else if pending.cancel != nil {
		pending.cancel()
	}
	if *pending = (pendingStore{url: url}); url == "" {
		return
	}
	ctx, cancel := context.WithCancel(a.stores.ctx)
	pending.cancel = cancel
	store := a.getStoreLocked(url)
	a.stores.goroutines.Go(func() {
		for ; ctx.Err() == nil; wait.Sleep(ctx, pendingStoreRetryDelay) {
			attempt, cancelAttempt := context.WithTimeout(ctx, storeTimeout)
			err := store.Initialize(attempt)
			cancelAttempt()
			if ctx.Err() == nil {
				a.recordStoreError("cannot write to the result store", err)
			}
			a.Update(func(_ protocol.Time, host *core.Host) {
				if ctx.Err() != nil {
					return
				}
				if pending.problem = formatProblem(err); err == nil {
					pending.preparedURL, pending.needsSecondHeartbeat = url, true
					host.RequestHeartbeat()
					cancel()
				}
			})
		}
	})
}
