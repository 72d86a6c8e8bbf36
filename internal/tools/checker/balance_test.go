package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// newTokenFixture has a floor of 256 tokens/s, which is two of the fixture's requests, and a burst of four. The
// capacity is 448 tokens/s, and 192 without worker-2.
func newTokenFixture() *fixture {
	f := newFixture()
	f.run.TokenWeights = history.TokenWeights{Input: 1000, CachedInput: 250, Output: 4000}
	f.run.Tenants[acme] = history.Tenant{
		Name: "acme", FloorTokens: 256, Burst: 512, MaxConcurrency: 2, DeadlineMs: 3000,
		MaxPromptTokens: 64, MaxOutputTokens: 16,
	}
	f.run.Workers[0].CapacityTokens, f.run.Workers[1].CapacityTokens = 192, 256
	return f
}

func addLongCompletion(f *fixture, second float64) {
	delayOutcome(f.addCompletion(acme, getTime(second), true), history.Second)
}

func TestTokenFloorVerdicts(t *testing.T) {
	refuse := func(f *fixture, second float64) { f.addRefusal(acme, getTime(second), history.CodeOverloaded) }
	for _, test := range []struct {
		name     string
		build    func(f *fixture)
		expected []string
	}{
		{"the burst, then the floor", func(f *fixture) {
			f.addWindow(5, 4)
			refuse(f, 5.95)
			f.addWindow(6, 2)
			f.addCompletion(acme, getTime(6.9), false)
		}, nil},
		{"a refusal before the burst is spent", func(f *fixture) {
			f.addWindow(5, 3)
			refuse(f, 5.95)
		}, []string{"P1 floor_missed"}},
		{"a demotion below the floor", func(f *fixture) {
			f.addWindow(5, 4)
			f.addWindow(6, 1)
			f.addCompletion(acme, getTime(6.9), false)
		}, []string{"P1 floor_missed"}},
		{"cached tokens are charged in full", func(f *fixture) {
			for index := range 4 {
				r := f.addCompletion(acme, getTime(5+float64(index)/5), true)
				r.attempts[0].CachedTokens, r.events[1].CachedTokens = 64, 64
			}
			refuse(f, 5.95)
		}, []string{"P1 floor_missed"}},
		{"cached tokens are missing from the bill", func(f *fixture) {
			f.addCompletion(acme, getTime(5), true).attempts[0].CachedTokens = 64
		}, []string{"P6 wrong_bill"}},
		{"an admission beyond the burst", func(f *fixture) { f.addWindow(5, 5) }, []string{"P3 reservation_exceeded"}},
		{"a window gains twice the floor", func(f *fixture) {
			f.addWindow(5, 4)
			f.addWindow(6, 3)
		}, []string{"P3 reservation_exceeded"}},
		{"debt carries over", func(f *fixture) {
			setCompletionTokens(f.addCompletion(acme, getTime(5.5), true), 240)
			refuse(f, 7.5)
			f.addCompletion(acme, getTime(8.5), true)
		}, nil},
		{"debt is forgotten", func(f *fixture) {
			setCompletionTokens(f.addCompletion(acme, getTime(5.5), true), 240)
			f.addCompletion(acme, getTime(7.5), true)
		}, []string{"P3 reservation_exceeded"}},
		{"debt outlasts its payment", func(f *fixture) {
			setCompletionTokens(f.addCompletion(acme, getTime(5.5), true), 240)
			refuse(f, 8.5)
		}, []string{"P1 floor_missed"}},
		{"a refusal at max_concurrency", func(f *fixture) {
			addLongCompletion(f, 5.1)
			addLongCompletion(f, 5.2)
			refuse(f, 5.3)
		}, nil},
		{"a refusal below max_concurrency", func(f *fixture) {
			addLongCompletion(f, 5.1)
			refuse(f, 5.3)
		}, []string{"P1 floor_missed"}},
		{"a request floor is refused below max_concurrency", func(f *fixture) {
			f.run.Tenants[acme] = history.Tenant{Name: "acme", FloorRPS: 10, MaxConcurrency: 2, DeadlineMs: 3000}
			addLongCompletion(f, 5.1)
			refuse(f, 5.3)
		}, []string{"P1 floor_missed"}},
		{"a shortfall gives three quarters", func(f *fixture) { addShortfallWindows(f, 3) }, nil},
		{"a shortfall gives the whole floor", func(f *fixture) { addShortfallWindows(f, 4) },
			[]string{"P3 reservation_exceeded"}},
		{"a shortfall gives half", func(f *fixture) { addShortfallWindows(f, 2) }, []string{"P2 reservation_missed"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newTokenFixture()
			test.build(f)
			assert.Equal(t, test.expected, listViolations(f.check(t)))
		})
	}
}

func setCompletionTokens(r *records, count uint32) {
	r.attempts[0].CompletionTokens, r.executions[0].CompletionTokens, r.events[1].CompletionTokens = count, count, count
}

// addShortfallWindows admits pairCount requests in each two windows of a shortfall, and refuses one at its end.
func addShortfallWindows(f *fixture, pairCount int) {
	f.addShortfall()
	f.addWindow(6, 4)
	for second := 7.0; second < 19; second += 2 {
		f.addWindow(second, (pairCount+1)/2)
		f.addWindow(second+1, pairCount/2)
	}
	f.addRefusal(acme, getTime(18.95), history.CodeCapacityShortfall)
}
