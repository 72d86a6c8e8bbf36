package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

func TestTokenRateVerdict(t *testing.T) {
	const exactInterval, slowInterval = 20 * millisecond, 21 * millisecond
	addStreams := func(f *fixture, count int) {
		for index := range count {
			f.addStream(acme, getTime(float64(index)*0.15), exactInterval)
		}
	}
	for _, test := range []struct {
		name            string
		build           func(f *fixture)
		expectedVerdict Verdict
		expectedCount   int64
	}{
		{"one slow stream in 100", func(f *fixture) {
			addStreams(f, 99)
			f.addStream(acme, getTime(18), slowInterval)
		}, VerdictPass, 100},
		{"one slow stream in 99", func(f *fixture) {
			addStreams(f, 98)
			f.addStream(acme, getTime(18), slowInterval)
		}, VerdictFail, 99},
		{"a stream is preempted after a first token in time", func(f *fixture) {
			failTicket(f.addStream(acme, getTime(1), exactInterval), history.CodePreempted)
		}, VerdictFail, 1},
		{"the gateway is paused after the deadline", func(f *fixture) {
			f.addStream(acme, getTime(1), 200*millisecond)
			f.addFault("gateway-1", "gateway", history.EffectUnreachable, 2, 3)
		}, VerdictNotExercised, 0},
		{"a leader is killed", func(f *fixture) {
			f.addStream(acme, getTime(1), 200*millisecond)
			f.addFault("guard-1", "guard", history.EffectCrash, 2, 3)
		}, VerdictFail, 1},
		{"a best-effort stream is slow", func(f *fixture) {
			f.addStream(hobby, getTime(1), slowInterval)
		}, VerdictNotExercised, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			f.run.Tenants[acme].MinOutputTokensPerSecond = 50
			test.build(f)
			result := f.check(t).Promises[9]
			assert.Equal(t, "P10", result.ID)
			assert.Equal(t, test.expectedVerdict, result.Verdict)
			assert.Equal(t, test.expectedCount, result.Checked)
		})
	}
}
