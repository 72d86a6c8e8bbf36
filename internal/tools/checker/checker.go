// Package checker verifies promises P1 to P10 from the files of a benchmark run (package history).
// It imports nothing of the product: its sources are the clients' attempts, the workers'
// execution logs, the injected faults, and the audit export and usage as a customer gets them.
//
// The check has three steps. Packing splits all records into partitions on disk by request number,
// and can be done on the machines that hold the records.
// Each partition is then sorted and checked request by request, which decides P4, P5, P6 and P9 and
// fills an aggregate of windows and latencies. The merged aggregate decides P1, P2, P3, P7, P8 and P10.
package checker

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// runData is everything about a run that is not a per-request record. It is read-only after packing.
type runData struct {
	directory string
	// partitionBits is maxPartitionBits, except in tests.
	partitionBits int
	run           *history.Run
	observations  history.Observations
	timeline      *timeline
	// modelTimelines, by history.Tenant.Model, count only that model's floors, capacity and slots.
	modelTimelines map[string]*timeline
	// usage and replay are nil if the run has no such file.
	replay        *history.Replay
	usage         *history.Usage
	capacities    []history.Capacity
	credits       map[uint64][]history.AuditEvent // by ticket
	hasAudit      bool
	hasExecutions bool
	// violationLog is nil until the packs are open.
	violationLog *violationLog
}

// Check verifies the run in directory, and writes history.ReportFile and history.ViolationsFile there. For records
// that are in no pack, it needs temporary space there of about 55 bytes a request. An error means that the files are
// unusable, not that a promise is broken.
func Check(ctx context.Context, directory string) (*Report, error) {
	return checkInPartitions(ctx, directory, maxPartitionBits)
}

func checkInPartitions(ctx context.Context, directory string, partitionBits int) (report *Report, err error) {
	e, err := readRunData(directory)
	if err != nil {
		return nil, err
	}
	e.partitionBits = partitionBits
	packs := newPackSet(e)
	defer func() { err = errors.Join(err, packs.close()) }()
	if err := packs.openPacks(ctx); err != nil {
		return nil, err
	}
	if e.violationLog, err = createViolationLog(filepath.Join(directory, history.ViolationsFile)); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, e.violationLog.close()) }()
	total := newAggregate(e)
	if err := packs.applySummaries(total); err != nil {
		return nil, err
	}
	if err := packs.joinKeylessEvents(ctx, total); err != nil {
		return nil, err
	}
	if err := checkPartitions(ctx, packs.partitions, total); err != nil {
		return nil, err
	}
	report = newReport(e.run)
	total.checkWindows(report)
	total.checkBalances(report)
	for model := range e.modelTimelines {
		total.checkCapacityHistory(model)
	}
	total.checkUsage()
	total.checkReplay()
	total.checkDeadlines(report)
	total.checkDecisionTimes()
	total.checkLearnerBudget()
	total.checkCPUSaturation()
	total.fillReport(report)
	return report, history.WriteJSON(filepath.Join(directory, history.ReportFile), report)
}

func readRunData(directory string) (*runData, error) {
	run, err := history.ReadRun(directory)
	if err != nil {
		return nil, err
	}
	e := &runData{directory: directory, run: run}
	all := &e.observations
	for range run.Phases {
		all.CPUSeconds = append(all.CPUSeconds, make(map[string]float64))
	}
	all.TokenGaps = make([]history.TokenGaps, len(run.Phases))
	accepted := make(map[string]bool)
	for part := range run.Parts {
		var observations history.Observations
		if err := history.ReadJSON(history.GetObservationsPath(directory, part), &observations); err != nil {
			return nil, err
		}
		all.Faults = append(all.Faults, observations.Faults...)
		all.Shortfalls = append(all.Shortfalls, observations.Shortfalls...)
		all.Errors = append(all.Errors, observations.Errors...)
		all.Tuning = append(all.Tuning, observations.Tuning...)
		if part == 0 {
			all.Metrics = observations.Metrics
			all.SharedCores, all.PeakClusterCores = observations.SharedCores, observations.PeakClusterCores
		}
		all.Skipped = append(all.Skipped, observations.Skipped...)
		for _, fault := range observations.Accepted {
			accepted[fault] = true
		}
		for phase, gaps := range observations.TokenGaps[:min(len(run.Phases), len(observations.TokenGaps))] {
			all.TokenGaps[phase].Add(gaps)
		}
		for phase, byRole := range observations.CPUSeconds[:min(len(run.Phases), len(observations.CPUSeconds))] {
			for role, seconds := range byRole {
				all.CPUSeconds[phase][role] += seconds
			}
		}
	}
	for _, fault := range all.Skipped {
		if !accepted[fault] {
			all.Errors = append(all.Errors, fault+": no part of the run is on that node's machine")
		}
	}
	slices.SortStableFunc(all.Faults, func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) })
	e.timeline = newTimeline(run, all.Faults)
	e.modelTimelines = newModelTimelines(run, all.Faults)
	for name, value := range map[string]any{history.UsageFile: &e.usage, history.ReplayFile: &e.replay} {
		if err := history.ReadJSON(filepath.Join(directory, name), value); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return e, nil
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
