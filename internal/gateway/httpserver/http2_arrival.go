package httpserver

import "time"

const (
	// backlogReadBytes is the input that shares one arrival time while a backlog is read: a few small requests.
	backlogReadBytes = 2 << 10
	// arrivalTolerance is the wait up to which input needs no further system call to find its arrival and its client.
	arrivalTolerance = 10 * time.Millisecond
)

// arrivalClock finds when the input of an HTTP/2 connection reached the kernel. The time of the socket's last
// packet, which serves HTTP/1.1, would put all requests that waited through a pause in one window.
// The socket's reader owns it.
type arrivalClock struct {
	// mayBeLate says that unread input may have waited, so that reads must be short.
	mayBeLate bool
	// lastArrival is not before the arrival of the last byte that was read.
	lastArrival time.Time
	order       inputOrder
	// isStopped says that no frame follows, and that reads may wait.
	isStopped bool
}

func (s *socket) startArrivalClock() {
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
	if clock.mayBeLate {
		buffer = buffer[:min(len(buffer), backlogReadBytes)]
	}
	count, err := s.readToBoundary(buffer)
	if count > 0 {
		age, isKnown := s.MeasureReadAge()
		if !isKnown && clock.mayBeLate { // The packet arrived before the kernel recorded times.
			age, _ = s.MeasureInputAge()
		}
		clock.mayBeLate = age > arrivalTolerance // Later input is newer.
		clock.lastArrival = time.Now().Add(-max(age, 0))
	}
	return count, err
}

// MeasureHeadAge is Conn.MeasureHeadAge. ServeHead runs on the socket's reader, which sets arrival.
func (s *stream) MeasureHeadAge() time.Duration { return time.Since(s.arrival) }

// MeasureInputAge is Conn.MeasureInputAge.
func (s *stream) MeasureInputAge() (age time.Duration, hasLeft bool) {
	// ReadBody has seen the end of the input, after which arrival and maxFrameWait do not change.
	age = time.Since(s.arrival)
	if max(age, s.maxFrameWait) <= arrivalTolerance {
		return age, false
	}
	_, hasLeft = s.conn.socket.MeasureInputAge()
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	if hasLeft || s.isClosed { // The end of a large body arrives only once the server reads.
		return max(age, s.maxFrameWait), true
	}
	return age, false
}
