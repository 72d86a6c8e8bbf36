package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// maxJiffy is the coarsest resolution of the kernel's TCP timestamps.
const maxJiffy = 10 * time.Millisecond

// MeasureInputAge returns a lower bound on the time since the kernel last received data on the
// socket, and whether the peer has closed it since. It costs a system call.
func (s *Socket) MeasureInputAge() (age time.Duration, isPeerClosed bool) {
	_ = s.control(func(descriptor int) { // A closed socket has no age.
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = max(time.Duration(info.Last_data_recv)*time.Millisecond-maxJiffy, 0)
			isPeerClosed = info.State != unix.BPF_TCP_ESTABLISHED
		}
	})
	return age, isPeerClosed
}
