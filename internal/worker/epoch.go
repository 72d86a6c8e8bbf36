package worker

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// Handover is the error with which Run ends for a new epoch. It holds all the state that the next Run of the
// process keeps, and wraps a *transport.NewEpochError.
type Handover struct {
	newEpoch      transport.NewEpochError
	isDrained     bool
	storeLocation string
	// Each list is empty once the next Run has taken it.
	results, fetchedResults []core.StoredResult
}

func (h *Handover) Error() string { return h.newEpoch.Error() }
func (h *Handover) Unwrap() error { return &h.newEpoch }

// leaveEpoch keeps the results for the next Run. Their bills may have survived, and no new ticket has their IDs.
func (a *agent) leaveEpoch() *Handover {
	handover := &Handover{}
	handover.newEpoch.DiscoveredGuards = a.config.DiscoveredGuards
	if listed := a.discoveredGuards.Load(); listed != nil {
		handover.newEpoch.DiscoveredGuards = *listed
	}
	a.Update(func(now protocol.Time, host *core.Host) {
		handover.isDrained, handover.storeLocation = a.isDrainedLocked(), host.GetResultStore()
		handover.results, handover.fetchedResults = host.ListUnfetchedResults(), host.ListFetchedResults(now)
		handover.newEpoch.IsRestartRequired = handover.isDrained || a.mustServeResultsLocked()
	})
	return handover
}

// applyHandover takes the state of the previous Run, if there was one. The hosted workers must exist.
func (a *agent) applyHandover() {
	handover := a.config.Handover
	if handover == nil {
		return
	}
	a.Update(func(now protocol.Time, host *core.Host) {
		for _, worker := range host.GetWorkers() {
			worker.Lease.IsDrained = handover.isDrained // A signal can precede the first lease.
		}
		a.wasDrained = handover.isDrained && a.config.ResumesShutdown
		host.SetResultStore(now, handover.storeLocation)
		for _, result := range handover.results {
			host.RestoreResult(now, result)
		}
		for _, result := range handover.fetchedResults {
			host.RestoreFetchedResult(now, result)
		}
	})
	handover.results, handover.fetchedResults = nil, nil
}
