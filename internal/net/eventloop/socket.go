package eventloop

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// readBudgetBytes is the input of one socket in one round, so that a large transfer does not delay the others.
	readBudgetBytes = 256 << 10
	// bulkBudgetBytes, for each core, is the input of all PriorityBulk sockets in one round: about a millisecond.
	bulkBudgetBytes = 1 << 20
)

// getReadBudget returns the input of each of a round's socketCount sockets of one priority.
func getReadBudget(priority Priority, socketCount int, coreCount float64) int {
	if priority != PriorityBulk || socketCount*readBudgetBytes <= bulkBudgetBytes {
		return readBudgetBytes
	}
	return min(int(bulkBudgetBytes*coreCount)/socketCount, readBudgetBytes)
}

// ErrWouldBlock is the result of a Read inside a Serve handler when no input is left for this round.
// It is a temporary net.Error, so crypto/tls keeps a partial record and stays usable.
var ErrWouldBlock error = wouldBlockError{}

type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "no input is ready" }
func (wouldBlockError) Timeout() bool   { return false }
func (wouldBlockError) Temporary() bool { return true }

// Socket is a TCP connection that a Loop polls. It implements net.Conn and syscall.Conn.
// One goroutine may Read or Serve, and one may be in a blocking Write.
type Socket struct {
	loop *Loop
	// mayHaveInput is cleared by a short read and set by an event, so no read is made only to find nothing.
	mayHaveInput atomic.Bool
	// hasHangup keeps mayHaveInput set, because the end of the input may share one event with data.
	hasHangup atomic.Bool
	priority  atomic.Int32
	// inputNotBefore is a time, since Loop.start, before the input of the last event arrived.
	inputNotBefore atomic.Int64
	isQueued       bool // in Loop.waiting
	isPostponed    bool // in Loop.postponed
	weight         int  // see SetWeight
	roundBudget    int  // the readBudget at the start of the next handler call
	spareBudget    int  // see ExtendReadBudget

	handlerMutex sync.Mutex // held during a handler call; protects the fields below
	handler      func() bool
	readBudget   int
	// isServing is set while Read must not block.
	isServing bool
	// task is that of SetTask, or nil. It belongs to the reader.
	task *Task
	// next is that of ServeThen, until it is started.
	next atomic.Pointer[func()]

	mutex      sync.Mutex // held during each system call; protects descriptor
	descriptor int        // -1 once closed
	// hasTimestamps, isDiscarding and lastArrival, in Unix nanoseconds or 0, belong to the reader: see arrival.go.
	hasTimestamps, isDiscarding bool
	lastArrival                 int64
	// lowWaterMark is the kernel's, or 0 for its default. Both marks belong to the reader: see ExpectInput.
	lowWaterMark, nextLowWaterMark int32
	// acceptedBytes counts the output that the kernel has accepted.
	acceptedBytes atomic.Int64

	reader, writer waiter
	stopWatching   func()
	local, remote  net.Addr
}

// Adopt moves a TCP connection from the runtime's poller to the loop, unless it is there. It takes ownership of conn.
func (l *Loop) Adopt(conn net.Conn) (*Socket, error) {
	if socket, isSocket := conn.(*Socket); isSocket && socket.loop == l {
		return socket, nil
	}
	defer func() { _ = conn.Close() }()
	return l.adoptDuplicate(conn.(syscall.Conn), conn.LocalAddr(), conn.RemoteAddr())
}

func (l *Loop) adoptDuplicate(original syscall.Conn, local, remote net.Addr) (*Socket, error) {
	raw, err := original.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = duplicateDescriptor(int(descriptor)) })
	if err = errors.Join(err, controlErr); err != nil {
		return nil, err
	}
	return l.adoptDescriptor(duplicate, local, remote)
}

// adoptDescriptor takes ownership of a non-blocking socket.
func (l *Loop) adoptDescriptor(descriptor int, local, remote net.Addr) (s *Socket, err error) {
	s = &Socket{loop: l, descriptor: descriptor, local: local, remote: remote}
	s.reader.signal, s.writer.signal = make(chan struct{}, 1), make(chan struct{}, 1)
	s.mayHaveInput.Store(true)
	l.setSocket(s.descriptor, s)
	if s.stopWatching, err = l.poller.watch(s.descriptor); err != nil {
		s.stopWatching = func() {}
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// ServeThen makes the loop call handle whenever input may have arrived, from its next round on. Once handle
// reports done or the socket is closed, next runs on a new goroutine; until then the socket needs none.
// handle must not block, and must Read until ErrWouldBlock unless done.
// The handlers of different sockets may run concurrently.
func (s *Socket) ServeThen(handle func() (done bool), next func()) {
	s.handlerMutex.Lock()
	s.handler, s.isServing = handle, true
	s.next.Store(&next)
	s.handlerMutex.Unlock()
	if s.IsClosed() {
		s.stopServing()
	} else {
		s.Reschedule() // for the input that arrived earlier
	}
}

// Serve is ServeThen for a caller that waits for the end.
func (s *Socket) Serve(handle func() (done bool)) {
	ended := make(chan struct{})
	s.ServeThen(handle, func() { close(ended) })
	<-ended
}

// stopServing starts ServeThen's next, after any running handler call.
func (s *Socket) stopServing() {
	next := s.next.Swap(nil)
	if next != nil {
		go func() {
			s.handlerMutex.Lock()
			s.handler, s.isServing = nil, false
			s.handlerMutex.Unlock()
			(*next)()
		}()
	}
}

// IsServing reports whether the caller, which must be the socket's reader, is a Serve handler.
func (s *Socket) IsServing() bool { return s.isServing }

// SetWeight tells the loop how many requests the next handler call will probably serve, so that a few
// busy sockets are shared among threads. Only the handler may call it.
func (s *Socket) SetWeight(requestCount int) { s.weight = requestCount }

// ExtendReadBudget lets this handler call read the socket's share of bulkBudgetBytes if that is more, but at most
// maxBytes. It is for a large body, whose every round may wake a peer. Only the handler may call it.
func (s *Socket) ExtendReadBudget(maxBytes int) {
	s.readBudget += max(min(s.spareBudget, maxBytes-s.roundBudget), 0)
	s.spareBudget = 0
}

// SetUrgent lets the socket's input start a round early, for a peer that paces its own output.
// The rounds then follow that peer's, and on average are at least four fifths of the interval apart.
func (s *Socket) SetUrgent() {
	_ = s.control(s.loop.poller.watchUrgent) // A closed socket has no input.
}

// Reschedule makes the loop call the handler in the next round.
func (s *Socket) Reschedule() {
	s.loop.mutex.Lock()
	s.loop.rescheduled = append(s.loop.rescheduled, s)
	s.loop.mutex.Unlock()
	s.loop.RequestRound()
}

// recordEvent reports whether the event concerns the reader.
func (s *Socket) recordEvent(event event) bool {
	if event.hangup {
		s.hasHangup.Store(true)
	}
	if event.writable && s.writer.isWaiting.Load() {
		s.writer.notify()
	}
	if event.readable {
		s.mayHaveInput.Store(true)
	}
	return event.readable
}

func (s *Socket) handleInput() {
	s.handlerMutex.Lock()
	defer s.handlerMutex.Unlock()
	if s.handler == nil {
		s.reader.notify()
	} else {
		s.readBudget = s.roundBudget
		if s.handler() {
			s.handler = nil
			s.stopServing()
		} else if s.readBudget <= 0 {
			s.Reschedule()
		}
	}
}

// Read implements net.Conn. Inside a Serve handler it returns ErrWouldBlock instead of waiting.
func (s *Socket) Read(buffer []byte) (int, error) {
	for {
		if s.isServing && s.readBudget <= 0 {
			return 0, ErrWouldBlock
		}
		if count, err := s.tryRead(buffer); err != ErrWouldBlock {
			s.readBudget -= count
			if s.task != nil && err == nil {
				if err := s.beginTurn(); err != nil {
					return 0, err
				}
			}
			return count, err
		}
		s.applyLowWaterMark()
		if s.isServing {
			return 0, ErrWouldBlock
		} else if s.task != nil {
			s.task.EndTurn()
		}
		if err := s.reader.wait(); err != nil {
			return 0, err
		}
	}
}

func (s *Socket) tryRead(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	} else if len(buffer) == 0 {
		return 0, nil
	} else if !s.mayHaveInput.Swap(false) {
		return 0, ErrWouldBlock
	}
	count, err := s.receive(buffer)
	if err == syscall.EAGAIN {
		return 0, ErrWouldBlock
	}
	if count <= 0 || count == len(buffer) || s.hasHangup.Load() {
		s.mayHaveInput.Store(true)
	}
	if err != nil {
		return 0, os.NewSyscallError("read", err)
	} else if count == 0 {
		return 0, io.EOF
	}
	return count, nil
}

// TryWrite writes as much of data as the kernel accepts at once.
func (s *Socket) TryWrite(data []byte) (count int, err error) {
	if closedErr := s.control(
		func(descriptor int) { count, err = WriteDescriptor(descriptor, data) },
	); closedErr != nil ||
		err == syscall.EAGAIN {
		return 0, closedErr
	}
	s.acceptedBytes.Add(int64(count))
	return count, os.NewSyscallError("write", err)
}

// GetAcceptedBytes returns the count of output bytes that the kernel has accepted, also during a Write.
func (s *Socket) GetAcceptedBytes() int64 { return s.acceptedBytes.Load() }

// Write implements net.Conn. It blocks, so a handler must use TryWrite instead.
func (s *Socket) Write(data []byte) (written int, err error) {
	s.writer.isWaiting.Store(true)
	defer s.writer.isWaiting.Store(false)
	for err == nil && written < len(data) {
		var count int
		if count, err = s.TryWrite(data[written:]); count == 0 && err == nil {
			err = s.writer.wait()
		}
		written += count
	}
	return written, err
}

func (s *Socket) control(use func(descriptor int)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor < 0 {
		return net.ErrClosed
	}
	use(s.descriptor)
	return nil
}

// IsClosed reports whether Close was called.
func (s *Socket) IsClosed() bool { return s.control(func(int) {}) != nil }

// CloseWrite sends FIN.
func (s *Socket) CloseWrite() (err error) {
	closedErr := s.control(func(descriptor int) { err = syscall.Shutdown(descriptor, syscall.SHUT_WR) })
	return errors.Join(closedErr, err)
}

// Close implements net.Conn. It ends a Read, Write or Serve.
func (s *Socket) Close() (err error) {
	closedErr := s.control(func(descriptor int) {
		s.loop.setSocket(descriptor, nil)
		s.stopWatching()
		s.descriptor, err = -1, syscall.Close(descriptor)
	})
	s.reader.notify()
	s.writer.notify()
	s.stopServing()
	return errors.Join(closedErr, err)
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.local }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remote }

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn. The deadline ends only a Read that has to wait.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	s.reader.setDeadline(deadline)
	return nil
}

// SetWriteDeadline implements net.Conn. The deadline ends only a Write that has to wait.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	s.writer.setDeadline(deadline)
	return nil
}

// SyscallConn implements syscall.Conn. Its Read and Write call their argument once and never wait.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return rawSocket{s}, nil }

type rawSocket struct{ socket *Socket }

func (r rawSocket) Control(use func(uintptr)) error {
	return r.socket.control(func(descriptor int) { use(uintptr(descriptor)) })
}

func (r rawSocket) Read(use func(uintptr) bool) error { return r.Write(use) }

func (r rawSocket) Write(use func(uintptr) bool) error {
	return r.socket.control(func(descriptor int) { use(uintptr(descriptor)) })
}

// waiter blocks one goroutine until a notification or a deadline. A wake-up may be spurious.
type waiter struct {
	isWaiting atomic.Bool
	signal    chan struct{}
	deadline  atomic.Pointer[time.Time]
}

func (w *waiter) notify() {
	select {
	case w.signal <- struct{}{}:
	default:
	}
}

func (w *waiter) setDeadline(deadline time.Time) {
	w.deadline.Store(&deadline)
	w.notify()
}

func (w *waiter) wait() error {
	if deadline := w.deadline.Load(); deadline != nil && !deadline.IsZero() {
		remaining := time.Until(*deadline)
		if remaining <= 0 {
			return os.ErrDeadlineExceeded
		}
		defer time.AfterFunc(remaining, w.notify).Stop()
	}
	<-w.signal
	return nil
}
