//go:build !linux

package eventloop

// CountSegments returns false: only Linux reports a socket's segments.
func (*Socket) CountSegments() (sentCount, retransmittedCount uint32, ok bool) { return 0, 0, false }

// IsRetransmitting returns false: only Linux reports that.
func (*Socket) IsRetransmitting() bool { return false }
