package dispatch

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Workers pass between shards, and conforming jobs overflow to other shards' workers. So each shard reports
// where its verdict on a worker differs from catalog.Suspects, and adopts every change of that list.

// suspectedLogRatio is the health.logRatio, above pool.reference, of a worker that only another shard has found slow.
const suspectedLogRatio = 1.4 // 4 times

// statesByVerdict are the states that shards share. Unreachable workers cost a job only one commit.
var statesByVerdict = [...]workerState{protocol.VerdictNormal: stateNormal, protocol.VerdictSlow: stateSlow,
	protocol.VerdictHung: stateHung, protocol.VerdictFailing: stateFailing}

// updateSuspects follows catalog.Suspects.
func (s *Scheduler) updateSuspects(now protocol.Time) {
	states := map[protocol.WorkerID]workerState{}
	for _, suspects := range s.catalog.Suspects {
		p := s.getPool(suspects.Model)
		p.suspectCount, p.isProbed = len(suspects.Workers), suspects.IsProbed
		for _, entry := range suspects.Workers {
			states[entry.Worker] = statesByVerdict[entry.Verdict]
		}
	}
	for _, w := range s.workers {
		state := states[w.id]
		if state == w.sharedState {
			continue
		}
		switch w.sharedState = state; {
		case state == stateSlow && w.state != stateSlow:
			w.logRatio = max(w.logRatio, w.pool.reference+suspectedLogRatio)
		case state == stateNormal && w.state != stateNormal:
			w.logRatio, w.failureCount = min(w.logRatio, w.pool.reference), 0
			w.dueJob, w.lastDueAt = nil, max(w.lastDueAt, now.Add(minProbeInterval))
		}
		w.quarantine(now, state)
	}
}

// listVerdicts returns the workers whose state differs from catalog.Suspects.
func (p *pool) listVerdicts() (verdicts []protocol.WorkerVerdict) {
	for _, w := range p.workers {
		if w.state == w.sharedState {
			continue
		}
		for verdict, state := range statesByVerdict {
			if w.state == state {
				verdicts = append(verdicts, protocol.WorkerVerdict{Worker: w.id, Verdict: protocol.Verdict(verdict)})
			}
		}
	}
	return verdicts
}
