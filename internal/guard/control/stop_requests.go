package control

import (
	"slices"
	"sort"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A worker that drains itself keeps serving while it sends Heartbeats.RequestsStop. The leader grants the request by
// committing WorkerStopping, under the rule of an administrator's drain. Unlike that, it ends with the registration.

const (
	// stopReviewInterval is the time between two reviews of the requests.
	stopReviewInterval = 500 * time.Millisecond
	// maxStopsPerChange keeps the change within one log entry.
	maxStopsPerChange = 500
)

// grantStops withdraws as many of the requesting workers as checkWithdrawal permits.
func (l *Leader) grantStops(change *catalog.Change) {
	if change.Elapsed < l.nextStopReview || len(change.Workers) > 0 || !l.workers.hasListened {
		return
	}
	l.nextStopReview = change.Elapsed + stopReviewInterval
	isRequesting := func(worker catalog.Worker) bool {
		return worker.CountsAsCapacity() && l.workers.renewals[worker.ID].problems.AwaitsStop
	}
	if !slices.ContainsFunc(l.catalog.Workers, isRequesting) {
		return
	}
	next := l.catalog.Apply(change)
	var requests []catalog.Worker
	for _, worker := range next.Workers {
		if isRequesting(worker) {
			worker.Health = protocol.WorkerStopping
			requests = append(requests, worker)
		}
	}
	// A request that must wait delays only those of its model and zone.
	for len(requests) > 0 && len(change.Workers) < maxStopsPerChange {
		var similar []catalog.Worker
		first := requests[0]
		requests = slices.DeleteFunc(requests, func(worker catalog.Worker) bool {
			isSimilar := worker.ModelID == first.ModelID && worker.Zone == first.Zone
			if isSimilar && len(change.Workers)+len(similar) < maxStopsPerChange {
				similar = append(similar, worker)
			}
			return isSimilar
		})
		isRefused := func(lastIndex int) bool {
			return checkWithdrawal(next, applyWorkers(next, similar[:lastIndex+1])) != nil
		}
		if !isRefused(0) {
			granted := similar[:sort.Search(len(similar), isRefused)]
			next, change.Workers = applyWorkers(next, granted), append(change.Workers, granted...)
		}
	}
}
