package httpserver

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// backlogReadBytes is the input that shares one arrival time while a backlog is read: a few small requests.
	backlogReadBytes = 2 << 10
	// arrivalTolerance is the wait that does not count, as in eventloop.Socket.MeasureInputAge.
	arrivalTolerance = 10 * time.Millisecond
)

// arrivalClock finds when the input of an HTTP/2 connection reached the kernel. The time of the socket's last
// packet, which serves HTTP/1.1, would put all requests that waited through a pause in one window.
// The socket's reader owns it.
type arrivalClock struct {
	// mayBeLate says that unread input may have waited, so that reads must ask for its time.
	mayBeLate bool
	// lastArrival is not before the arrival of the last byte that was read.
	lastArrival time.Time
	order       inputOrder
	// isStopped says that no frame follows, and that reads may wait.
	isStopped bool
}

// startArrivalClock makes the kernel record the time of each packet.
func (s *socket) startArrivalClock() {
	s.controlDescriptor(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) // Read has a fallback.
	})
	age, _ := s.MeasureInputAge()
	s.arrivals = &arrivalClock{mayBeLate: true, lastArrival: time.Now().Add(-age)}
}

func (s *socket) controlDescriptor(use func(descriptor int)) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) }) // A closed socket fails its next Read.
	}
}

// Read keeps the arrival clock of an HTTP/2 connection.
func (s *socket) Read(buffer []byte) (int, error) {
	clock := s.arrivals
	if clock == nil || clock.isStopped {
		return s.readInput(buffer)
	}
	var age time.Duration
	if clock.mayBeLate {
		var count int
		count, age = s.peekInputAge(buffer[:min(len(buffer), backlogReadBytes)])
		clock.mayBeLate = age > arrivalTolerance // Later input is newer.
		if clock.mayBeLate {
			buffer = buffer[:count]
		}
	}
	count, err := s.readToBoundary(buffer)
	if count > 0 {
		clock.lastArrival = time.Now().Add(-age)
	}
	return count, err
}

// peekInputAge copies the next input to buffer without consuming it, and returns the age of its last byte.
func (s *socket) peekInputAge(buffer []byte) (count int, age time.Duration) {
	var control [64]byte
	var controlBytes int
	s.controlDescriptor(func(descriptor int) {
		var err error
		count, controlBytes, _, _, err = unix.Recvmsg(descriptor, buffer, control[:], unix.MSG_PEEK)
		s.recordReset(err) // Read reports other errors.
	})
	if count <= 0 {
		return 0, 0
	}
	if controlBytes >= unix.CmsgLen(int(unsafe.Sizeof(unix.Timeval{}))) {
		header, data, _, err := unix.ParseOneSocketControlMessage(control[:controlBytes])
		if err == nil && header.Type == unix.SCM_TIMESTAMP {
			return count, max(time.Since(time.Unix((*unix.Timeval)(unsafe.Pointer(&data[0])).Unix())), 0)
		}
	}
	age, _ = s.MeasureInputAge() // The packet arrived before the kernel recorded times.
	return count, age
}

// MeasureInputAge is Conn.MeasureInputAge.
func (s *stream) MeasureInputAge() (age time.Duration, hasLeft bool) {
	// ReadBody has seen the end of the input, after which arrival and maxFrameWait do not change.
	age = max(time.Since(s.arrival)-arrivalTolerance, 0)
	if age == 0 && s.maxFrameWait <= arrivalTolerance {
		return 0, false
	}
	_, hasLeft = s.conn.socket.MeasureInputAge()
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	if hasLeft || s.isClosed { // The end of a large body arrives only once the server reads.
		return max(age, s.maxFrameWait-arrivalTolerance), true
	}
	return age, false
}
