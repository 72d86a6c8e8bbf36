package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fakeClocks is descheduled for nextPause between its next reads of the wall clock and of the monotonic clock.
type fakeClocks struct{ monotonic, offset, nextPause time.Duration }

func (f *fakeClocks) getWall() int64 { return int64(f.monotonic + f.offset) }

func (f *fakeClocks) readClocks() (wall, monotonic int64) {
	wall = f.getWall()
	f.monotonic, f.nextPause = f.monotonic+f.nextPause, 0
	return wall, int64(f.monotonic)
}

func TestStepOfTheWallClockAgesNoInput(t *testing.T) {
	const wait = 30 * time.Millisecond
	for _, step := range []time.Duration{5 * time.Second, 48 * time.Hour, -5 * time.Second} {
		clocks := &fakeClocks{offset: 1000 * time.Hour}
		clock := newWallClock(clocks.readClocks)
		clocks.monotonic += time.Minute
		beforeStep := clocks.getWall()
		clocks.monotonic, clocks.offset = clocks.monotonic+wait, clocks.offset+step
		afterStep := clocks.getWall()
		clocks.monotonic += wait
		require.Equal(t, 2*wait, clock.measureAge(beforeStep), "step %v", step)
		require.Equal(t, wait, clock.measureAge(afterStep), "step %v", step)

		beforePause := clocks.getWall()
		clocks.monotonic += time.Minute
		require.Equal(t, time.Minute, clock.measureAge(beforePause), "a pause after the step %v", step)
	}
}

func TestPauseBetweenTheReadsOfTheClocksIsNoStep(t *testing.T) {
	clocks := &fakeClocks{offset: 1000 * time.Hour}
	clock := newWallClock(clocks.readClocks)
	arrival := clocks.getWall()
	clocks.nextPause = 3 * time.Second
	for range 2 {
		require.Equal(t, 3*time.Second, clock.measureAge(arrival))
	}
}
