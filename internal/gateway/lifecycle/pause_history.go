package lifecycle

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// minRecordedPause is above the delays of a busy scheduler, which would otherwise make most windows incomplete.
	minRecordedPause = 100 * time.Millisecond
	// maxPauseSpans covers over 17 minutes of running time, against the default read timeout of 30 s.
	maxPauseSpans = 4096
)

// pauseHistory has the times for which this process did not run for at least minRecordedPause.
type pauseHistory struct {
	// spans are in order. Pauses within countingDelay of each other are one span, because input that waited through
	// the first may still be unread in the next.
	spans []timeSpan
	// lastEnd is the end of the latest pause, and lastLongEnd that of the latest above protocol.SessionTimeout, or 0.
	lastEnd, lastLongEnd time.Duration
}

func (h *pauseHistory) addPause(pause timeSpan) {
	if len(h.spans) > 0 && pause.first <= h.lastEnd+countingDelay {
		h.spans[len(h.spans)-1].last = pause.last
	} else {
		h.spans = append(h.spans[max(len(h.spans)+1-maxPauseSpans, 0):], pause)
	}
	h.lastEnd = pause.last
	if pause.last-pause.first > protocol.SessionTimeout {
		h.lastLongEnd = pause.last
	}
}

// hasPauseAfter reports whether a pause ended after since.
func (h *pauseHistory) hasPauseAfter(since time.Duration) bool { return h.lastEnd > max(since, 0) }

// hasLongPauseAfter is hasPauseAfter for pauses above protocol.SessionTimeout.
func (h *pauseHistory) hasLongPauseAfter(since time.Duration) bool {
	return h.lastLongEnd > max(since, 0)
}

// findFirstStart returns the start of the first span that ended at most countingDelay before since, or later.
func (h *pauseHistory) findFirstStart(since time.Duration) (start time.Duration, isFound bool) {
	index, _ := slices.BinarySearchFunc(h.spans, since-countingDelay,
		func(span timeSpan, minEnd time.Duration) int { return cmp.Compare(span.last, minEnd) })
	if index == len(h.spans) {
		return 0, false
	}
	return h.spans[index].first, true
}
