package audit

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// A segment's request filter is a blocked Bloom filter of the request IDs of its decisions, and of the earlier tickets
// that its other records name. Each block has a checksum, so that a lookup reads and verifies only one.
const (
	filterBlockBytes     = 256
	filterBitCount       = 8 * (filterBlockBytes - crc32.Size)
	filterHashesPerBlock = 100
	filterProbeCount     = 12
	// maxRetainedSegments bounds the segments that an export keeps in memory between its two passes.
	maxRetainedSegments = 4
	// MaxFilterHashes bounds the hashes of one call of Summaries.MayContain.
	MaxFilterHashes = 256
)

func hashTicket(id protocol.DecisionID) uint64 {
	return xxh3.Hash(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), uint64(id)))
}

// filterBuilder collects the hashes of one segment.
type filterBuilder struct {
	hashes []uint64
	// The segment has decided the consecutive IDs from firstDecision to lastDecision.
	firstDecision, lastDecision protocol.DecisionID
}

func (b *filterBuilder) addRecord(next record.Record) {
	var ticket protocol.DecisionID
	switch next := next.(type) {
	case *record.Decision:
		if b.firstDecision == 0 || next.ID != b.lastDecision+1 {
			b.firstDecision = next.ID
		}
		b.hashes, b.lastDecision = append(b.hashes, xxh3.Hash(next.Attempt.RequestID)), next.ID
		return
	case *record.Assign:
		ticket = next.Ticket
	case *record.Unassign:
		ticket = next.Ticket
	case *record.Attach:
		ticket = next.Ticket
	case *record.Outcome:
		ticket = next.Ticket
	case *record.Credit:
		ticket = next.Ticket
	default:
		return
	}
	if ticket < b.firstDecision || ticket > b.lastDecision {
		b.hashes = append(b.hashes, hashTicket(ticket))
	}
}

// getFilterBit returns the byte offset in a block, and the mask, of one probe of hash.
func getFilterBit(hash, probe uint64) (offset uint64, mask byte) {
	mixed := (hash + probe*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	bit := (mixed ^ mixed>>31) * 0x94d049bb133111eb >> 32 % filterBitCount
	return bit / 8, 1 << (bit % 8)
}

// computeBlockChecksum also covers the position of block, so that it detects a truncated file.
func computeBlockChecksum(block []byte, blockIndex, blockCount uint64) uint32 {
	position := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, blockIndex), blockCount)
	return crc32.Update(crc32.Checksum(position, checksumTable), checksumTable, block[:filterBitCount/8])
}

func isBlockIntact(block []byte, blockIndex, blockCount uint64) bool {
	return binary.LittleEndian.Uint32(block[filterBitCount/8:]) == computeBlockChecksum(block, blockIndex, blockCount)
}

func (b *filterBuilder) encode() []byte {
	blockCount := uint64(len(b.hashes)/filterHashesPerBlock + 1)
	data := make([]byte, blockCount*filterBlockBytes)
	for _, hash := range b.hashes {
		block := data[hash%blockCount*filterBlockBytes:]
		for probe := range uint64(filterProbeCount) {
			offset, mask := getFilterBit(hash, probe)
			block[offset] |= mask
		}
	}
	for index := range blockCount {
		block := data[index*filterBlockBytes:]
		binary.LittleEndian.PutUint32(block[filterBitCount/8:], computeBlockChecksum(block, index, blockCount))
	}
	return data
}

// isFilterIntact reports whether all blocks of data have valid checksums.
func isFilterIntact(data []byte) bool {
	blockCount := uint64(len(data) / filterBlockBytes)
	for index := range blockCount {
		if !isBlockIntact(data[index*filterBlockBytes:], index, blockCount) {
			return false
		}
	}
	return blockCount > 0
}

// searchFilter reports whether the filter at path may contain one of hashes. It fails if that is missing or damaged.
func searchFilter(path string, hashes []uint64) (mayContain bool, err error) {
	file, err := os.Open(path)
	if err != nil {
		return true, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return true, err
	}
	blockCount, block := max(uint64(info.Size())/filterBlockBytes, 1), make([]byte, filterBlockBytes)
	for _, hash := range hashes {
		if _, err := file.ReadAt(block, int64(hash%blockCount*filterBlockBytes)); err != nil {
			return true, err
		}
		if !isBlockIntact(block, hash%blockCount, blockCount) {
			return true, fmt.Errorf("block %d of %s fails its checksum", hash%blockCount, path)
		}
		hasAllBits := true
		for probe := range uint64(filterProbeCount) {
			offset, mask := getFilterBit(hash, probe)
			hasAllBits = hasAllBits && block[offset]&mask != 0
		}
		if hasAllBits {
			return true, nil
		}
	}
	return false, nil
}

// selectRequestSegments restricts an export of one request ID to the segments that may have its records. It requires
// each ticket's admission, so it does nothing if the export starts after the first entry of a shard.
func (s *scan) selectRequestSegments(ctx context.Context) error {
	if s.requestID == "" || s.from > minTime || len(s.after.indexes) > 0 {
		return nil
	}
	restricted := *s.log
	restricted.shards = slices.Clone(s.log.shards)
	for _, shard := range s.shards {
		segments := s.log.shards[shard]
		if s.to < maxTime && len(segments) > 0 {
			last, err := seekTime(ctx, segments, s.to)
			if err != nil {
				return err
			}
			segments = segments[:last+1]
		}
		var err error
		if restricted.shards[shard], err = s.findRequestSegments(ctx, shard.Group(), segments); err != nil {
			return err
		}
	}
	s.log, s.hasAllAdmissions = &restricted, true
	return nil
}

func (s *scan) findRequestSegments(ctx context.Context, group uint32, segments []Segment) ([]Segment, error) {
	hashes := []uint64{xxh3.HashString(s.requestID)}
	candidates, err := filterSegments(ctx, segments, hashes)
	if err != nil {
		return nil, err
	}
	if len(candidates) <= maxRetainedSegments { // The export reads them again.
		segments = slices.Clone(segments)
		for index, candidate := range candidates {
			read := sync.OnceValues(func() ([]wal.Entry, error) { return candidate.Read(ctx) })
			candidates[index].Read = func(context.Context) ([]wal.Entry, error) { return read() }
			segments[findSegment(segments, candidate.LastIndex)] = candidates[index]
		}
	}
	for entries, err := range readSegments(ctx, candidates, getParallelism()) {
		if err != nil {
			return nil, fmt.Errorf("%s: %w", protocol.GetGroupName(group), err)
		}
		if _, err := computeRollup(group, entries, &selectNone, func(next record.Record) {
			decision, isDecision := next.(*record.Decision)
			if isDecision && decision.Cause == protocol.CodeNone && string(decision.Attempt.RequestID) == s.requestID {
				hashes = append(hashes, hashTicket(decision.ID))
			}
		}); err != nil {
			return nil, err
		}
	}
	switch {
	case len(hashes) == 1:
		return candidates, nil
	case len(hashes) > MaxFilterHashes:
		return segments, nil
	default:
		return filterSegments(ctx, segments, hashes)
	}
}

// filterSegments returns the segments that may contain one of hashes.
func filterSegments(ctx context.Context, segments []Segment, hashes []uint64) (matches []Segment, err error) {
	checkSegment := func(segment Segment) (*Segment, error) {
		if segment.Summaries == nil || segment.Summaries.MayContain(ctx, segment.FirstIndex, segment.LastIndex, hashes) {
			return &segment, nil
		}
		return nil, nil
	}
	for segment, err := range mapOrdered(ctx, iterateSlice(segments), getParallelism(), checkSegment) {
		if err != nil {
			return nil, err
		}
		if segment != nil {
			matches = append(matches, *segment)
		}
	}
	return matches, nil
}
