package main

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/tools/quantile"
)

const (
	clockPath          = "clock"
	clockProbeCount    = 40
	clockProbeInterval = 10 * time.Millisecond
	sortProbeCount     = 9
	sortProbeLength    = 100_000
)

// clockProbe compares this machine's clock with the coordinator's.
type clockProbe struct {
	At time.Time
	// Offset is the coordinator's time minus this machine's, in the fastest round trip.
	Offset                        time.Duration
	MinRoundTrip, MedianRoundTrip time.Duration
}

func serveClock(writer http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(writer).Encode(time.Now()) // The client sees the failure.
}

// probeClock returns the zero value if the coordinator never answers.
func (m *machine) probeClock(ctx context.Context) (probe clockProbe) {
	var roundTrips []time.Duration
	for range clockProbeCount {
		sentAt := time.Now()
		body := openURL(ctx, "http://"+joinHostPort(m.coordinator, filePort)+"/"+clockPath)
		if body == nil {
			continue
		}
		var remoteTime time.Time
		err := json.NewDecoder(body).Decode(&remoteTime)
		roundTrip := time.Since(sentAt)
		if body.Close() != nil || err != nil {
			continue
		}
		if len(roundTrips) == 0 || roundTrip < probe.MinRoundTrip {
			probe = clockProbe{At: sentAt, Offset: remoteTime.Sub(sentAt) - roundTrip/2, MinRoundTrip: roundTrip}
		}
		roundTrips = append(roundTrips, roundTrip)
		wait.Sleep(ctx, clockProbeInterval)
	}
	slices.Sort(roundTrips)
	probe.MedianRoundTrip = quantile.Get(roundTrips, 0.5)
	return probe
}

// interpolateOffset returns the clock's offset at a time between two probes.
func interpolateOffset(probes [2]clockProbe, at time.Time) time.Duration {
	span := probes[1].At.Sub(probes[0].At)
	if span <= 0 {
		return probes[0].Offset
	}
	fraction := float64(at.Sub(probes[0].At)) / float64(span)
	return probes[0].Offset + time.Duration(fraction*float64(probes[1].Offset-probes[0].Offset))
}

// probeProcessor returns the shortest time of a fixed computation, which compares machines without their steal.
func probeProcessor() time.Duration {
	durations := make([]time.Duration, sortProbeCount)
	for index := range durations {
		values := rand.New(rand.NewPCG(1, 1)).Perm(sortProbeLength)
		start := time.Now()
		slices.Sort(values)
		durations[index] = time.Since(start)
	}
	return slices.Min(durations)
}
