//go:build !linux

package httpserver

// getUnacknowledgedBytes returns 0: only Linux reports that size.
func (*socket) getUnacknowledgedBytes() int { return 0 }

// getUnreadBytes returns 0, so that only arrival times order a reset and a write.
func (*socket) getUnreadBytes() int { return 0 }

// isDisconnected returns false: only Linux reports that state.
func (*socket) isDisconnected() bool { return false }

// mayWindowBeClosed returns false: only Linux reports the use of the receive buffer.
func (*socket) mayWindowBeClosed() bool { return false }
