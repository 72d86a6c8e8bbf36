package checker

import (
	"cmp"
	"context"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// keylessBucketCount spreads the events of keyless requests over 64 partitions until they are joined.
const keylessBucketCount = 64 << maxPartitionBits

// keylessIndex finds the request of an audit event whose request ID a gateway generated.
type keylessIndex struct {
	mutex sync.Mutex // protects the fields below while addPartition runs
	// requests maps each decision that a client or a worker saw to its request number.
	requests map[uint64]uint64
	// undecided and answeredAlone hold, by tenant, the submissions of which nobody saw a decision: those that
	// satisfy isUndecided, and those that a gateway refused alone.
	undecided, answeredAlone map[uint16][]submission
}

type submission struct {
	sendTime int64
	request  uint64
}

// joinKeylessEvents gives the events of keyless requests their request numbers, and adds them to the partitions.
//
// A decision in a response's header or in an execution record names its request exactly. The remaining requests
// never ran and their clients got no header, so they are paired with such clients by tenant and time.
func (s *packSet) joinKeylessEvents(ctx context.Context, total *aggregate) error {
	if len(s.keylessPartitions) == 0 {
		return nil
	}
	index := &keylessIndex{
		requests:      make(map[uint64]uint64),
		undecided:     make(map[uint16][]submission),
		answeredAlone: make(map[uint16][]submission),
	}
	if err := visitPartitions(ctx, s.partitions, index.addPartition); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.temporaryDirectory, "joined-")
	if err != nil {
		return err
	}
	s.files = append(s.files, file)
	blocks := &blockFile{file: file, partitionBits: s.partitionBits}
	writer := newRecordWriter(&eventKind, blocks)
	batch := writer.newBatch()
	var loader recordLoader[history.AuditEvent]
	unjoined := make(map[uint64][]history.AuditEvent) // by GeneratedID
	for _, partition := range s.keylessPartitions {
		events, err := loader.loadRecords(&keylessEventKind, partition)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		requests := make(map[uint64]uint64) // by GeneratedID
		for _, event := range events {
			if request, isKnown := index.requests[event.Decision]; isKnown {
				storeMinimum(requests, event.GeneratedID, request)
			}
		}
		for _, event := range events {
			if request, isKnown := requests[event.GeneratedID]; isKnown {
				addJoinedEvents(batch, request, event)
			} else {
				unjoined[event.GeneratedID] = append(unjoined[event.GeneratedID], event)
			}
		}
	}
	index.joinByTime(slices.Collect(maps.Values(unjoined)), batch, total)
	batch.flush()
	for _, location := range writer.finish() {
		s.addBlock(storedBlock{location, file})
	}
	return blocks.err
}

// storeMinimum resolves a conflict in the same way in any order. The other request then lacks its decision.
func storeMinimum(requests map[uint64]uint64, id, request uint64) {
	if previous, isKnown := requests[id]; !isKnown || request < previous {
		requests[id] = request
	}
}

func addJoinedEvents(batch *recordBatch[history.AuditEvent], request uint64, events ...history.AuditEvent) {
	for _, event := range events {
		event.Request, event.GeneratedID, event.Arrival = request, 0, 0
		batch.add(event)
	}
}

func (x *keylessIndex) addPartition(partition records) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for r := new(request); partition.takeRequest(r); {
		if !r.isKeyless() {
			continue
		}
		for _, execution := range r.executions {
			storeMinimum(x.requests, execution.Ticket, r.key.Request)
		}
		submit, tenant := &r.attempts[0], r.key.Tenant
		switch unseen := (submission{submit.GetSendTime(), r.key.Request}); {
		case submit.Decision != 0:
			storeMinimum(x.requests, submit.Decision, r.key.Request)
		case len(r.executions) > 0:
		case isUndecided(submit):
			x.undecided[tenant] = append(x.undecided[tenant], unseen)
		case submit.Failure == history.FailureNone:
			x.answeredAlone[tenant] = append(x.answeredAlone[tenant], unseen)
		}
	}
}

// joinByTime pairs the events of each request with the submission that was sent nearest to its arrival. In order of
// arrival, each request may take any submission that an earlier one could, so no choice leaves a later one without.
func (x *keylessIndex) joinByTime(
	requests [][]history.AuditEvent,
	batch *recordBatch[history.AuditEvent],
	t *aggregate,
) {
	tolerance := t.run.Limits.ClockTolerance.Microseconds()
	for _, events := range requests {
		slices.SortFunc(events, compareArrivals)
	}
	slices.SortFunc(requests, func(a, b []history.AuditEvent) int { return compareArrivals(a[0], b[0]) })
	sources := []map[uint16][]submission{x.undecided, x.answeredAlone}
	for _, byTenant := range sources {
		for _, submissions := range byTenant {
			slices.SortFunc(submissions, func(a, b submission) int {
				return cmp.Or(cmp.Compare(a.sendTime, b.sendTime), cmp.Compare(a.request, b.request))
			})
		}
	}
	for _, events := range requests {
		first := events[0]
		isDecision := func(e history.AuditEvent) bool { return e.Type == history.AuditAdmit || e.Type == history.AuditRefuse }
		if first.Arrival < t.run.Start-tolerance || !slices.ContainsFunc(events, isDecision) {
			continue // It is an earlier run's.
		}
		if !slices.ContainsFunc(sources, func(byTenant map[uint16][]submission) bool {
			submissions := byTenant[first.Tenant]
			position := findNearestSubmission(submissions, first.Arrival, tolerance)
			if position >= 0 {
				addJoinedEvents(batch, submissions[position].request, events...)
				byTenant[first.Tenant] = slices.Delete(submissions, position, position+1)
			}
			return position >= 0
		}) {
			t.reportViolation(ruleAuditMismatch, first.Arrival, 1,
				"tenant %s: the audit log has a keyless request that no client sent", t.run.Tenants[first.Tenant].Name)
		}
	}
}

func compareArrivals(a, b history.AuditEvent) int {
	return cmp.Or(cmp.Compare(a.Arrival, b.Arrival), cmp.Compare(a.GeneratedID, b.GeneratedID))
}

// findNearestSubmission returns the index of the send time nearest to arrival and at most tolerance after it, or -1.
func findNearestSubmission(submissions []submission, arrival, tolerance int64) int {
	next, _ := slices.BinarySearchFunc(submissions, arrival, func(s submission, at int64) int {
		return cmp.Compare(s.sendTime, at)
	})
	if next > 0 {
		tolerance = min(tolerance, arrival-submissions[next-1].sendTime)
	}
	if next < len(submissions) && submissions[next].sendTime-arrival <= tolerance {
		return next
	}
	return next - 1
}
