package routing

import (
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// PingInterval is the time between two pings to each peer.
	PingInterval = 100 * time.Millisecond
	// maxUnansweredPings ends a connection, so that a healed partition does not wait for TCP's backoff.
	maxUnansweredPings = 15
)

// PeerLink is an outgoing connection to another guard, which carries this process's messages and returns
// only pongs. Its dials never overlap. It is safe for concurrent use.
type PeerLink[C Conn] struct {
	// MutesAnnouncements is set on all but one of the links to a peer.
	MutesAnnouncements bool

	conn            atomic.Pointer[C]
	unansweredCount atomic.Int32
}

// GetConn returns the connection, if there is one.
func (l *PeerLink[C]) GetConn() (conn C, isConnected bool) {
	if current := l.conn.Load(); current != nil {
		return *current, true
	}
	return conn, false
}

// HandleConnect takes a new connection at the monotonic time now.
func (l *PeerLink[C]) HandleConnect(now time.Duration, conn C) {
	l.unansweredCount.Store(0)
	l.conn.Store(&conn)
	conn.Send(protocol.FramePing, &protocol.Ping{Sent: now})
}

// HandlePong takes the arrival of a pong.
func (l *PeerLink[C]) HandlePong() { l.unansweredCount.Store(0) }

// HandleClose takes the end of the connection.
func (l *PeerLink[C]) HandleClose() { l.conn.Store(nil) }

// SendPing must be called every PingInterval. It closes a connection that returns no pongs.
func (l *PeerLink[C]) SendPing(now time.Duration) {
	conn, isConnected := l.GetConn()
	if !isConnected {
		return
	}
	unansweredCount := l.unansweredCount.Add(1)
	if unansweredCount > maxUnansweredPings {
		conn.Close()
		return
	}
	conn.Enqueue(protocol.FramePing, &protocol.Ping{Sent: now, MutesAnnouncements: l.MutesAnnouncements})
	conn.Flush()
}
