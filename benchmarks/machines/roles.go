package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// phaseUsage is what one machine used in one phase.
type phaseUsage struct{ BusySeconds, Segments float64 }

func getPhaseFileName(host string) string { return "phases-" + host + ".json" }

// recordPhaseCounters adds the machine's phaseUsage of each phase to recordsDirectory.
func (m *machine) recordPhaseCounters(ctx context.Context, run *history.Run) error {
	boundary := time.UnixMicro(run.Start)
	wait.Sleep(ctx, time.Until(boundary))
	previous, err := readCounters()
	var usages []phaseUsage
	for _, phase := range m.scenario.Phases {
		if err != nil {
			return err
		}
		boundary = boundary.Add(phase.Duration)
		wait.Sleep(ctx, time.Until(boundary))
		var current counters
		current, err = readCounters()
		usages = append(usages, phaseUsage{
			BusySeconds: current.busy - previous.busy,
			Segments:    current.segmentsIn + current.segmentsOut - previous.segmentsIn - previous.segmentsOut,
		})
		previous = current
	}
	if err != nil {
		return err
	}
	return history.WriteJSON(m.getPath(recordsDirectory, getPhaseFileName(m.host)), usages)
}

// writeRoleTable writes roles.txt: what each role's machines used for each request of the scenario's rates.
func (m *machine) writeRoleTable() error {
	table := []byte(
		"role      phase         requests/s  machine CPU µs/request  TCP segments/request  busiest machine's segments/s\n",
	)
	for _, role := range []struct {
		name  string
		hosts []string
	}{{"guard", m.guardHosts}, {"gateway", m.gatewayHosts}, {"worker", m.workerHosts}} {
		sums, maxSegments := make([]phaseUsage, len(m.scenario.Phases)), make([]float64, len(m.scenario.Phases))
		for _, host := range slices.Compact(slices.Sorted(slices.Values(role.hosts))) {
			var usages []phaseUsage
			if err := history.ReadJSON(m.getPath(runDirectory, getPhaseFileName(host)), &usages); err != nil {
				return err
			}
			for index, usage := range usages {
				sums[index].BusySeconds += usage.BusySeconds
				sums[index].Segments += usage.Segments
				maxSegments[index] = max(maxSegments[index], usage.Segments)
			}
		}
		for index, phase := range m.scenario.Phases {
			var rate float64
			for _, group := range m.scenario.Groups {
				rate += group.RateRPS * phase.GetMultiplier(group.Name)
			}
			seconds := phase.Duration.Seconds()
			table = fmt.Appendf(table, "%-9s %-13s %10.0f %23.1f %21.2f %29.0f\n", role.name, phase.Name, rate,
				1e6*sums[index].BusySeconds/seconds/rate, sums[index].Segments/seconds/rate, maxSegments[index]/seconds)
		}
	}
	return os.WriteFile(filepath.Join(m.outputDirectory, "roles.txt"), table, 0o600)
}
