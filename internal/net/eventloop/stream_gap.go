package eventloop

import (
	"sync/atomic"
	"time"
)

// A system call for a token costs ten times as much as the token's bytes. So a busy loop has its owner combine each
// stream's tokens, for a time that rises and falls in steps. journal/streams.md has the measurements.

const (
	streamGapStep = 40 * time.Millisecond
	// MaxStreamGap leaves 20 ms for queues, within a gap of 100 ms at the client.
	MaxStreamGap = 2 * streamGapStep
	// A step halves the cost of a stream of 50 tokens/s, so these shares of busy time are that far apart.
	raiseGapBusyShare, lowerGapBusyShare = 0.6, 0.3
	// The gap rises after busyShareInterval above raiseGapBusyShare, and falls after lowerGapDelay below the other.
	busyShareInterval = 200 * time.Millisecond
	lowerGapDelay     = 2 * time.Second
)

// streamGapController sets Loop.GetStreamGap. Its times are since Loop.start.
type streamGapController struct {
	gap atomic.Int64
	// busyTime is the time in rounds since intervalStart.
	intervalStart, busyTime time.Duration
	// heldAt is the end of the last interval that changed the gap or was too busy for a lower one.
	heldAt time.Duration
}

func (c *streamGapController) recordRound(start, end time.Duration) {
	c.busyTime += end - start
	if end-c.intervalStart < busyShareInterval {
		return
	}
	busyShare, gap := float64(c.busyTime)/float64(end-c.intervalStart), time.Duration(c.gap.Load())
	c.intervalStart, c.busyTime = end, 0
	switch {
	case busyShare > raiseGapBusyShare:
		gap = min(gap+streamGapStep, MaxStreamGap)
	case busyShare >= lowerGapBusyShare:
	case end-c.heldAt < lowerGapDelay:
		return
	default:
		gap = max(gap-streamGapStep, 0)
	}
	c.gap.Store(int64(gap))
	c.heldAt = end
}

// GetStreamGap returns the time for which the loop's owner should combine the tokens of a stream: 0 unless it is busy.
func (l *Loop) GetStreamGap() time.Duration { return time.Duration(l.streamGap.gap.Load()) }
