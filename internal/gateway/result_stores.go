package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
)

const (
	// maxTenantStoreReads bounds one tenant's concurrent reads of the result stores, so that it delays no other's.
	maxTenantStoreReads = 32
	// A read fails when its stores have sent nothing to any read for storeReadTimeout, or nothing to this one for
	// connectionStallTimeout. On a saturated link, one connection can wait much longer than the others.
	storeReadTimeout, connectionStallTimeout = 5 * time.Second, 30 * time.Second
	// progressCheckInterval is well below the timeouts of a fetch.
	progressCheckInterval = 250 * time.Millisecond
	// sweepsPerRetention is the least count of sweeps in one request_id_retention.
	sweepsPerRetention = 8
	// sweepOverlapWindows is the time for which a replaced store is swept after its last result has expired.
	sweepOverlapWindows = 3600
)

// sharedStores are the gateway's clients of the shared result stores. The zero value is ready.
type sharedStores struct {
	mutex       sync.Mutex // protects the maps
	byURL       map[string]*resultstore.Store
	tenantReads map[protocol.TenantID]*chan struct{} // semaphores
}

var storeErrorLog = rate.Sometimes{Interval: 10 * time.Second}

func ensureEntry[K comparable, V any](mutex *sync.Mutex, entries *map[K]*V, key K, create func() *V) *V {
	mutex.Lock()
	defer mutex.Unlock()
	if *entries == nil {
		*entries = map[K]*V{}
	}
	if (*entries)[key] == nil {
		(*entries)[key] = create()
	}
	return (*entries)[key]
}

func (g *gateway) getStore(url string) *resultstore.Store {
	return ensureEntry(&g.stores.mutex, &g.stores.byURL, url, func() *resultstore.Store {
		return resultstore.New(url, resultstore.GetClusterOwner(g.config.Credentials.GetClusterID()))
	})
}

// ReadResultStore implements lifecycle.Output. A shutdown does not wait for the read.
func (g *gateway) ReadResultStore(read lifecycle.StoreRead) {
	go func() {
		output, err := g.readStores(&read, func(hasProgressed bool) bool {
			now := g.lock()
			defer g.unlock()
			return g.peers.Err() == nil && g.machine.Workers.HandleStoreProgress(now, &read, hasProgressed)
		})
		now := g.lock()
		defer g.unlock()
		if g.peers.Err() == nil {
			g.machine.Workers.HandleStoreRead(now, &read, output, err)
		}
	}()
}

type storeAnswer struct {
	store  *resultstore.Store
	output resultstore.Output
	err    error
}

// readStores reads all stores at once, because a replaced one may hang. It calls reportProgress at intervals, and
// cancels the read if that returns false.
func (g *gateway) readStores(
	read *lifecycle.StoreRead,
	reportProgress func(hasProgressed bool) (isNeeded bool),
) (resultstore.Output, error) {
	ctx, cancel := context.WithCancel(g.peers)
	defer cancel()
	var pending []*resultstore.Store
	for _, url := range read.URLs {
		pending = append(pending, g.getStore(url))
	}
	tenantReads := *ensureEntry(&g.stores.mutex, &g.stores.tenantReads, read.Name.Tenant, func() *chan struct{} {
		return new(make(chan struct{}, maxTenantStoreReads))
	})
	ticker, answers := time.NewTicker(progressCheckInterval), make(chan storeAnswer, len(pending))
	defer ticker.Stop()
	failure, progress, progressAt := resultstore.ErrAbsent, sumReadProgress(pending), time.Now()
	acquisition := tenantReads // nil once the read has begun
	defer func() {
		if acquisition == nil {
			<-tenantReads
		}
	}()
	for len(pending) > 0 {
		select {
		case acquisition <- struct{}{}:
			acquisition = nil
			for _, store := range pending {
				go func() { answers <- readStore(ctx, store, read) }()
			}
		case <-ticker.C:
			previous := progress
			if progress = sumReadProgress(pending); progress != previous {
				progressAt = time.Now()
			}
			if stall := time.Since(progressAt); !reportProgress(progress != previous) || stall >= storeReadTimeout {
				err := fmt.Errorf("no data for %s: %w", stall.Round(time.Millisecond), context.DeadlineExceeded)
				if stall >= lifecycle.MinStoreTimeout-2*progressCheckInterval {
					g.logStoreError("cannot read the result store", err)
				}
				return resultstore.Output{}, err
			}
		case next := <-answers:
			switch {
			case next.err == nil:
				return next.output, nil
			case errors.Is(next.err, resultstore.ErrDamaged):
				g.logStoreError("a stored result is damaged", next.err)
			case !errors.Is(next.err, resultstore.ErrAbsent):
				g.logStoreError("cannot read the result store", next.err)
				failure = next.err
			}
			pending = slices.DeleteFunc(pending, func(store *resultstore.Store) bool { return store == next.store })
			progress = sumReadProgress(pending)
		}
	}
	return resultstore.Output{}, failure
}

func readStore(ctx context.Context, store *resultstore.Store, read *lifecycle.StoreRead) storeAnswer {
	ctx, cancel := resultstore.WatchProgress(ctx, connectionStallTimeout)
	defer cancel()
	output, err := store.Read(ctx, read.Name, read.FirstBlock, read.BlockCount)
	return storeAnswer{store, output, err}
}

func sumReadProgress(stores []*resultstore.Store) (sum uint64) {
	for _, store := range stores {
		sum += store.GetReadProgress()
	}
	return sum
}

func (g *gateway) logStoreError(message string, err error) {
	if g.peers.Err() == nil {
		g.metrics.resultStoreErrors.Inc()
		storeErrorLog.Do(func() { g.config.Logger.Error(message, "error", err) })
	}
}

// sweepStores removes the results whose request IDs have expired. Gateways do so because a pool may have no worker.
func (g *gateway) sweepStores() {
	for g.peers.Err() == nil {
		current := g.view.Load().catalog
		oldest := current.GetOldestResultWindow()
		for _, url := range current.ListSharedResultStores(oldest - sweepOverlapWindows) {
			ctx, cancel := context.WithTimeout(g.peers, resultstore.MaxSweepInterval)
			if err := g.getStore(url).RemoveExpired(ctx, oldest); err != nil {
				g.logStoreError("cannot remove the expired results from the result store", err)
			}
			cancel()
		}
		// A new setting takes effect within a second, and the random part keeps the gateways apart.
		for start, fraction := time.Now(), 1-rand.Float64()/2; g.peers.Err() == nil; {
			wait.Sleep(g.peers, time.Second)
			interval := min(g.view.Load().catalog.Settings.RequestIDRetention/sweepsPerRetention, resultstore.MaxSweepInterval)
			if time.Since(start).Seconds() >= fraction*interval.Seconds() {
				break
			}
		}
	}
}
