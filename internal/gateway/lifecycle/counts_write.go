package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Output only buffers, at the time of the machine's last input. The wait from then until the write counts toward a
// deadline. The write itself does not, because a client decides its duration by not reading.

// writeTiming describes the output that ends a request's latency: a stream's first content, or a whole response.
type writeTiming struct {
	// bufferedAt is the monotonic time of that output, until RecordWrite. It is 0 otherwise.
	bufferedAt time.Duration
	// isOnTime says that the request has finished, with timeLeft from that output to its deadline.
	isOnTime bool
	timeLeft time.Duration
}

// HasDeadline reports whether the caller must pass the write of the request's output to Machine.RecordWrite.
func (r *Request) HasDeadline() bool {
	return r.counting.contractDeadline != 0 && r.Status.Class == protocol.Assured && !r.Async
}

func (r *Request) recordBufferedOutput(now time.Duration) { r.counting.write.bufferedAt = now }

// RecordWrite takes the monotonic time at which a write of the request's buffered output began.
func (m *Machine) RecordWrite(request *Request, startedAt time.Duration) {
	write := &request.counting.write
	if write.bufferedAt == 0 || startedAt < write.bufferedAt {
		return
	}
	delay := startedAt - write.bufferedAt
	write.bufferedAt = 0
	if write.isOnTime && delay > write.timeLeft {
		addLateResponse(request)
	} else if request.Attempt.Stream {
		request.Delivery.delayFirstContent(delay)
	}
}
