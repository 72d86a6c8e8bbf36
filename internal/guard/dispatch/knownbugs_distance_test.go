package dispatch

import (
	"testing"
	"time"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestCommitsAboveAThirdOfTheDeadlineDelayNoRequest(t *testing.T) {
	knownbug.ExpectFailure(t, `is not greater than or equal to "0.999"`, func(t *testing.T) {
		s := newScenario(fastCancel, 120*time.Millisecond)
		s.workers, s.deadline = 8, 300*time.Millisecond
		s.addContracts(0.1, 0)
		assertLatencyFloor(t, s.run(), contractCount)
	})
}
