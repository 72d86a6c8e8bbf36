package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MeasureInputAge returns a lower bound on the time since the kernel last received data on the
// socket, and whether the peer has closed it since. It costs a system call.
func (s *Socket) MeasureInputAge() (age time.Duration, isPeerClosed bool) {
	var info unix.TCPInfo
	if !s.readTCPInfo(&info) {
		return 0, false
	}
	return max(time.Duration(info.Last_data_recv)*time.Millisecond-maxJiffy, 0), info.State != unix.BPF_TCP_ESTABLISHED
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
