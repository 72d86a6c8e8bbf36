package checker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// A pack holds the records of some sources, parsed and split into partitions, at about 55 bytes a request over all
// packs. It is a file of blocks (block.go) and an index, which is written last.
const (
	packPrefix   = "pack-"
	indexSuffix  = ".json"
	blocksSuffix = ".bin"
	// packVersion changes with the columns of a block, or with maxPartitionBits.
	packVersion = 1
)

// Sources are the records that one pack holds.
type Sources struct {
	// Generators are those whose attempts are in the run's directory.
	Generators []int
	// ExecutionLogs maps an index of Run.Workers to the path of that process's log.
	ExecutionLogs map[int]string
	// AuditSlices are some of the AuditSliceCount disjoint slices of the whole audit export.
	AuditSlices     []AuditSlice
	AuditSliceCount int
}

// AuditSlice is a part of the audit export. Capacity records of equal time apply in the order of Index.
type AuditSlice struct {
	Index int
	// Name identifies the slice in an error.
	Name string
	// RepeatsCapacities says that other slices have the same capacity records.
	RepeatsCapacities bool
	Open              func() (io.ReadCloser, error)
	// ComputeUsage, if set, returns the slice's summand of the cluster's bills. It is called after Open.
	ComputeUsage func() (*history.Usage, error)
}

// packIndex describes a pack, and holds what its sources say apart from per-request records.
type packIndex struct {
	Version         int              `json:"version"`
	RunID           history.RunID    `json:"run_id"`
	Generators      []int            `json:"generators"`
	Workers         []workerSummary  `json:"workers"`
	AuditSlices     []auditSummary   `json:"audit_slices"`
	AuditSliceCount int              `json:"audit_slice_count"`
	Blocks          []*blockLocation `json:"blocks"`
}

// workerSummary is the result of checking the slots in one execution log.
type workerSummary struct {
	Node int `json:"node"`
	// CrashCount is the count of crashes that the check assumed.
	CrashCount int `json:"crashes"`
	// SlotViolations holds the violations of ruleSlotsExceeded by phase, unless there are none.
	SlotViolations []int64   `json:"slot_violations,omitempty"`
	Examples       []example `json:"examples,omitempty"`
}

type auditSummary struct {
	Index      int                  `json:"index"`
	Capacities []history.Capacity   `json:"capacities"`
	Credits    []history.AuditEvent `json:"credits"`
	Usage      *history.Usage       `json:"usage"`
}

// GetPackPaths returns the files of one part's pack: its blocks and its index.
func GetPackPaths(directory string, part int) []string {
	indexPath := getIndexPath(directory, part)
	return []string{getBlocksPath(indexPath), indexPath}
}

func getIndexPath(directory string, part int) string {
	return filepath.Join(directory, fmt.Sprint(packPrefix, part, indexSuffix))
}

func getBlocksPath(indexPath string) string {
	return strings.TrimSuffix(indexPath, indexSuffix) + blocksSuffix
}

// WritePack does the first step of Check for the sources on one part's machine, so that only the files of
// GetPackPaths need to be copied. Of the run's other files it reads only the description and that part's observations.
func WritePack(ctx context.Context, directory string, part int, sources Sources) error {
	run, err := history.ReadRun(directory)
	if err != nil {
		return err
	}
	var observations history.Observations
	if err := history.ReadJSON(history.GetObservationsPath(directory, part), &observations); err != nil {
		return err
	}
	data := &runData{
		directory: directory, run: run, timeline: newTimeline(run, observations.Faults), partitionBits: maxPartitionBits,
	}
	return data.writePack(ctx, getIndexPath(directory, part), sources)
}

func (e *runData) writePack(ctx context.Context, indexPath string, sources Sources) error {
	// An earlier index must not describe the new blocks if this attempt fails.
	if err := os.RemoveAll(indexPath); err != nil {
		return err
	}
	file, err := os.Create(getBlocksPath(indexPath))
	if err != nil {
		return err
	}
	blocks := &blockFile{file: file, partitionBits: e.partitionBits}
	index, err := e.ingestSources(ctx, blocks, sources)
	if err = errors.Join(err, blocks.err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return history.WriteJSON(indexPath, index)
}

func (e *runData) ingestSources(ctx context.Context, blocks *blockFile, sources Sources) (*packIndex, error) {
	index := &packIndex{
		Version: packVersion, RunID: e.run.ID, Generators: sources.Generators,
		AuditSlices:     make([]auditSummary, len(sources.AuditSlices)),
		AuditSliceCount: sources.AuditSliceCount,
	}
	attempts := newRecordWriter(&attemptKind, blocks)
	executions := newRecordWriter(&executionKind, blocks)
	events := newRecordWriter(&eventKind, blocks)
	keylessEvents := newRecordWriter(&keylessEventKind, blocks)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for position, slice := range sources.AuditSlices {
		group.Go(func() (err error) {
			index.AuditSlices[position], err = e.ingestAuditSlice(ctx, slice, events, keylessEvents)
			return err
		})
	}
	for node := range sources.ExecutionLogs {
		index.Workers = append(index.Workers, workerSummary{Node: node})
	}
	for position := range index.Workers {
		summary := &index.Workers[position]
		group.Go(func() error {
			return readFile(ctx, sources.ExecutionLogs[summary.Node], func(source io.Reader) error {
				return e.ingestExecutions(source, summary, executions)
			})
		})
	}
	for _, generator := range sources.Generators {
		group.Go(func() error {
			return readFile(ctx, history.GetAttemptsPath(e.directory, generator), func(source io.Reader) error {
				batch := attempts.newBatch()
				defer batch.flush()
				return history.ReadAttempts(source, e.run, batch.add)
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	index.Blocks = slices.Concat(attempts.finish(), executions.finish(), events.finish(), keylessEvents.finish())
	return index, nil
}

func readFile(ctx context.Context, path string, read func(io.Reader) error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	file, err := history.OpenRecords(path)
	if err != nil {
		return err
	}
	if err := errors.Join(read(file), file.Close()); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
