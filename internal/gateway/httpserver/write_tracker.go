package httpserver

import "sync/atomic"

// WriteState says what became of a response.
type WriteState uint8

// The states. Only WritePending changes.
const (
	WritePending WriteState = iota
	// WriteComplete says that the client's TCP has acknowledged the whole response, or reset the connection after it.
	WriteComplete
	// WriteFailed says that the connection or the stream ended before that.
	WriteFailed
)

// failedOffset is the WriteTracker.endOffset of a response that did not reach the socket.
const failedOffset = -1

// WriteTracker follows a response through the server's buffers.
type WriteTracker struct {
	socket *socket
	// endOffset is the end of the response in the socket's output, or 0 until that is flushed.
	endOffset atomic.Int64
}

// GetState returns the response's state. It takes no lock.
func (t *WriteTracker) GetState() WriteState {
	endOffset := t.endOffset.Load()
	hasBacklog := t.socket.hasBacklog() // Without one, the accepted bytes that are read next are final for endOffset.
	switch {
	case endOffset > 0 && t.socket.GetAcceptedBytes() >= endOffset:
		return t.socket.getReceiptState(endOffset)
	case endOffset == 0 || endOffset > 0 && hasBacklog:
		return WritePending
	default:
		return WriteFailed
	}
}

// getReceiptState returns the state of output up to endOffset, which the kernel has accepted.
func (s *socket) getReceiptState(endOffset int64) WriteState {
	receivedBytes, unreceivedState := s.measureReceivedBytes(), WritePending
	if final := s.finalReceivedBytes.Load(); final != nil { // It is read last, because a closed socket cannot measure.
		receivedBytes, unreceivedState = *final, WriteFailed
	}
	if receivedBytes < endOffset {
		return unreceivedState
	}
	return WriteComplete
}

// measureReceivedBytes returns the size of the output that the client has acknowledged. After a reset it returns all
// output, because a client that reads its response and then resets need not have acknowledged it.
func (s *socket) measureReceivedBytes() int64 {
	acceptedBytes := s.GetAcceptedBytes() // It is read first, so that a concurrent write overstates nothing.
	if s.isReset.Load() {
		return acceptedBytes
	}
	hasSentFIN := s.hasSentFIN.Load()
	unacknowledgedBytes := s.getUnacknowledgedBytes()
	if hasSentFIN && unacknowledgedBytes > 0 {
		unacknowledgedBytes-- // A FIN takes one sequence number.
	}
	return acceptedBytes - int64(unacknowledgedBytes)
}

// Close records what the client has received, and closes the socket.
func (s *socket) Close() error {
	receivedBytes := s.measureReceivedBytes()
	s.finalReceivedBytes.CompareAndSwap(nil, &receivedBytes)
	return s.Socket.Close()
}

// TrackWrite returns a tracker of the open exchange's response. Call it before the call that ends the exchange.
func (c *Conn) TrackWrite() *WriteTracker {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeTracker = &WriteTracker{socket: &c.socket}
	return c.writeTracker
}

func (s *stream) TrackWrite() *WriteTracker {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	tracker := &WriteTracker{socket: &s.conn.socket}
	if s.isClosed {
		tracker.endOffset.Store(failedOffset)
	} else {
		s.writeTracker = tracker
	}
	return tracker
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
