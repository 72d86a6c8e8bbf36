package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// countCoveredUnstarted classifies 100 requests at the floor, of which the last 50 never start, and returns how many of
// those P7 covers. The slot share allows 571,000 µs for each.
func countCoveredUnstarted(usualWork, lastWork uint32) (coveredCount int) {
	run := &newFixture().run
	run.Workers[0].CapacityRPS, run.Workers[0].Slots = 20, 12
	samples := make([]deadlineSample, 100)
	for index := range samples {
		samples[index].arrival = getTime(float64(index) / 10)
		if index < 50 {
			samples[index].work = usualWork
		}
	}
	samples[49].work = lastWork
	total := aggregate{runData: &runData{run: run, modelTimelines: map[string]*timeline{"": newTimeline(run, nil)}}}
	total.classifySamples(run.Tenants[acme], samples)
	for _, sample := range samples[50:] {
		if sample.exclusion == covered {
			coveredCount++
		}
	}
	return coveredCount
}

func TestOneLongRequestExcusesNoRequestThatNeverStarted(t *testing.T) {
	assert.Equal(t, 50, countCoveredUnstarted(20_000, 3_000_000))
}

// The outlier raises the mean work above the slot share. The bucket refills in the next 10 requests.
func TestOneOutlierExcusesUnstartedRequestsForOnlyASecond(t *testing.T) {
	assert.Equal(t, 40, countCoveredUnstarted(20_000, 100_000_000))
}

func TestUnstartedRequestsOfATenantOfLongRequestsAreOverItsSlotShare(t *testing.T) {
	assert.Zero(t, countCoveredUnstarted(10_000_000, 10_000_000))
}
