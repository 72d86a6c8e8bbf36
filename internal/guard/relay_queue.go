package guard

import (
	"sync"
	"sync/atomic"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/transport"
)

// relayConn is a connection that carries relayed frames.
type relayConn struct {
	*transport.Conn
	isQueued atomic.Bool // in a relayQueue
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

func flushRelayConns(conns []*relayConn) {
	if len(conns) == 0 {
		return
	}
	eventloop.RunBatch(len(conns), func(index int) {
		conns[index].isQueued.Store(false)
		conns[index].Flush()
	})
}
