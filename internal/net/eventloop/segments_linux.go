package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// maxRTOMilliseconds is the least value of TCP_RTO_MAX_MS, which needs Linux 6.15.
const maxRTOMilliseconds = 1000

// CountSegments returns the TCP segments with data that the socket has sent, and the retransmissions among them.
// Both counts wrap. It costs a system call.
func (s *Socket) CountSegments() (sentCount, retransmittedCount uint32, ok bool) {
	var info unix.TCPInfo
	ok = s.readTCPInfo(&info)
	return info.Data_segs_out, info.Total_retrans, ok
}

// ProbePeerKernel reports whether the peer's kernel answers, as it does even for a paused process. It is false once
// retransmissions or probes of a full receive window have had no answer for timeout. It costs a system call.
func (s *Socket) ProbePeerKernel(timeout time.Duration) bool {
	var info unix.TCPInfo
	if !s.readTCPInfo(&info) || info.State != unix.BPF_TCP_ESTABLISHED {
		return false
	}
	if info.Notsent_bytes > 0 {
		// The interval between window probes otherwise doubles up to 2 minutes, as it does on a kernel without the option.
		_ = s.control(func(descriptor int) {
			_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxRTOMilliseconds)
		})
	}
	// One probe may be in transit, or unanswered because of the peer's net.ipv4.tcp_invalid_ratelimit.
	return info.Retransmits == 0 && info.Probes <= 1 || time.Duration(info.Last_ack_recv)*time.Millisecond < timeout
}
