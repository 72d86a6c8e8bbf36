//go:build !linux

package eventloop

// muteInput does nothing: only on Linux does a read return less than SO_RCVLOWAT.
func (s *Socket) muteInput(bool) (isSet bool) { return false }
