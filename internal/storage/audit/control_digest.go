package audit

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// Nearly all entries of the control log only renew leases, ten a second. The summary of a control segment, in place of
// a rollup, is its digest: an EntryRange of the other entries.

// computeDigest keeps the first part of each checkpoint, which dates a leadership's start, and the last entry.
func computeDigest(segment *wal.Segment) ([]byte, error) {
	entries, err := segment.Read()
	if err != nil {
		return nil, err
	}
	digest := EntryRange{FirstIndex: segment.FirstIndex, LastIndex: segment.LastIndex}
	var change catalog.Change
	for position, entry := range entries {
		if err := codec.Decode(entry.Data, &change); err != nil {
			return nil, err
		}
		startsCheckpoint := change.Checkpoint.TotalBytes > 0 && change.Checkpoint.Offset == 0
		if position == len(entries)-1 || startsCheckpoint || modifiesEntity(&change) {
			digest.Entries = append(digest.Entries, entry)
		}
	}
	return digest.Encode(), nil
}

// readDigest returns the entries of the digest of a control segment or, without an intact one, all of its entries.
func readDigest(ctx context.Context, segment Segment) ([]wal.Entry, error) {
	if segment.Summaries != nil {
		digest, err := DecodeEntryRange(segment.Summaries.ReadRollup(ctx, segment.FirstIndex, segment.LastIndex))
		if err == nil && digest.FirstIndex == segment.FirstIndex && digest.LastIndex == segment.LastIndex {
			return digest.Entries, nil
		}
	}
	return segment.Read(ctx)
}

// withoutDigests returns l with a control history that depends on no derived data.
func (l *Log) withoutDigests(ctx context.Context) (*Log, error) {
	result, segments := *l, slices.Clone(l.control.segments)
	for index := range segments {
		segments[index].Summaries = nil
	}
	result.control = newControlHistory()
	return &result, result.control.extend(ctx, segments)
}

// verifyDigests fails if an intact digest differs from that of its segment.
func (f *summaryFiles) verifyDigests(ctx context.Context) error {
	for index := range f.sealed {
		segment := &f.sealed[index]
		expected, err := computeDigest(segment)
		if err == nil {
			err = f.compareFile(f.formatName(segment.FirstIndex, segment.LastIndex, rollupSuffix), func(data []byte) bool {
				_, err := DecodeEntryRange(data)
				return err == nil && !bytes.Equal(data, expected)
			})
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
