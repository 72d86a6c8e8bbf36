// Command timeline prints what the clients saw around a fault, from the files of `floorguard bench --output`.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// The groups of tenants whose latencies are listed apart.
const (
	groupLargestFloor = iota
	groupOtherFloors
	groupBestEffort
	groupCount
)

// row has the submissions that were scheduled in one interval, and counts those that ended in it.
type row struct {
	latencies                         [groupCount][]uint32
	lags                              []uint32
	completedCount, unsuccessfulCount int
}

// timeline has consecutive rows from start. Its times are in microseconds.
type timeline struct {
	start, interval int64
	rows            []row
}

func (t *timeline) findRow(at int64) *row {
	index := (at - t.start) / t.interval
	if at < t.start || index >= int64(len(t.rows)) {
		return nil
	}
	return &t.rows[index]
}

func (t *timeline) addAttempt(attempt *history.Attempt, group int) {
	isCompleted := attempt.State == history.StateCompleted
	if scheduled := t.findRow(attempt.Scheduled); scheduled != nil {
		scheduled.lags = append(scheduled.lags, attempt.Lag)
		if isCompleted {
			scheduled.latencies[group] = append(scheduled.latencies[group], attempt.Latency)
		}
	}
	switch ended := t.findRow(attempt.GetEndTime()); {
	case ended == nil:
	case isCompleted:
		ended.completedCount++
	case attempt.Status >= 429:
		ended.unsuccessfulCount++
	}
}

// getQuantileMs sorts microseconds, and returns 0 if it is empty.
func getQuantileMs(microseconds []uint32, quantile float64) uint32 {
	if len(microseconds) == 0 {
		return 0
	}
	slices.Sort(microseconds)
	return microseconds[int(quantile*float64(len(microseconds)-1))] / 1000
}

func (t *timeline) writeTable(output io.Writer, origin int64) error {
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprintln(table, "ms\tcompleted\t429,5xx\tlag p99\tlargest floor\tother floors\tbest-effort\t")
	for index, current := range t.rows {
		_, _ = fmt.Fprintf(table, "%d\t%d\t%d\t%d\t", (t.start+int64(index)*t.interval-origin)/1000,
			current.completedCount, current.unsuccessfulCount, getQuantileMs(current.lags, 0.99))
		for _, latencies := range current.latencies {
			_, _ = fmt.Fprintf(table, "%d/%d\t", getQuantileMs(latencies, 0.5), getQuantileMs(latencies, 0.9))
		}
		_, _ = fmt.Fprintln(table)
	}
	return table.Flush()
}

// listGroups returns the group of each tenant.
func listGroups(tenants []history.Tenant) []int {
	largestFloor := 0
	for _, tenant := range tenants {
		largestFloor = max(largestFloor, tenant.FloorRPS)
	}
	groups := make([]int, len(tenants))
	for index, tenant := range tenants {
		if tenant.FloorRPS == 0 {
			groups[index] = groupBestEffort
		} else if tenant.FloorRPS < largestFloor {
			groups[index] = groupOtherFloors
		}
	}
	return groups
}

func (t *timeline) readAttempts(directory string, run *history.Run) error {
	groups := listGroups(run.Tenants)
	for generator := range run.Generators {
		file, err := history.OpenRecords(history.GetAttemptsPath(directory, generator))
		if err != nil {
			return err
		}
		err = history.ReadAttempts(file, run, func(attempt history.Attempt) {
			if attempt.Kind == history.KindSubmit {
				t.addAttempt(&attempt, groups[attempt.Tenant])
			}
		})
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

func printTimeline() error {
	directory := flag.String("input", ".", "directory with the run's files")
	faultIndex := flag.Int("fault", 0, "index of the fault")
	offset := flag.Duration("offset", -100*time.Millisecond, "start of the first row, from the start of the fault")
	interval := flag.Duration("interval", 25*time.Millisecond, "duration of a row")
	rowCount := flag.Int("rows", 30, "count of rows; latencies are the p50/p90 in ms of the requests scheduled in a row")
	flag.Parse()
	if *interval < time.Millisecond || *rowCount < 1 {
		return fmt.Errorf("--interval %s must be at least 1ms, and --rows %d at least 1", *interval, *rowCount)
	}
	run, err := history.ReadRun(*directory)
	if err != nil {
		return err
	}
	var observations history.Observations
	if err := history.ReadJSON(history.GetObservationsPath(*directory, 0), &observations); err != nil {
		return err
	}
	if *faultIndex < 0 || *faultIndex >= len(observations.Faults) {
		return fmt.Errorf("invalid --fault %d: the run has %d faults", *faultIndex, len(observations.Faults))
	}
	origin := observations.Faults[*faultIndex].Start
	result := timeline{
		start:    origin + offset.Microseconds(),
		interval: interval.Microseconds(),
		rows:     make([]row, *rowCount),
	}
	if err := result.readAttempts(*directory, run); err != nil {
		return err
	}
	return result.writeTable(os.Stdout, origin)
}

func main() {
	if err := printTimeline(); err != nil {
		fmt.Fprintln(os.Stderr, "timeline:", err)
		os.Exit(1)
	}
}
