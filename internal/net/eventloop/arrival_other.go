//go:build !linux

package eventloop

// RecordArrivals does nothing: only Linux records the arrival of TCP packets.
func (s *Socket) RecordArrivals() {}

func (s *Socket) receive(buffer []byte) (int, error) { return ReadDescriptor(s.descriptor, buffer) }
