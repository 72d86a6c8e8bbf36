package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// Summaries are the rollups and request filters of a shard's sealed segments, or the digests of the control group's.
// A reader decodes the segments instead if one is missing or damaged, unless they are pruned.
// Methods are safe for concurrent use.
type Summaries interface {
	// ReadRollup returns the encoded rollup of a segment, a block or the pruned entries; or nil.
	// That of the pruned entries may end after lastIndex.
	ReadRollup(ctx context.Context, firstIndex, lastIndex uint64) []byte
	// MayContain returns false only if the request filter of that segment has none of hashes.
	MayContain(ctx context.Context, firstIndex, lastIndex uint64, hashes []uint64) bool
}

// The files in summariesDirectory are named FIRST-LAST-HASH. The hash chain at LAST ties each to one history.
const (
	summariesDirectory = "summaries"
	rollupSuffix       = ".rollup"
	filterSuffix       = ".filter"
)

// summaryFiles is the Summaries of a listing of directories.
type summaryFiles struct {
	group uint32
	// paths are the group's directories. Writes go to the first.
	paths []string
	// start is the chain before sealed.
	start  wal.Checkpoint
	sealed []wal.Segment
	// buildsMissing makes a read of one segment's summary store it if it is missing or damaged.
	buildsMissing bool
	// contracts is set for building and verifying.
	contracts *TimelineCache
}

func newSummaryFiles(reader *wal.Reader, paths ...string) *summaryFiles {
	sealed := slices.DeleteFunc(slices.Clone(reader.Segments), func(segment wal.Segment) bool { return !segment.Sealed })
	return &summaryFiles{group: reader.Group, paths: paths, start: reader.Start, sealed: sealed}
}

func (f *summaryFiles) listSegments() []Segment {
	segments := convertSegments(f.sealed)
	for index := range segments {
		segments[index].Summaries = f
	}
	return segments
}

// getLastIndex returns the end of the sealed entries.
func (f *summaryFiles) getLastIndex() uint64 {
	if len(f.sealed) == 0 {
		return f.start.Index
	}
	return f.sealed[len(f.sealed)-1].LastIndex
}

// findSegment returns the sealed segment that ends at lastIndex, or nil.
func (f *summaryFiles) findSegment(lastIndex uint64) *wal.Segment {
	position, found := slices.BinarySearchFunc(f.sealed, lastIndex, func(segment wal.Segment, index uint64) int {
		return int(int64(segment.LastIndex - index))
	})
	if !found {
		return nil
	}
	return &f.sealed[position]
}

// formatName returns a file's path in a group's directory, or "" if the hash chain at lastIndex is unknown.
func (f *summaryFiles) formatName(firstIndex, lastIndex uint64, suffix string) string {
	end := f.start
	if segment := f.findSegment(lastIndex); segment != nil {
		end = segment.GetCheckpoint()
	}
	if end.Index != lastIndex {
		return ""
	}
	return filepath.Join(summariesDirectory, fmt.Sprintf("%016d-%016d-%s%s", firstIndex, lastIndex, end.Hash, suffix))
}

// ReadRollup implements Summaries.
func (f *summaryFiles) ReadRollup(ctx context.Context, firstIndex, lastIndex uint64) []byte {
	if firstIndex == 1 && lastIndex <= f.start.Index {
		data, _ := f.readPrunedRollup()
		return data
	} else if data := f.readStoredRollup(firstIndex, lastIndex); data != nil {
		return data
	}
	return f.buildOnRead(ctx, firstIndex, lastIndex)
}

// readStoredRollup returns an intact file of this history, or nil.
func (f *summaryFiles) readStoredRollup(firstIndex, lastIndex uint64) []byte {
	name := f.formatName(firstIndex, lastIndex, rollupSuffix)
	for _, path := range f.paths {
		if data, err := os.ReadFile(filepath.Join(path, name)); err == nil {
			if _, err := DecodeEntryRange(data); err == nil {
				return data
			}
		}
	}
	return nil
}

// MayContain implements Summaries.
func (f *summaryFiles) MayContain(ctx context.Context, firstIndex, lastIndex uint64, hashes []uint64) bool {
	name := f.formatName(firstIndex, lastIndex, filterSuffix)
	for _, path := range f.paths {
		if mayContain, err := searchFilter(filepath.Join(path, name), hashes); err == nil {
			return mayContain
		}
	}
	if f.buildOnRead(ctx, firstIndex, lastIndex) == nil {
		return true
	}
	mayContain, _ := searchFilter(filepath.Join(f.paths[0], name), hashes) // It is true with an error.
	return mayContain
}

// buildOnRead returns the encoded rollup of one segment, or nil.
func (f *summaryFiles) buildOnRead(ctx context.Context, firstIndex, lastIndex uint64) []byte {
	segment := f.findSegment(lastIndex)
	if !f.buildsMissing || segment == nil || segment.FirstIndex != firstIndex {
		return nil
	}
	data, _ := f.buildSegment(ctx, segment) // The reader's own read reports a damaged segment, and needs no write.
	return data
}

// errControlLags postpones a rollup, which would otherwise lack contracts for as long as it is stored.
var errControlLags = errors.New("the control log ends before the segment")

func (f *summaryFiles) summarizeSegment(
	segment *wal.Segment,
	getTimeline func(end protocol.Time) *timeline,
) (*rollup, *filterBuilder, error) {
	entries, err := segment.Read()
	if err != nil {
		return nil, nil, err
	}
	var last record.Header
	if len(entries) > 0 {
		last, _ = new(record.Decoder).Begin(entries[len(entries)-1].Data) // computeRollup reports an error.
	}
	requests := new(filterBuilder)
	result, err := computeRollup(f.group, entries, selectAll(getTimeline(last.Time)), requests.addRecord)
	return result, requests, err
}

// buildSegment stores the summaries of segment. It returns the encoded rollup even if that is not stored.
func (f *summaryFiles) buildSegment(ctx context.Context, segment *wal.Segment) ([]byte, error) {
	first, last := segment.FirstIndex, segment.LastIndex
	if f.group == protocol.ControlGroup {
		digest, err := computeDigest(segment)
		if err != nil {
			return nil, err
		}
		return digest, f.writeFile(f.formatName(first, last, rollupSuffix), digest)
	}
	result, requests, err := f.summarizeSegment(segment,
		func(end protocol.Time) *timeline { return f.contracts.getTimeline(ctx, end) })
	if err != nil {
		return nil, err
	}
	data := result.encode(first, last)
	if err := f.writeFile(f.formatName(first, last, filterSuffix), requests.encode()); err != nil {
		return data, err
	} else if !result.contracts.isFinal(result.lastTime) {
		return data, errControlLags
	}
	return data, f.writeFile(f.formatName(first, last, rollupSuffix), data)
}

func (f *summaryFiles) writeFile(name string, data []byte) error {
	if err := wal.CreateSubdirectory(filepath.Join(f.paths[0], summariesDirectory)); err != nil {
		return err
	}
	return atomicfile.WriteWithDirectoryOwner(filepath.Join(f.paths[0], name), data, 0o600)
}

// listNames returns the files of the first directory, as formatName names them.
func (f *summaryFiles) listNames() (map[string]bool, error) {
	children, err := os.ReadDir(filepath.Join(f.paths[0], summariesDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names := map[string]bool{}
	for _, child := range children {
		names[filepath.Join(summariesDirectory, child.Name())] = true
	}
	return names, nil
}

func parseSummaryName(name string) (firstIndex, lastIndex uint64, err error) {
	_, err = fmt.Sscanf(filepath.Base(name), "%d-%d-", &firstIndex, &lastIndex)
	return firstIndex, lastIndex, err
}

// appendSegments extends total, whose filter is selectAll, by the rollups of segments.
func appendSegments(ctx context.Context, total *rollup, group uint32, segments []Segment) error {
	selected := total.contracts.selected
	for part, err := range readParts(ctx, group, segments, selected, selected.canUseRollup, getParallelism()) {
		if err != nil {
			return err
		}
		total.appendRollup(part.rollup, selected)
		total.contracts.compact(total.lastTime)
	}
	return nil
}

// buildBlock stores the rollup of a block whose segments have theirs.
func (f *summaryFiles) buildBlock(ctx context.Context, name string, block []Segment) error {
	last := block[len(block)-1]
	end, err := readEndTime(ctx, block)
	if err != nil {
		return err
	}
	contracts := f.contracts.getTimeline(ctx, end)
	if contracts.lastTime < end { // Its segments have no rollups yet.
		return errControlLags
	}
	total := newRollup(selectAll(contracts))
	if err := appendSegments(ctx, total, f.group, block); err != nil {
		return err
	} else if !total.contracts.isFinal(end) {
		return errControlLags
	}
	return f.writeFile(name, total.encode(block[0].FirstIndex, last.LastIndex))
}

// buildMissing stores the missing summaries of segments and of complete blocks. It passes each step to runStep.
func (f *summaryFiles) buildMissing(ctx context.Context, runStep func(step func() error) error) error {
	names, err := f.listNames()
	if err != nil {
		return err
	}
	segments := f.listSegments()
	for shift := minBlockShift - blockShiftStep; shift <= maxBlockShift; shift += blockShiftStep {
		for block := range splitBlocks(segments, shift) {
			first, last := block[0].FirstIndex, block[len(block)-1].LastIndex
			name := f.formatName(first, last, rollupSuffix)
			if names[name] || first>>shift == (last+1)>>shift || len(block) > 1 && f.group == protocol.ControlGroup {
				continue
			}
			names[name] = true
			err := runStep(func() error {
				if len(block) == 1 {
					_, err := f.buildSegment(ctx, f.findSegment(last))
					return err
				}
				return f.buildBlock(ctx, name, block)
			})
			if errors.Is(err, errControlLags) { // So it does for the later ones.
				break
			}
			// A damaged segment must not block the later ones. Its readers and Verify report it.
			if err = errors.Join(err, ctx.Err()); err != nil && !errors.Is(err, wal.ErrCorrupt) {
				return err
			}
		}
	}
	return nil
}

// BuildSummaries stores the missing summaries of a group in the data directory or the archive that c follows.
// It passes the work on each file to runStep, which can limit its rate.
func (c *TimelineCache) BuildSummaries(ctx context.Context, group uint32, runStep func(step func() error) error) error {
	path := filepath.Join(c.directories[0], protocol.GetGroupName(group))
	var reader *wal.Reader
	if err := runStep(func() (err error) {
		reader, err = wal.OpenSealedReader(path)
		return err
	}); err != nil {
		return err
	}
	files := newSummaryFiles(reader, path)
	files.contracts = c
	return files.buildMissing(ctx, runStep)
}

// compactionInterval is the count of segments after which verify compacts a long range, whose states are many.
const compactionInterval = 64

// verify recomputes the summaries whose segments are all listed, and fails if an intact file has other content.
func (f *summaryFiles) verify(ctx context.Context) error {
	if f.group == protocol.ControlGroup {
		return f.verifyDigests(ctx)
	}
	selected := selectAll(f.contracts.getTimeline(ctx, maxTime))
	lastIndexes := map[uint64][]uint64{} // of the stored ranges, by first index
	for _, path := range f.paths {
		names, err := (&summaryFiles{paths: []string{path}}).listNames()
		if err != nil {
			return err
		}
		for name := range names {
			if first, last, err := parseSummaryName(name); err == nil && !slices.Contains(lastIndexes[first], last) {
				lastIndexes[first] = append(lastIndexes[first], last)
			}
		}
	}
	totals := map[[2]uint64]*rollup{}
	for position := range f.sealed {
		segment := &f.sealed[position]
		for _, last := range lastIndexes[segment.FirstIndex] {
			totals[[2]uint64{segment.FirstIndex, last}] = newRollup(selected)
		}
		if len(totals) == 0 {
			continue
		}
		result, requests, err := f.summarizeSegment(segment, func(protocol.Time) *timeline { return selected.contracts })
		if errors.Is(err, fs.ErrNotExist) { // It was pruned meanwhile.
			clear(totals)
			continue
		} else if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		err = f.compareFile(f.formatName(segment.FirstIndex, segment.LastIndex, filterSuffix),
			func(data []byte) bool { return !bytes.Equal(data, requests.encode()) && isFilterIntact(data) })
		for bounds, total := range totals {
			total.appendRollup(result, selected)
			if first, last := bounds[0], bounds[1]; last <= segment.LastIndex {
				delete(totals, bounds)
				err = errors.Join(err, f.compareRollup(total, first, last))
			} else if position%compactionInterval == 0 {
				total.contracts.compact(total.lastTime)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// compareRollup compares the contracts' counts only if both computations had the same contracts: a lost range of the
// control log or a restore may have changed them.
func (f *summaryFiles) compareRollup(expected *rollup, firstIndex, lastIndex uint64) error {
	content, err := DecodeEntryRange(expected.encode(firstIndex, lastIndex))
	if err != nil {
		return err
	}
	contracts := expected.contracts
	isKnown := contracts.unknown == protocol.WindowSpan{} && contracts.isFinal(expected.lastTime) &&
		!f.contracts.hasLossBetween(min(contracts.firstTime, expected.firstCountedWindow.Start()), expected.lastTime)
	return f.compareFile(f.formatName(firstIndex, lastIndex, rollupSuffix), func(data []byte) bool {
		decoded := decodeRollup(data, firstIndex, lastIndex, contracts.selected)
		if decoded == nil {
			return false
		}
		stored, _ := DecodeEntryRange(data) // decodeRollup has checked it.
		return !bytes.Equal(stored.Entries[0].Data, content.Entries[0].Data) ||
			isKnown && decoded.contracts.unknown == protocol.WindowSpan{} &&
				!bytes.Equal(stored.Entries[1].Data, content.Entries[1].Data)
	})
}

// compareFile fails if isWrong holds for a copy of a file. That must be false for a file that is not intact, which
// readers ignore.
func (f *summaryFiles) compareFile(name string, isWrong func([]byte) bool) error {
	for _, path := range f.paths {
		path = filepath.Join(path, name)
		if data, err := os.ReadFile(path); err == nil && isWrong(data) {
			return fmt.Errorf("%s differs from the summary of its segments: delete it", path)
		}
	}
	return nil
}
