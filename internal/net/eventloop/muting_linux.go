package eventloop

import "golang.org/x/sys/unix"

// mutedBytes of unread input cause no event on a muted socket. A hangup still does.
const mutedBytes = 16 << 10

// muteInput reports whether it has set the state. Unmuting causes an event for any unread input.
func (s *Socket) muteInput(isMuted bool) (isSet bool) {
	minBytes := 1
	if isMuted {
		minBytes = mutedBytes
	}
	_ = s.control(func(descriptor int) { // A closed socket has no input.
		isSet = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, minBytes) == nil
	})
	return isSet
}
