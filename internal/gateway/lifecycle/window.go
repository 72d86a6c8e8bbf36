package lifecycle

import "time"

// windowLimits are the parameters of a window.
type windowLimits struct {
	MinBytes, MaxBytes int
	// MaxDelay is how much later than the fastest a block may be answered before the window shrinks.
	// The window grows until that answer arrives, so other frames wait behind the blocks for up to
	// twice the sum of MaxDelay and the fastest answer, plus one block.
	MaxDelay time.Duration
}

// window keeps only as many blocks unanswered as a link carries without queueing, as TCP Vegas does with segments.
type window struct {
	// pending has the unanswered blocks, of pendingBytes in all. A worker answers them in order.
	pending      []pendingBlock
	pendingBytes int
	// extraBytes is the size of the window above windowLimits.MinBytes.
	extraBytes int
	minLatency time.Duration
	// pathLatency is the part of the minimal window's latency that its own blocks did not cause, so that no
	// shrinking removes it. It is 0 while it is unknown.
	pathLatency  time.Duration
	lastAnswerAt time.Duration
}

type pendingBlock struct {
	sentAt    time.Duration
	byteCount int
	// precedingCount blocks were unanswered at sentAt, and isInMinimalWindow says that extraBytes was 0.
	precedingCount    int
	isInMinimalWindow bool
}

func (w *window) hasRoom(limits windowLimits) bool {
	return w.pendingBytes < limits.MinBytes+w.extraBytes
}

func (w *window) recordBlock(now time.Duration, byteCount int) {
	if len(w.pending) == 0 {
		w.pathLatency = 0
	}
	w.pending = append(w.pending, pendingBlock{now, byteCount, len(w.pending), w.extraBytes == 0})
	w.pendingBytes += byteCount
}

// recordAnswer grows the window only if hasWaitingBlock says that it is in use.
func (w *window) recordAnswer(now time.Duration, limits windowLimits, hasWaitingBlock bool) {
	if len(w.pending) == 0 {
		return
	}
	block := w.pending[0]
	w.pending = w.pending[1:]
	w.pendingBytes -= block.byteCount
	latency := now - block.sentAt
	if w.minLatency == 0 || latency < w.minLatency {
		w.minLatency = latency
	}
	// The interval between two answers is at least the time that the link needs for one block.
	maxQueueTime := time.Duration(block.precedingCount) * (now - w.lastAnswerAt)
	w.lastAnswerAt = now
	if block.isInMinimalWindow && block.precedingCount > 0 && maxQueueTime < latency {
		w.pathLatency = latency - maxQueueTime
	}
	if latency > max(w.minLatency, w.pathLatency)+limits.MaxDelay {
		w.extraBytes = max(w.extraBytes-block.byteCount, 0)
	} else if hasWaitingBlock {
		w.extraBytes = min(w.extraBytes+block.byteCount, limits.MaxBytes-limits.MinBytes)
	}
}

func (w *window) isIdle() bool { return len(w.pending) == 0 }

// forgetIdleLatency restarts the measurement of an idle link, which may have become slower, or either process busier.
func (w *window) forgetIdleLatency() {
	if w.isIdle() {
		w.minLatency = 0
	}
}
