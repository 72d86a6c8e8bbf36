package httpserver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
)

// A write succeeds even if its client has already left: the FIN or RST_STREAM may be in flight, or wait for a busy or
// paused server to read it. A handler marks the output that it bills, and asks after a disconnect whether it was lost.

const (
	// A client that has closed both sides answers output with a reset. resetTimeout allows for a retransmission.
	resetTimeout      = time.Second
	resetPollInterval = 5 * time.Millisecond
	// maxBackloggedResetDelay bounds the unbilled output of a client whose own frames delay its RST_STREAM.
	maxBackloggedResetDelay = 100 * time.Millisecond
	// maxClientQueueBytes is the most that a client's kernel holds behind a closed window: Linux's default tcp_wmem.
	// It bounds ConfirmClient's wait on a connection that a flood keeps full.
	maxClientQueueBytes = 4 << 20
)

// ConfirmClient reports whether the input that had arrived by the exchange's first call holds no disconnect. After
// false, the DisconnectListener is called or a later call returns true. It costs a system call.
func (c *Conn) ConfirmClient() bool {
	_, hasLeft := c.socket.MeasureInputAge()
	return !hasLeft
}

// confirmation is the input of an HTTP/2 connection that precedes the confirmation of one stream's client.
type confirmation struct {
	// inputEnd is the latest result of socket.markInput, or 0. maxInputEnd is the first plus maxClientQueueBytes.
	inputEnd, maxInputEnd int64
	// isFinal says that inputEnd has reached maxInputEnd, or that no input waited in the client's kernel.
	isFinal bool
}

// ConfirmClient also waits for the input that a closed receive window has kept in the client's kernel.
func (s *stream) ConfirmClient() bool {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	c := &s.confirmation
	if c.inputEnd == 0 || !c.isFinal && s.conn.handledBytes >= c.inputEnd {
		mayBeClosed := s.conn.socket.mayWindowBeClosed()
		c.inputEnd = s.conn.socket.markInput()
		c.maxInputEnd = cmp.Or(c.maxInputEnd, c.inputEnd+maxClientQueueBytes)
		c.isFinal = !mayBeClosed || c.inputEnd >= c.maxInputEnd
	}
	return !s.isClosed && s.conn.handledBytes >= c.inputEnd && s.conn.ConfirmClient()
}

// MayResetBeDelayed reports whether IsMarkedOutputLost could miss a client that has already left, so that billed output
// needs ConfirmClient first. It is false for HTTP/1.1, where no other request's input precedes a disconnect.
func (*Conn) MayResetBeDelayed() bool { return false }

func (s *stream) MayResetBeDelayed() bool {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	return s.confirmation.inputEnd != 0 || s.conn.socket.mayWindowBeClosed()
}

// MarkOutput marks the start of the output that follows.
func (c *Conn) MarkOutput() { c.markedOffset.Store(c.socket.getWrittenBytes()) }

// IsMarkedOutputLost reports, after a disconnect, whether the client cannot have received any output since MarkOutput.
func (c *Conn) IsMarkedOutputLost() bool { return c.socket.isLostFrom(c.markedOffset.Load()) }

func (s *socket) getWrittenBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writtenBytes
}

func (s *socket) isLostFrom(offset int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isReset.Load() { // A FIN acknowledges all that the client received. A reset alone does not.
		return s.hasEnded && s.sentBytes <= offset
	}
	return s.hasEnded && s.sentBytes-s.unacknowledgedBytes <= offset
}

// recordReset must see the error of every read and write. The kernel reports ECONNRESET only once, and later calls
// get the same errors as after a FIN.
func (s *socket) recordReset(err error) {
	if err != nil && errors.Is(err, syscall.ECONNRESET) {
		s.isReset.Store(true)
	}
}

func (s *socket) recordEnd(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordEndLocked(err)
}

// recordEndLocked takes the first error of a read or a write, before the socket is closed.
func (s *socket) recordEndLocked(err error) {
	s.recordReset(err)
	if s.hasEnded {
		return
	}
	s.hasEnded = true
	s.sentBytes = s.writtenBytes - int64(max(s.backlog.GetLength()-drainStepBytes, 0))
	s.mayBeHalfClosed = errors.Is(err, io.EOF)
	if s.mayBeHalfClosed {
		s.sentBytes = s.writtenBytes // The backlog can still reach the client.
	} else if errors.Is(err, syscall.EPIPE) { // A reset has followed the FIN.
		s.unacknowledgedBytes = int64(s.getUnacknowledgedBytes())
	}
}

// waitForReset follows recordEnd. A FIN alone proves no loss, because the client may have closed only its sending
// side. So it blocks until the client resets the connection or acknowledges output after offset, or for resetTimeout.
func (s *socket) waitForReset(offset int64) {
	wait.Until(context.Background(), resetTimeout, resetPollInterval, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !s.mayBeHalfClosed || s.hasBacklog() {
			return true
		}
		isDisconnected := s.isDisconnected()
		unacknowledgedBytes := int64(s.getUnacknowledgedBytes())
		if isDisconnected {
			s.unacknowledgedBytes = unacknowledgedBytes
		}
		return isDisconnected || unacknowledgedBytes == 0 || s.sentBytes-unacknowledgedBytes > offset
	})
}

func (s *stream) MarkOutput() {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	s.mark = outputMark{isSet: true, offset: s.conn.socket.getWrittenBytes()}
}

// outputMark is the state of MarkOutput on an HTTP/2 stream.
type outputMark struct {
	isSet  bool
	offset int64 // in the socket's output
	// isFramed says that the first DATA frame after the mark was buffered.
	isFramed bool
	// writtenAt is when that frame was written, in Unix nanoseconds, or 0. inputEnd is socket.markInput's result then.
	writtenAt, inputEnd int64
	// followsReset says that the client's RST_STREAM had reached the kernel by then.
	followsReset bool
}

func (s *stream) recordDataFrameLocked() {
	if s.mark.isSet && !s.mark.isFramed {
		s.mark.isFramed = true
		s.conn.unflushedMarks = append(s.conn.unflushedMarks, &s.mark)
	}
}

// updateMarksLocked precedes a write of the buffered output.
func (c *Conn) updateMarksLocked() {
	if len(c.unflushedMarks) == 0 {
		return
	}
	now, inputEnd := time.Now().UnixNano(), c.socket.markInput()
	for _, mark := range c.unflushedMarks {
		if mark.isFramed { // Otherwise MarkOutput has replaced it.
			mark.writtenAt, mark.inputEnd = now, inputEnd
		}
	}
	clear(c.unflushedMarks)
	c.unflushedMarks = c.unflushedMarks[:0]
}

// recordReset takes the clock after the read of an RST_STREAM, and whether that waited behind its connection's
// other frames.
func (m *outputMark) recordReset(clock *arrivalClock, isBacklogged bool) {
	precedesWrite := clock.order.readBytes <= m.inputEnd || clock.lastArrival.UnixNano() < m.writtenAt
	isDelayedByClient := isBacklogged && time.Since(time.Unix(0, m.writtenAt)) > maxBackloggedResetDelay
	m.followsReset = m.writtenAt == 0 || precedesWrite && !isDelayedByClient
}

func (s *stream) IsMarkedOutputLost() bool {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	return !s.mark.isFramed || s.mark.followsReset || s.conn.socket.isLostFrom(s.mark.offset)
}
