package backend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestOllamaMayStallForLongerOnlyAfterAnEarlierStall(t *testing.T) {
	for name, test := range map[string]struct {
		progress            progressSource
		stall, gap, silence time.Duration
		isWithdrawn         bool
	}{
		"next batch":           {progressOllama, 3 * time.Second, 2 * time.Second, 12 * time.Second, false},
		"hang after a stall":   {progressOllama, 3 * time.Second, 2 * time.Second, 13 * time.Second, true},
		"hang without a stall": {progressOllama, 10 * time.Millisecond, 2 * time.Second, 4 * time.Second, true},
		"hang long afterwards": {progressOllama, 3 * time.Second, 11 * time.Second, 4 * time.Second, true},
		"upper bound":          {progressOllama, time.Minute, 2 * time.Second, 34 * time.Second, true},
		"server with counters": {progressVLLM, 3 * time.Second, 2 * time.Second, 4 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newFixture(t, startMock(t, nil, nil), 2, 0).backend
			b.profile.Store(&profile{progress: test.progress})
			b.problem, b.probeStart = nil, protocol.Time(1).Add(time.Hour)
			stallEnd := b.probeStart.Add(test.stall)
			b.recordOutput(stallEnd)
			b.probeStart = stallEnd.Add(test.gap)
			require.Equal(t, test.isWithdrawn, b.getProbeWait(b.probeStart.Add(test.silence)) >= b.config.ProbeTimeout)
		})
	}
}
