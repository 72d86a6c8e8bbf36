package httpserver

import (
	"io"
	"sync/atomic"
)

// WriteState says what became of a response.
type WriteState uint8

// The states. Only WritePending changes.
const (
	WritePending WriteState = iota
	// WriteComplete says that the kernel has accepted the whole response.
	WriteComplete
	// WriteFailed says that the connection or the stream ended before that.
	WriteFailed
	// WriteUnsent is WriteFailed before the kernel accepted any of the output that followed TrackWrite.
	WriteUnsent
)

// failedOffset is the WriteTracker.endOffset of a response that did not reach the socket.
const failedOffset = -1

// unframedOffset is the WriteTracker.startOffset of an HTTP/2 response that has no DATA frame yet.
const unframedOffset = -1

// WriteTracker follows a response through the server's buffers.
type WriteTracker struct {
	socket *socket
	// endOffset is the end of the response in the socket's output, or 0 until that is flushed.
	endOffset atomic.Int64
	// startOffset is at most the offset of the first tracked byte of the body, or unframedOffset.
	startOffset atomic.Int64
}

// GetState returns the response's state. It takes no lock.
func (t *WriteTracker) GetState() WriteState {
	endOffset := t.endOffset.Load()
	hasBacklog := t.socket.hasBacklog() // Without one, the accepted bytes that are read next are final for endOffset.
	switch {
	case endOffset > 0 && t.socket.GetAcceptedBytes() >= endOffset:
		return WriteComplete
	case endOffset == 0 || endOffset > 0 && hasBacklog:
		return WritePending
	}
	if startOffset := t.startOffset.Load(); startOffset == unframedOffset ||
		!hasBacklog && t.socket.GetAcceptedBytes() <= startOffset {
		return WriteUnsent
	}
	return WriteFailed
}

// TrackWrite returns a tracker of the open exchange's response. Call it before the call that ends the exchange.
func (c *Conn) TrackWrite() *WriteTracker {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeTracker = &WriteTracker{socket: &c.socket}
	c.writeTracker.startOffset.Store(c.socket.getWrittenBytes())
	return c.writeTracker
}

func (s *stream) TrackWrite() *WriteTracker {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	tracker := &WriteTracker{socket: &s.conn.socket}
	tracker.startOffset.Store(unframedOffset)
	if s.isClosed {
		tracker.endOffset.Store(failedOffset)
	} else {
		s.writeTracker = tracker
	}
	return tracker
}

// startTrackedBodyLocked precedes each DATA frame.
func (s *stream) startTrackedBodyLocked() {
	if s.writeTracker != nil && s.writeTracker.startOffset.Load() == unframedOffset {
		s.writeTracker.startOffset.Store(s.conn.socket.getWrittenBytes())
	}
}

// dropOutputIfClientLeftLocked precedes a write of the buffered output. The kernel accepts a write after the client's
// FIN, which a busy server may not have read, so the end of a tracked response is written only without one.
func (c *Conn) dropOutputIfClientLeftLocked() {
	if len(c.unflushedTrackers) > 0 && !c.ConfirmClient() {
		c.socket.recordEnd(io.EOF)
	}
}

// addUnflushedTrackerLocked takes the tracker, or nil, of a response whose last byte is buffered.
func (c *Conn) addUnflushedTrackerLocked(tracker *WriteTracker) {
	if tracker != nil {
		c.unflushedTrackers = append(c.unflushedTrackers, tracker)
	}
}

// updateTrackersLocked follows a write of the buffered output, whose result is err.
func (c *Conn) updateTrackersLocked(err error) {
	if len(c.unflushedTrackers) == 0 {
		return
	}
	c.socket.mutex.Lock()
	endOffset := c.socket.writtenBytes
	if err != nil || c.socket.hasDroppedOutput {
		endOffset = failedOffset
	}
	c.socket.mutex.Unlock()
	for _, tracker := range c.unflushedTrackers {
		tracker.endOffset.Store(endOffset)
	}
	clear(c.unflushedTrackers)
	c.unflushedTrackers = c.unflushedTrackers[:0]
}
