package worker

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// Handover is the error with which Run ends for a new epoch. It holds all the state that the next Run of the
// process keeps, and wraps a *transport.NewEpochError.
type Handover struct {
	newEpoch  transport.NewEpochError
	isDrained bool
	// Each list is empty if it is in Config.DataDirectory, and once the next Run has taken it.
	results        []core.UnfetchedResult
	fetchedResults []core.FetchedResult
}

func (h *Handover) Error() string { return h.newEpoch.Error() }
func (h *Handover) Unwrap() error { return &h.newEpoch }

// leaveEpoch keeps the results for the next Run. Their bills may have survived, and no new ticket has their IDs.
func (a *agent) leaveEpoch() *Handover {
	handover := &Handover{isDrained: a.wasDrained || a.isDrained()}
	handover.newEpoch.DiscoveredGuards = a.config.DiscoveredGuards
	if listed := a.discoveredGuards.Load(); listed != nil {
		handover.newEpoch.DiscoveredGuards = *listed
	}
	a.takeover.disableLoading()
	a.keepUnfetchedResults(handover)
	handover.fetchedResults = a.saveFetchedResults()
	return handover
}

func (a *agent) keepUnfetchedResults(handover *Handover) {
	if a.config.DataDirectory != "" {
		err := a.saveResults()
		if err == nil {
			if err := a.takeover.removeLoadedFiles(); err != nil {
				a.config.Logger.Error("cannot remove the saved results", "error", err)
			}
			handover.newEpoch.IsRestartRequired = handover.isDrained
			return
		}
		a.config.Logger.Error("cannot save the unfetched results", "error", err)
	}
	a.Update(func(now protocol.Time, host *core.Host) {
		handover.results = host.ListUnfetchedResults(now)
		handover.newEpoch.IsRestartRequired = host.HasUnfetchedResult()
	})
}

// applyHandover takes the state of the previous Run, if there was one. The hosted workers must exist.
func (a *agent) applyHandover() {
	handover := a.config.Handover
	if handover == nil {
		return
	}
	for _, worker := range a.host.GetWorkers() {
		worker.Lease.IsDrained = handover.isDrained // A signal can precede the first lease.
	}
	for index := range handover.results {
		a.host.RestoreResult(&handover.results[index])
	}
	a.Update(func(now protocol.Time, host *core.Host) { host.RestoreFetchedResults(now, handover.fetchedResults) })
	handover.results, handover.fetchedResults = nil, nil
}
