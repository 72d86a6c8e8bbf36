package gateway

import (
	"time"

	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/net/eventloop"
)

// flushList holds the connections with output that the state machine produced.
// Output is buffered under the mutex, in order, and written after it is released.
type flushList struct {
	peers   []*peer
	clients []*httpserver.Conn
	// round counts the lists before this one. A listed client has a greater FlushRound.
	round uint64
	// uploadBytes is the size of the round's protocol.BodyBlocks.
	uploadBytes int
	// timedWrites are on connections of clients. Their FlushedAt counts from start.
	timedWrites []timedWrite
	start       time.Time
}

// lock takes the mutex and returns the time for the state machine.
func (g *gateway) lock() time.Duration {
	g.mutex.Lock()
	return g.readMonotonic()
}

// unlock releases the mutex after an input. The event loop writes the output at the end of its round.
func (g *gateway) unlock() {
	g.mutex.Unlock()
	g.loop.RequestRound()
}

// finishRound advances the state machine, writes once to each connection that has
// output, and returns the time until the machine's next timer. No write blocks.
func (g *gateway) finishRound() time.Duration {
	now := g.lock()
	g.machine.Workers.SetStreamGap(g.loop.GetStreamGap())
	g.machine.SetFlushInterval(g.loop.ScaleInterval(g.config.FlushInterval))
	g.machine.SetHandshakeDelay(g.server.GetHandshakeDelay())
	g.repeatConfirmations(now)
	next := g.machine.Advance(now)
	g.sendKeepalives(now)
	g.dirty, g.flushing = g.flushing, g.dirty
	list := &g.flushing
	list.start = g.start
	g.dirty.round, g.dirty.uploadBytes = list.round+1, 0
	for _, peer := range list.peers {
		peer.isDirty = false
	}
	hasUnwrittenResponses, hasQueuedTokens := g.unwritten.hasTrackedWrites(), !g.writes.isEmpty()
	g.mutex.Unlock()

	eventloop.RunBatch(len(list.peers)+len(list.clients), list.flushConnection)
	if hasUnwrittenResponses || len(list.timedWrites) > 0 {
		g.acknowledgeWrites(g.lock())
		g.recordWrites(list)
		next = g.machine.GetNextAdvance()
		g.mutex.Unlock()
	}
	for _, peer := range list.peers {
		g.sampleSegments(peer, now)
	}
	clear(list.peers)
	clear(list.clients)
	list.peers, list.clients = list.peers[:0], list.clients[:0]
	if hasQueuedTokens {
		next = g.writeQueuedTokens(next)
	}
	return next - g.readMonotonic()
}

func (l *flushList) flushConnection(index int) {
	if index < len(l.peers) {
		l.peers[index].conn.Flush()
		return
	}
	client := l.clients[index-len(l.peers)]
	if len(l.timedWrites) > 0 {
		client.FlushedAt = time.Since(l.start)
	}
	client.Flush()
}

func (g *gateway) markClientDirty(client httpserver.Exchange) {
	if conn := client.GetConn(); conn.FlushRound <= g.dirty.round {
		conn.FlushRound = g.dirty.round + 1
		g.dirty.clients = append(g.dirty.clients, conn)
	}
}
