package audit

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// controlTailName is the file in an archive that holds the control group's unsealed
// entries, which name the tenants and workers of the latest archived shard segments.
const controlTailName = "control-tail"

// Directories is a Source of guards' data directories and archives of one cluster.
// Both have one subdirectory for each group.
type Directories []string

func (d Directories) findGroup(group uint32) ([]string, error) {
	var paths []string
	for _, directory := range d {
		path := filepath.Join(directory, protocol.GetGroupName(group))
		if _, err := os.Stat(path); err == nil {
			paths = append(paths, path)
		} else if group == protocol.ControlGroup || !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s is not a guard's data directory or an archive: %w", directory, err)
		}
	}
	return paths, nil
}

// ListSegments implements Source.
func (d Directories) ListSegments(ctx context.Context, group uint32) ([]Segment, error) {
	if group == protocol.ControlGroup {
		// checkControlGaps refuses a query that needs a lost entry.
		return d.listSegmentsWith(ctx, group, wal.OpenReaderWithLostGaps)
	}
	// checkNotPruned refuses a query that needs an earlier entry.
	return d.ListSegmentsAfterGaps(ctx, group)
}

// ListOwnSegments is ListSegments for the guard whose data directory c follows: reading a missing summary stores it.
func (c *TimelineCache) ListOwnSegments(ctx context.Context, group uint32) ([]Segment, error) {
	segments, err := c.directories.ListSegments(ctx, group)
	if files := findSummaryFiles(segments); files != nil {
		files.buildsMissing, files.contracts = true, c
	}
	return segments, err
}

// findSummaryFiles returns those of a listing of directories, or nil.
func findSummaryFiles(segments []Segment) (files *summaryFiles) {
	if len(segments) > 0 {
		files, _ = segments[0].Summaries.(*summaryFiles)
	}
	return files
}

// ListSegmentsAfterGaps returns the segments of group that follow its last missing range.
func (d Directories) ListSegmentsAfterGaps(ctx context.Context, group uint32) ([]Segment, error) {
	return d.listSegmentsWith(ctx, group, wal.OpenReaderAfterGaps)
}

func (d Directories) listSegmentsWith(
	ctx context.Context,
	group uint32,
	openReader func(directories ...string) (*wal.Reader, error),
) ([]Segment, error) {
	paths, err := d.findGroup(group)
	if len(paths) == 0 {
		return nil, err
	}
	reader, err := openReader(paths...)
	if err != nil {
		return nil, err
	}
	if reader.Group != group {
		return nil, fmt.Errorf("%s holds group %d, expected %d", paths[0], reader.Group, group)
	}
	segments, endIndex := convertSegments(reader.Segments), reader.GetLastIndex()
	for _, gap := range reader.Gaps {
		endIndex = max(endIndex, gap.LastIndex)
	}
	if len(segments) == 0 || endIndex > reader.GetLastIndex() { // An empty segment records where the history continues.
		segments = append(segments, newMemorySegment(EntryRange{FirstIndex: endIndex + 1, LastIndex: endIndex}))
	}
	segments[len(segments)-1].UncommittedCount = reader.UncommittedCount
	summaries := newSummaryFiles(reader, paths...)
	for index := range segments {
		segments[index].Summaries = summaries
	}
	if group == protocol.ControlGroup {
		return d.appendControlTails(ctx, segments)
	}
	return segments, nil
}

func convertSegments(stored []wal.Segment) []Segment {
	segments := make([]Segment, 0, len(stored))
	for _, segment := range stored {
		segments = append(
			segments,
			Segment{FirstIndex: segment.FirstIndex, LastIndex: segment.LastIndex, MayContinue: true,
				Read: func(context.Context) ([]wal.Entry, error) { return segment.Read() },
				ReadFirst: func(context.Context) ([]wal.Entry, error) {
					entry, found, err := segment.ReadFirstEntry()
					if !found {
						return nil, err
					}
					return []wal.Entry{entry}, err
				}},
		)
	}
	return segments
}

func (d Directories) appendControlTails(ctx context.Context, segments []Segment) ([]Segment, error) {
	for _, directory := range d {
		path := filepath.Join(directory, controlTailName)
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		tail, err := DecodeEntryRange(data)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if tail.FirstIndex < segments[0].FirstIndex { // It precedes a gap.
			continue
		}
		if segments, err = mergeSegments(ctx, protocol.ControlGroup, segments,
			[]Segment{newMemorySegment(tail)}); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return segments, nil
}

func newMemorySegment(content EntryRange) Segment {
	return Segment{FirstIndex: content.FirstIndex, LastIndex: content.LastIndex, MayContinue: true,
		Read:      func(context.Context) ([]wal.Entry, error) { return content.Entries, nil },
		ReadFirst: func(context.Context) ([]wal.Entry, error) { return content.Entries[:min(len(content.Entries), 1)], nil }}
}

// Verification is the result of verifying one copy of a group's log.
type Verification struct {
	Group string `json:"group"`
	// Location is the guard or the directories that hold the copy.
	Location     string `json:"location"`
	FirstIndex   uint64 `json:"first_index"`
	LastIndex    uint64 `json:"last_index"`
	SegmentCount int    `json:"segments"`
	EntryCount   uint64 `json:"entries"`
	// Hash is the hash chain at LastIndex.
	Hash string `json:"hash"`
	// Error describes the damage, if any.
	Error string `json:"error,omitempty"`
	// Unreachable marks a replica that did not answer, with the cause in Error.
	Unreachable bool `json:"unreachable,omitempty"`
}

// Verify implements Source.
func (d Directories) Verify(ctx context.Context, group uint32) ([]Verification, error) {
	paths, err := d.findGroup(group)
	if len(paths) == 0 {
		return nil, err
	}
	result := Verification{Group: protocol.GetGroupName(group), Location: strings.Join(paths, ",")}
	report, err := wal.Verify(ctx, paths...)
	var segments []Segment
	if err == nil {
		segments, err = d.ListSegments(ctx, group) // checks the group number and the control tail
	}
	if files := findSummaryFiles(segments); err == nil && files != nil {
		files.contracts = NewTimelineCache(d...)
		err = files.verify(ctx)
	}
	if err != nil {
		result.Error = err.Error()
	} else {
		result.FirstIndex = report.FirstIndex
		result.LastIndex = report.LastIndex
		result.Hash = report.Hash.String()
		result.SegmentCount, result.EntryCount = report.SegmentCount, report.EntryCount
	}
	return []Verification{result}, ctx.Err()
}

// ListGroups returns the groups that any of the directories holds, in order.
func (d Directories) ListGroups() ([]uint32, error) {
	if _, err := d.findGroup(protocol.ControlGroup); err != nil {
		return nil, err
	}
	groups := []uint32{protocol.ControlGroup}
	for _, directory := range d {
		children, err := os.ReadDir(directory)
		if err != nil {
			return nil, err
		}
		for _, child := range children {
			shard, err := strconv.ParseUint(strings.TrimPrefix(child.Name(), "shard-"), 10, 16)
			if group := protocol.ShardID(shard).Group(); err == nil && child.Name() == protocol.GetGroupName(group) {
				groups = append(groups, group)
			}
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups), nil
}

// EntryRange is the application entries of a range of indexes, as a file or a response body.
// Its encoding ends with a checksum, so truncation is an error.
type EntryRange struct {
	FirstIndex, LastIndex uint64
	Entries               []wal.Entry // Index and Data only
}

const entryRangeVersion = 1

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Code implements codec.Codable.
func (r *EntryRange) Code(c *codec.Coder) {
	codec.Version(c, entryRangeVersion)
	codec.Uint(c, &r.FirstIndex)
	codec.Uint(c, &r.LastIndex)
	codec.SliceFunc(c, &r.Entries, func(c *codec.Coder, entry *wal.Entry) {
		codec.Delta(c, &entry.Index, r.FirstIndex)
		codec.Bytes(c, &entry.Data)
	})
}

// Encode returns the encoding of r.
func (r EntryRange) Encode() []byte {
	size := 64
	for _, entry := range r.Entries {
		size += len(entry.Data) + 8
	}
	data := codec.Append(make([]byte, 0, size), &r)
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
}

// DecodeEntryRange decodes the result of Encode. The entries alias data.
func DecodeEntryRange(data []byte) (result EntryRange, err error) {
	length := len(data) - crc32.Size
	if length < 0 || binary.LittleEndian.Uint32(data[length:]) != crc32.Checksum(data[:length], checksumTable) {
		return result, fmt.Errorf("%w: entries are truncated or fail their checksum", wal.ErrCorrupt)
	}
	err = codec.Decode(data[:length], &result)
	return result, err
}
