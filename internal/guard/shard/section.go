package shard

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

const (
	// defaultSectionItems keeps what one pass over a section has loaded in the cache for the next pass.
	defaultSectionItems = 256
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
// The next section's first pass precedes the third, which would otherwise wait for the scheduler. A request that opens
// a session always starts a section, and that section does not start early, so a session keeps its epoch through all four passes.
type section struct {
	// senders has the session of each request of the batch that has had its first pass, or nil if the request is not handled.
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
	l.section.senders = l.section.senders[:0]
	for start, end := 0, 0; start < len(batch.Requests); start = end {
		end = l.findSectionEnd(batch, start)
		l.handleSection(batch, start, end, isUsable)
	}
}

func (l *Leader) findSectionEnd(batch *Batch, start int) int {
	end, limit := start+1, cmp.Or(l.config.SectionItems, defaultSectionItems)
	for end < len(batch.Requests) && batch.Requests[end].Sequence != 0 && batch.countItems(start, end) < limit {
		end++
	}
	return end
}

// acceptRequests is the first pass over the requests before end that have not had it.
func (l *Leader) acceptRequests(batch *Batch, end int, isUsable bool) {
	for s := &l.section; len(s.senders) < end; {
		index := len(s.senders)
		l.prefetchRequests(batch.Requests[index:])
		from := l.acceptRequest(batch.Requests[index], isUsable)
		s.senders = append(s.senders, from)
		if from != nil {
			l.handleHolds(from, batch.Requests[index], batch, batch.offsets[index])
		}
	}
}

// handleSection handles batch.Requests[start:end].
func (l *Leader) handleSection(batch *Batch, start, end int, isUsable bool) {
	l.acceptRequests(batch, end, isUsable)
	if !isUsable {
		return
	}

	s := &l.section
	requests := batch.Requests[start:end]
	offsets := batch.offsets[start : end+1]
	senders := s.senders[start:end]
	s.postponed = s.postponed[:0]
	drainTask := l.scheduling.deferDrain(&s.placed)
	for index, from := range senders {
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
	if end < len(batch.Requests) && batch.Requests[end].Sequence != 0 {
		l.acceptRequests(batch, l.findSectionEnd(batch, end), isUsable)
	}
	l.decideCandidates()

	postponed := s.postponed
	for index, from := range senders {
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
