package shard

import (
	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// The scheduler is two fifths of a step. In a large step it therefore works a few blocks behind the leader, on a second
// core, and each new request is completed when its block is (journal/scheduler-overlap.md). An assured request is
// logged before that, and a best-effort one after it, as in any step.
//
// Invariant: no item is handled while a pending request could change its result, or it could change that request's.
// Such an item first drains the blocks.

const (
	// DefaultOverlapItems is the least count of attempts and outcomes whose step outweighs the wake-up of a thread.
	DefaultOverlapItems = 256
	// blockItems submissions and finished jobs make a block.
	blockItems = 32
)

// overlap has the new requests that wait for the scheduler, by block.
type overlap struct {
	pending        [blockLag + 1][]newRequest
	collectedCount uint64
}

// beginOverlap defers the scheduler's work until endOverlap. Without hasHelper, the leader's goroutine does it.
func (d *decider) beginOverlap(hasHelper bool) {
	d.scheduler.isOverlapping = true
	d.scheduler.queue.needsHelper.Store(hasHelper)
	d.scheduler.ensureHelper()
}

func (d *decider) endOverlap() {
	d.drainBlocks()
	d.scheduler.isOverlapping = false
	d.scheduler.queue.needsHelper.Store(false)
}

// canDefer reports whether the request's class and limits stay as they are, whatever is logged before it.
func (r *newRequest) canDefer() bool {
	status := &r.FloorStatus
	return r.Class == protocol.Assured || !r.attempt.IsMetered &&
		(status.Entitlement == ledger.NoFloor || status.Entitlement == ledger.AboveFloor && !status.Contract.IsTokenFloor())
}

func (d *decider) deferRequest(request *newRequest) {
	queue := &d.scheduler.queue
	request.describeSubmission(appendZero(&queue.getOpenBlock().submissions))
	pending := &d.pending[queue.publishedCount.Load()%uint64(len(d.pending))]
	*pending = append(*pending, *request)
}

func (d *decider) countOpenBlockItems() int {
	return len(d.scheduler.finished) + len(d.scheduler.queue.getOpenBlock().submissions)
}

// advanceBlocks follows an item. It publishes a full block, and collects the one that is blockLag older.
func (d *decider) advanceBlocks() {
	if d.scheduler.isOverlapping && d.countOpenBlockItems() >= blockItems {
		d.scheduler.publishBlock()
		d.collectBlocks(blockLag)
	}
}

// drainBlocks completes every pending request.
func (d *decider) drainBlocks() {
	if d.scheduler.isOverlapping && len(d.scheduler.queue.getOpenBlock().submissions) > 0 {
		d.scheduler.publishBlock()
	}
	d.collectBlocks(0)
}

// collectBlocks logs and answers the results of all published blocks but the last keptCount.
func (d *decider) collectBlocks(keptCount uint64) {
	for ; d.collectedCount+keptCount < d.scheduler.queue.publishedCount.Load(); d.collectedCount++ {
		done := d.scheduler.getCompletedBlock(d.collectedCount)
		pending := &d.pending[d.collectedCount%uint64(len(d.pending))]
		for index := range done.submissions {
			prefetch.Value(&done.submissions[index])
		}
		for index := range done.placed {
			d.assigner.assignTicket(d.assigner.getQueuedTicket(done.placed[index].job), &done.placed[index].placement)
		}
		for index := range done.submissions {
			d.assigner.workers.prefetchState(done.submissions[index].result.Placement.Worker)
		}
		for index := range done.submissions {
			d.completeRequest(&(*pending)[index], &done.submissions[index])
		}
		done.submissions, *pending = done.submissions[:0], (*pending)[:0]
	}
}
