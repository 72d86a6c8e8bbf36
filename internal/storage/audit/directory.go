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

	"github.com/floorguard/floorguard/internal/base/atomicfile"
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
func (d Directories) ListSegments(_ context.Context, group uint32) ([]Segment, error) {
	paths, err := d.findGroup(group)
	if len(paths) == 0 {
		return nil, err
	}
	reader, err := wal.OpenReader(paths...)
	if err != nil {
		return nil, err
	}
	if reader.Group != group {
		return nil, fmt.Errorf("%s holds group %d, expected %d", paths[0], reader.Group, group)
	}
	segments := make([]Segment, 0, len(reader.Segments))
	for _, segment := range reader.Segments {
		segments = append(
			segments,
			Segment{FirstIndex: segment.FirstIndex, LastIndex: segment.LastIndex, IsSealed: segment.Sealed,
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
	if len(segments) == 0 { // An empty segment records where the history would start.
		segments = append(
			segments,
			newMemorySegment(EntryRange{FirstIndex: reader.Start.Index + 1, LastIndex: reader.Start.Index}),
		)
		segments[0].IsSealed = true
	}
	segments[len(segments)-1].UncommittedCount = reader.UncommittedCount
	if group == protocol.ControlGroup {
		return d.appendControlTails(segments)
	}
	return segments, nil
}

func (d Directories) appendControlTails(segments []Segment) ([]Segment, error) {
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
		if segments, err = appendSegments(segments, []Segment{newMemorySegment(tail)}); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return segments, nil
}

func newMemorySegment(content EntryRange) Segment {
	return Segment{FirstIndex: content.FirstIndex, LastIndex: content.LastIndex,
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
	if err == nil {
		_, err = d.ListSegments(ctx, group) // checks the group number and the control tail
	}
	if err != nil {
		result.Error = err.Error()
	} else {
		result.FirstIndex, result.LastIndex, result.Hash = report.FirstIndex, report.LastIndex, report.Hash.String()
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

// Archive copies and verifies the sealed segments of a guard's data directory that
// archiveDirectory lacks, and returns their count.
func Archive(ctx context.Context, dataDirectory, archiveDirectory string) (copiedCount int, err error) {
	groups, err := Directories{dataDirectory}.ListGroups()
	if err != nil {
		return 0, err
	}
	// The control group comes first, so that no shard is added to another cluster's archive,
	// and last, so that it names all that the copied shard segments refer to.
	for _, group := range append(groups, protocol.ControlGroup) {
		name := protocol.GetGroupName(group)
		count, err := wal.Archive(ctx, filepath.Join(dataDirectory, name), filepath.Join(archiveDirectory, name))
		copiedCount += count
		if err == nil && group == protocol.ControlGroup {
			err = archiveControlTail(ctx, dataDirectory, archiveDirectory)
		}
		if err != nil {
			return copiedCount, fmt.Errorf("%s: %w", name, err)
		}
	}
	return copiedCount, nil
}

// archiveControlTail saves the first control segment, sealed or not, that the archive lacks.
func archiveControlTail(ctx context.Context, dataDirectory, archiveDirectory string) error {
	name := protocol.GetGroupName(protocol.ControlGroup)
	archived, err := wal.OpenReader(filepath.Join(archiveDirectory, name))
	if err != nil {
		return err
	}
	segments, err := Directories{archiveDirectory, dataDirectory}.ListSegments(ctx, protocol.ControlGroup)
	if err != nil || len(segments) <= len(archived.Segments) {
		return err
	}
	tail := segments[len(archived.Segments)]
	entries, err := tail.Read(ctx)
	if err != nil {
		return err
	}
	return atomicfile.Write(
		filepath.Join(archiveDirectory, controlTailName),
		EntryRange{tail.FirstIndex, tail.LastIndex, entries}.Encode(),
		0o600,
	)
}

// Prune deletes the shards' sealed segments of which archiveDirectory holds verified copies,
// and returns their count. The control log, which is small and holds the names, stays whole.
func Prune(ctx context.Context, dataDirectory, archiveDirectory string) (removedCount int, err error) {
	groups, err := Directories{dataDirectory}.ListGroups()
	if err != nil {
		return 0, err
	}
	for _, group := range groups[1:] {
		name := protocol.GetGroupName(group)
		count, err := wal.Prune(ctx, filepath.Join(dataDirectory, name), filepath.Join(archiveDirectory, name))
		removedCount += count
		if err != nil {
			return removedCount, fmt.Errorf("%s: %w", name, err)
		}
	}
	return removedCount, nil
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
