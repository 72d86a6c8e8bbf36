package guardlink_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// Busy guards answer each second and finish no handshake. A handshake costs them about as much as 10 heartbeats, so
// more than one in 2 s doubles their load.
func TestLateAnswersCauseFewDials(t *testing.T) {
	const reason = "the dials sustain the overload"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f, dialCount := newCellFixture(t, 0, 50, 51, 70), 0
		for ; f.now < 20*time.Second; f.now += time.Millisecond {
			if f.now%time.Second == 0 {
				f.HandleAnswer(0, 1)
			}
			if f.now%(200*time.Millisecond) == 0 {
				f.beginHeartbeats()
			}
			if _, isDue := f.BeginDial(f.now); isDue {
				dialCount++
			}
		}
		require.LessOrEqual(t, dialCount, 10, reason)
	})
}
