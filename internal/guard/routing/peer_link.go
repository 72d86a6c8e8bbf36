package routing

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// PingInterval is the time between two pings to each peer.
	PingInterval = 100 * time.Millisecond
	// maxUnansweredPings ends a connection, so that a healed partition does not wait for TCP's backoff.
	maxUnansweredPings = 15
	// silentPingCount unanswered pings make a link silent. With the next pongs, a relay is then known 400 ms after
	// a partition begins, and a plan begins at least 700 ms after its commit.
	silentPingCount = 3
)

// PeerLink is an outgoing connection to another guard, which carries this process's messages and returns
// only pongs. Its dials never overlap. It is safe for concurrent use.
type PeerLink[C Conn] struct {
	// MutesAnnouncements is set on all but one of the links to a peer.
	MutesAnnouncements bool

	conn            atomic.Pointer[C]
	unansweredCount atomic.Int32
	lastStatus      atomic.Pointer[LinkStatus] // from the last pong
	// statusAge counts the pings since lastStatus. Unlike unansweredCount, an announcement does not reset it.
	statusAge atomic.Int32
}

// LinkStatus is what the pongs on a PeerLink show.
type LinkStatus struct {
	// IsSilent is true without a connection, or after silentPingCount unanswered pings.
	IsSilent bool
	// IsOutdated is true if silentPingCount pings have followed the fields below, as when only announcements arrive.
	IsOutdated bool
	// The fields below are those of the peer's last protocol.Pong. They are immutable.
	CatalogTime protocol.Time
	HasGateway  bool
	SilentPeers []protocol.MemberID
	Routes      []protocol.Route
}

// GetStatus returns the link's current status.
func (l *PeerLink[C]) GetStatus() LinkStatus {
	var status LinkStatus
	if lastStatus := l.lastStatus.Load(); lastStatus != nil {
		status = *lastStatus
	}
	status.IsSilent = l.conn.Load() == nil || l.unansweredCount.Load() >= silentPingCount
	status.IsOutdated = l.statusAge.Load() >= silentPingCount
	return status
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

// HandlePong takes the arrival of a pong, which it does not retain.
func (l *PeerLink[C]) HandlePong(pong *protocol.Pong) {
	l.unansweredCount.Store(0)
	if pong.Sent != 0 {
		l.statusAge.Store(0)
		l.lastStatus.Store(&LinkStatus{
			CatalogTime: pong.CatalogTime, HasGateway: pong.HasGateway,
			SilentPeers: slices.Clone(pong.SilentPeers), Routes: slices.Clone(pong.Routes),
		})
	}
}

// HandleClose takes the end of the connection.
func (l *PeerLink[C]) HandleClose() { l.conn.Store(nil) }

// SendPing must be called every PingInterval. It closes a connection that returns no pongs.
func (l *PeerLink[C]) SendPing(now time.Duration) {
	conn, isConnected := l.GetConn()
	if !isConnected {
		return
	}
	l.statusAge.Add(1)
	unansweredCount := l.unansweredCount.Add(1)
	if unansweredCount > maxUnansweredPings {
		conn.Close()
		return
	}
	conn.Enqueue(protocol.FramePing, &protocol.Ping{Sent: now, MutesAnnouncements: l.MutesAnnouncements})
	conn.Flush()
}
