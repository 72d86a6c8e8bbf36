package checker

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// addStream adds a completed stream of 16 tokens, whose first arrives 4 ms after the worker's.
func (f *fixture) addStream(tenant uint16, at, tokenInterval int64) *records {
	r := f.addCompletion(tenant, at, tenant == acme)
	attempt := &r.attempts[0]
	attempt.Flags |= history.FlagStream
	attempt.FirstToken, attempt.LastToken = 9000, uint32(9000+15*tokenInterval)
	delayOutcome(r, 15*tokenInterval)
	return r
}

func TestReportHasTheFiguresOfStreams(t *testing.T) {
	f := newFixture()
	f.addStream(acme, getTime(1), 20*millisecond).attempts[0].CachedTokens = 48
	addFollowUp(f.addStream(acme, getTime(2), 20*millisecond), history.KindSubmit)
	f.addStream(acme, getTime(3), 200*millisecond)
	failTicket(f.addStream(hobby, getTime(4), 40*millisecond), history.CodePreempted)
	f.observations.TokenGaps = []history.TokenGaps{{20: 989, 21: 10, 700: 1}}
	report := f.check(t)

	assert.Equal(t, &StreamFigures{
		Concurrent:   0.42,
		TokenGapMs:   Percentiles{20, 21, 21},
		LongestGapMs: 700,
		Assured: StreamClassFigures{
			Started:           3,
			AddedFirstTokenMs: Percentiles{4, 4, 4},
			TokensPerSecond:   TokenRates{50, 5, 5},
		},
		BestEffort: StreamClassFigures{Started: 1, Cut: 1, AddedFirstTokenMs: Percentiles{4, 4, 4}},
	}, report.Phases[0].Streams)
	assert.Nil(t, report.Phases[1].Streams)
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	assert.Regexp(t, `tokens/s p50/p1/min +50\.0/5\.0/5\.0`, text.String())
	assert.Regexp(t, `Cached prompt tokens +25\.0%`, text.String())
}
