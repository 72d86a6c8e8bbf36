package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// packSet is the packs of a run. Together they hold each source exactly once.
type packSet struct {
	*runData
	files              []*os.File
	temporaryDirectory string

	generators      map[int]bool
	workers         map[int]workerSummary
	auditSlices     map[int]auditSummary
	auditSliceCount int
	// partitions maps a partition's number to its blocks.
	partitions map[uint64][]storedBlock
	// keylessPartitions has the blocks of keylessEventKind.
	keylessPartitions map[uint64][]storedBlock
}

type storedBlock struct {
	*blockLocation
	file *os.File
}

func newPackSet(data *runData) *packSet {
	return &packSet{
		runData:     data,
		generators:  make(map[int]bool),
		workers:     make(map[int]workerSummary),
		auditSlices: make(map[int]auditSummary),
		partitions:  make(map[uint64][]storedBlock),

		keylessPartitions: make(map[uint64][]storedBlock),
	}
}

func (s *packSet) close() (err error) {
	for _, file := range s.files {
		err = errors.Join(err, file.Close())
	}
	return errors.Join(err, os.RemoveAll(s.temporaryDirectory))
}

// openPacks opens the directory's packs, and writes a temporary one of the sources that they lack.
func (s *packSet) openPacks(ctx context.Context) error {
	names, err := fs.Glob(os.DirFS(s.directory), packPrefix+"*"+indexSuffix)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := s.addPack(filepath.Join(s.directory, name)); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	if len(s.auditSlices) != s.auditSliceCount {
		return fmt.Errorf("the packs hold %d of the audit log's %d slices: copy the pack of every guard's machine",
			len(s.auditSlices), s.auditSliceCount)
	}
	sources, err := s.listUnpackedSources()
	if err != nil {
		return err
	}
	s.temporaryDirectory, err = os.MkdirTemp(s.directory, "partitions-")
	if err != nil {
		return err
	}
	indexPath := getIndexPath(s.temporaryDirectory, 0)
	if err := s.writePack(ctx, indexPath, sources); err != nil {
		return err
	}
	return s.addPack(indexPath)
}

func (s *packSet) listUnpackedSources() (Sources, error) {
	sources := Sources{ExecutionLogs: make(map[int]string)}
	for generator := range s.run.Generators {
		if !s.generators[generator] {
			sources.Generators = append(sources.Generators, generator)
		}
	}
	// A run has the execution logs of all workers, or of none.
	if len(s.workers) > 0 || fileExists(filepath.Join(s.directory, history.ExecutionDirectory)) {
		for node, worker := range s.run.Workers {
			if _, isPacked := s.workers[node]; !isPacked {
				sources.ExecutionLogs[node] = history.GetExecutionsPath(s.directory, worker.Name)
			}
		}
	}
	if s.auditSliceCount > 0 {
		return sources, nil
	}
	paths, err := history.ListAuditPaths(s.directory)
	sources.AuditSliceCount = len(paths)
	for index, path := range paths {
		open := func() (io.ReadCloser, error) { return history.OpenRecords(path) }
		sources.AuditSlices = append(sources.AuditSlices, AuditSlice{Index: index, Name: path, Open: open})
	}
	return sources, err
}

func (s *packSet) addPack(indexPath string) error {
	var index packIndex
	if err := history.ReadJSON(indexPath, &index); err != nil {
		return err
	}
	if index.Version != packVersion || index.RunID != s.run.ID {
		return fmt.Errorf("version %d and run ID %d, expected %d and %d", index.Version, index.RunID, packVersion, s.run.ID)
	}
	file, err := os.Open(getBlocksPath(indexPath))
	if err != nil {
		return err
	}
	s.files = append(s.files, file)
	for position, block := range index.Blocks {
		if block == nil || !block.isValid() {
			return fmt.Errorf("block %d has an invalid kind, size or count of records", position)
		}
		s.addBlock(storedBlock{block, file})
	}
	return s.addSources(&index)
}

func (s *packSet) addBlock(block storedBlock) {
	partitions := s.partitions
	if block.Kind == keylessEventKind.name {
		partitions = s.keylessPartitions
	}
	partitions[block.Partition] = append(partitions[block.Partition], block)
}

func (l *blockLocation) isValid() bool {
	kinds := []string{attemptKind.name, executionKind.name, eventKind.name, keylessEventKind.name}
	return slices.Contains(kinds, l.Kind) &&
		0 < l.RecordCount && l.RecordCount <= blockRecords && 0 < l.Size &&
		l.Size <= maxBlockBytes
}

func (s *packSet) addSources(index *packIndex) error {
	s.auditSliceCount = max(s.auditSliceCount, index.AuditSliceCount)
	var err error
	for _, generator := range index.Generators {
		err = cmp.Or(err, addSource(s.generators, "generator", generator, s.run.Generators, true))
	}
	for _, worker := range index.Workers {
		err = cmp.Or(err, addSource(s.workers, "worker process", worker.Node, len(s.run.Workers), worker))
	}
	for _, slice := range index.AuditSlices {
		err = cmp.Or(err, addSource(s.auditSlices, "audit slice", slice.Index, index.AuditSliceCount, slice))
	}
	return err
}

func addSource[T any](sources map[int]T, description string, index, count int, value T) error {
	if index < 0 || index >= count {
		return fmt.Errorf("%s %d is not one of the run's %d", description, index, count)
	}
	if _, isDuplicate := sources[index]; isDuplicate {
		return fmt.Errorf("%s %d is in another pack too", description, index)
	}
	sources[index] = value
	return nil
}

// applySummaries completes runData, and adds the violations that packing found to total.
func (s *packSet) applySummaries(total *aggregate) error {
	s.hasAudit = s.auditSliceCount > 0
	s.hasExecutions = len(s.workers) > 0
	var usages []*history.Usage
	s.credits = make(map[uint64][]history.AuditEvent)
	for index := range s.auditSliceCount {
		s.capacities = append(s.capacities, s.auditSlices[index].Capacities...)
		usages = append(usages, s.auditSlices[index].Usage)
		for _, credit := range s.auditSlices[index].Credits {
			s.credits[credit.Decision] = append(s.credits[credit.Decision], credit)
		}
	}
	slices.SortStableFunc(s.capacities, func(a, b history.Capacity) int { return cmp.Compare(a.Time, b.Time) })
	if s.hasAudit && !slices.Contains(usages, nil) {
		s.usage = history.SumUsage(usages)
	}
	for node, worker := range s.workers {
		if crashCount := s.timeline.workers[node].countCrashes(); crashCount != worker.CrashCount {
			return fmt.Errorf("%s crashed %d times, but the part that packed its log observed %d crashes",
				s.run.Workers[node].Name, crashCount, worker.CrashCount)
		}
		for phase := range min(len(worker.SlotViolations), len(total.phases)) {
			total.phases[phase].violations[ruleSlotsExceeded] += worker.SlotViolations[phase]
		}
		total.addExamples(ruleSlotsExceeded, worker.Examples...)
		for _, example := range worker.Examples {
			total.violationLog.writeLine(ruleSlotsExceeded, example.Text)
		}
	}
	return nil
}
