package cli

import (
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedLogBytes bounds the lines that wait for a blocked output.
	maxQueuedLogBytes = 4 << 20
	// logFlushTimeout bounds the wait for them at an exit.
	logFlushTimeout = time.Second
)

// logQueue is an io.Writer that never blocks. Nodes log during elections and heartbeats, which must outlast a stalled
// log disk or a full pipe. Each Write is one line.
type logQueue struct {
	output io.Writer
	// reportDropped logs the count of lines that had no room, once the output has taken the earlier ones.
	reportDropped func(lineCount int)

	mutex        sync.Mutex // protects the fields below
	queued       []byte
	droppedCount int
	// idle is nil unless writeQueued runs, and is closed when that returns.
	idle chan struct{}
}

// Write implements io.Writer.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queued) >= maxQueuedLogBytes {
		q.droppedCount++
		return len(line), nil
	}
	q.queued = append(q.queued, line...)
	if q.idle == nil {
		q.idle = make(chan struct{})
		go q.writeQueued()
	}
	return len(line), nil
}

func (q *logQueue) writeQueued() {
	for {
		q.mutex.Lock()
		lines, droppedCount := q.queued, q.droppedCount
		q.queued, q.droppedCount = nil, 0
		if len(lines) == 0 {
			close(q.idle)
			q.idle = nil
			q.mutex.Unlock()
			return
		}
		q.mutex.Unlock()
		if droppedCount > 0 {
			q.reportDropped(droppedCount)
		}
		_, _ = q.output.Write(lines) // There is nowhere to report an error.
	}
}

// flush returns once the output has taken every line, or after logFlushTimeout.
func (q *logQueue) flush() {
	q.mutex.Lock()
	idle := q.idle
	q.mutex.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-time.After(logFlushTimeout):
		}
	}
}
