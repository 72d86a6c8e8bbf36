package worker

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// takeoverState tracks a process that started before its predecessor had saved its results and exited.
type takeoverState struct {
	// wasNameInUse is set from a LeaseNameInUse until the load at the next LeaseGranted has ended.
	wasNameInUse    atomic.Bool
	wasLeaseGranted atomic.Bool

	mutex             sync.Mutex // is held during a load, and protects isLoadingDisabled
	isLoadingDisabled bool
}

// disableLoading must precede saveResults, because loadPredecessorResults removes the files.
func (s *takeoverState) disableLoading() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isLoadingDisabled = true
}

// loadResultsAfterTakeover loads the files when the guard grants a name that another process held.
func (a *agent) loadResultsAfterTakeover(leases []protocol.Lease) {
	hasState := func(state protocol.LeaseState) bool {
		return slices.ContainsFunc(leases, func(lease protocol.Lease) bool { return lease.State == state })
	}
	if hasState(protocol.LeaseNameInUse) {
		a.takeover.wasNameInUse.Store(true)
	} else if hasState(protocol.LeaseGranted) {
		a.loadResultsDuringTakeover()
		a.takeover.wasNameInUse.Store(false)
		a.takeover.wasLeaseGranted.Store(true)
	}
}

// loadResultsDuringTakeover must precede a gateway's first frame: gateways see the registration before LeaseGranted.
func (a *agent) loadResultsDuringTakeover() {
	if a.takeover.wasNameInUse.Load() {
		a.loadPredecessorResults()
	}
}

// pollPredecessorResults loads the files that a predecessor saves after its lease has expired, as after a pause.
func (a *agent) pollPredecessorResults(ctx context.Context) {
	for ctx.Err() == nil && a.config.DataDirectory != "" {
		if a.takeover.wasLeaseGranted.Load() && !a.takeover.wasNameInUse.Load() {
			a.loadPredecessorResults()
		}
		wait.Sleep(ctx, maxTimerInterval)
	}
}

// loadPredecessorResults leaves the files to the next start after an error, so that none is loaded repeatedly.
func (a *agent) loadPredecessorResults() {
	a.takeover.mutex.Lock()
	defer a.takeover.mutex.Unlock()
	if a.takeover.isLoadingDisabled || a.config.DataDirectory == "" {
		return
	}
	var legacyErr error
	if a.takeover.wasNameInUse.Load() {
		if _, err := os.Stat(a.files.legacy); err == nil { // The predecessor is of release 0.3.0.
			legacyErr = a.loadResults()
		}
	}
	err := errors.Join(
		legacyErr,
		a.consumeResultFile(a.files.unfetched, restoreUnfetchedResults),
		a.consumeResultFile(a.files.fetched, (*core.Host).RestoreFetchedResults),
	)
	if err != nil {
		a.takeover.isLoadingDisabled = true
		a.config.Logger.Error("cannot load the results that the previous process saved", "error", err)
	}
}

func restoreUnfetchedResults(host *core.Host, _ protocol.Time, results []core.UnfetchedResult) {
	for index := range results {
		host.RestoreResult(&results[index])
	}
}

// consumeResultFile removes path only if it has read it, because the predecessor may create it at any time.
func (a *agent) consumeResultFile(path string, restore func(*core.Host, protocol.Time, []core.UnfetchedResult)) error {
	if info, _ := os.Stat(path); info == nil {
		return nil
	}
	results, err := a.readResultFile(path)
	if err != nil {
		return err
	}
	a.Update(func(now protocol.Time, host *core.Host) { restore(host, now, results) })
	return removeResultFile(path)
}
