package worker

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	// cacheObjectBytes is the size from which saveCache begins another object.
	cacheObjectBytes = 16 << 20
	// cacheSaveTimeout bounds the time for which an exit waits for saveFetchedResults.
	cacheSaveTimeout = 30 * time.Second
)

// savedCache keeps the fetched results through a graceful restart, for clients whose responses the network has lost.
// An object has many results, because a cache can hold hundreds of thousands.
type savedCache struct {
	store *resultstore.Store
	// mutex makes a load wait for another, which may have the result that it needs.
	mutex sync.Mutex
}

func codeCachedResult(c *codec.Coder, result *core.StoredResult) {
	resultstore.CodeResult(c, &result.Name, &result.Output)
}

// saveFetchedResults follows the end of all other use of the Host.
func (a *agent) saveFetchedResults(ctx context.Context) {
	if a.stores.local == nil {
		return
	}
	var results []core.StoredResult
	a.Update(func(now protocol.Time, host *core.Host) { results = host.ListFetchedResults(now) })
	if err := a.saveCache(ctx, results); err != nil {
		a.config.Logger.Error("cannot save the fetched results in --data-dir", "error", err)
	}
}

func (a *agent) saveCache(ctx context.Context, results []core.StoredResult) error {
	name := resultstore.Name{Window: protocol.Window(time.Now().Unix()), Ticket: protocol.DecisionID(rand.Uint64() >> 1)}
	for ; len(results) > 0; name.Ticket++ {
		encoder := codec.NewEncoder(nil)
		for ; len(results) > 0 && len(encoder.GetBuffer()) < cacheObjectBytes; results = results[1:] {
			codeCachedResult(&encoder, &results[0])
		}
		blocks := slices.Collect(slices.Chunk(encoder.GetBuffer(), protocol.OutputBlockBytes))
		if err := a.stores.cache.store.Write(ctx, name, resultstore.Output{Blocks: blocks}); err != nil {
			return err
		}
	}
	return nil
}

// loadSavedCaches moves the saved results to the cache.
func (a *agent) loadSavedCaches() error {
	ctx, cache := a.stores.ctx, &a.stores.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	var loadErr error
	err := cache.store.VisitNames(ctx, func(name resultstore.Name) {
		output, err := cache.store.Read(ctx, name, 0, resultstore.AllBlocks)
		if err == nil || errors.Is(err, resultstore.ErrAbsent) {
			a.restoreCache(bytes.Join(output.Blocks, nil))
			err = cache.store.Remove(ctx, name)
		}
		loadErr = errors.Join(loadErr, err)
	})
	return errors.Join(err, loadErr)
}

// restoreCache holds the agent's mutex for one result at a time, because jobs and heartbeats wait for it.
func (a *agent) restoreCache(encoded []byte) {
	for decoder := codec.NewDecoder(encoded); decoder.GetRemaining() > 0; {
		var result core.StoredResult
		if codeCachedResult(&decoder, &result); decoder.Err() != nil || len(result.Output.Blocks) == 0 {
			return
		}
		a.Update(func(now protocol.Time, host *core.Host) { host.RestoreFetchedResult(now, result) })
	}
}
