package lifecycle

import (
	"iter"
	"time"
)

// ListStreams yields the admitted streams whose clients are connected, and which arrived at least minAge ago.
// Its cost does not depend on the count of younger requests.
func (m *Machine) ListStreams(minAge time.Duration) iter.Seq[*Request] {
	return func(yield func(*Request) bool) {
		for _, s := range m.sessions {
			for request := s.first; request != nil && m.now-request.ReceivedAt >= minAge; request = request.next {
				isOpenStream := request.Kind == KindExecute && request.Attempt.Stream && request.phase >= phaseHolding
				if isOpenStream && !request.abandoned && !yield(request) {
					return
				}
			}
		}
	}
}
