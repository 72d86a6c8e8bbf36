package eventloop

import "golang.org/x/sys/unix"

// CountSegments returns the TCP segments with data that the socket has sent, and the retransmissions among them.
// Both counts wrap. It costs a system call.
func (s *Socket) CountSegments() (sentCount, retransmittedCount uint32, ok bool) {
	_ = s.control(func(descriptor int) { // A closed socket has no counts.
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sentCount, retransmittedCount, ok = info.Data_segs_out, info.Total_retrans, true
		}
	})
	return sentCount, retransmittedCount, ok
}
