package lifecycle

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// shedCounter counts the requests of one shard that the gateway answered alone.
type shedCounter struct {
	// next is the first window that no Counts covers; 0 until the clock is synchronized.
	next protocol.Window
	// idleFrom, unless 0, is the first window of sendIdleCounts, whose messages may all have been lost.
	idleFrom protocol.Window
	// closable is the last window that may be counted. ended becomes that one countingDelay after the uptime endedAt.
	ended, closable protocol.Window
	endedAt         time.Duration
	open            []protocol.Shed
	// indexes maps an element of open, with a Count of 0, to its index.
	indexes        map[protocol.Shed]int
	unacknowledged []protocol.Counts
	// uncounted, unready and lateResponses are for the next Counts.
	uncounted, unready protocol.WindowSpan
	lateResponses      []protocol.LateResponses
	final              bool
	// oldestUndecided is the earliest arrival of holdWindowOpen at this tick, or 0.
	oldestUndecided protocol.Time
}

// addLateResponse counts one response. key needs no Count.
func (c *shedCounter) addLateResponse(key protocol.LateResponses) {
	for index, other := range slices.Backward(c.lateResponses) {
		if other.Count = 0; other == key {
			c.lateResponses[index].Count++
			return
		}
	}
	if len(c.lateResponses) == maxLateResponses {
		c.uncounted.Extend(protocol.WindowSpan{First: key.Window, Last: key.Window})
		return
	}
	key.Count = 1
	c.lateResponses = append(c.lateResponses, key)
}

func (c *shedCounter) add(key protocol.Shed) {
	key.Window = max(key.Window, c.next)
	index, found := c.indexes[key]
	if !found {
		index = len(c.open)
		c.indexes[key] = index
		c.open = append(c.open, key)
	}
	c.open[index].Count++
}

// adoptRequest sets the Arrival of a request that reached its socket age before now. A window that
// was already counted takes no further request, and the others stay open while such requests come.
func (c *shedCounter) adoptRequest(request *Request, now protocol.Time, age time.Duration) {
	arrival := now.Add(-age)
	c.ended = min(c.ended, arrival.Window()-1)
	c.closable = min(c.closable, c.ended)
	request.Attempt.Arrival, request.counting.counter = max(arrival, min(c.next.Start(), now)), c
}

func (c *shedCounter) acknowledge(through protocol.Window) {
	for len(c.unacknowledged) > 0 && c.unacknowledged[0].Through <= through {
		c.unacknowledged, c.idleFrom = c.unacknowledged[1:], 0
	}
}

// hasWork reports whether any Counts are unacknowledged, or a later one will have more than its windows.
func (c *shedCounter) hasWork() bool {
	return len(c.unacknowledged)+len(c.open)+len(c.lateResponses) > 0 ||
		c.uncounted != (protocol.WindowSpan{}) || c.unready != (protocol.WindowSpan{})
}

// isFinished reports whether the leader has acknowledged the final Counts.
func (c *shedCounter) isFinished() bool { return c.final && len(c.unacknowledged) == 0 }

func (c *shedCounter) listUnacknowledged() []protocol.Counts { return c.unacknowledged }

// coverIdleWindows extends the Counts of a batch back over the windows of sendIdleCounts.
func (c *shedCounter) coverIdleWindows(counts []protocol.Counts) {
	for index := range counts {
		counts[index].From = cmp.Or(c.idleFrom, counts[index].From)
	}
}

// dropOldestCounts drops all parts of the oldest unacknowledged Counts, and reports its windows as uncounted.
func (c *shedCounter) dropOldestCounts() {
	oldest := c.unacknowledged[0]
	c.acknowledge(oldest.Through)
	successor := &c.uncounted
	if len(c.unacknowledged) > 0 {
		successor = &c.unacknowledged[0].Uncounted
	}
	successor.Extend(oldest.Uncounted)
	successor.Extend(protocol.WindowSpan{First: oldest.From, Last: oldest.Through})
}

// findClosableWindow returns the last window that may be counted now. It must be called once in each tick.
func (c *shedCounter) findClosableWindow(e *environment) protocol.Window {
	current, oldestUndecided := e.getClusterTime().Window(), c.oldestUndecided
	c.oldestUndecided = 0
	if e.uptime-c.endedAt >= countingDelay {
		c.closable = c.ended
		if c.ended != current-1 {
			c.ended, c.endedAt = current-1, e.uptime
		}
	}
	switch {
	case e.isStopping:
		return max(current, c.next)
	case oldestUndecided != 0:
		return min(c.closable, current-1, oldestUndecided.Window()-1)
	default:
		return min(c.closable, current-1)
	}
}

// closeWindows sends the Counts from c.next through that window in the session s.
func (c *shedCounter) closeWindows(
	through protocol.Window,
	lateStreams []protocol.DecisionID,
	isFinal bool,
	s *session,
) {
	var closed []protocol.Shed
	open := c.open
	c.open = nil
	clear(c.indexes)
	for _, shed := range open {
		if shed.Window <= through {
			shed.Window = max(shed.Window, c.next) // for one counted before the clock was synchronized
			closed = append(closed, shed)
			continue
		}
		c.open = append(c.open, shed)
		shed.Count = 0
		c.indexes[shed] = len(c.open) - 1
	}
	for part := uint32(0); part == 0 || len(closed) > 0; part++ {
		room := protocol.MaxBatchItems - 1
		counts := protocol.Counts{From: c.next, Through: through, Part: part, Shed: slices.Clip(takeItems(&closed, &room))}
		counts.Partial = len(closed) > 0
		counts.Final = isFinal && !counts.Partial
		if part == 0 {
			counts.LateStreams = lateStreams
			counts.Uncounted, c.uncounted = c.uncounted, protocol.WindowSpan{}
			counts.Unready, c.unready = c.unready, protocol.WindowSpan{}
			counts.LateResponses, c.lateResponses = c.lateResponses, nil
		}
		c.unacknowledged = append(c.unacknowledged, counts)
		s.queueCounts(counts)
	}
	if len(c.unacknowledged) > maxUnacknowledgedCounts {
		c.dropOldestCounts()
	}
	c.next, c.final = through+1, isFinal
}
