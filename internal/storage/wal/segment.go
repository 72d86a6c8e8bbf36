package wal

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/floorguard/floorguard/internal/net/codec"
)

const (
	segmentSuffix = ".seg"
	// maxSegmentBytes limits the memory that reading one segment can allocate.
	maxSegmentBytes = 1 << 30
	// segmentBlockBytes is the uncompressed size from which a block of entries is closed.
	segmentBlockBytes = 1 << 20
	// maxConcurrentEncoders replaces the default of one for each core. Blocks use them in turn, and each holds megabytes.
	maxConcurrentEncoders = 4
)

var (
	headName   = filepath.Join(sealedDirectory, "head")
	prunedName = filepath.Join(sealedDirectory, "pruned")

	// The constructors fail only for invalid options. Higher levels save 2% of the bytes for 70%
	// more CPU (journal/log-and-recovery.md).
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(
			nil,
			zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithEncoderCRC(true),
			zstd.WithWindowSize(segmentBlockBytes),
			zstd.WithEncoderConcurrency(maxConcurrentEncoders),
		)
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(16*segmentBlockBytes))
		return decoder
	})
)

// segmentHeader names the entries after Previous, up to and including Last. The body is a sequence
// of length-prefixed zstd frames, each a block of entries in the encoding of a hot frame.
type segmentHeader struct {
	Group    uint32
	Previous Checkpoint
	Last     Checkpoint
}

// segmentRange is the part of a segment's header that its file name holds.
type segmentRange struct{ firstIndex, lastIndex uint64 }

func (h segmentHeader) getRange() segmentRange {
	return segmentRange{firstIndex: h.Previous.Index + 1, lastIndex: h.Last.Index}
}

func (r segmentRange) formatName() string {
	return filepath.Join(sealedDirectory, fmt.Sprintf("%016d-%016d%s", r.firstIndex, r.lastIndex, segmentSuffix))
}

// listSegments returns the sealed segments in log order, by their file names.
func (d directory) listSegments() ([]segmentRange, error) {
	names, err := d.listFiles(sealedDirectory, segmentSuffix)
	var ranges []segmentRange
	for _, name := range names {
		var r segmentRange
		if _, err := fmt.Sscanf(
			filepath.Base(name),
			"%d-%d",
			&r.firstIndex,
			&r.lastIndex,
		); err == nil &&
			r.formatName() == name {
			ranges = append(ranges, r)
		}
	}
	return ranges, err
}

func (d directory) readSegmentHeader(r segmentRange) (header segmentHeader, err error) {
	if err = d.readHeader(r.formatName(), magicSegment, &header); err == nil && header.getRange() != r {
		err = newCorruptionError(
			"%s holds entries %d to %d",
			d.getPath(r.formatName()),
			header.Previous.Index+1,
			header.Last.Index,
		)
	}
	return header, err
}

type entryBlock []Entry

func (b *entryBlock) Code(c *codec.Coder) { CodeEntries(c, (*[]Entry)(b)) }

func encodeSegmentBody(writer io.Writer, entries []Entry) error {
	var plain, compressed []byte
	for len(entries) > 0 {
		count := 0
		for size := 0; count < len(entries) && size < segmentBlockBytes; count++ {
			size += len(entries[count].Data) + 4
		}
		block := entryBlock(entries[:count])
		plain, entries = codec.Append(plain[:0], &block), entries[count:]
		compressed = getEncoder().EncodeAll(plain, compressed[:0])
		prefixed := codec.NewEncoder(plain[:0])
		codec.Bytes(&prefixed, &compressed)
		if _, err := writer.Write(prefixed.GetBuffer()); err != nil {
			return err
		}
	}
	return nil
}

func decodeBlock(compressed []byte) ([]Entry, error) {
	plain, err := getDecoder().DecodeAll(compressed, nil)
	if err != nil {
		return nil, newCorruptionError("decompress block: %w", err)
	}
	var block entryBlock
	if codec.Decode(plain, &block) != nil || len(block) == 0 {
		return nil, newCorruptionError("block has no valid entries")
	}
	return block, nil
}

// decodeSegment verifies the checksums and the hash chain of a segment file and returns its entries.
func decodeSegment(data []byte) (header segmentHeader, entries []Entry, err error) {
	body := bytes.NewBuffer(make([]byte, 0, len(data)+bytes.MinRead))
	err = decodeFile(bytes.NewReader(data), int64(len(data)), magicSegment, &header, func(reader io.Reader) error {
		_, err := body.ReadFrom(reader)
		return err
	})
	if err != nil {
		return header, nil, err
	}
	var size int64
	for decoder := codec.NewDecoder(body.Bytes()); decoder.GetRemaining() > 0; {
		var compressed []byte
		codec.Bytes(&decoder, &compressed)
		block, err := decodeBlock(compressed)
		if err != nil {
			return header, nil, err
		}
		if expected := header.Previous.Index + uint64(len(entries)) + 1; block[0].Index != expected {
			return header, nil, newCorruptionError("block does not start at index %d", expected)
		}
		for _, entry := range block {
			size += GetEntryCost(entry.Data)
		}
		if size > maxSegmentBytes {
			return header, nil, newCorruptionError("segment exceeds %d bytes", maxSegmentBytes)
		}
		entries = append(entries, block...)
	}
	if last := header.Previous.Extend(entries); last != header.Last || len(entries) == 0 {
		return header, nil, newCorruptionError(
			"hash chain yields %s at index %d, expected %s at index %d",
			last.Hash,
			last.Index,
			header.Last.Hash,
			header.Last.Index,
		)
	}
	return header, entries, nil
}

// readSegment returns a verified segment file with its header and entries.
func (d directory) readSegment(r segmentRange) (data []byte, header segmentHeader, entries []Entry, err error) {
	if data, err = d.readAll(r.formatName()); err != nil {
		return nil, header, nil, err
	}
	if header, entries, err = decodeSegment(data); err == nil && header.getRange() != r {
		err = newCorruptionError("file holds entries %d to %d", header.Previous.Index+1, header.Last.Index)
	}
	if err != nil {
		return nil, header, nil, fmt.Errorf("%s: %w", d.getPath(r.formatName()), err)
	}
	return data, header, entries, nil
}

func (d directory) copySegment(ctx context.Context, r segmentRange, data []byte) error {
	return d.writeFile(ctx, r.formatName(), func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

type checkpointFile struct {
	Checkpoint
	Group uint32
}

func (d directory) readCheckpoint(name string) (file checkpointFile, err error) {
	if err := d.readCheckedFile(name, magicCheckpoint, &file, nil); err != nil {
		return checkpointFile{}, err
	}
	return file, nil
}

func (d directory) writeCheckpoint(ctx context.Context, name string, group uint32, checkpoint Checkpoint) error {
	return d.writeCheckedFile(ctx, name, magicCheckpoint, checkpointFile{Checkpoint: checkpoint, Group: group}, nil)
}
