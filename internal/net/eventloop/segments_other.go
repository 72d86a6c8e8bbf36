//go:build !linux

package eventloop

import "time"

// CountSegments returns false: only Linux reports a socket's segments.
func (*Socket) CountSegments() (sentCount, retransmittedCount uint32, ok bool) { return 0, 0, false }

// ProbePeerKernel returns false: only Linux reports a socket's retransmissions.
func (*Socket) ProbePeerKernel(time.Duration) bool { return false }
