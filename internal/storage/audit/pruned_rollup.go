package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// A prefix rollup is one that starts at index 1. Once the oldest segments have left both a replica and the archive, it
// is the only record of their bills. So, unlike the other summaries, it is removed only after a longer one is durable,
// and it is part of backups and of a new replica's history. It may end after the pruned entries, at a later segment.

// errNoPrefixRollup says that the archive starts after index 1, and no prefix rollup reaches its start.
var errNoPrefixRollup = errors.New("neither the archive nor an earlier rollup has the oldest entries")

// listPrefixRollups returns the names of the prefix rollups in a group's directory, the shortest first.
func listPrefixRollups(path string) (names []string, err error) {
	children, err := os.ReadDir(filepath.Join(path, summariesDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, child := range children {
		if name := filepath.Join(summariesDirectory, child.Name()); parsePrefixEnd(name) != 0 {
			names = append(names, name)
		}
	}
	return names, err
}

// parsePrefixEnd returns the last index of the prefix rollup with that name, or 0 for any other name.
func parsePrefixEnd(name string) uint64 {
	firstIndex, lastIndex, err := parseSummaryName(name)
	if err != nil || firstIndex != 1 || filepath.Dir(name) != summariesDirectory || filepath.Ext(name) != rollupSuffix {
		return 0
	}
	return lastIndex
}

// readPrunedRollup returns an intact prefix rollup of this history that covers the pruned entries; or nil.
func (f *summaryFiles) readPrunedRollup() (data []byte, lastIndex uint64) {
	for _, path := range f.paths {
		names, _ := listPrefixRollups(path) // Like a damaged file, an unreadable directory has none.
		for _, name := range names {
			if lastIndex = parsePrefixEnd(name); lastIndex >= f.start.Index {
				if data = f.readStoredRollup(1, lastIndex); data != nil {
					return data, lastIndex
				}
			}
		}
	}
	return nil, 0
}

// savePrefixRollup stores the rollup of the entries up to lastIndex in the replica's directory at path.
// It extends the replica's longest one by the segments of archive.
func savePrefixRollup(ctx context.Context, path string, archive *summaryFiles, lastIndex uint64) error {
	replica := *archive // checkArchive has compared the two hash chains.
	replica.paths = []string{path}
	names, err := listPrefixRollups(path)
	if err != nil {
		return err
	}
	selected := selectAll(archive.contracts.getTimeline(ctx, maxTime))
	total, savedIndex := newRollup(selected), uint64(0)
	for _, name := range slices.Backward(names) {
		if end := parsePrefixEnd(name); end <= lastIndex {
			if previous := decodeRollup(replica.readStoredRollup(1, end), 1, end, selected); previous != nil {
				total.appendRollup(previous, selected)
				savedIndex = end
				break
			}
		}
	}
	if savedIndex == lastIndex {
		return nil
	} else if savedIndex < archive.start.Index || archive.findSegment(lastIndex) == nil {
		return errNoPrefixRollup
	}
	segments := archive.listSegments()
	segments = segments[findSegment(segments, savedIndex+1):findSegment(segments, lastIndex+1)]
	if err := appendSegments(ctx, total, archive.group, segments); err != nil {
		return err
	}
	return replica.writeFile(replica.formatName(1, lastIndex, rollupSuffix), total.encode(1, lastIndex))
}

// replacePrunedSummaries replaces the summaries of the entries that the replica at path has pruned with one prefix
// rollup. It keeps the earlier prefix rollups unless it has saved that one, and the later ones, which the guard may
// have just fetched for a peer's prune marker.
func replacePrunedSummaries(ctx context.Context, path string, replica *wal.Reader, archive *summaryFiles) error {
	files := newSummaryFiles(replica, path)
	names, err := files.listNames()
	if err != nil || files.start.Index == 0 {
		return err
	}
	saveError := savePrefixRollup(ctx, path, archive, files.start.Index)
	_, coveredIndex := files.readPrunedRollup()
	for name := range names {
		if first, _, err := parseSummaryName(name); err != nil || first > files.start.Index ||
			parsePrefixEnd(name) != 0 && parsePrefixEnd(name) >= coveredIndex {
			continue
		}
		if err := os.Remove(filepath.Join(path, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if coveredIndex != 0 || saveError == nil {
		return nil
	}
	return fmt.Errorf("the bills up to index %d have no rollup, and are only in the archive: %w",
		files.start.Index, saveError)
}
