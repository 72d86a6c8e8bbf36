package lifecycle

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestWindowRecoversFromADelayThatItDidNotCause(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for name, getRoundTrip := range map[string]func() time.Duration{
		"rise":   func() time.Duration { return 60 * time.Millisecond },
		"jitter": func() time.Duration { return time.Duration(20+random.IntN(60)) * time.Millisecond },
	} {
		for _, limits := range []windowLimits{uploadLimits, readLimits} {
			var w window
			var now time.Duration
			fillWindow := func() {
				for w.hasRoom(limits) {
					w.recordBlock(now, protocol.BodyBlockBytes)
				}
			}
			runRound := func(roundTrip time.Duration) (answeredBytes int) {
				now += roundTrip
				for range len(w.pending) {
					w.recordAnswer(now, limits, true)
					answeredBytes += protocol.BodyBlockBytes
					fillWindow()
				}
				return answeredBytes
			}
			fillWindow()
			runRound(20 * time.Millisecond)
			totalBytes := 0
			for range 100 {
				totalBytes += runRound(getRoundTrip())
			}
			require.Greater(t, totalBytes/100, limits.MaxBytes/2, "%s, %+v", name, limits)
		}
	}
}
