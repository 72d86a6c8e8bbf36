// Command routing compares routing policies behind the production scheduler, in virtual time.
// It prints the table in journal/learner-models.md.
package main

import (
	"flag"
	"fmt"
	"sync"
	"time"
)

func getSettings() []setting {
	base := setting{workerCount: 64, utilization: 0.6, workerSpread: 0.5, phaseSpread: 0.2, prefillShare: 0.2,
		sizeSigma: 0.8, noiseSigma: 0.1, drift: 0.1, contention: 0.1, duration: 20 * time.Second}
	derive := func(name string, change func(*setting)) setting {
		derived := base
		derived.name = name
		change(&derived)
		return derived
	}
	return []setting{
		derive("reference", func(*setting) {}),
		derive("30% load", func(s *setting) { s.utilization = 0.3 }),
		derive("80% load", func(s *setting) { s.utilization = 0.8 }),
		derive("90% load", func(s *setting) { s.utilization = 0.9 }),
		derive("150% load", func(s *setting) { s.utilization = 1.5 }),
		derive("16 workers", func(s *setting) { s.workerCount, s.duration = 16, time.Minute }),
		derive("500 workers", func(s *setting) { s.workerCount, s.duration = 500, 8*time.Second }),
		derive("equal workers", func(s *setting) {
			s.workerSpread = 0
			s.phaseSpread = 0
			s.drift = 0
		}),
		derive("speeds within 1.6x", func(s *setting) { s.workerSpread, s.phaseSpread = 0.25, 0.1 }),
		derive("speeds within 5x", func(s *setting) { s.workerSpread = 0.8 }),
		derive("only prompt/output skew", func(s *setting) {
			s.workerSpread = 0
			s.phaseSpread = 0.6
			s.prefillShare = 0.5
		}),
		derive("equal requests", func(s *setting) { s.sizeSigma = 0 }),
		derive("no max_tokens", func(s *setting) { s.hidesOutput = true }),
		derive("noise 0.4", func(s *setting) { s.noiseSigma = 0.4 }),
		derive("drift 40%", func(s *setting) { s.drift, s.duration = 0.4, 40*time.Second }),
		derive("contention 100%", func(s *setting) { s.contention = 1 }),
	}
}

func main() {
	firstSeed := flag.Uint64("first-seed", 101, "the first seed; the model was tuned on seeds 1 and 2")
	seedCount := flag.Uint64("seeds", 5, "the count of seeds")
	flag.Parse()
	settings := getSettings()
	rows := make([]string, len(settings))
	var group sync.WaitGroup
	for index, s := range settings {
		group.Go(func() { rows[index] = comparePolicies(s, *firstSeed, *seedCount) })
	}
	group.Wait()
	fmt.Println(
		"| Setting | Baseline p99 | Learned p99 (worst seed) | p50 | p99.9 | Completed work | Work against unguarded | Fallback | Fastest-free p99 | Bound |",
	)
	fmt.Println("|---|---|---|---|---|---|---|---|---|---|")
	for _, row := range rows {
		fmt.Println(row)
	}
}

// comparePolicies returns a table row of mean changes against the baseline policy.
func comparePolicies(s setting, firstSeed, seedCount uint64) string {
	var baselineMs, p99, p50, p999, work, guardedWork, fallback, fastestP99, bound float64
	worstP99, weight := -100.0, 1/float64(seedCount)
	getChange := func(value, baseline time.Duration) float64 { return 100 * (float64(value)/float64(baseline) - 1) }
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		baseline := simulate(s, seed, newBaselinePolicy)
		learned := simulate(s, seed, newLearnedPolicy)
		fastest := simulate(s, seed, newFastestPolicy)
		baselineMs += weight * float64(baseline.p99.Milliseconds())
		p99, worstP99 = p99+weight*getChange(learned.p99, baseline.p99), max(worstP99, getChange(learned.p99, baseline.p99))
		p50 += weight * getChange(learned.p50, baseline.p50)
		p999 += weight * getChange(learned.p999, baseline.p999)
		work += weight * 100 * (learned.workShare/baseline.workShare - 1)
		guardedWork += weight * 100 * (learned.workShare/simulate(s, seed, newUnguardedPolicy).workShare - 1)
		fallback += weight * 100 * learned.fallbackShare
		fastestP99 += weight * getChange(fastest.p99, baseline.p99)
		bound += weight * getChange(baseline.boundP99, baseline.p99)
	}
	return fmt.Sprintf(
		"| %s | %.0f ms | %+.1f%% (%+.1f%%) | %+.0f%% | %+.0f%% | %+.1f%% | %+.1f%% | %.0f%% | %+.1f%% | %+.1f%% |",
		s.name,
		baselineMs,
		p99,
		worstP99,
		p50,
		p999,
		work,
		guardedWork,
		fallback,
		fastestP99,
		bound,
	)
}
