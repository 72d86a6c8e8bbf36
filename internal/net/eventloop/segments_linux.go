package eventloop

import "golang.org/x/sys/unix"

// CountSegments returns the TCP segments with data that the socket has sent, and the retransmissions among them.
// Both counts wrap. It costs a system call.
func (s *Socket) CountSegments() (sentCount, retransmittedCount uint32, ok bool) {
	var info unix.TCPInfo
	ok = s.readTCPInfo(&info)
	return info.Data_segs_out, info.Total_retrans, ok
}

// IsRetransmitting reports whether the oldest unacknowledged segment has timed out. It costs a system call.
func (s *Socket) IsRetransmitting() bool {
	var info unix.TCPInfo
	return s.readTCPInfo(&info) && info.Retransmits > 0
}
