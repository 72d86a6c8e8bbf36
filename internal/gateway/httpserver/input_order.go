package httpserver

import "sync"

// inputOrder tells whether the input of an HTTP/2 connection reached the kernel before a write. Arrival times cannot:
// recent input has none, and packets that the kernel has merged share the last.
type inputOrder struct {
	mutex sync.Mutex // protects the fields below, and is held during a read
	// readBytes is the end of the last read in the socket's input. The socket's reader needs no mutex to load it.
	readBytes int64
	// boundaries are the ascending results of markInput above readBytes. No read crosses one.
	boundaries []int64
}

// markInput returns the end of the input that has arrived. A frame precedes the call if the read that
// completes it leaves inputOrder.readBytes at or below the result.
func (s *socket) markInput() int64 {
	order := &s.arrivals.order
	order.mutex.Lock()
	defer order.mutex.Unlock()
	end := order.readBytes + int64(s.getUnreadBytes())
	if end > order.readBytes {
		order.boundaries = append(order.boundaries, end)
	}
	return end
}

// readToBoundary is readInput within the limit of markInput. It must not wait.
func (s *socket) readToBoundary(buffer []byte) (int, error) {
	order := &s.arrivals.order
	order.mutex.Lock()
	defer order.mutex.Unlock()
	if len(order.boundaries) > 0 {
		buffer = buffer[:min(int64(len(buffer)), order.boundaries[0]-order.readBytes)]
	}
	count, err := s.readInput(buffer)
	order.readBytes += int64(count)
	for len(order.boundaries) > 0 && order.boundaries[0] <= order.readBytes {
		order.boundaries = order.boundaries[1:]
	}
	return count, err
}
