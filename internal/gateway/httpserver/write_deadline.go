package httpserver

import (
	"time"

	"golang.org/x/net/http2"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A client's reads are invisible while its kernel, its HTTP/2 library or a proxy still buffers earlier output. So each
// drainStepBytes that it receives extend its write deadline by writeTimeout, the time that it may take to read them.

// extendWriteDeadline returns the deadline of a client whose received output grew from previousBytes to totalBytes.
func extendWriteDeadline(deadline, now time.Duration, previousBytes, totalBytes int64) time.Duration {
	stepCount := totalBytes/drainStepBytes - previousBytes/drainStepBytes
	if stepCount == 0 {
		return deadline
	}
	extension := min(time.Duration(stepCount), protocol.MaxReadInterval/writeTimeout) * writeTimeout
	return min(max(deadline, now)+extension, now+protocol.MaxReadInterval)
}

// checkWriteDeadline closes the socket if its client reads too slowly. Otherwise it reports whether output waits for
// the client. Such a connection must stay open: a closed socket answers input with RST, and the kernel gives up on it.
func (s *socket) checkWriteDeadline(now time.Duration) (isDelivering bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writeDeadline == 0 || now-s.checkedAt > maxSweepStep { // The output has only begun to wait.
		s.writeDeadline = max(s.writeDeadline, now+writeTimeout)
	}
	s.checkedAt = max(s.checkedAt, now)
	acceptedBytes := s.GetAcceptedBytes() // It is read first, so that a concurrent write overstates nothing.
	unacknowledgedBytes := s.getUnacknowledgedBytes()
	isDelivering = s.backlog.GetLength()+unacknowledgedBytes > 0
	receivedBytes := max(acceptedBytes-int64(unacknowledgedBytes), s.receivedBytes)
	s.writeDeadline = extendWriteDeadline(s.writeDeadline, now, s.receivedBytes, receivedBytes)
	s.receivedBytes = receivedBytes
	if isDelivering && now > s.writeDeadline {
		_ = s.Close()
		return false
	}
	return isDelivering
}

// recordProgressLocked extends the write deadlines of the stream and of its connection for a DATA frame.
func (s *stream) recordProgressLocked(byteCount int64) {
	h := s.conn
	now := h.server.getElapsed()
	s.writeDeadline = extendWriteDeadline(s.writeDeadline, now, s.sentBytes, s.sentBytes+byteCount)
	h.writeDeadline = extendWriteDeadline(h.writeDeadline, now, h.sentBytes, h.sentBytes+byteCount)
	s.sentBytes += byteCount
	h.sentBytes += byteCount
}

func (s *stream) checkWriteDeadlineLocked(now time.Duration) {
	if s.conn.socket.hasBacklog() { // The socket's deadline applies.
		s.writeDeadline = max(s.writeDeadline, now+writeTimeout)
	} else if s.isQueued { // It waits for its turn, so the progress of the whole connection counts.
		s.writeDeadline = max(s.writeDeadline, s.conn.writeDeadline)
	}
	if s.unsent.GetLength() > 0 && now > s.writeDeadline {
		s.resetLocked(http2.ErrCodeCancel)
	}
}
