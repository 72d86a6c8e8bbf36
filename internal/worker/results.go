package worker

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/floorguard/floorguard/internal/base/statedirectory"
	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	// localLocation is the core's name of the store in Config.DataDirectory. That of a shared store is its URL.
	localLocation = core.LocalLocation
	// maxStoreOperations bounds the concurrent removals, and also the loads. The core bounds the writes.
	maxStoreOperations = 32
	// storeTimeout bounds a removal, and the time for which a write may make no progress.
	storeTimeout = 10 * time.Second
	// blockSyncTime is added for each block of a write to a directory, whose sync shows no progress.
	blockSyncTime   = time.Second
	storeRetryDelay = 250 * time.Millisecond
	// requestedProbeInterval is the least time between two probes of a store that works.
	requestedProbeInterval = 3 * time.Second
	// errorLogInterval is the least time between two log lines about the store.
	errorLogInterval = 10 * time.Second

	dataDirectoryAdvice    = "give it a writable directory, or the empty value to keep results only in memory"
	checkpointErrorMessage = "cannot move the logged results in --data-dir to objects"
)

// resultStores carries out the core's operations on result stores.
type resultStores struct {
	// ctx ends the operations, which goroutines counts.
	ctx        context.Context
	goroutines sync.WaitGroup
	errorLog   rate.Sometimes
	// localURL is that of Config.DataDirectory, or "". local has this worker's unfetched results there.
	localURL string
	local    *resultstore.Store
	log      *resultstore.Log // takes the writes and removals of local
	cache    savedCache
	imported importedResults

	// The agent's mutex protects the fields below.
	shared                              map[string]*resultstore.Store // by URL
	writeCount, removalCount, loadCount int
	errorCount                          uint64
	isLoadingAll                        bool
	// writeContext ends when the store changes, so that the writes to a hung one make room.
	writeContext context.Context
	cancelWrites context.CancelFunc
	// writeProblem is the error of the latest write, until one succeeds or the store changes.
	writeProblem string
	pending      pendingStore
	// requestsProbe is protocol.Leases.RequestsStoreProbe, and probedAt the time of the last probe for it.
	requestsProbe bool
	probedAt      time.Time
}

// getOwnerHash identifies the results of this cluster and name in a data directory, which workers can share.
func (c *Config) getOwnerHash() string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q", c.Credentials.GetClusterID(), c.listWorkerNames()[0]))
	return fmt.Sprintf("%x", hash[:16])
}

func (c *Config) getClusterOwner() string {
	return resultstore.GetClusterOwner(c.Credentials.GetClusterID())
}

// getLocalRoot is distinct from getClusterOwner, because a shared store may have the same directory.
func (c *Config) getLocalRoot() string { return c.getClusterOwner() + "-workers" }

// openResultStores must precede the first round of the event loop.
func (a *agent) openResultStores(ctx context.Context) (err error) {
	stores, config := &a.stores, a.config
	stores.ctx, stores.shared = ctx, map[string]*resultstore.Store{}
	stores.writeContext, stores.cancelWrites = context.WithCancel(ctx)
	stores.errorLog.Interval = errorLogInterval
	if stores.imported, err = readImportedResults(config.ImportedResults); err != nil {
		return fmt.Errorf("--import-results: %w", err)
	}
	if config.UsesDefaultDataDirectory {
		if config.DataDirectory, err = statedirectory.Find("results"); err != nil {
			return fmt.Errorf("--data-dir has no default (%w); %s", err, dataDirectoryAdvice)
		}
	}
	a.host.LoadsMissingResults = config.DataDirectory != "" || stores.imported != nil
	if config.DataDirectory == "" {
		return nil
	}
	if err := a.openLocalStore(); err != nil {
		return fmt.Errorf("--data-dir: %w; %s", err, dataDirectoryAdvice)
	}
	stores.isLoadingAll = true
	a.host.SetResultStore(0, localLocation)
	return nil
}

func (a *agent) openLocalStore() error {
	directory, err := filepath.Abs(a.config.DataDirectory)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	stores, owner := &a.stores, path.Join(a.config.getLocalRoot(), a.config.getOwnerHash())
	stores.localURL = resultstore.FormatDirectoryURL(directory)
	stores.local = resultstore.New(stores.localURL, owner)
	stores.log = resultstore.NewLog(stores.local)
	stores.cache.store = resultstore.New(stores.localURL, owner+"-cache")
	return a.migrateSavedResults()
}

// applyStoreSettingsLocked follows the cluster's settings.
func (a *agent) applyStoreSettingsLocked(now protocol.Time, leases *protocol.Leases) {
	// Only a shared store is as durable as the pending one, so without one the completions wait for that.
	location := cmp.Or(leases.ResultStore, leases.PendingResultStore)
	// A directory that most workers cannot use stays pending until an operator acts, so none waits for that.
	isUnusable := leases.ResultStore == "" && location == a.stores.pending.url && a.stores.pending.isUnusableDirectory
	if (location == "" || isUnusable) && a.stores.local != nil {
		location = localLocation
	}
	if stores := &a.stores; location != a.host.GetResultStore() {
		stores.cancelWrites()
		stores.writeContext, stores.cancelWrites = context.WithCancel(stores.ctx)
		stores.writeProblem = ""
		a.host.SetResultStore(now, location)
	}
	a.stores.requestsProbe = leases.RequestsStoreProbe
	a.setPendingStoreLocked(leases)
	a.host.OldestResultWindow = leases.OldestResultWindow
}

// resultWriter is a resultstore.Store or a resultstore.Log.
type resultWriter interface {
	Write(ctx context.Context, name resultstore.Name, output resultstore.Output) error
	Remove(ctx context.Context, name resultstore.Name) error
}

func (a *agent) getWriterLocked(location string) resultWriter {
	if location == localLocation {
		return a.stores.log
	}
	return a.getStoreLocked(location)
}

func (a *agent) getStoreLocked(location string) *resultstore.Store {
	if location == localLocation {
		return a.stores.local
	}
	if a.stores.shared[location] == nil {
		store := resultstore.New(location, a.config.getClusterOwner())
		// In cluster version 0 no store is pending, so a new one cannot be told from an unmounted one.
		store.RequiresMarker = func() bool { return a.endpoint.GetVersions().Get() >= 1 }
		a.stores.shared[location] = store
	}
	return a.stores.shared[location]
}

// startStoreOperationsLocked starts the queued operations for which there is room.
func (a *agent) startStoreOperationsLocked() {
	stores := &a.stores
	for !a.isStorePendingLocked() {
		result, found := a.host.TakeWrite()
		if !found {
			break
		}
		ctx, store := stores.writeContext, a.getWriterLocked(result.Location)
		timeout := storeTimeout
		if a.getStoreLocked(result.Location).IsDirectory() {
			timeout += blockSyncTime * time.Duration(len(result.Output.Blocks))
		}
		a.startOperationLocked(&stores.writeCount, func() { a.writeResult(ctx, store, result, timeout) })
	}
	for stores.removalCount < maxStoreOperations {
		result, found := a.host.TakeRemoval()
		if !found {
			break
		}
		store := a.getWriterLocked(result.Location)
		a.startOperationLocked(&stores.removalCount, func() { a.removeResult(store, result.Name) })
	}
	for stores.loadCount < maxStoreOperations {
		name, read, found := a.host.TakeLoad()
		if !found {
			break
		}
		a.startOperationLocked(&stores.loadCount, func() { a.loadMissingResult(name, &read) })
	}
}

func (a *agent) startOperationLocked(count *int, operation func()) {
	*count++
	a.stores.goroutines.Go(func() {
		operation()
		a.Update(func(protocol.Time, *core.Host) { *count-- })
	})
}

func (a *agent) recordStoreError(message string, err error) {
	if err == nil || a.stores.ctx.Err() != nil {
		return
	}
	a.Update(func(protocol.Time, *core.Host) { a.stores.errorCount++ })
	a.stores.errorLog.Do(func() { a.config.Logger.Error(message, "error", err) })
}

func (a *agent) setWriteProblemLocked(err error) { a.stores.writeProblem = formatProblem(err) }

func formatProblem(err error) string {
	if err == nil {
		return ""
	}
	message := err.Error()
	return message[:min(len(message), protocol.MaxProblemBytes)]
}

func (a *agent) writeResult(
	parent context.Context,
	store resultWriter,
	result core.StoredResult,
	stallTimeout time.Duration,
) {
	ctx, cancel := resultstore.WatchProgress(parent, stallTimeout)
	defer cancel()
	err := store.Write(ctx, result.Name, result.Output)
	if err != nil {
		a.recordWriteError(parent, cmp.Or(context.Cause(ctx), err))
		wait.Sleep(parent, storeRetryDelay)
	}
	a.Update(func(now protocol.Time, host *core.Host) {
		if err == nil {
			a.setWriteProblemLocked(nil)
		}
		host.FinishWrite(now, result, err == nil)
	})
}

// recordWriteError takes the writeContext of the write.
func (a *agent) recordWriteError(ctx context.Context, err error) {
	if ctx.Err() == nil {
		a.recordStoreError("cannot write to the result store; completions without a waiting client are delayed", err)
		a.Update(func(protocol.Time, *core.Host) { a.setWriteProblemLocked(err) })
	}
}

// removeResult leaves the object to a sweep after an error.
func (a *agent) removeResult(store resultWriter, name resultstore.Name) {
	ctx, cancel := context.WithTimeout(a.stores.ctx, storeTimeout)
	defer cancel()
	a.recordStoreError("cannot remove a result from the result store", store.Remove(ctx, name))
}

// loadMissingResult also finds what an overlapping process of this worker has stored since loadAllResults.
func (a *agent) loadMissingResult(name resultstore.Name, read *protocol.Read) {
	var err error
	if output, found := a.stores.imported.find(read); found {
		a.restoreResult(core.StoredResult{Name: name, Output: output})
	} else if a.stores.local != nil {
		err = errors.Join(a.recoverLogs(), a.loadResult(name), a.loadSavedCaches())
	}
	a.recordStoreError("cannot read a result in --data-dir", err)
	a.Update(func(now protocol.Time, host *core.Host) { host.FinishLoad(now, name, err != nil) })
}

func (a *agent) restoreResult(result core.StoredResult) {
	a.Update(func(now protocol.Time, host *core.Host) { host.RestoreResult(now, result) })
}

// recoverLogs makes the results that this worker's other processes have logged readable.
func (a *agent) recoverLogs() error {
	return a.stores.log.Recover(a.stores.ctx, func(name resultstore.Name, output resultstore.Output) {
		a.restoreResult(core.StoredResult{Location: localLocation, Name: name, Output: output})
	})
}

// runCheckpoints returns when ctx ends.
func (a *agent) runCheckpoints(ctx context.Context) {
	for ; a.stores.log != nil && ctx.Err() == nil; wait.Sleep(ctx, resultstore.CheckpointInterval) {
		a.recordStoreError(checkpointErrorMessage, a.stores.log.Checkpoint(ctx))
	}
}

// closeStores follows the end of the stores' context. It reports false if a hung directory blocks an operation; the
// next process recovers what that leaves.
func (a *agent) closeStores() (isClosed bool) {
	return a.runUntilTimeout(storeTimeout, func() {
		a.stores.goroutines.Wait()
		a.closeLog(a.stores.ctx)
	})
}

// runUntilTimeout leaves operation running after timeout, because a system call on a hung mount cannot be cancelled.
func (a *agent) runUntilTimeout(timeout time.Duration, operation func()) (isFinished bool) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		operation()
	}()
	select {
	case <-finished:
		return true
	case <-time.After(timeout):
		a.config.Logger.Error("--data-dir does not respond; continuing without it", "timeout", timeout.String())
		return false
	}
}

// closeLog leaves the logged results to the next process if ctx has ended.
func (a *agent) closeLog(ctx context.Context) {
	if a.stores.log != nil {
		a.recordStoreError(checkpointErrorMessage, a.stores.log.Close(ctx))
	}
}

// loadResult returns no error for a result that is missing or damaged.
func (a *agent) loadResult(name resultstore.Name) error {
	_ = a.stores.local.Prepare(a.stores.ctx) // After an error, Read fails for a missing result.
	output, err := a.stores.local.Read(a.stores.ctx, name, 0, resultstore.AllBlocks)
	switch {
	case err == nil:
		a.restoreResult(core.StoredResult{Location: localLocation, Name: name, Output: output})
	case errors.Is(err, resultstore.ErrDamaged):
		a.recordStoreError("a result in --data-dir is lost", err)
	case !errors.Is(err, resultstore.ErrAbsent):
		return err
	}
	return nil
}

// loadAllResults makes the results of earlier processes count toward Limits.MaxUnfetchedBytes, and expire.
func (a *agent) loadAllResults() {
	const message = "cannot load the results in --data-dir"
	a.recordStoreError(message, a.recoverLogs())
	a.recordStoreError(message, a.stores.local.VisitNames(a.stores.ctx, func(name resultstore.Name) {
		a.recordStoreError(message, a.loadResult(name))
	}))
	a.recordStoreError(message, a.loadSavedCaches())
	a.Update(func(protocol.Time, *core.Host) { a.stores.isLoadingAll = false })
}

// maintainStores loads the data directory, shows at once whether a new shared store is writable, and sweeps.
func (a *agent) maintainStores(ctx context.Context) {
	if a.stores.local != nil {
		a.loadAllResults()
	}
	nextSweep := time.Now()
	if a.config.UsesDefaultDataDirectory { // All the machine's processes share it, and each sweep lists them all.
		nextSweep = nextSweep.Add((resultstore.MaxSweepInterval + rand.N(resultstore.MaxSweepInterval)) / 2)
	}
	for ; ctx.Err() == nil; wait.Sleep(ctx, time.Second) {
		var oldest protocol.Window
		a.Update(func(_ protocol.Time, host *core.Host) { oldest = host.OldestResultWindow })
		a.prepareStore()
		if a.stores.local != nil && oldest > 0 && time.Now().After(nextSweep) {
			nextSweep = time.Now().Add(resultstore.MaxSweepInterval)
			a.recordStoreError("cannot remove the expired results in --data-dir", a.sweepDataDirectory(ctx, oldest))
		}
	}
}

// prepareStore also finds out whether a problem has ended, since a worker with one may get no further results to write.
func (a *agent) prepareStore() {
	a.mutex.Lock()
	stores, ctx, location := &a.stores, a.stores.writeContext, a.host.GetResultStore()
	if location == "" || a.isStorePendingLocked() {
		a.mutex.Unlock()
		return
	}
	store, hasProblem := a.getStoreLocked(location), stores.writeProblem != ""
	prepare := store.Prepare
	if hasProblem || stores.requestsProbe && time.Since(stores.probedAt) > requestedProbeInterval {
		prepare, stores.probedAt = store.Probe, time.Now()
	}
	a.mutex.Unlock()
	attempt, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := prepare(attempt); err != nil {
		a.recordWriteError(ctx, err)
	} else if hasProblem {
		a.Update(func(protocol.Time, *core.Host) {
			// The marker is small, and says nothing about a pending write.
			if a.startStoreOperationsLocked(); stores.writeCount == 0 {
				a.setWriteProblemLocked(nil)
			}
		})
	}
}

// sweepDataDirectory includes the results of the cluster's other workers, which may never return.
func (a *agent) sweepDataDirectory(ctx context.Context, oldest protocol.Window) error {
	owners, err := os.ReadDir(a.stores.local.GetPath(".."))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, owner := range owners {
		store := resultstore.New(a.stores.localURL, path.Join(a.config.getLocalRoot(), owner.Name()))
		err = errors.Join(err, store.RecoverIdleSegments(ctx), store.RemoveExpired(ctx, oldest))
	}
	return err
}
