package eventloop

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// RecordArrivals makes the kernel record the time of each later packet. The connections of AdoptListener need no call.
func (s *Socket) RecordArrivals() {
	if !s.hasTimestamps {
		_ = s.control(func(descriptor int) { // A closed socket fails its next Read.
			s.hasTimestamps = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) == nil
		})
	}
}

// receive is the system call of a Read. It needs Socket.mutex.
func (s *Socket) receive(buffer []byte) (int, error) {
	if !s.hasTimestamps && !s.isDiscarding {
		return ReadDescriptor(s.descriptor, buffer)
	}
	var flags uintptr
	if s.isDiscarding {
		flags = unix.MSG_TRUNC
	}
	var control struct {
		header  unix.Cmsghdr
		arrival unix.Timespec
	}
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	count, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(s.descriptor), uintptr(unsafe.Pointer(&message)), flags)
	if errno != 0 {
		return 0, errno
	} else if count > 0 {
		s.lastArrival = control.arrival.Nano()
	}
	return int(count), nil
}
