package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// slowStartDuration is the time in which best-effort attempts regain the whole credit after an election. The credit
// would let their backlog keep a queue of one horizon at the new leader, and each in-floor request that the election
// has already delayed would wait in it twice. journal/leader-failure.md has the measurements.
const slowStartDuration = 500 * time.Millisecond

// getBestEffortRoom returns how many best-effort requests may follow inFloorCount others in the session's next batch.
func (m *Machine) getBestEffortRoom(s *session, inFloorCount int) int {
	room := s.credit.getBestEffortRoom(inFloorCount)
	if remaining := s.slowStartEnd - m.now; remaining > 0 {
		share := 1 - float64(remaining)/float64(slowStartDuration)
		limit := protocol.MinCredit + int(share*float64(s.credit.getLimit()))
		room = min(room, max(limit-s.credit.bestEffortCount, 0))
	}
	return room
}
