package httpserver

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/net/eventloop"
)

// drainStepBytes is the output that a client must read within each writeTimeout.
const drainStepBytes = 64 << 10

var errOutputLimit = errors.New("unread output exceeds MaxAccountOutputBytes or MaxOutputBytes")

// socket is a connection whose Write never blocks. What the kernel does not
// accept is charged to the account and written by a temporary goroutine.
type socket struct {
	*eventloop.Socket
	server      *Server
	account     atomic.Pointer[Account]
	draining    atomic.Bool
	isReset     atomic.Bool // by the client, without a FIN
	outputLimit int64
	// afterDrain, if not nil, is called when the backlog has been written.
	afterDrain func()
	arrivals   *arrivalClock // nil for HTTP/1.1
	// clientHelloWait is the time from the arrival of a TLS connection's first input to its first turn.
	clientHelloWait   time.Duration
	awaitsClientHello bool

	mutex   sync.Mutex // protects the fields below
	drained sync.Cond
	backlog bufferpool.Queue
	// records, unless nil, collects the output until writeRecords.
	records    []byte
	charged    *Account // pays for backlog
	closeAfter bool
	// writtenBytes counts all output, with the backlog. Once hasEnded, the kernel has accepted at most sentBytes of it,
	// of which the client has not acknowledged the last unacknowledgedBytes.
	writtenBytes, sentBytes, unacknowledgedBytes int64
	hasEnded, mayBeHalfClosed, hasDroppedOutput  bool
	// At the Server.elapsed checkedAt, the client had acknowledged receivedBytes.
	writeDeadline, checkedAt time.Duration
	receivedBytes            int64
}

func (s *socket) readInput(buffer []byte) (int, error) {
	count, err := s.Socket.Read(buffer)
	s.recordReset(err)
	if s.awaitsClientHello {
		s.awaitsClientHello = false
		s.clientHelloWait, _ = s.MeasureInputAge()
	}
	return count, err
}

// collectRecords makes the TLS records of byteCount bytes share the system call of writeRecords.
func (s *socket) collectRecords(byteCount int) {
	const overheadDivisor = 32 // The first records of a connection have about 1,200 bytes, and up to 29 more.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records = bufferpool.Grow(nil, byteCount+byteCount/overheadDivisor)
}

func (s *socket) writeRecords() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.writeLocked(s.records)
	bufferpool.Release(s.records)
	s.records = nil
	return err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records != nil {
		s.records = append(s.records, data...)
		return len(data), nil
	}
	return s.writeLocked(data)
}

func (s *socket) writeLocked(data []byte) (int, error) {
	if s.hasEnded { // isLostFrom counts this output as lost, so no client may receive it.
		s.hasDroppedOutput = true
		return len(data), nil
	}
	rest := data
	if !s.draining.Load() {
		written, err := s.TryWrite(data)
		rest = data[written:]
		s.writtenBytes += int64(written)
		if err != nil {
			s.recordEndLocked(err)
		}
		if err != nil || len(rest) == 0 {
			return len(data) - len(rest), err
		}
		s.charged = s.account.Load()
		s.draining.Store(true)
		go s.drain()
	}
	if !s.server.chargeOutput(s.charged, len(rest), s.outputLimit) {
		s.server.releaseOutput(s.charged, len(rest))
		return 0, errOutputLimit
	}
	s.writtenBytes += int64(len(rest))
	s.backlog.Append(rest)
	return len(data), nil
}

func (s *socket) drain() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.backlog.GetLength() > 0 {
		step := s.backlog.Peek()
		step = step[:min(len(step), drainStepBytes)]
		s.mutex.Unlock()
		if _, err := s.Socket.Write(step); err != nil {
			s.recordReset(err)
			_ = s.Close()
		}
		s.mutex.Lock()
		s.backlog.Discard(len(step))
		s.server.releaseOutput(s.charged, len(step))
	}
	s.draining.Store(false)
	s.drained.Broadcast()
	s.applyCloseLocked()
	if s.afterDrain != nil {
		go s.afterDrain()
	}
}

func (s *socket) hasBacklog() bool { return s.draining.Load() }

// waitUntilDrained blocks until the kernel has accepted all output or the connection has failed.
func (s *socket) waitUntilDrained() {
	s.mutex.Lock()
	for s.draining.Load() {
		s.drained.Wait()
	}
	s.mutex.Unlock()
}

// closeWrite sends FIN after the backlog. A full close with unread input would
// send RST, and the client could lose the response.
func (s *socket) closeWrite() {
	s.mutex.Lock()
	s.closeAfter = true
	s.applyCloseLocked()
	s.mutex.Unlock()
}

func (s *socket) applyCloseLocked() {
	if s.closeAfter && !s.draining.Load() {
		_ = s.CloseWrite()
	}
}
