package httpserver

import (
	"cmp"
	"sync/atomic"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

// Account groups the connections of one client, so that limits fall on the heaviest.
type Account struct {
	// ReservedConnections is the count of connections that the account's floors need. While it has no more,
	// all are reserved: read first, and kept open. Otherwise only those whose last request was in-floor are.
	ReservedConnections atomic.Int64
	// FloorRPS is the sum of those floors.
	FloorRPS atomic.Int64

	connectionCount, outputBytes atomic.Int64
	// unreservedOutputBytes is its part of Server.unreservedOutputBytes.
	unreservedOutputBytes atomic.Int64
	bodies, handshakes    pacer
}

// SetAccount charges the connection and its unread output to account, or to the anonymous
// account if that is nil. Call it once from ServeHead.
func (c *Conn) SetAccount(account *Account) { c.chargeConnection(cmp.Or(account, &c.server.anonymous)) }

func (c *Conn) chargeConnection(account *Account) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.socket.account.Load(); previous != account && !c.isRemoved {
		previous.connectionCount.Add(-1)
		account.connectionCount.Add(1)
		c.socket.account.Store(account)
		c.isInFloor = false
		c.setHasFloorLocked(account.ReservedConnections.Load() > 0)
		c.updateReservedCountLocked()
	}
}

func (c *Conn) setHasFloorLocked(hasFloor bool) {
	if hasFloor && !c.hasFloor {
		c.server.floorConnectionCount.Add(1)
	} else if !hasFloor && c.hasFloor {
		c.server.floorConnectionCount.Add(-1)
	}
	c.hasFloor = hasFloor
}

// SetInFloor records the class of the current request: a connection that carried an in-floor one
// will probably carry more.
func (c *Conn) SetInFloor(isInFloor bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isInFloor {
		c.recordAccountLocked(c.socket.account.Load())
	}
	c.isInFloor = isInFloor
	c.updateReservedCountLocked()
}

func (c *Conn) updateReservedCountLocked() {
	account := c.socket.account.Load()
	isReserved := c.isInFloor || account.connectionCount.Load() <= account.ReservedConnections.Load()
	if isReserved != c.isReserved && !c.isRemoved {
		c.isReserved = isReserved
		if isReserved {
			c.source.reservedCount.Add(1)
		} else {
			c.source.reservedCount.Add(-1)
		}
	}
	c.socket.SetPriority(c.choosePriority())
}

// choosePriority returns the queue in which the connection's next request waits when the gateway is saturated.
func (c *Conn) choosePriority() eventloop.Priority {
	switch {
	case c.isReserved:
		return eventloop.PriorityPreferred
	case c.failed:
		return eventloop.PriorityLow
	}
	return eventloop.PriorityNormal
}

const (
	// Each socket that waits for the event loop raises the limits by surplusPerBacklogSocket connections.
	surplusPerBacklogSocket = 8
	// Within that surplus, one in responsesPerEarlyClose responses closes its connection, which admits a waiting one.
	responsesPerEarlyClose = 8
)

// isSurplus reports whether the connection must close after the current response.
//
// During a backlog, clients have no idle connection and replace each one that closes. That adds half to the cost of a
// request, so the backlog would sustain itself. journal/congestion-collapse.md has the measurements.
func (c *Conn) isSurplus() bool {
	s, excess := c.server, c.countExcessConnections()
	return excess > 0 && (excess > surplusPerBacklogSocket*s.Loop.GetBacklogCount() ||
		s.earlyCloseTurn.Add(1)%responsesPerEarlyClose == 0)
}

// countExcessConnections returns the most by which the server exceeds a limit that applies to the connection, or 0.
func (c *Conn) countExcessConnections() (excess int) {
	s := c.server
	if c.isTemporary && !c.isReserved {
		excess = max(excess, s.getSoftLimitExcess())
	}
	if c.hasFloor {
		excess = max(excess, int(s.floorConnectionCount.Load())-s.getKeepAliveLimit())
	}
	return excess
}
