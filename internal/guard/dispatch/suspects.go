package dispatch

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Workers pass between shards, and conforming jobs overflow to other shards' workers. So each shard reports
// where its set of slow workers differs from catalog.Suspects, and adopts every change of that list.

// updateSuspects follows catalog.Suspects.
func (v *inventory) updateSuspects(now protocol.Time) {
	isSuspect := map[protocol.WorkerID]bool{}
	for _, suspects := range v.catalog.Suspects {
		p := v.getPool(suspects.Model)
		p.hasTrials = suspects.HasTrials
		for _, entry := range suspects.Workers {
			isSuspect[entry.Worker] = true
		}
	}
	for _, w := range v.workers {
		if isSuspect[w.id] != w.isSuspect {
			w.adoptSuspicion(now, isSuspect[w.id])
		}
	}
}

// adoptSuspicion replaces this shard's measurements of w if they disagree with another shard's.
func (w *worker) adoptSuspicion(now protocol.Time, isSuspect bool) {
	w.isSuspect = isSuspect
	switch {
	case isSuspect && w.state != stateSlow:
		w.logRatio = max(w.logRatio, w.pool.reference+slowLogRatio)
		w.isStalled = true
	case !isSuspect && w.state == stateSlow:
		w.logRatio = min(w.logRatio, w.pool.reference)
		w.isStalled = false
		w.jobTimers = jobTimers{healthyAt: w.healthyAt}
	}
	if w.state <= stateSlow {
		w.setState(now, w.getStateBySpeed())
	}
}

// listHealthChanges returns the workers whose state differs from catalog.Suspects.
func (p *pool) listHealthChanges() (changes []protocol.WorkerHealthState) {
	for _, w := range p.workers {
		switch {
		case w.state == stateSlow && !w.isSuspect:
			changes = append(changes, protocol.WorkerHealthState{Worker: w.id, State: protocol.HealthSlow})
		case w.state == stateNormal && w.isSuspect:
			changes = append(changes, protocol.WorkerHealthState{Worker: w.id, State: protocol.HealthNormal})
		}
	}
	return changes
}
