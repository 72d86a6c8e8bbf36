package coalesce

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacesOnlyOneCoreUnderLoad(t *testing.T) {
	for _, procs := range []int{1, 2} {
		previous := runtime.GOMAXPROCS(procs)
		ctx, cancel := context.WithCancel(t.Context())
		coalescer := New(time.Millisecond)
		var running sync.WaitGroup
		running.Go(func() { coalescer.Run(ctx) })
		var wasArmed bool
		for start := time.Now(); !wasArmed && (procs == 1 || time.Since(start) < 3*rateInterval); time.Sleep(time.Millisecond) {
			require.Less(t, time.Since(start), time.Minute)
			wasArmed = coalescer.armed.Load()
			for range 1000 {
				coalescer.RecordEvent()
			}
		}
		require.Equal(t, procs == 1, wasArmed)
		require.Eventually(
			t,
			func() bool { return coalescer.eventCount.Load() == 0 && !coalescer.armed.Load() },
			time.Minute,
			time.Millisecond,
			"pacing must end with the load",
		)
		cancel()
		running.Wait()
		runtime.GOMAXPROCS(previous)
	}
}
