package eventloop

import "time"

const (
	// maxJiffy is the coarsest resolution of the kernel's TCP timestamps.
	maxJiffy = 10 * time.Millisecond
	// MaxInputAgeError is the most by which the result of MeasureInputAge is too low.
	MaxInputAgeError = 2 * maxJiffy
)

// discardBuffer is the target of every Discard. Linux does not write to it, and nothing reads it.
var discardBuffer [readBudgetBytes]byte

// Discard is a Read of up to byteCount bytes that nobody needs. On Linux it copies nothing.
func (s *Socket) Discard(byteCount int) (int, error) {
	s.isDiscarding = true
	count, err := s.Read(discardBuffer[:min(byteCount, len(discardBuffer))])
	s.isDiscarding = false
	return count, err
}

// MeasureReadAge returns the time since the kernel received the last packet that a Read has consumed. It needs no
// system call, and excludes the last step of the wall clock. isKnown is false before RecordArrivals.
// Only the socket's reader may call it.
func (s *Socket) MeasureReadAge() (age time.Duration, isKnown bool) {
	if s.lastArrival == 0 {
		return 0, false
	}
	return processWallClock.measureAge(s.lastArrival), true
}
