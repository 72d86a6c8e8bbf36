package catalog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/base/clock"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

const clocksStart = protocol.Time(1_800_000_000e6)

// advanceClocks returns the catalog after elapsed, at which cluster time is now, from its encoded change and snapshot.
func advanceClocks(t *testing.T, current *Catalog, elapsed time.Duration, now, wall protocol.Time) *Catalog {
	change := Change{Time: now, Elapsed: current.Elapsed + elapsed}
	current.RecordClocks(&change, wall, elapsed, 0, 0)
	return applyEncodedChange(t, current, change)
}

// applyEncodedChange returns the catalog after change, from the encodings of change and of the resulting snapshot.
func applyEncodedChange(t *testing.T, current *Catalog, change Change) *Catalog {
	change.ClusterVersion = current.ClusterVersion
	next, err := current.ApplyEncoded(codec.Append(nil, &change))
	require.NoError(t, err)
	next, err = new(Catalog).ApplyEncoded(codec.Append(nil, next.Snapshot()))
	require.NoError(t, err)
	return next
}

func TestClusterTimeReturnsOnceAWrongStepOfTheClocksIsReverted(t *testing.T) {
	const reason = "the lead of cluster time an hour after the correction"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		const interval, faultDuration, duration = 100 * time.Millisecond, 10 * time.Second, time.Hour
		var leader clock.Clock
		leader.Steer(0, 0, []protocol.Time{clocksStart}, 0)
		for monotonic := interval; monotonic <= duration; monotonic += interval {
			wall := clocksStart.Add(monotonic)
			if monotonic <= faultDuration {
				wall = wall.Add(10 * time.Hour)
			}
			step := leader.Steer(monotonic, interval, []protocol.Time{wall}, 0)
			leader.AdvanceTo(monotonic, leader.Now(monotonic).Add(step))
		}
		require.Less(t, leader.Now(duration).Sub(clocksStart.Add(duration)), time.Minute, reason)
	})
}

func TestClockStepCountsAsNoAgeWhileAWorkerRetainsOlderResults(t *testing.T) {
	current := (&Catalog{Time: clocksStart, Settings: DefaultSettings}).Apply(&Change{Time: clocksStart, LastWorkerID: 1,
		Workers: []Worker{{ID: 1, Registration: protocol.Registration{ResultRetention: time.Hour}}}})
	for minute := range time.Duration(70) {
		now := clocksStart.Add(48*time.Hour + (minute+1)*time.Minute)
		if current = advanceClocks(t, current, time.Minute, now, now); minute < 60 {
			require.Equal(t, (minute+1)*time.Minute, current.Clocks.GetAge(clocksStart, now))
		}
	}
	require.Empty(t, current.Clocks.Steps)
}

func TestNoClockStepShortensTheRetention(t *testing.T) {
	const interval = 10 * time.Minute
	retention := DefaultSettings.RequestIDRetention
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		current := &Catalog{Time: clocksStart, Settings: DefaultSettings}
		times, wallOffset := []protocol.Time{clocksStart}, time.Duration(0)
		for index := 1; index <= 1000; index++ {
			wall, now := clocksStart.Add(time.Duration(index)*interval+wallOffset), current.Time.Add(interval)
			if isFaulty := index < 700; isFaulty && random.IntN(100) == 0 {
				wallOffset += time.Duration(random.IntN(97)-48) * time.Hour
			} else if isFaulty && random.IntN(100) == 0 { // All guards restart.
				now = max(now, wall)
			}
			current, times = advanceClocks(t, current, interval, now, wall), append(times, now)
			require.LessOrEqual(t, len(current.Clocks.Periods), periodsPerRetention+2)

			earliest, latest := current.GetTimeBounds()
			require.True(t, earliest <= wall && wall < latest.Add(time.Second), "seed %d: a new UUIDv7 is refused", seed)
			if oldest := index - int(retention/interval); oldest >= 0 {
				require.LessOrEqual(t, earliest.Add(-retention), times[oldest], "seed %d: an ID is forgotten early", seed)
			}
			if index == 1000 {
				require.Equal(t, min(now, wall), earliest, "seed %d: a step counts for longer than the retention", seed)
			}
		}
	}
}

func TestSteadyClocksChangeNothingWithinAPeriod(t *testing.T) {
	current := &Catalog{Time: clocksStart, Settings: DefaultSettings}
	current = advanceClocks(t, current, time.Second, clocksStart.Add(time.Second), 0)
	change := Change{Time: clocksStart.Add(time.Hour), Elapsed: time.Hour}
	current.RecordClocks(&change, change.Time, time.Hour-time.Second, 0, 0)
	require.Zero(t, change.Clocks)
}

func TestAgeExcludesRestartsUntilNoTicketCanPredateThem(t *testing.T) {
	current := &Catalog{Time: clocksStart, Settings: DefaultSettings}
	for range 2 {
		current = advanceClocks(t, current, time.Second, current.Time.Add(48*time.Hour+time.Second), 0)
	}
	require.Equal(t, 3*time.Second, current.Clocks.GetAge(clocksStart, current.Time.Add(time.Second)))
	require.Equal(t, time.Second, current.Clocks.GetAge(current.Time, current.Time.Add(time.Second)))
	elapsed := DefaultSettings.RequestTimeout + time.Second
	require.Empty(t, advanceClocks(t, current, elapsed, current.Time.Add(elapsed), 0).Clocks.Steps)
}
