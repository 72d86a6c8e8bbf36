package control

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// storeReviewInterval is the time between two calls of reviewStoreProblems that have an effect.
	storeReviewInterval = 500 * time.Millisecond
	// storeProbeTime lets idle workers probe a shared store on which one has failed, and report their timeouts.
	storeProbeTime = 15 * time.Second
)

// storeReview is the leader's state about the result store.
type storeReview struct {
	// preparedURL is the latest protocol.Heartbeats.PreparedStore, until the next step.
	preparedURL string
	startsAt    time.Duration // in Elapsed
	// requestsProbe is protocol.Leases.RequestsStoreProbe.
	requestsProbe bool
}

func (l *Leader) recordPreparedStore(url string) {
	if url != "" && url == l.catalog.GetPendingResultStore() {
		l.store.preparedURL, l.urgent = url, true
	}
}

// countStoreVoters returns protocol.Leases.WorkerCount.
func (l *Leader) countStoreVoters() (workerCount uint32) {
	if l.catalog.GetPendingResultStore() == "" {
		return 0
	}
	for worker := range l.catalog.Workers.All() {
		if worker.Liveness == catalog.Live {
			workerCount++
		}
	}
	return workerCount
}

func (l *Leader) updateResultStore(change *catalog.Change) {
	if len(change.ResultStores) == 0 {
		l.catalog.ActivateResultStore(l.store.preparedURL, change)
	}
	l.store.preparedURL = ""
	l.reviewStoreProblems(change)
}

// reviewStoreProblems withdraws a model's workers that cannot write results, because their asynchronous tickets would
// all time out. It does so only while they are at most half of its workers, and the floors do not need them: they still
// serve waiting clients, and in an outage of a shared store no other worker is better.
func (l *Leader) reviewStoreProblems(change *catalog.Change) {
	if change.Elapsed < l.store.startsAt || !l.workers.hasListened {
		return
	}
	l.store.startsAt = change.Elapsed + storeReviewInterval
	failing, writerCounts := map[protocol.ModelID][]catalog.Worker{}, map[protocol.ModelID]int{}
	// The problem with a pending store is none with the active one.
	hasPendingStore := l.catalog.GetPendingResultStore() != ""
	isShared := l.catalog.GetActiveResultStore() != catalog.LocalResultStore
	l.store.requestsProbe = false
	for worker := range l.catalog.Workers.All() {
		latest := l.workers.renewals[worker.ID]
		if latest.isWithdrawn {
			latest.isWithdrawn = false
			l.workers.renewals[worker.ID] = latest
		}
		reported := *worker
		switch reported.Health = latest.getHealth(worker); {
		case !reported.CountsAsCapacity():
		case latest.problems.Store == "" || hasPendingStore:
			writerCounts[worker.ModelID]++
		case isShared && (l.catalog.ClusterVersion == 0 || change.Elapsed-latest.storeFailsSince < storeProbeTime):
			l.store.requestsProbe = true
		default:
			failing[worker.ModelID] = append(failing[worker.ModelID], reported)
		}
	}
	for model, workers := range failing {
		if len(workers) > writerCounts[model] {
			continue
		}
		before := applyWorkers(l.catalog, workers)
		for index := range workers {
			workers[index].Health = protocol.WorkerUnhealthy
		}
		if checkWithdrawal(before, applyWorkers(l.catalog, workers)) != nil {
			continue
		}
		for _, worker := range workers {
			latest := l.workers.renewals[worker.ID]
			latest.isWithdrawn = true
			l.workers.renewals[worker.ID] = latest
		}
	}
}
