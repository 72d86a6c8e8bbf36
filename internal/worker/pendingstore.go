package worker

import (
	"context"
	"errors"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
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
	// isUnusableDirectory says that the store is a directory, and that an attempt has failed.
	isUnusableDirectory bool
	cancel              context.CancelFunc // nil without a url
	// vote is that of the latest leases. voteChanges has a signal after each change of it.
	vote        resultstore.Vote
	voteChanges chan struct{}
}

// updateVote counts only granted leases, since protocol.Leases.WorkerCount may not include the others.
func (p *pendingStore) updateVote(process string, leases *protocol.Leases) {
	vote := resultstore.Vote{Process: process, TotalWorkerCount: int(leases.WorkerCount)}
	for _, lease := range leases.Workers {
		if lease.State == protocol.LeaseGranted {
			vote.WorkerCount++
		}
	}
	if vote != p.vote {
		p.vote = vote
		select {
		case p.voteChanges <- struct{}{}:
		default:
		}
	}
}

func (a *agent) isStorePendingLocked() bool {
	return a.stores.pending.url != "" && a.stores.pending.url == a.host.GetResultStore()
}

func (a *agent) setPendingStoreLocked(leases *protocol.Leases) {
	pending, url := &a.stores.pending, leases.PendingResultStore
	if url != "" {
		defer pending.updateVote(a.config.getOwnerHash(), leases)
	}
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
	voteChanges := make(chan struct{}, 1)
	pending.cancel, pending.voteChanges = cancel, voteChanges
	store := a.getStoreLocked(url)
	a.stores.goroutines.Go(func() {
		for start := time.Now(); ; {
			select {
			case <-ctx.Done():
				return
			case <-voteChanges:
			case <-time.After(pendingStoreRetryDelay):
			}
			var vote resultstore.Vote
			a.Update(func(protocol.Time, *core.Host) { vote = pending.vote })
			attempt, cancelAttempt := context.WithTimeout(ctx, storeTimeout)
			err := store.Initialize(attempt, vote)
			cancelAttempt()
			if errors.Is(err, resultstore.ErrNoMajority) && time.Since(start) < pendingStoreRetryDelay {
				continue // The other workers learn of the store with their next heartbeats.
			} else if ctx.Err() == nil {
				a.recordStoreError("cannot write to the result store", err)
			}
			a.Update(func(_ protocol.Time, host *core.Host) {
				if ctx.Err() != nil {
					return
				}
				pending.isUnusableDirectory = pending.isUnusableDirectory || err != nil && store.IsDirectory()
				if pending.problem = formatProblem(err); err == nil {
					pending.preparedURL, pending.needsSecondHeartbeat = url, true
					host.RequestHeartbeat()
					cancel()
				}
			})
		}
	})
}
