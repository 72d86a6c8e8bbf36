package guard

import (
	"sync/atomic"
	"time"
)

// flushPacer limits how often a flush runs.
type flushPacer struct {
	isScheduled atomic.Bool
	flushedAt   time.Time // written only by the scheduled flush, before it clears isScheduled
}

// scheduleFlush calls flush on another goroutine, as soon as interval has passed since the last call.
func (p *flushPacer) scheduleFlush(interval time.Duration, flush func()) {
	if p.isScheduled.Swap(true) {
		return
	}
	time.AfterFunc(interval-min(time.Since(p.flushedAt), interval), func() {
		p.flushedAt = time.Now()
		p.isScheduled.Store(false)
		flush()
	})
}
