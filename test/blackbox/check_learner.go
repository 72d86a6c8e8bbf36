package blackbox

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// onsetTime is the start of a learner fault that is measured separately: the guard waits then,
	// before its circuit breaker opens.
	onsetTime = 20 * time.Millisecond
	// minimumTrialCount is the smallest sample whose median has a 95% confidence interval.
	minimumTrialCount = 6
)

// estimate is the median of a sample and its 95% confidence interval by the sign test, in milliseconds.
type estimate struct{ Median, Low, High float64 }

func estimateMedian(sample []float64) estimate {
	sorted, count := slices.Sorted(slices.Values(sample)), len(sample)
	rank := max(0, int((float64(count)-1.96*math.Sqrt(float64(count))-1)/2))
	return estimate{sorted[count/2], sorted[rank], sorted[count-1-rank]}
}

func (e estimate) String() string {
	return fmt.Sprintf("%+.2f [%+.2f, %+.2f]", e.Median, e.Low, e.High)
}

// learnerTrials has, for each fault of one kind, the median admission time minus that of the
// healthy period before the fault.
type learnerTrials struct {
	whole, onset   []float64
	admissionCount int
}

// measureLearnerTrials returns the trials by kind.
// Each fault has its own control period, so a drift of the admission time cancels out.
func (c *checker) measureLearnerTrials() map[string]*learnerTrials {
	var admissions []*Attempt
	for i := range c.Attempts {
		if a := &c.Attempts[i]; a.Kind == kindNew && a.AdmissionMs > 0 {
			admissions = append(admissions, a)
		}
	}
	slices.SortFunc(admissions, func(a, b *Attempt) int { return a.Sent.Compare(b.Sent) })
	getAdmissionTimes := func(start, end time.Time) (durations []float64) {
		index, _ := slices.BinarySearchFunc(
			admissions,
			start,
			func(a *Attempt, instant time.Time) int { return a.Sent.Compare(instant) },
		)
		for ; index < len(admissions) && admissions[index].Sent.Before(end); index++ {
			durations = append(durations, admissions[index].AdmissionMs)
		}
		return durations
	}
	trialsByKind, previousEnd := map[string]*learnerTrials{}, time.Time{}
	for _, f := range c.faults {
		if !slices.Equal(f.nodes, []string{"learner"}) {
			continue
		}
		if trialsByKind[f.kind] == nil {
			trialsByKind[f.kind] = &learnerTrials{}
		}
		controlStart := slices.MaxFunc([]time.Time{f.begin.Add(-f.end.Sub(f.begin)), previousEnd}, time.Time.Compare)
		trials := trialsByKind[f.kind]
		control := getAdmissionTimes(controlStart, f.begin)
		whole := getAdmissionTimes(f.begin, f.end)
		previousEnd = f.end
		if len(control) == 0 || len(whole) == 0 {
			continue
		}
		baseline := estimateMedian(control).Median
		trials.whole = append(trials.whole, estimateMedian(whole).Median-baseline)
		trials.admissionCount = trials.admissionCount + len(whole)
		if onset := getAdmissionTimes(f.effective, f.effective.Add(onsetTime)); len(onset) > 0 {
			trials.onset = append(trials.onset, estimateMedian(onset).Median-baseline)
		}
	}
	return trialsByKind
}

// checkLearnerBudget checks P8 for each kind of learner fault.
// The estimated delay against a healthy learner must fit the budget.
// A healthy learner takes part of the budget itself, so the delay against a killed one must not be
// significantly over it either.
func (c *checker) checkLearnerBudget() {
	trialsByKind := c.measureLearnerTrials()
	limitMs := (learnerBudget + c.Plan.LearnerTolerance).Seconds() * 1000
	for kind, trials := range trialsByKind {
		const rule = "P8 a faulty learner adds at most its budget to a healthy one (kinds)"
		if len(trials.whole) == 0 {
			c.expect(rule, false, kind, "no trial has admissions")
			continue
		}
		added := estimateMedian(trials.whole)
		c.expect(rule, added.Median <= limitMs, kind, added)
		description := fmt.Sprintf("P8 admissions in %d trials of %s; ms added to healthy %s", len(trials.whole), kind, added)
		if killed := trialsByKind["kill"]; killed != nil && kind != "kill" {
			for i, sample := range [][]float64{trials.whole, trials.onset} {
				var differences []float64
				for j := range min(len(sample), len(killed.whole)) {
					differences = append(differences, sample[j]-killed.whole[j])
				}
				if span := []string{"whole", "onset"}[i]; len(differences) >= minimumTrialCount {
					added := estimateMedian(differences)
					c.expect(
						"P8 a learner adds at most its budget to an absent one (kinds and spans)",
						added.Low <= limitMs,
						kind,
						span,
						added,
					)
					description += fmt.Sprintf("; to absent, %s %s", span, added)
				}
			}
		}
		c.Counts[description] = trials.admissionCount
	}
}
