package main

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// result is one request's outcome. Its times count from the run's start.
type result struct {
	isAssured, isCompleted         bool
	arrival, firstToken, lastToken time.Duration
	promptTokens, outputTokens     int
}

// summary has the assured requests' percentiles, and all tenants' tokens a second, of completed requests only.
type summary struct {
	offeredCount, completedCount                  int
	firstTokenP50Ms, firstTokenP99Ms, tokenRateP1 float64
	outputRate, promptRate                        float64
}

// summarizeResults covers [start, end). It spreads a request's output evenly from its first to its last token.
func summarizeResults(results []result, start, end time.Duration) (s summary) {
	var latencies, rates []float64
	seconds := (end - start).Seconds()
	for _, r := range results {
		isSampled := r.isAssured && r.arrival >= start && r.arrival < end
		if isSampled {
			s.offeredCount++
		}
		if !r.isCompleted {
			continue
		}
		duration := max(r.lastToken-r.firstToken, 1)
		overlap := max(min(r.firstToken+duration, end)-max(r.firstToken, start), 0)
		s.outputRate += float64(r.outputTokens) * float64(overlap) / float64(duration) / seconds
		if r.firstToken >= start && r.firstToken < end {
			s.promptRate += float64(r.promptTokens) / seconds
		}
		if isSampled {
			s.completedCount++
			latencies = append(latencies, 1000*(r.firstToken-r.arrival).Seconds())
			if r.outputTokens > 1 {
				rates = append(rates, float64(r.outputTokens-1)/duration.Seconds())
			}
		}
	}
	s.firstTokenP50Ms, s.firstTokenP99Ms = getQuantile(latencies, 0.5), getQuantile(latencies, 0.99)
	s.tokenRateP1 = getQuantile(rates, 0.01)
	return s
}

// getQuantile sorts values and returns the nearest rank, or NaN if there are none.
func getQuantile(values []float64, fraction float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	slices.Sort(values)
	return values[int(math.Ceil(fraction*float64(len(values))))-1]
}

// readResults reads a bench run of s. A retried request counts from its first submission.
func readResults(s *scenario.Scenario, directory string) ([]result, error) {
	run, err := history.ReadRun(directory)
	if err != nil {
		return nil, err
	}
	tenants, results := s.ListTenants(), map[history.Key]result{}
	addAttempt := func(a history.Attempt) {
		if a.Kind != history.KindSubmit {
			return
		}
		scheduled := convertMicroseconds(a.Scheduled - run.Start)
		r, found := results[a.Key]
		if !found || scheduled < r.arrival {
			r.arrival, r.isAssured = scheduled, isAssured(s, &tenants[a.Tenant])
		}
		if a.State == history.StateCompleted && a.FirstToken != 0 {
			r.isCompleted, r.promptTokens, r.outputTokens = true, int(a.PromptTokens), int(a.CompletionTokens)
			r.firstToken, r.lastToken = scheduled+convertMicroseconds(a.FirstToken), scheduled+convertMicroseconds(a.LastToken)
		}
		results[a.Key] = r
	}
	for generator := range run.Generators {
		file, err := history.OpenRecords(history.GetAttemptsPath(directory, generator))
		if err != nil {
			return nil, err
		}
		if err := errors.Join(history.ReadAttempts(file, run, addAttempt), file.Close()); err != nil {
			return nil, err
		}
	}
	return slices.Collect(maps.Values(results)), nil
}
