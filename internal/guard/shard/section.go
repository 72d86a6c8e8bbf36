package shard

import (
	"slices"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/record"
	"github.com/floorguard/floorguard/internal/requestid"
)

const (
	// maxSectionItems keeps what one pass over a section has loaded in the cache for the next pass.
	maxSectionItems = 768
	// minSharedItems is the least count of attempts and reports in a step that repays waking a second core.
	minSharedItems = 384
)

// section is the state of consecutive requests of a batch that the leader handles together, in four passes:
//
//  1. watches, reports and releases, while the scheduler finishes the jobs of the closed tickets;
//  2. the admission of new requests, while the scheduler places queued and then new jobs;
//  3. the records and updates of those placements and requests;
//  4. all other attempts, queries and counts.
//
// Only its first request may open a session, so each session has one epoch throughout.
type section struct {
	// senders has the session of each request, or nil if the request is not handled.
	senders []*session
	placed  []placedJob
	// candidates are the new requests. The first submittedCount are in the tasks of submitTasks, which fill verdicts.
	candidates     []candidate
	verdicts       []dispatch.Verdict
	submittedCount int
	submitTasks    []uint64
	// postponed has the positions in Batch.attempts of the attempts that are left to the last pass.
	postponed []int
}

// HandleBatch handles the requests of a prepared batch.
func (l *Leader) HandleBatch(batch *Batch) {
	// Advance also runs without lookups, since it releases the evicted generations.
	isUsable := l.hasLease && (l.admitter.Advance(batch.ArchiveGeneration) || len(batch.Keys) == 0)
	if len(batch.attempts)+len(batch.reports) >= minSharedItems {
		l.scheduling.tasks.StartSharing()
		defer l.scheduling.tasks.StopSharing()
	}
	// Tasks use these arrays, so no append may move them.
	l.section.candidates = slices.Grow(l.section.candidates, len(batch.attempts))
	l.section.verdicts = slices.Grow(l.section.verdicts, len(batch.attempts))
	for start, end := 0, 0; start < len(batch.Requests); start = end {
		for end++; end < len(batch.Requests) && batch.Requests[end].Sequence != 0 && batch.countItems(start, end) < maxSectionItems; {
			end++
		}
		l.handleSection(batch, start, end, isUsable)
	}
}

// handleSection handles batch.Requests[start:end].
func (l *Leader) handleSection(batch *Batch, start, end int, isUsable bool) {
	s, requests, offsets := &l.section, batch.Requests[start:end], batch.offsets[start:end+1]
	s.senders, s.postponed = s.senders[:0], s.postponed[:0]
	for index, request := range requests {
		l.prefetchRequests(batch.Requests[start+index:])
		from := l.acceptRequest(request, isUsable)
		if s.senders = append(s.senders, from); from != nil {
			l.handleHolds(from, request, batch, offsets[index])
		}
	}
	if !isUsable {
		return
	}

	drainTask := l.scheduling.deferDrain(&s.placed)
	for index, from := range s.senders {
		if from == nil {
			continue
		}
		gateway := l.ledger.FindGateway(from.reply.Gateway)
		for position := offsets[index].attempt; position < offsets[index+1].attempt; position++ {
			l.prefetchAttempts(batch.attempts[position:])
			if batch.attempts[position].isRepeated || !l.tryAddCandidate(from, gateway, batch, position) {
				s.postponed = append(s.postponed, position)
			}
		}
	}
	l.submitCandidates()
	if end == len(batch.Requests) {
		l.scheduling.deferTick()
	}

	l.assignPlacedJobs(drainTask)
	l.decideCandidates()

	postponed := s.postponed
	for index, from := range s.senders {
		if from == nil {
			continue
		}
		for ; len(postponed) > 0 && postponed[0] < offsets[index+1].attempt; postponed = postponed[1:] {
			l.handlePostponedAttempt(from, batch, postponed[0])
		}
		l.finishRequest(from, requests[index], batch.Archived[offsets[index].lookup+len(requests[index].Watches):])
	}
}

// handleHolds handles the part of a request that concerns existing tickets.
func (l *Leader) handleHolds(from *session, request *Request, batch *Batch, offset itemOffset) {
	from.decidedBelow = request.DecidedBelow
	for index := range request.Watches {
		l.prefetchWatches(request.Watches[index:])
		l.handleWatch(from, &request.Watches[index], &batch.Archived[offset.lookup+index])
	}
	for index := range request.Reports {
		l.prefetchReports(batch.reports[offset.report+index:])
		l.handleReport(from, &request.Reports[index])
	}
	for _, release := range request.Releases {
		l.handleRelease(from, release)
	}
}

// finishRequest handles a request's queries, whose lookups start archived, and its counts.
func (l *Leader) finishRequest(from *session, request *Request, archived []requestid.Entry) {
	for index, query := range request.Queries {
		l.handleQuery(from, query, l.admitter.FindPrior(query.Key, &archived[index]))
	}
	for _, counts := range request.Counts {
		l.output.selectGateway(from)
		_ = l.tryLog(&record.Counts{Counts: counts}) // The ledger refuses counts that it already has.
	}
	from.synchronized = request.Synchronized
}
