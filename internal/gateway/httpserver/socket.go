package httpserver

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// drainStepBytes is the output that a client must read within each writeTimeout.
const drainStepBytes = 64 << 10

var errOutputLimit = errors.New("unread output exceeds MaxAccountOutputBytes")

// socket is a connection whose Write never blocks. What the kernel does not
// accept is charged to the account and written by a temporary goroutine.
type socket struct {
	net.Conn
	raw         syscall.RawConn
	account     atomic.Pointer[Account]
	writeOnce   func(descriptor uintptr) bool
	draining    atomic.Bool
	outputLimit int64

	mutex      sync.Mutex // protects the fields below
	drained    sync.Cond
	unwritten  []byte // the argument and result of writeOnce
	backlog    []byte
	charged    *Account // pays for backlog
	closeAfter bool
}

func (s *socket) initialize(conn net.Conn) (err error) {
	s.Conn, s.drained.L = conn, &s.mutex
	s.writeOnce = func(descriptor uintptr) bool {
		// An error leaves the output unwritten; the blocking write in drain reports it.
		written, _ := syscall.Write(int(descriptor), s.unwritten)
		s.unwritten = s.unwritten[max(written, 0):]
		return true
	}
	s.raw, err = conn.(syscall.Conn).SyscallConn()
	return err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rest := data
	if !s.draining.Load() {
		s.unwritten = data
		err := s.raw.Write(s.writeOnce)
		if rest, s.unwritten = s.unwritten, nil; err != nil || len(rest) == 0 {
			return len(data) - len(rest), err
		}
		s.charged = s.account.Load()
		s.draining.Store(true)
		go s.drain()
	}
	if s.charged.outputBytes.Add(int64(len(rest))) > s.outputLimit {
		s.charged.outputBytes.Add(-int64(len(rest)))
		return 0, errOutputLimit
	}
	s.backlog = append(s.backlog, rest...)
	return len(data), nil
}

func (s *socket) drain() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.backlog) > 0 {
		step := s.backlog[:min(len(s.backlog), drainStepBytes)]
		s.mutex.Unlock()
		_ = s.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := s.Conn.Write(step); err != nil {
			_ = s.Close()
		}
		s.mutex.Lock()
		s.backlog = s.backlog[len(step):]
		s.charged.outputBytes.Add(-int64(len(step)))
	}
	_ = s.SetWriteDeadline(time.Time{})
	s.backlog = nil
	s.draining.Store(false)
	s.drained.Broadcast()
	s.applyCloseLocked()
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
		_ = s.Conn.(interface{ CloseWrite() error }).CloseWrite()
	}
}
