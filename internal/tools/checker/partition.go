package checker

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const (
	defaultPartitionAttempts = 1 << 18
	// maxPartitions bounds open descriptors: three a partition.
	maxPartitions = 1024
)

// records are the per-request records of one partition, or of one request.
type records struct {
	attempts   []history.Attempt
	executions []history.Execution
	events     []history.AuditEvent
}

// partitions are temporary files that split all records by request number, so that memory use does
// not grow with the run's length. They never outlive the process, so they hold blocks of raw memory (spill.go).
type partitions struct {
	directory                    string
	count                        int
	attempts, executions, events []*os.File
}

func createPartitions(directory string, run *history.Run, partitionAttempts int64) (*partitions, error) {
	var attemptCount int64
	for generator := range run.Generators {
		count, err := history.EstimateAttemptCount(history.GetAttemptsPath(directory, generator))
		if err != nil {
			return nil, err
		}
		attemptCount += count
	}
	temporary, err := os.MkdirTemp(directory, "partitions-")
	if err != nil {
		return nil, err
	}
	p := &partitions{directory: temporary, count: int(min(attemptCount/partitionAttempts+1, maxPartitions))}
	for kind, files := range []*[]*os.File{&p.attempts, &p.executions, &p.events} {
		for index := range p.count {
			path := filepath.Join(temporary, fmt.Sprintf("%d-%d", kind, index))
			file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
			if err != nil {
				return nil, errors.Join(err, p.remove())
			}
			*files = append(*files, file)
		}
	}
	return p, nil
}

func (p *partitions) remove() (err error) {
	for _, file := range slices.Concat(p.attempts, p.executions, p.events) {
		err = errors.Join(err, file.Close())
	}
	return errors.Join(err, os.RemoveAll(p.directory))
}

// load returns a partition's records, sorted by key and then by time.
func (p *partitions) load(index int) (records, error) {
	attempts, attemptsErr := loadSorted(
		p.attempts[index],
		func(a *history.Attempt) (history.Key, int64) { return a.Key, a.Scheduled },
	)
	executions, executionsErr := loadSorted(
		p.executions[index],
		func(e *history.Execution) (history.Key, int64) { return e.Key, e.Start },
	)
	events, eventsErr := loadSorted(
		p.events[index],
		func(e *history.AuditEvent) (history.Key, int64) { return e.Key, e.Time },
	)
	return records{attempts, executions, events}, errors.Join(attemptsErr, executionsErr, eventsErr)
}

func compareKeys(a, b history.Key) int {
	if a.Request != b.Request {
		return cmp.Compare(a.Request, b.Request)
	}
	return cmp.Compare(a.Tenant, b.Tenant)
}

func loadSorted[T any](file *os.File, getOrder func(*T) (history.Key, int64)) ([]T, error) {
	unsorted, err := readSpilled[T](file)
	if err != nil {
		return nil, err
	}
	type position struct {
		key   history.Key
		time  int64
		index int
	}
	positions := make([]position, len(unsorted))
	for index := range unsorted {
		key, time := getOrder(&unsorted[index])
		positions[index] = position{key, time, index}
	}
	slices.SortFunc(positions, func(a, b position) int {
		if a.key != b.key {
			return compareKeys(a.key, b.key)
		}
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.index, b.index))
	})
	sorted := make([]T, len(unsorted))
	for index, position := range positions {
		sorted[index] = unsorted[position.index]
	}
	return sorted, file.Truncate(0)
}
