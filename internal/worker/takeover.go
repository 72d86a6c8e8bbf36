package worker

import (
	"slices"
	"sync"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// takeoverState tracks a process that started before its predecessor had saved its results and exited.
type takeoverState struct {
	mutex                           sync.Mutex
	wasNameInUse, isLoadingDisabled bool
}

// disableLoading must precede saveResults, because loadResults removes the files.
func (s *takeoverState) disableLoading() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isLoadingDisabled = true
}

// loadResultsAfterTakeover repeats loadResults when the guard grants a name that another process held.
func (a *agent) loadResultsAfterTakeover(leases []protocol.Lease) {
	hasState := func(state protocol.LeaseState) bool {
		return slices.ContainsFunc(leases, func(lease protocol.Lease) bool { return lease.State == state })
	}
	a.takeover.mutex.Lock()
	defer a.takeover.mutex.Unlock()
	if hasState(protocol.LeaseNameInUse) {
		a.takeover.wasNameInUse = true
	} else if a.takeover.wasNameInUse && !a.takeover.isLoadingDisabled && hasState(protocol.LeaseGranted) {
		a.takeover.wasNameInUse = false
		if err := a.loadResults(); err != nil {
			a.config.Logger.Error("cannot load the results that the previous process saved", "error", err)
		}
	}
}
