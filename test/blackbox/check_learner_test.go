package blackbox

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// TestLearnerRulesSeparateDelayFromDrift plants delays in admission times that drift by 12 ms and have 2 ms of noise.
func TestLearnerRulesSeparateDelayFromDrift(t *testing.T) {
	for _, test := range []struct {
		onsetMs, laterMs  float64 // the wait for a hung learner; a healthy one takes 0.5 ms
		expectedRuleCount int
	}{{1.8, 1.8, 0}, {3, 0, 1}, {2.3, 2.3, 1}, {3, 3, 2}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c := &checker{Record: &Record{}, Result: Result{Rules: map[string]*Rule{}, Counts: map[string]int{}}}
			random, now := rand.New(rand.NewPCG(1, 0)), time.Unix(0, 0)
			addAdmissions := func(duration time.Duration, waitMs float64) {
				for end := now.Add(duration); now.Before(end); now = now.Add(time.Millisecond) {
					c.Attempts = append(
						c.Attempts,
						Attempt{Kind: kindNew, Sent: now, AdmissionMs: 5 + float64(now.UnixMilli())/2000 + 2*random.Float64() + waitMs},
					)
				}
			}
			for range 20 {
				for _, trial := range []struct {
					kind             string
					onsetMs, laterMs float64
				}{{"kill", 0, 0}, {"hang", test.onsetMs, test.laterMs}} {
					addAdmissions(450*time.Millisecond, 0.5)
					c.faults = append(
						c.faults,
						&fault{
							kind:      trial.kind,
							nodes:     []string{"learner"},
							begin:     now,
							effective: now,
							end:       now.Add(150 * time.Millisecond),
						},
					)
					addAdmissions(onsetTime, trial.onsetMs)
					addAdmissions(150*time.Millisecond-onsetTime, trial.laterMs)
				}
			}
			c.checkLearnerBudget()
			assert.Len(t, c.GetViolatedRules(), test.expectedRuleCount, "%v", c.Counts)
		})
	}
}
