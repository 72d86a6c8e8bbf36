package eventloop

import "io"

const (
	// A reader that expects minExpectedBytes is woken only once they have arrived, or maxLowWaterMark of them.
	minExpectedBytes, maxLowWaterMark = 64 << 10, 1 << 20
	// maxDecoderBytes is more than a TLS record, of which a decoder may hold a part while it waits.
	maxDecoderBytes = 20 << 10
)

// ExpectInput says that the reader has no use for fewer than byteCount more bytes, of plaintext if it has TLS.
// A large body then wakes it once instead of for each packet. The reader must repeat the call before each read,
// and end with a byteCount of 0.
func (s *Socket) ExpectInput(byteCount int) {
	s.nextLowWaterMark = 0
	if byteCount >= minExpectedBytes {
		s.nextLowWaterMark = int32(min(byteCount-maxDecoderBytes, maxLowWaterMark))
	}
}

// applyLowWaterMark precedes each wait for input.
func (s *Socket) applyLowWaterMark() {
	if s.lowWaterMark != s.nextLowWaterMark {
		s.lowWaterMark = s.nextLowWaterMark
		_ = s.control(func(descriptor int) { setLowWaterMark(descriptor, max(s.lowWaterMark, 1)) })
	}
}

// ReadFull is io.ReadFull with ExpectInput. source must read the socket only when it has nothing else to return.
func (s *Socket) ReadFull(source io.Reader, buffer []byte) (int, error) {
	if len(buffer) < minExpectedBytes {
		return io.ReadFull(source, buffer)
	}
	defer s.ExpectInput(0)
	return io.ReadFull(expectingReader{s, source}, buffer)
}

// expectingReader expects input for the whole buffer of each Read.
type expectingReader struct {
	socket *Socket
	source io.Reader
}

func (r expectingReader) Read(buffer []byte) (int, error) {
	r.socket.ExpectInput(len(buffer))
	return r.source.Read(buffer)
}
