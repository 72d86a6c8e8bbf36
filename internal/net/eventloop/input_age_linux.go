package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxJiffy is the coarsest resolution of the kernel's TCP timestamps.
const maxJiffy = 10 * time.Millisecond

// MeasureInputAge returns a lower bound on the time since the kernel last received data on the
// socket, and whether the peer has closed it since. It costs a system call.
func (s *Socket) MeasureInputAge() (age time.Duration, isPeerClosed bool) {
	age, isPeerClosed = s.readInputAge()
	return max(age-maxJiffy, 0), isPeerClosed
}

// EstimateInputWait returns the time since the kernel last received data on the socket, in whole
// kernel ticks of 1 to 10 ms, so only the mean of many values is exact. It costs a system call.
func (s *Socket) EstimateInputWait() time.Duration {
	age, _ := s.readInputAge()
	return age
}

func (s *Socket) readInputAge() (age time.Duration, isPeerClosed bool) {
	var info unix.TCPInfo
	if !s.readTCPInfo(&info) {
		return 0, false
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond, info.State != unix.BPF_TCP_ESTABLISHED
}

// readTCPInfo reports false for a closed socket.
func (s *Socket) readTCPInfo(info *unix.TCPInfo) (ok bool) {
	_ = s.control(func(descriptor int) {
		length := uint32(unsafe.Sizeof(*info))
		// The call is raw, because an ordinary one wakes the runtime's monitor thread.
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&length)), 0)
		ok = errno == 0
	})
	return ok
}
