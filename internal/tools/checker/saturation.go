package checker

import "github.com/floorguard/floorguard/internal/tools/checker/history"

// saturatedShare is the share of a machine's cores from which a run's own processes explain a generator's lag.
// It is below 1 because a sample averages over seconds, and omits the kernel's time in interrupts.
const saturatedShare = 0.8

// checkCPUSaturation fails each phase in which the generators lagged because the cluster left them no core.
// Such a run is not void: a cluster that needs less CPU time would have passed it.
func (t *aggregate) checkCPUSaturation() {
	observed, start := &t.observations, t.run.Start
	if observed.SharedCores == 0 || len(observed.PeakClusterCores) != len(t.run.Phases) {
		return
	}
	for index, phase := range t.run.Phases {
		clusterCores := observed.PeakClusterCores[index]
		generatorCores := observed.CPUSeconds[index]["generator"] / float64(phase.Seconds)
		isSaturated := clusterCores+generatorCores >= saturatedShare*float64(observed.SharedCores)
		if t.phases[index].hasLagged() && isSaturated && clusterCores > generatorCores {
			t.reportViolation(
				ruleCPUSaturated,
				start,
				1,
				"the generators lagged in phase %q, while the cluster used %.1f and they used %.1f of %d cores",
				phase.Name,
				clusterCores,
				generatorCores,
				observed.SharedCores,
			)
		}
		start += int64(phase.Seconds) * history.Second
	}
}
