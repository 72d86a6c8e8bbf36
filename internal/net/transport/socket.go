package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/net/eventloop"
)

var errBacklogFull = errors.New("unsent output exceeds MaxBacklogBytes")

// socket lies under TLS. Once buffering, Write only collects TLS records and
// flush writes them without blocking, so a sender needs no goroutine handoff
// and a slow peer cannot stall it.
type socket struct {
	net.Conn
	raw       syscall.RawConn
	buffering bool
	peerName  string // empty until the TLS handshake has ended
	writeOnce func(descriptor uintptr) bool
	backlog   atomic.Int64
	expiry    atomic.Pointer[expiryWatcher] // nil until the handshake has ended
	// snapshotBytes is the size of the last catalog snapshot that was sent.
	snapshotBytes atomic.Int64
	// isRetryScheduled is set while a read that a partition held back waits for its timer.
	isRetryScheduled atomic.Bool

	// The fields below belong to the goroutine in Read.
	readOnce   func(descriptor uintptr) (isDone bool)
	readBuffer []byte
	readCount  int
	readErr    error

	mutex    sync.Mutex // protects the fields below
	pending  []byte
	written  int
	draining bool // a goroutine is in a blocking write
}

func newSocket(conn net.Conn) (*socket, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	s := &socket{Conn: conn, raw: raw}
	s.writeOnce = func(descriptor uintptr) bool {
		// An error leaves output pending; the blocking write in drain reports it.
		s.written, _ = eventloop.WriteDescriptor(int(descriptor), s.pending)
		return true
	}
	s.readOnce = func(descriptor uintptr) bool {
		s.readCount, s.readErr = eventloop.ReadDescriptor(int(descriptor), s.readBuffer)
		return s.readErr != syscall.EAGAIN && s.readErr != syscall.EINTR
	}
	return s, err
}

// readBlocking is net.Conn.Read with a raw system call. An ordinary one wakes the runtime's
// monitor thread, which was a third of an idle guard's CPU time.
func (s *socket) readBlocking(buffer []byte) (int, error) {
	if _, isPolled := s.Conn.(*eventloop.Socket); isPolled || len(buffer) == 0 {
		return s.Conn.Read(buffer)
	}
	s.readBuffer = buffer
	err := s.raw.Read(s.readOnce)
	s.readBuffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.readErr != nil:
		return 0, os.NewSyscallError("read", s.readErr)
	case s.readCount == 0:
		return 0, io.EOF
	}
	return s.readCount, nil
}

func (s *socket) Close() error {
	if watcher := s.expiry.Load(); watcher != nil {
		watcher.stop()
	}
	return s.Conn.Close()
}

// moveToLoop must not overlap any other call. After an error the socket is closed.
func (s *socket) moveToLoop(loop *eventloop.Loop) error {
	adopted, err := loop.Adopt(s.Conn)
	if err == nil {
		s.Conn = adopted
		s.raw, err = adopted.SyscallConn()
	}
	return err
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.buffering {
		return s.Conn.Write(data)
	}
	if s.backlog.Add(int64(len(data))) > MaxBacklogBytes+s.snapshotBytes.Load() {
		return 0, errBacklogFull
	}
	s.mutex.Lock()
	s.pending = append(bufferpool.Grow(s.pending, len(data)), data...)
	s.mutex.Unlock()
	return len(data), nil
}

// reserveRecords lets the records of byteCount bytes of plaintext be collected without a move to a larger buffer.
func (s *socket) reserveRecords(byteCount int) {
	const overheadDivisor = 256 // A full record adds one part in 745.
	if byteCount >= bufferpool.MinBytes {
		s.mutex.Lock()
		s.pending = bufferpool.Grow(s.pending, byteCount+byteCount/overheadDivisor)
		s.mutex.Unlock()
	}
}

func (s *socket) flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.draining {
		return
	}
	s.written = 0
	_ = s.raw.Write(s.writeOnce)
	written := max(s.written, 0)
	s.backlog.Add(-int64(written))
	if written == len(s.pending) {
		s.pending = retainBuffer(s.pending[:0])
		return
	}
	s.draining = true
	go s.drain(written)
}

// drain writes the pending output from offset on.
func (s *socket) drain(offset int) {
	for ; ; offset = 0 {
		s.mutex.Lock()
		output := s.pending
		s.pending, s.draining = nil, len(output) > 0
		s.mutex.Unlock()
		if len(output) == 0 {
			return
		}
		if _, err := s.Conn.Write(output[offset:]); err != nil {
			_ = s.Close()
			return
		}
		s.backlog.Add(-int64(len(output) - offset))
		bufferpool.Release(output)
	}
}
