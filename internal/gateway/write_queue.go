package gateway

import (
	"runtime"
	"time"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A write to a client costs several times as much as everything else that a token needs. So a stream's first token
// and its end are written in their round, but the tokens between them wait in a writeQueue, of which each round writes
// only a part. Later tokens join the waiting ones, so the queue has at most one entry for each class and connection.

const (
	// A round writes for as long as the rest of the loop took since the last writes, within these limits.
	minWriteTime = 2 * time.Millisecond
	maxWriteTime = 4 * time.Millisecond
	// writesPerBatch, for each processor, are made between two readings of the clock.
	writesPerBatch = 48
	// A write waits for one part in holdDivisor of the loop's stream gap, so that the streams of an HTTP/2
	// connection share it. On other connections that delay is constant, and so lengthens no gap.
	holdDivisor = 10
	// maxQueuedWriteBytes is the output of one client that may wait. A longer write costs more than its system call.
	maxQueuedWriteBytes = 8 << 10
)

// writeQueue holds the connections whose streams have buffered tokens: those of assured streams first, each class in
// the order of arrival.
type writeQueue struct {
	byClass [2][]queuedWrite
	// The event loop owns the fields below. batchEnd is the end of the last batch of writes.
	batch    flushList
	batchEnd time.Duration
}

type queuedWrite struct {
	conn     *httpserver.Conn
	queuedAt time.Duration
}

func (q *writeQueue) push(now time.Duration, conn *httpserver.Conn, class protocol.Class) {
	index := 0
	if class == protocol.BestEffort {
		index = 1
	}
	if !conn.IsWriteQueued[index] {
		conn.IsWriteQueued[index] = true
		q.byClass[index] = append(q.byClass[index], queuedWrite{conn, now})
	}
}

// popBatch replaces batch with the next maxCount connections at most, of those that were queued by maxQueuedAt.
func (q *writeQueue) popBatch(maxCount int, maxQueuedAt time.Duration) {
	clear(q.batch.clients)
	q.batch.clients = q.batch.clients[:0]
	for index, writes := range q.byClass {
		count := 0
		for ; count < len(writes) && len(q.batch.clients) < maxCount && writes[count].queuedAt <= maxQueuedAt; count++ {
			prefetch.Value(writes[count].conn)
			q.batch.clients = append(q.batch.clients, writes[count].conn)
		}
		for _, write := range writes[:count] {
			write.conn.IsWriteQueued[index] = false
			write.conn.PrefetchSocket()
		}
		clear(writes[:count])
		if count < len(writes) {
			q.byClass[index] = writes[count:]
		} else {
			q.byClass[index] = writes[:0]
		}
	}
}

func (q *writeQueue) isEmpty() bool { return len(q.byClass[0])+len(q.byClass[1]) == 0 }

// getDelay returns the age of the oldest entry, or 0.
func (q *writeQueue) getDelay(now time.Duration) (delay time.Duration) {
	for _, writes := range q.byClass {
		if len(writes) > 0 {
			delay = max(delay, now-writes[0].queuedAt)
		}
	}
	return delay
}

// writeQueuedTokens makes one round's writes. It returns next, or an earlier time at which more are due.
func (g *gateway) writeQueuedTokens(next time.Duration) time.Duration {
	queue, batchCount, hold := &g.writes, writesPerBatch*runtime.GOMAXPROCS(0), g.loop.GetStreamGap()/holdDivisor
	now := g.lock()
	deadline := now + min(max(now-queue.batchEnd, minWriteTime), maxWriteTime)
	for now < deadline && !queue.isEmpty() && queue.getDelay(now) >= hold {
		queue.popBatch(batchCount, now-hold)
		g.mutex.Unlock()
		eventloop.RunBatch(len(queue.batch.clients), queue.batch.flushConnection)
		now = g.lock()
	}
	defer g.mutex.Unlock()
	queue.batchEnd = now
	delay := queue.getDelay(now) - hold
	g.machine.SetOutputDelay(max(delay, 0))
	if queue.isEmpty() {
		return next
	} else if delay >= 0 {
		g.loop.SkipSleep()
	}
	return min(next, now-delay)
}
