package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/httpserver"
)

// flushesPerGoroutine is the count of client writes that one goroutine makes for one batch.
const flushesPerGoroutine = 64

// flushList holds the connections with output that the state machine produced.
// Output is buffered under the mutex, in order, and written after it is released.
type flushList struct {
	peers   []*peer
	clients []*httpserver.Conn
}

var flushListPool = sync.Pool{New: func() any { return new(flushList) }}

// lock takes the mutex and returns the time for the state machine.
func (g *gateway) lock() time.Duration {
	g.mutex.Lock()
	return g.readMonotonic()
}

// unlockAndFlush advances the state machine, releases the mutex and writes the
// output on the caller's goroutine. No write blocks.
func (g *gateway) unlockAndFlush() {
	g.coalescer.RecordEvent()
	now := g.readMonotonic()
	if next := g.machine.Advance(now); next < g.timerAt || g.timerAt <= now {
		g.timerAt = next
		g.timer.Reset(next - now)
	}
	list := g.dirty
	if len(list.peers)+len(list.clients) == 0 {
		g.mutex.Unlock()
		return
	}
	g.dirty = flushListPool.Get().(*flushList)
	for _, peer := range list.peers {
		peer.isDirty = false
	}
	g.mutex.Unlock()

	clients := list.clients
	for ; len(clients) > flushesPerGoroutine; clients = clients[flushesPerGoroutine:] {
		go flushClients(slices.Clone(clients[:flushesPerGoroutine]))
	}
	for _, peer := range list.peers {
		peer.conn.Flush()
	}
	flushClients(clients)
	clear(list.peers)
	clear(list.clients)
	list.peers, list.clients = list.peers[:0], list.clients[:0]
	flushListPool.Put(list)
}

func flushClients(clients []*httpserver.Conn) {
	for _, client := range clients {
		client.Flush()
	}
}

func (g *gateway) markClientDirty(conn *httpserver.Conn) {
	if clients := g.dirty.clients; len(clients) == 0 || clients[len(clients)-1] != conn {
		g.dirty.clients = append(clients, conn)
	}
}

func (g *gateway) runTimer() {
	for {
		select {
		case <-g.peers.Done():
			return
		case <-g.timer.C:
			g.mutex.Lock()
			g.timerAt = 0
			g.unlockAndFlush()
		}
	}
}
