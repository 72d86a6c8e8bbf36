package shard

import (
	"fmt"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// blockLag blocks may be published before the leader needs the results of an earlier one.
	blockLag = 3
	// A block takes about 20 µs, and waking a thread longer. So each goroutine first spins for about 100 µs.
	maxHelperYields, maxLeaderSpins = 300, 30_000
	// maxPlacedJobs bounds a block's results, also those of a faulty scheduler. The next block takes further jobs.
	maxPlacedJobs = 256
)

// submission is a new request for Scheduler.Submit, with its result.
type submission struct {
	attempt    *protocol.Attempt
	proposal   *protocol.Proposal
	contract   *catalog.Contract
	gateway    protocol.Incarnation
	class      protocol.Class
	conforming bool

	job    *dispatch.Job // nil if the scheduler refuses it
	result dispatch.SubmitResult
}

// placedJob is a result of Scheduler.Next.
type placedJob struct {
	job       *dispatch.Job
	placement dispatch.Placement
}

// block is the scheduler's work for consecutive items of a step, in the order of its fields.
type block struct {
	finished    []finishedJob
	placed      []placedJob
	submissions []submission
	_           cpu.CacheLinePad
}

// blockQueue passes blocks from the leader to its scheduler. They run in order and one at a time, on a helper goroutine
// or, if that has not started one that the leader needs, on the leader's. The results do not depend on which.
//
// Invariant: completedCount <= claimedCount <= publishedCount, and claimedCount <= completedCount + 1.
type blockQueue struct {
	blocks [blockLag + 1]block

	publishedCount atomic.Uint64
	// needsHelper is set while the leader will publish more blocks, and hasHelper while that goroutine exists.
	needsHelper, hasHelper       atomic.Bool
	_                            cpu.CacheLinePad
	claimedCount, completedCount atomic.Uint64
	// completed is signalled after each of the helper's blocks. It is nil until the first helper.
	completed chan struct{}
	// fault is the panic that ended the helper. No block completes after it.
	fault atomic.Pointer[string]
	_     cpu.CacheLinePad
}

func (q *blockQueue) getBlock(number uint64) *block { return &q.blocks[number%uint64(len(q.blocks))] }

// getOpenBlock returns the block that the leader fills.
func (q *blockQueue) getOpenBlock() *block { return q.getBlock(q.publishedCount.Load()) }

// publishBlock closes the open block, with the jobs that have finished since the last one.
func (s *isolatedScheduler) publishBlock() {
	open := s.queue.getOpenBlock()
	open.finished, s.finished = s.finished, open.finished[:0]
	s.queue.publishedCount.Add(1)
	s.ensureHelper()
}

func (s *isolatedScheduler) ensureHelper() {
	if q := &s.queue; q.needsHelper.Load() && !q.hasHelper.Load() {
		if q.completed == nil {
			q.completed = make(chan struct{}, 1)
		}
		q.hasHelper.Store(true)
		go s.runHelper()
	}
}

// runHelper runs blocks until the leader needs no helper, or has published none for a while.
func (s *isolatedScheduler) runHelper() {
	q, hasReturned := &s.queue, false
	signal := func() {
		select {
		case q.completed <- struct{}{}:
		default:
		}
	}
	defer func() {
		if !hasReturned { // recover returns nil after runtime.Goexit.
			q.fault.Store(new(fmt.Sprintf("%v\n%s", recover(), debug.Stack())))
			signal()
		}
		q.hasHelper.Store(false)
	}()
	for yieldCount := 0; q.needsHelper.Load() && yieldCount < maxHelperYields; yieldCount++ {
		if s.tryRunBlock() {
			signal()
			yieldCount = 0
		} else {
			yieldThread() // The kernel may have put both threads on one core.
		}
	}
	hasReturned = true
}

// tryRunBlock runs the next block, unless there is none or another goroutine runs one.
func (s *isolatedScheduler) tryRunBlock() bool {
	q := &s.queue
	number := q.completedCount.Load()
	if number == q.publishedCount.Load() || q.claimedCount.Load() != number ||
		!q.claimedCount.CompareAndSwap(number, number+1) {
		return false
	}
	s.runBlock(q.getBlock(number))
	q.completedCount.Store(number + 1)
	return true
}

func (s *isolatedScheduler) runBlock(next *block) {
	for index := range next.submissions {
		prefetch.Value(&next.submissions[index])
	}
	for index := range next.finished {
		prefetch.Value(next.finished[index].job)
	}
	for index := range next.submissions {
		prefetch.Value(next.submissions[index].attempt)
		prefetch.Value(next.submissions[index].proposal)
	}
	s.finishJobs(next.finished)
	for next.placed = next.placed[:0]; len(next.placed) < maxPlacedJobs; {
		job, placement := s.scheduler.Next(s.now)
		if job == nil {
			break
		}
		next.placed = append(next.placed, placedJob{job, placement})
	}
	for index := range next.submissions {
		job := s.prepareJob(&next.submissions[index])
		s.scheduler.PrefetchSubmit(&job.Features, &job.Proposal)
	}
	for index := range next.submissions {
		s.submitJob(&next.submissions[index])
	}
}

// waitForBlocks returns when count blocks are complete. It must be part of a call, so that the helper's panic or hang
// is the leader's own, and the watchdog never takes the leader from a goroutine that is still changing it.
func (s *isolatedScheduler) waitForBlocks(count uint64) {
	q := &s.queue
	for spinCount := 0; q.completedCount.Load() < count; spinCount++ {
		switch fault := q.fault.Load(); {
		case fault != nil:
			panic(*fault)
		case s.tryRunBlock():
		case spinCount > maxLeaderSpins && q.claimedCount.Load() > q.completedCount.Load():
			<-q.completed
		}
	}
}

// getCompletedBlock waits for the block with that number.
func (s *isolatedScheduler) getCompletedBlock(number uint64) *block {
	callNumber := s.state.enter()
	s.waitForBlocks(number + 1)
	s.state.exit(callNumber)
	return s.queue.getBlock(number)
}

// prepareJob sets next.job.
func (s *isolatedScheduler) prepareJob(next *submission) *dispatch.Job {
	attempt, job := next.attempt, s.allocateJob()
	job.Gateway = next.gateway
	job.Features = newFeatures(attempt.Tenant, attempt.Model, attempt.Size, attempt.Stream, next.contract)
	job.MaxInputTokens = attempt.MaxInputTokens
	job.IsBatch = attempt.IsBatch
	job.Prefixes = attempt.Prefixes
	job.Class = next.class
	job.Conforming = next.conforming
	job.Arrival = attempt.Arrival
	job.Proposal = *next.proposal
	next.job = job
	return job
}

// submitJob follows prepareJob.
func (s *isolatedScheduler) submitJob(next *submission) {
	if next.result = s.scheduler.Submit(s.now, next.job); !next.result.Admitted {
		s.freeJob(next.job)
		next.job = nil
	}
}
