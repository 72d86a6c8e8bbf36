package guard

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/transport"
)

// relayConn is a connection that carries relayed frames.
type relayConn struct {
	*transport.Conn
	isQueued  atomic.Bool  // in a relayQueue
	flushedAt atomic.Int64 // monotonic
}

func (c *relayConn) flushAt(now time.Duration) {
	c.flushedAt.Store(int64(now))
	c.Flush()
}

// flushIfIdle flushes unless the last flush was within interval of now, and reports whether it did.
func (c *relayConn) flushIfIdle(now, interval time.Duration) bool {
	if now-time.Duration(c.flushedAt.Load()) < interval {
		return false
	}
	c.flushAt(now)
	return true
}

// relayQueue lists the connections with unflushed frames, so that each gets one packet for all of them.
// It is safe for concurrent use.
type relayQueue struct {
	mutex sync.Mutex // protects conns
	conns []*relayConn
}

// add must follow the Enqueue of a frame.
func (q *relayQueue) add(conn *relayConn) {
	if conn.isQueued.Swap(true) {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.conns = append(q.conns, conn)
}

// take empties the queue. The caller passes the result to flushRelayConns.
func (q *relayQueue) take() []*relayConn {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.conns
	if len(taken) > 0 {
		q.conns = make([]*relayConn, 0, len(taken))
	}
	return taken
}

func flushRelayConns(now time.Duration, conns []*relayConn) {
	if len(conns) == 0 {
		return
	}
	eventloop.RunBatch(len(conns), func(index int) {
		conns[index].isQueued.Store(false)
		conns[index].flushAt(now)
	})
}
