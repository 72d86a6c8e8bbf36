package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
	"github.com/floorguard/floorguard/internal/tools/quantile"
)

// StreamFigures describes the streams of one phase. No verdict depends on it.
type StreamFigures struct {
	// Concurrent is the mean count of streams between their first and last token.
	Concurrent float64 `json:"concurrent"`
	// TokenGapMs and LongestGapMs cover the history.TokenGaps that ended in the phase, in both classes.
	TokenGapMs   Percentiles        `json:"token_gap_ms"`
	LongestGapMs float64            `json:"longest_gap_ms"`
	Assured      StreamClassFigures `json:"assured"`
	BestEffort   StreamClassFigures `json:"best_effort"`
}

// StreamClassFigures describes one class of the streams that were sent in a phase and delivered a token.
type StreamClassFigures struct {
	Started int64 `json:"started"`
	// Cut counts those that did not complete on their connection, although the client did not disconnect on purpose.
	Cut int64 `json:"cut"`
	// AddedFirstTokenMs is the time from the scheduled send to the first token, minus the worker's time to it.
	AddedFirstTokenMs Percentiles `json:"added_first_token_ms"`
	// TokensPerSecond covers each completed stream's mean rate from its first token to its last.
	TokensPerSecond TokenRates `json:"tokens_per_second"`
}

// TokenRates are low percentiles of the streams' rates: 99% of the streams reach P1.
type TokenRates struct {
	P50     float64 `json:"p50"`
	P1      float64 `json:"p1"`
	Minimum float64 `json:"minimum"`
}

type streamAggregate struct {
	startedCount, cutCount int64
	// tokenIntervals holds each completed stream's mean time for a token, in microseconds.
	addedFirstTokens, tokenIntervals []uint32
}

func (s *streamAggregate) merge(other *streamAggregate) {
	s.startedCount += other.startedCount
	s.cutCount += other.cutCount
	s.addedFirstTokens = append(s.addedFirstTokens, other.addedFirstTokens...)
	s.tokenIntervals = append(s.tokenIntervals, other.tokenIntervals...)
}

// sampleStreams records the stream of each ticket's own submission. A duplicate's replay has no rate of its own.
func (t *aggregate) sampleStreams(r *request) {
	for _, ticket := range r.tickets {
		attempt := ticket.origin
		if attempt == nil || attempt.FirstToken == 0 || attempt.Decision != ticket.id || attempt.Has(history.FlagReplayed) {
			continue
		}
		streams := &t.getPhase(r.start).bestEffortStreams
		if ticket.assured {
			streams = &t.getPhase(r.start).assuredStreams
		}
		streams.startedCount++
		first, last := int64(attempt.FirstToken), int64(attempt.LastToken)
		t.countInterval(countStreamMicroseconds, attempt.Scheduled+first, attempt.Scheduled+last)
		if len(r.executions) > 0 && r.executions[0].End != 0 {
			added := history.ClampDuration(first - int64(r.executions[0].FirstToken))
			streams.addedFirstTokens = append(streams.addedFirstTokens, added)
		}
		switch {
		case !isReceived(attempt) && attempt.Failure != history.FailureDisconnect:
			streams.cutCount++
		case isReceived(attempt) && attempt.CompletionTokens > 1 && last > first:
			interval := max((last-first)/int64(attempt.CompletionTokens-1), 1)
			streams.tokenIntervals = append(streams.tokenIntervals, uint32(interval))
		}
	}
}

func (t *aggregate) getStreamFigures(index int) *StreamFigures {
	phase, gaps := &t.phases[index], t.observations.TokenGaps[index]
	if phase.assuredStreams.startedCount+phase.bestEffortStreams.startedCount+phase.counts[countStreamMicroseconds] == 0 {
		return nil
	}
	return &StreamFigures{
		Concurrent: float64(
			phase.counts[countStreamMicroseconds],
		) / float64(
			int64(t.run.Phases[index].Seconds)*history.Second,
		),
		TokenGapMs:   Percentiles{gaps.GetQuantile(0.5), gaps.GetQuantile(0.99), gaps.GetQuantile(0.999)},
		LongestGapMs: gaps.GetQuantile(1),
		Assured:      phase.assuredStreams.getFigures(),
		BestEffort:   phase.bestEffortStreams.getFigures(),
	}
}

func (s *streamAggregate) getFigures() StreamClassFigures {
	figures := StreamClassFigures{
		Started: s.startedCount, Cut: s.cutCount, AddedFirstTokenMs: getPercentiles(s.addedFirstTokens),
	}
	if len(s.tokenIntervals) > 0 {
		sortDurations(s.tokenIntervals)
		getRate := func(fraction float64) float64 {
			return float64(history.Second) / float64(quantile.Get(s.tokenIntervals, fraction))
		}
		figures.TokensPerSecond = TokenRates{getRate(0.5), getRate(0.99), getRate(1)}
	}
	return figures
}

func (r *Report) getStreamRows() (rows [][]string) {
	if !slices.ContainsFunc(r.Phases, func(p PhaseResult) bool { return p.Streams != nil }) {
		return nil
	}
	addRow := func(label string, getCell func(*StreamFigures) string) {
		rows = append(rows, r.buildPhaseRow(label, func(p *PhaseResult) any {
			return getCell(cmp.Or(p.Streams, new(StreamFigures)))
		}))
	}
	addClass := func(name string, getClass func(*StreamFigures) StreamClassFigures) {
		addRow(name+": cut, of started", func(s *StreamFigures) string {
			return fmt.Sprint(getClass(s).Cut, " of ", getClass(s).Started)
		})
		addRow("  added first token ms", func(s *StreamFigures) string { return getClass(s).AddedFirstTokenMs.format() })
		addRow("  tokens/s p50/p1/min", func(s *StreamFigures) string {
			rates := getClass(s).TokensPerSecond
			return fmt.Sprintf("%.1f/%.1f/%.1f", rates.P50, rates.P1, rates.Minimum)
		})
	}
	rows = append(rows, r.buildPhaseRow("Streams", func(p *PhaseResult) any { return p.Name }))
	addRow("Concurrent", func(s *StreamFigures) string { return fmt.Sprintf("%.0f", s.Concurrent) })
	addRow("Token gap ms p50/p99/p99.9", func(s *StreamFigures) string { return s.TokenGapMs.format() })
	addRow("  longest", func(s *StreamFigures) string { return fmt.Sprintf("%.0f", s.LongestGapMs) })
	addClass("Assured", func(s *StreamFigures) StreamClassFigures { return s.Assured })
	addClass("Best-effort", func(s *StreamFigures) StreamClassFigures { return s.BestEffort })
	return rows
}
