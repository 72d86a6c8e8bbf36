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
	// stopReviewInterval is the time between two rounds over the requests.
	stopReviewInterval = 500 * time.Millisecond
	// maxStopsPerChange keeps the change within one log entry.
	maxStopsPerChange = 500
)

// stopGroup is the workers whose requests are reviewed together. A request that must wait delays no other group.
type stopGroup struct {
	model protocol.ModelID
	zone  string
}

// stopReview is the state of a round over the groups.
type stopReview struct {
	startsAt time.Duration // in Elapsed
	finished []stopGroup
}

// grantStops withdraws as many of one group's workers as checkWithdrawal permits. That takes milliseconds in a large
// fleet, so a step reviews only one group.
func (l *Leader) grantStops(change *catalog.Change) {
	if change.Elapsed < l.stops.startsAt || len(change.Workers) > 0 || !l.workers.hasListened {
		return
	}
	var group stopGroup
	var requests []catalog.Worker
	for worker := range l.catalog.Workers.All() {
		if len(requests) == maxStopsPerChange {
			break
		}
		own := stopGroup{worker.ModelID, worker.Zone}
		if worker.CountsAsCapacity() && l.workers.renewals[worker.ID].problems.AwaitsStop &&
			(len(requests) == 0 || own == group) && !slices.Contains(l.stops.finished, own) {
			group, requests = own, append(requests, *worker)
			requests[len(requests)-1].Health = protocol.WorkerStopping
		}
	}
	if len(requests) == 0 {
		l.stops = stopReview{startsAt: change.Elapsed + stopReviewInterval}
		return
	}
	next := l.catalog.Apply(change)
	isRefused := func(lastIndex int) bool {
		return checkWithdrawal(next, applyWorkers(next, requests[:lastIndex+1])) != nil
	}
	grantedCount := len(requests)
	if isRefused(0) {
		grantedCount = 0
	} else if isRefused(grantedCount - 1) {
		grantedCount = sort.Search(grantedCount-1, isRefused)
	}
	if change.Workers = requests[:grantedCount]; grantedCount < maxStopsPerChange {
		l.stops.finished = append(l.stops.finished, group)
	}
}
