package worker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
)

// fileRetryInterval is the time from a failed load or transfer to the next attempt.
const fileRetryInterval = 10 * time.Second

// takeoverState coordinates the processes of one worker that share a data directory. Gateways ask only the process
// that has the name, so the others pass their results to it in files.
type takeoverState struct {
	// hasName is set from the load at a LeaseGranted until the loss of the registration.
	hasName atomic.Bool
	// mayHaveResults is set by announceResults, even if it cannot acquire lock.
	mayHaveResults atomic.Bool
	// supersededCount counts LeaseNameInUse in the last Leases that also had a LeaseGranted.
	supersededCount atomic.Int64

	mutex             sync.Mutex // is held during a load or a transfer, and protects the fields below
	isLoadingDisabled bool
	// nextLoadAt and nextTransferAt are set after an error.
	nextLoadAt, nextTransferAt time.Time
	// loadedPaths are the files that are loaded and not yet removed.
	loadedPaths []string
	lock        processLock
	// retainedPaths are loaded files that a concurrent process with a larger --count saved. They are not removed,
	// because only its next process can serve the results of the additional names.
	retainedPaths []string
	// savedPath is the file of the last saveResults, whose results are also in memory.
	savedPath string
	// copiedPaths are the files of copyResultsLocked, which has handled a supersededCount of handledSupersededCount.
	copiedPaths            []string
	handledSupersededCount int64
	// savedWindows has the window of each result that a stopping process has saved or loaded.
	savedWindows map[resultcache.Key]protocol.Window
	// loadsWithoutRemoval overrides isLoadingDisabled while this process has the name.
	loadsWithoutRemoval bool
}

// isKnownPath reports whether this process has written or loaded the file, and so must not load it.
func (s *takeoverState) isKnownPath(path string) bool {
	return path == s.savedPath || slices.Contains(s.copiedPaths, path) || slices.Contains(s.loadedPaths, path) ||
		slices.Contains(s.retainedPaths, path)
}

// markSaved adds result to savedWindows, and reports whether it was there.
func (s *takeoverState) markSaved(result core.UnfetchedResult) bool {
	if s.savedWindows == nil {
		s.savedWindows = map[resultcache.Key]protocol.Window{}
	}
	window, found := s.savedWindows[result.Key]
	s.savedWindows[result.Key] = result.Result.Window
	return found && window == result.Result.Window
}

// enableLoadingWithoutRemoval lets a drained process serve the files of others, which must survive its SIGKILL.
func (s *takeoverState) enableLoadingWithoutRemoval() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loadsWithoutRemoval = true
}

// removeLoadedFiles must follow a save.
func (s *takeoverState) removeLoadedFiles() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return removeResultFiles(s.loadedPaths)
}

// disableLoading must precede saveResults, because loadPredecessorResults removes the files.
func (s *takeoverState) disableLoading() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isLoadingDisabled, s.loadsWithoutRemoval = true, false
}

// releaseLock must follow the last save.
func (s *takeoverState) releaseLock() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lock.release()
}

// announceResults acquires the processLock. It must precede each job and each load.
func (a *agent) announceResults() {
	if a.config.DataDirectory != "" && !a.takeover.mayHaveResults.Load() {
		a.takeover.mutex.Lock()
		defer a.takeover.mutex.Unlock()
		a.announceResultsLocked()
	}
}

// announceResultsLocked requires takeoverState.mutex, as do the other methods of this file with that suffix.
func (a *agent) announceResultsLocked() {
	if a.takeover.mayHaveResults.Swap(true) {
		return
	}
	var err error
	if a.takeover.lock, err = acquireProcessLock(a.files.lock); err != nil {
		a.config.Logger.Error("cannot lock a file in --data-dir", "error", err)
	}
}

// hasOtherProcessLocked reports whether another process of this worker may have results in memory.
func (a *agent) hasOtherProcessLocked() bool {
	paths, err := listPaths(a.files.lock)
	return err != nil || slices.ContainsFunc(paths, func(path string) bool {
		return path != a.takeover.lock.path && probeProcessLock(path)
	})
}

// loadResultsAfterTakeover loads the files when this process gets the name, and writes them when another has it.
func (a *agent) loadResultsAfterTakeover(leases []protocol.Lease) {
	hasState := func(state protocol.LeaseState) bool {
		return slices.ContainsFunc(leases, func(lease protocol.Lease) bool { return lease.State == state })
	}
	isGranted, isNameInUse := hasState(protocol.LeaseGranted), hasState(protocol.LeaseNameInUse)
	if isGranted {
		a.takeover.supersededCount.Store(countNamesInUse(leases))
	}
	if a.config.DataDirectory == "" || isGranted && a.takeover.hasName.Load() ||
		!isGranted && !isNameInUse && !hasState(protocol.LeaseUnknown) {
		return
	}
	a.takeover.mutex.Lock()
	defer a.takeover.mutex.Unlock()
	if isGranted {
		a.loadPredecessorResultsLocked()
	} else {
		a.Update(func(_ protocol.Time, host *core.Host) { host.MayLackResults = true })
		if isNameInUse && !hasState(protocol.LeasePending) { // A pending name may need the results.
			a.transferResultsLocked()
		}
	}
	a.takeover.hasName.Store(isGranted)
}

func countNamesInUse(leases []protocol.Lease) (count int64) {
	for _, lease := range leases {
		if lease.State == protocol.LeaseNameInUse {
			count++
		}
	}
	return count
}

// copyResultsLocked writes the results for a process that has taken some of the names, as with a smaller --count.
// A result does not record its name, so both processes need all of them.
func (a *agent) copyResultsLocked() {
	state := &a.takeover
	count := state.supersededCount.Load()
	if state.isLoadingDisabled || time.Now().Before(state.nextTransferAt) {
		return
	}
	if count == 0 && removeResultFiles(state.copiedPaths) == nil {
		state.copiedPaths = nil
	}
	state.handledSupersededCount = min(state.handledSupersededCount, count)
	if count == state.handledSupersededCount || !a.hasOtherProcessLocked() {
		return
	}
	var unfetched, fetched []core.UnfetchedResult
	a.Update(func(now protocol.Time, host *core.Host) {
		unfetched, fetched = host.ListUnfetchedResults(now), host.ListFetchedResults(now)
	})
	if paths, isWritten := a.writeTransferFilesLocked(unfetched, fetched); isWritten {
		state.copiedPaths, state.handledSupersededCount = append(state.copiedPaths, paths...), count
	}
}

// writeTransferFilesLocked writes both files or neither. After an error, it sets nextTransferAt.
func (a *agent) writeTransferFilesLocked(unfetched, fetched []core.UnfetchedResult) (paths []string, isWritten bool) {
	var fetchedPath string
	path, err := a.writeResultFile(a.files.unfetched, unfetchedLogMessage, unfetched)
	if err == nil {
		fetchedPath, err = a.writeResultFile(a.files.fetched, fetchedLogMessage, fetched)
	}
	if err != nil {
		err = errors.Join(err, removeResultFile(path))
		a.config.Logger.Error("cannot save the results for the process that has the name", "error", err)
		a.takeover.nextTransferAt = time.Now().Add(fileRetryInterval)
		return nil, false
	}
	return []string{path, fetchedPath}, true
}

// transferResultsLocked moves the results of a superseded process to files, for whichever process has the name next.
func (a *agent) transferResultsLocked() {
	state := &a.takeover
	if !state.mayHaveResults.Load() || state.isLoadingDisabled || time.Now().Before(state.nextTransferAt) ||
		!a.hasOtherProcessLocked() {
		return
	}
	// The agent's mutex is held throughout, so that no result changes. No registered worker waits for it.
	a.Update(func(now protocol.Time, host *core.Host) {
		if host.HasRegisteredWorker() || host.GetOpenJobCount() > 0 {
			return
		}
		_, isWritten := a.writeTransferFilesLocked(host.ListUnfetchedResults(now), host.ListFetchedResults(now))
		if !isWritten {
			return
		}
		host.RemoveResults()
		state.lock.release()
		state.mayHaveResults.Store(false)
	})
}

// loadResultsDuringTakeover precedes a gateway's first frame: gateways see the registration before LeaseGranted.
func (a *agent) loadResultsDuringTakeover() {
	if a.config.DataDirectory == "" || a.takeover.hasName.Load() {
		return
	}
	a.takeover.mutex.Lock()
	defer a.takeover.mutex.Unlock()
	a.tryLoadResultsLocked()
}

// pollPredecessorResults loads the files that a predecessor saves after its lease has expired, as after a pause.
func (a *agent) pollPredecessorResults(ctx context.Context) {
	for ctx.Err() == nil && a.config.DataDirectory != "" {
		a.loadPredecessorResults()
		wait.Sleep(ctx, maxTimerInterval)
	}
}

// loadPredecessorResults has no effect unless this process has the name.
func (a *agent) loadPredecessorResults() {
	a.takeover.mutex.Lock()
	defer a.takeover.mutex.Unlock()
	if a.takeover.hasName.Load() {
		a.loadPredecessorResultsLocked()
		a.copyResultsLocked()
	}
}

// loadPredecessorResultsLocked probes the locks before it lists the files, because a process saves before it unlocks.
func (a *agent) loadPredecessorResultsLocked() {
	mayLackResults := a.hasOtherProcessLocked()
	if !a.tryLoadResultsLocked() {
		mayLackResults = mayLackResults || !a.takeover.nextLoadAt.IsZero()
		for _, prefix := range []string{a.files.unfetched, a.files.fetched} {
			paths, err := listPaths(prefix)
			mayLackResults = mayLackResults || err != nil ||
				slices.ContainsFunc(paths, func(path string) bool { return !a.takeover.isKnownPath(path) })
		}
	}
	mayLackResults = mayLackResults || a.hasOtherProcessLocked() // A starting process may have just taken the files.
	a.Update(func(_ protocol.Time, host *core.Host) { host.MayLackResults = mayLackResults })
}

// tryLoadResultsLocked waits for fileRetryInterval after an error, which may be transient.
func (a *agent) tryLoadResultsLocked() (isLoaded bool) {
	isStopping, hasName := a.takeover.isLoadingDisabled, a.takeover.hasName.Load()
	isEnabled := !isStopping || a.takeover.loadsWithoutRemoval && hasName
	if !isEnabled || time.Now().Before(a.takeover.nextLoadAt) {
		return false
	}
	err := a.loadResultsLocked(!isStopping && (!hasName || !a.takeover.nextLoadAt.IsZero()))
	a.takeover.nextLoadAt = time.Time{}
	if err != nil {
		a.takeover.nextLoadAt = time.Now().Add(fileRetryInterval)
		a.config.Logger.Error("cannot load the results that the previous process saved", "error", err)
	}
	return err == nil
}
