package catalog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/base/clock"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// steeredCatalog is the catalog of a control leader that steers its clock before each change.
type steeredCatalog struct {
	*Catalog
	leader clock.Clock
}

func newSteeredCatalog(version codec.ClusterVersion) *steeredCatalog {
	s := &steeredCatalog{Catalog: &Catalog{Time: clocksStart, Settings: DefaultSettings, ClusterVersion: version}}
	s.leader.Steer(0, 0, []protocol.Time{clocksStart}, 0)
	return s
}

// advance makes one change after interval, while the wall clocks lead the real time by wallLead.
func (s *steeredCatalog) advance(t *testing.T, interval, wallLead time.Duration) {
	monotonic := s.Elapsed + interval
	wall := clocksStart.Add(monotonic + wallLead)
	s.leader.Steer(monotonic, interval, []protocol.Time{wall}, s.Time)
	change := Change{Time: s.leader.Now(monotonic), Elapsed: monotonic}
	s.RecordClocks(&change, wall, interval, 0, s.leader.TakeCorrection())
	s.Catalog = applyEncodedChange(t, s.Catalog, change)
}

func TestTicketsDoNotAgeFasterWhileClusterTimeCatchesUp(t *testing.T) {
	for _, wallLead := range []time.Duration{20 * time.Minute, time.Second, -20 * time.Minute} {
		s := newSteeredCatalog(codec.NewestClusterVersion)
		for s.Elapsed < time.Minute {
			s.advance(t, 40*time.Millisecond, wallLead)
		}
		require.Greater(t, (s.Time.Sub(clocksStart) - time.Minute).Abs(), 900*time.Millisecond)
		require.InDelta(t, 60, s.Clocks.GetAge(clocksStart, s.Time).Seconds(), 0.01, "wallLead %v", wallLead)
		require.InDelta(t, 0, s.Clocks.SubtractAge(s.Time, time.Minute).Sub(clocksStart).Seconds(), 0.02)
	}
}

func TestCorrectionsAreNotRecordedForAgreeingClocksOrInClusterVersion0(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	agreeing, earlier := newSteeredCatalog(codec.NewestClusterVersion), newSteeredCatalog(0)
	for range 200 {
		agreeing.advance(t, 100*time.Millisecond, time.Duration(random.Int64N(int64(5*time.Millisecond))))
		earlier.advance(t, 100*time.Millisecond, time.Minute)
	}
	require.Empty(t, agreeing.Clocks.Corrections)
	require.Empty(t, earlier.Clocks.Corrections)
}

// The wall clocks step in both directions every few seconds, and the changes come at irregular intervals.
func TestAgesStayAccurateThroughManyCorrections(t *testing.T) {
	type instant struct {
		clusterTime protocol.Time
		elapsed     time.Duration
	}
	for seed := range uint64(5) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newSteeredCatalog(codec.NewestClusterVersion)
		var wallLead time.Duration
		var instants []instant
		for range 6000 {
			if random.IntN(100) == 0 {
				wallLead = time.Duration(random.IntN(40)-10) * time.Second
			}
			interval := time.Duration(2+random.IntN(40)) * time.Millisecond
			if random.IntN(50) == 0 {
				interval = 300 * time.Millisecond
			}
			s.advance(t, interval, wallLead)
			instants = append(instants, instant{s.Time, s.Elapsed})
			require.LessOrEqual(t, len(s.Clocks.Corrections), maxCorrectionPoints)
			for distance := 1; distance < len(instants); distance *= 2 {
				start := instants[len(instants)-1-distance]
				age := s.Elapsed - start.elapsed
				if deviation := (s.Clocks.GetAge(start.clusterTime, s.Time) - age).Abs(); deviation > 10*time.Millisecond+age/100 {
					require.Failf(t, "inaccurate age", "seed %d: the age %v deviates by %v", seed, age, deviation)
				}
			}
		}
	}
}
