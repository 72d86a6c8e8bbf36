package wal

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// liveReadAttempts bounds the retries of a read that may have raced with a running replica.
const liveReadAttempts = 4

// Reader lists the committed history of one group, as it was when OpenReader returned.
type Reader struct {
	Group uint32
	// Segments are in log order, and contiguous apart from Gaps. The last may be the unsealed tail.
	Segments []Segment
	// Gaps are the missing ranges after Start. Only OpenReaderWithLostGaps accepts any.
	Gaps []Gap
	// Start is the chain before the first segment. Its Index is not zero if history was pruned or deleted.
	Start Checkpoint
	// DeletedCount is the number of entries before Start whose segments were deleted from an archive.
	DeletedCount uint64
	// UncommittedCount is the number of further entries that this replica stores without knowing
	// that they are committed. After a crash, some of them may be.
	UncommittedCount uint64

	gapPolicy gapPolicy
	// lost has the ranges that any of the directories records as lost, by first index.
	lost []Gap
}

// gapPolicy is what a Reader does at a missing range.
type gapPolicy uint8

const (
	rejectGaps gapPolicy = iota
	// skipGaps moves Start past each missing range. One at the end of the sealed history must be recorded as lost.
	skipGaps
	// allowLostGaps accepts the ranges that are recorded as lost, and lists them in Gaps.
	allowLostGaps
)

// GetLastIndex returns the index of the last committed entry.
func (r *Reader) GetLastIndex() uint64 {
	if len(r.Segments) == 0 {
		return r.Start.Index
	}
	return r.Segments[len(r.Segments)-1].LastIndex
}

// Segment is a range of committed entries. Its methods are safe for concurrent use.
type Segment struct {
	FirstIndex, LastIndex uint64
	Sealed                bool
	Path                  string // the segment file, or the hot directory for the unsealed tail

	source directory
	header segmentHeader
	tail   []Entry
}

// GetCheckpoint returns the hash chain at the end of a sealed segment.
func (s Segment) GetCheckpoint() Checkpoint { return s.header.Last }

// OpenReader merges the history of one group from a replication directory, its archives, or both.
// It fails with ErrCorrupt if any range is missing, except for the oldest segments of an archive.
// It writes nothing and takes no lock.
func OpenReader(directories ...string) (*Reader, error) {
	return openLiveReader(directories, rejectGaps)
}

// OpenReaderWithLostGaps is like OpenReader, but accepts the missing ranges that one of directories records as lost.
// The caller must check Reader.Gaps.
func OpenReaderWithLostGaps(directories ...string) (*Reader, error) {
	return openLiveReader(directories, allowLostGaps)
}

func openLiveReader(directories []string, policy gapPolicy) (reader *Reader, err error) {
	for range liveReadAttempts {
		if reader, err = mergeDirectories(vfs.Default, directories, policy); !isMissingOrCorrupt(err) {
			break
		}
	}
	return reader, err
}

// OpenReaderAfterGaps is like OpenReader, but if ranges are missing before a sealed segment, it lists only the
// history after the last one. The caller must check Reader.Start, as for pruned history.
func OpenReaderAfterGaps(directories ...string) (*Reader, error) {
	reader, err := OpenReader(directories...)
	if errors.Is(err, ErrCorrupt) {
		return mergeDirectories(vfs.Default, directories, skipGaps)
	}
	return reader, err
}

// OpenSealedReader lists the sealed segments of one directory that follow its last missing range. It does not read
// the unsealed entries, and checks only that the segments form a chain.
func OpenSealedReader(path string) (*Reader, error) {
	d, reader := directory{fileSystem: vfs.Default, path: path}, &Reader{gapPolicy: skipGaps}
	segments, err := d.readSegmentHeaders()
	if err != nil || len(segments) == 0 {
		return reader, err
	}
	reader.Group, reader.Start = segments[0].header.Group, segments[0].header.Previous
	_, err = reader.chainSegments(segments, nil)
	return reader, err
}

// source is the listing of one directory.
type source struct {
	directory
	hot      *hotReplay
	head     checkpointFile
	pruned   Checkpoint
	segments []Segment
	anchors  []Checkpoint // further values that the chain must pass through
}

// readSource reads in the opposite order to that in which a replica moves entries between files,
// so that concurrent sealing and pruning hide nothing.
func readSource(d directory) (result source, err error) {
	result.directory = d
	if _, err := d.fileSystem.Stat(d.getPath(sealedDirectory)); err != nil {
		return result, fmt.Errorf("%s is not a replication directory or an archive: %w", d.path, err)
	}
	if result.hot, err = d.replayHotFiles(); err != nil || result.hot.damage != nil {
		if err == nil {
			err = result.hot.damage
		}
		return result, err
	}
	if !d.isArchive() && result.hot.frameNumber == 0 {
		return result, newCorruptionError("%s has no frames", d.getPath(hotDirectory))
	}
	snapshots, err := d.listFiles(snapshotDirectory, snapshotSuffix)
	if err != nil {
		return result, err
	}
	if len(snapshots) > 0 {
		var info SnapshotInfo
		// The history does not depend on a snapshot, so only Verify reports a corrupt one.
		if d.readHeader(snapshots[0], magicSnapshot, &info) == nil {
			result.anchors = append(result.anchors, info.Checkpoint)
		}
	}
	if result.head, err = d.readCheckpoint(headName); errors.Is(err, fs.ErrNotExist) {
		return result, newCorruptionError("%w", err)
	} else if err != nil {
		return result, err
	}
	if result.segments, err = d.readSegmentHeaders(); err != nil {
		return result, err
	}
	result.anchors = append(result.anchors, result.head.Checkpoint)
	result.pruned, err = d.readPruned()
	return result, err
}

func (d directory) readSegmentHeaders() (segments []Segment, err error) {
	ranges, err := d.listSegments()
	if err != nil {
		return nil, err
	}
	for _, r := range ranges {
		header, err := d.readSegmentHeader(r)
		if errors.Is(err, fs.ErrNotExist) { // It was pruned or deleted meanwhile.
			continue
		} else if err != nil {
			return nil, err
		}
		segments = append(segments, Segment{
			FirstIndex: r.firstIndex,
			LastIndex:  r.lastIndex,
			Sealed:     true,
			Path:       d.getPath(r.formatName()),
			source:     d,
			header:     header,
		})
	}
	return segments, nil
}

func (d directory) isArchive() bool {
	_, identityError := d.fileSystem.Stat(d.getPath(identityName))
	_, hotError := d.fileSystem.Stat(d.getPath(hotDirectory))
	return identityError != nil && hotError != nil
}

// getStart returns the chain before the oldest entry that the directory should have. An operator may delete
// the oldest segments of an archive, but not those of a replica.
func (s *source) getStart() Checkpoint {
	switch {
	case !s.isArchive():
		return s.pruned
	case len(s.segments) == 0:
		return s.head.Checkpoint
	default:
		return s.segments[0].header.Previous
	}
}

// readSources returns the archives first, so that their segments, which no prune removes, are preferred. It reads
// them last, so that they have every segment that a replica has pruned.
func readSources(fileSystem vfs.FS, paths []string) ([]source, error) {
	var archives, replicas []directory
	for _, path := range paths {
		if d := (directory{fileSystem: fileSystem, path: path}); d.isArchive() {
			archives = append(archives, d)
		} else {
			replicas = append(replicas, d)
		}
	}
	listings := make([]source, len(paths))
	for i, d := range slices.Backward(append(archives, replicas...)) {
		var err error
		if listings[i], err = readSource(d); err != nil {
			return nil, err
		}
	}
	return listings, nil
}

// checkLinked fails unless the sealed ranges of listings overlap or adjoin. Only then does the hash chain show
// whether they are of one history, or a restore has replaced one of them.
func checkLinked(listings []source) error {
	listings = slices.DeleteFunc(slices.Clone(listings), func(listing source) bool {
		return listing.isEmptyArchive() || listing.getLastSealedIndex() == 0 && listing.hot.state.Commit == 0
	})
	slices.SortFunc(listings, func(a, b source) int { return cmp.Compare(a.getStart().Index, b.getStart().Index) })
	var endIndex uint64
	var endPath string
	for position, listing := range listings {
		if startIndex := listing.getStart().Index; position > 0 && startIndex > endIndex {
			return fmt.Errorf("no hash chain links %s and %s, so they may be of different histories: "+
				"add the archive that has entries %d to %d, or omit one of them", endPath, listing.path, endIndex+1, startIndex)
		}
		if sealedIndex := listing.getLastSealedIndex(); sealedIndex >= endIndex {
			endIndex, endPath = sealedIndex, listing.path
		}
	}
	return nil
}

func (s *source) isEmptyArchive() bool { return s.isArchive() && len(s.segments) == 0 }

// getLastSealedIndex includes the segments that were written after the head was read.
func (s *source) getLastSealedIndex() uint64 {
	if len(s.segments) == 0 {
		return s.head.Index
	}
	return max(s.head.Index, s.segments[len(s.segments)-1].LastIndex)
}

func mergeDirectories(fileSystem vfs.FS, paths []string, policy gapPolicy) (*Reader, error) {
	if len(paths) == 0 {
		return nil, errors.New("no directory to read")
	}
	listings, err := readSources(fileSystem, paths)
	if err != nil {
		return nil, err
	}
	last := &listings[len(listings)-1]
	reader := &Reader{Group: last.head.Group, Start: last.getStart(), gapPolicy: policy}
	oldestPruned := last.pruned.Index
	var segments []Segment
	var anchors []Checkpoint
	newest, hotPath := &hotReplay{}, ""
	for _, listing := range listings {
		if listing.head.Group != reader.Group {
			return nil, fmt.Errorf("%s is of group %d, but %s is of group %d",
				listing.path, listing.head.Group, last.path, reader.Group)
		}
		if start := listing.getStart(); start.Index < reader.Start.Index && !listing.isEmptyArchive() {
			reader.Start = start
		}
		if policy != rejectGaps {
			lost, err := listing.readLostRanges()
			if err != nil {
				return nil, err
			}
			reader.lost = append(reader.lost, lost...)
		}
		oldestPruned = min(oldestPruned, listing.pruned.Index)
		segments, anchors = append(segments, listing.segments...), append(anchors, listing.anchors...)
		if listing.hot.state.Commit > newest.state.Commit {
			newest, hotPath = listing.hot, listing.getPath(hotDirectory)
		}
	}
	if err := checkLinked(listings); err != nil {
		return nil, err
	}
	slices.SortFunc(reader.lost, func(a, b Gap) int { return cmp.Compare(a.FirstIndex, b.FirstIndex) })
	reader.DeletedCount = reader.Start.Index - min(oldestPruned, reader.Start.Index)
	end, err := reader.chainSegments(segments, anchors)
	if err != nil {
		return nil, err
	}
	if err := reader.appendTail(newest, hotPath, end); err != nil {
		return nil, err
	}
	for _, listing := range listings {
		if err := reader.checkUnsealedEntries(&listing); err != nil {
			return nil, err
		}
	}
	return reader, nil
}

// checkUnsealedEntries compares a replica's unsealed entries with another directory's copy of them.
func (r *Reader) checkUnsealedEntries(listing *source) error {
	log := listing.hot.log
	index := min(listing.hot.state.Commit, log.GetLastIndex(), r.GetLastIndex())
	position := slices.IndexFunc(r.Segments, func(s Segment) bool { return s.FirstIndex <= index && index <= s.LastIndex })
	if index <= max(listing.head.Index, log.Offset) || position < 0 ||
		r.Segments[position].source.path == listing.path || r.Segments[position].Path == listing.getPath(hotDirectory) {
		return nil
	}
	segment := r.Segments[position]
	entries, err := segment.readAllKinds()
	if err != nil {
		return err
	}
	listed, unsealed := entries[index-segment.FirstIndex], log.Entries[index-log.Offset-1]
	if listed.Term != unsealed.Term || !bytes.Equal(listed.Data, unsealed.Data) {
		return fmt.Errorf("%w; %s and %s differ at index %d", ErrOtherHistory, listing.path, segment.Path, index)
	}
	return nil
}

// appendTail adds the committed entries of newest that follow last, the end of the sealed segments.
func (r *Reader) appendTail(newest *hotReplay, hotPath string, last Checkpoint) error {
	log, commit := newest.log, newest.state.Commit
	r.UncommittedCount = log.GetLastIndex() - min(log.GetLastIndex(), max(commit, last.Index))
	if commit > last.Index {
		if log.Offset > last.Index || commit > log.GetLastIndex() {
			return newCorruptionError("%s lacks committed entries between %d and %d", hotPath, last.Index+1, commit)
		}
		r.Segments = append(r.Segments, Segment{
			FirstIndex: last.Index + 1, LastIndex: commit, Path: hotPath,
			header: segmentHeader{Previous: last}, tail: log.Entries[last.Index-log.Offset : commit-log.Offset],
		})
	}
	return nil
}

// chainSegments keeps one copy of each segment, and checks that they form one chain from r.Start
// through all anchors. It returns the end of the chain.
func (r *Reader) chainSegments(segments []Segment, anchors []Checkpoint) (Checkpoint, error) {
	slices.SortStableFunc(segments, func(a, b Segment) int { return cmp.Compare(a.FirstIndex, b.FirstIndex) })
	last := r.Start
	for _, segment := range segments {
		if segment.LastIndex <= r.Start.Index ||
			(len(r.Segments) > 0 && segment.header == r.Segments[len(r.Segments)-1].header) {
			continue
		}
		if segment.FirstIndex > last.Index+1 {
			if r.gapPolicy != skipGaps && !isGapLost(r.lost, last.Index, segment.FirstIndex-1) {
				return last, newCorruptionError(
					"entries %d to %d are missing before %s",
					last.Index+1,
					segment.FirstIndex-1,
					segment.Path,
				)
			}
			last = r.continueAfterGap(last, segment.header.Previous)
		}
		if segment.header.Previous != last || segment.header.Group != r.Group {
			return last, fmt.Errorf("%w; %s does not continue the hash chain of group %d after index %d",
				ErrOtherHistory, segment.Path, r.Group, last.Index)
		}
		r.Segments, last = append(r.Segments, segment), segment.header.Last
		for _, anchor := range anchors {
			if err := compareCheckpoints(anchor, last); err != nil {
				return last, fmt.Errorf("%s: %w", segment.Path, err)
			}
		}
	}
	for _, anchor := range anchors {
		if anchor.Index > last.Index {
			if !isGapLost(r.lost, last.Index, anchor.Index) {
				return last, newCorruptionError("sealed entries %d to %d are missing", last.Index+1, anchor.Index)
			}
			last = r.continueAfterGap(last, anchor)
		}
	}
	return last, nil
}

// continueAfterGap applies the gapPolicy to an accepted gap, which follows previous and ends at end. It returns end.
func (r *Reader) continueAfterGap(previous, end Checkpoint) Checkpoint {
	if r.gapPolicy == skipGaps {
		r.Start, r.Segments = end, nil
	} else {
		r.Gaps = append(r.Gaps, Gap{FirstIndex: previous.Index + 1, LastIndex: end.Index})
	}
	return end
}

func (s Segment) readAllKinds() ([]Entry, error) {
	if !s.Sealed {
		return slices.Clone(s.tail), nil
	}
	_, header, entries, err := s.source.readSegment(s.header.getRange())
	if err == nil && header != s.header {
		return nil, newCorruptionError("%s was replaced by a different segment", s.Path)
	}
	return entries, err
}

// Read returns the application entries, after verifying the checksums and the hash chain.
func (s Segment) Read() ([]Entry, error) {
	entries, err := s.readAllKinds()
	return slices.DeleteFunc(entries, func(entry Entry) bool { return !isApplicationEntry(entry) }), err
}

func isApplicationEntry(entry Entry) bool { return entry.Kind == KindApplication }

// ReadFirstEntry returns the first application entry, if there is one. It decodes only the blocks
// up to that entry, so it verifies their checksums but not the hash chain.
func (s Segment) ReadFirstEntry() (entry Entry, found bool, err error) {
	search := func(entries []Entry) {
		if position := slices.IndexFunc(entries, isApplicationEntry); position >= 0 {
			entry, found = entries[position], true
		}
	}
	if !s.Sealed {
		search(s.tail)
		return entry, found, nil
	}
	err = s.source.readFile(s.header.getRange().formatName(), func(file io.Reader, size int64) error {
		reader := bufio.NewReader(file)
		if _, err := decodeHeader(reader, magicSegment, &segmentHeader{}); err != nil {
			return err
		}
		for index := s.FirstIndex; !found && index <= s.LastIndex; {
			length, err := binary.ReadUvarint(reader)
			if err != nil || length > uint64(size) {
				return newCorruptionError("block at index %d has an invalid length", index)
			}
			compressed := make([]byte, length)
			if _, err := io.ReadFull(reader, compressed); err != nil {
				return classifyReadError(err)
			}
			entries, err := decodeBlock(compressed)
			if err != nil {
				return err
			}
			search(entries)
			index += uint64(len(entries))
		}
		return nil
	})
	return entry, found, err
}
