package guard

import (
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/transport"
)

// flushPacer limits how often one connection is flushed.
type flushPacer struct {
	isScheduled atomic.Bool
	flushedAt   time.Time // written only by the scheduled flush, before it clears isScheduled
}

// scheduleFlush flushes conn on another goroutine, as soon as interval has passed since the last flush.
func (p *flushPacer) scheduleFlush(conn *transport.Conn, interval time.Duration) {
	if p.isScheduled.Swap(true) {
		return
	}
	time.AfterFunc(interval-min(time.Since(p.flushedAt), interval), func() {
		p.flushedAt = time.Now()
		p.isScheduled.Store(false)
		conn.Flush()
	})
}
