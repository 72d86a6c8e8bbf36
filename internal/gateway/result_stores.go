package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
)

const (
	// maxTenantStoreReads bounds one tenant's concurrent reads of the result stores, so that it delays no other's.
	maxTenantStoreReads = 32
	storeReadTimeout    = 5 * time.Second
	// sweepsPerRetention is the least count of sweeps in one request_id_retention.
	sweepsPerRetention = 8
	// sweepOverlapWindows is the time for which a replaced store is swept after its last result has expired.
	sweepOverlapWindows = 3600
)

// sharedStores are the gateway's clients of the shared result stores. The zero value is ready.
type sharedStores struct {
	mutex       sync.Mutex // protects the maps
	byURL       map[string]*resultstore.Store
	tenantReads map[protocol.TenantID]*semaphore.Weighted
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
		output, err := g.readStores(&read)
		now := g.lock()
		defer g.unlock()
		if g.peers.Err() == nil {
			g.machine.Workers.HandleStoreRead(now, &read, output, err)
		}
	}()
}

func (g *gateway) readStores(read *lifecycle.StoreRead) (resultstore.Output, error) {
	ctx, cancel := context.WithTimeout(g.peers, storeReadTimeout)
	defer cancel()
	reads := ensureEntry(&g.stores.mutex, &g.stores.tenantReads, read.Name.Tenant, func() *semaphore.Weighted {
		return semaphore.NewWeighted(maxTenantStoreReads)
	})
	if err := reads.Acquire(ctx, 1); err != nil {
		return resultstore.Output{}, err
	}
	defer reads.Release(1)
	// The stores are read at once, because a replaced one may hang.
	type answer struct {
		output resultstore.Output
		err    error
	}
	answers := make(chan answer, len(read.URLs))
	for _, url := range read.URLs {
		go func() {
			output, err := g.getStore(url).Read(ctx, read.Name, read.FirstBlock, read.BlockCount)
			answers <- answer{output, err}
		}()
	}
	failure := resultstore.ErrAbsent
	for range read.URLs {
		switch next := <-answers; {
		case next.err == nil:
			return next.output, nil
		case errors.Is(next.err, resultstore.ErrDamaged):
			g.logStoreError("a stored result is damaged", next.err)
		case !errors.Is(next.err, resultstore.ErrAbsent):
			g.logStoreError("cannot read the result store", next.err)
			failure = next.err
		}
	}
	return resultstore.Output{}, failure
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
