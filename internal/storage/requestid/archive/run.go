package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// A run is an immutable file of entries in order of their keys' hashes, divided into
// buckets of equal hash ranges. It has one cache line for each bucket, then the buckets:
//
//	line:   Bloom filter (6 x 8 bytes), offset << 24 | length of the bucket (8), checksum (8)
//	bucket: records, CRC-32C (4)
//	record: request key (16), length of the value (1), requestid.Entry.CodeValue
//
// The lines are memory-mapped, so an absent key costs one cache miss for each run.
const (
	lineBytes        = 64
	filterWords      = 6
	locationOffset   = 8 * filterWords
	checksumOffset   = locationOffset + 8
	bucketLengthBits = 24
	// entriesPerBucket gives 16 filter bits an entry, and about 0.2% false positives.
	entriesPerBucket = 24
	keyBytes         = len(protocol.RequestKey{})
	// positionBits is the precision of the hash order.
	positionBits = 40
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// keyHash places a key in any run.
type keyHash struct {
	position uint64 // in the high positionBits bits
	filter   uint64
}

func hashKey(key []byte, seed uint64) keyHash {
	hash := xxh3.Hash128Seed(key, seed)
	return keyHash{hash.Hi &^ (1<<(64-positionBits) - 1), hash.Lo}
}

func (h keyHash) getBucket(bucketCount uint64) uint64 {
	bucket, _ := bits.Mul64(h.position, bucketCount)
	return bucket
}

func (h keyHash) getFilterBit(word int) uint64 { return 1 << (h.filter >> (6 * word) & 63) }

func getRecordLength(records []byte) int { return keyBytes + 1 + int(records[keyBytes]) }

// findRecord returns the record with that key, or nil.
func findRecord(records, key []byte) []byte {
	for ; len(records) > 0; records = records[getRecordLength(records):] {
		if bytes.Equal(records[:keyBytes], key) {
			return records[:getRecordLength(records)]
		}
	}
	return nil
}

// runInfo is a run's row in the manifest.
type runInfo struct {
	number uint64 // names the file
	// level is 0 for a generation, and above that of its inputs for a merged run.
	level                              uint8
	entryCount, bucketCount, fileBytes uint64
	// startWindow is the latest admission of its first generation; expiryWindow covers all its entries.
	startWindow, lastWindow, expiryWindow protocol.Window
	// lastEmbedded is the highest EmbeddedWindow.
	lastEmbedded protocol.Window
}

func (i *runInfo) Code(c *codec.Coder) {
	codec.Uint(c, &i.number)
	codec.Uint(c, &i.level)
	codec.Uint(c, &i.entryCount)
	codec.Uint(c, &i.bucketCount)
	codec.Uint(c, &i.fileBytes)
	codec.Int(c, &i.startWindow)
	codec.Int(c, &i.lastWindow)
	codec.Int(c, &i.expiryWindow)
	codec.Int(c, &i.lastEmbedded)
}

func (i *runInfo) getName() string { return fmt.Sprintf("%08d%s", i.number, runSuffix) }

// getLineChecksum also covers the line's position, so that a misdirected write is detected.
func (i *runInfo) getLineChecksum(line []byte, bucket uint64) uint64 {
	return xxh3.Hash(line[:checksumOffset]) ^ i.number<<positionBits ^ bucket
}

// locateBucket returns where a bucket is in the file, after checking its line.
func (i *runInfo) locateBucket(line []byte, bucket uint64) (offset int64, length int, err error) {
	if binary.LittleEndian.Uint64(line[checksumOffset:]) != i.getLineChecksum(line, bucket) {
		return 0, 0, fmt.Errorf("%w: %s: the filter of bucket %d fails its checksum", errCorrupt, i.getName(), bucket)
	}
	location := binary.LittleEndian.Uint64(line[locationOffset:])
	return int64(location >> bucketLengthBits), int(location & (1<<bucketLengthBits - 1)), nil
}

// checkBucket returns the records of a bucket.
func (i *runInfo) checkBucket(data []byte) ([]byte, error) {
	length := len(data) - crc32.Size
	if binary.LittleEndian.Uint32(data[length:]) != crc32.Checksum(data[:length], checksumTable) {
		return nil, fmt.Errorf("%w: %s: a bucket fails its checksum", errCorrupt, i.getName())
	}
	return data[:length], nil
}

// run is an open run.
type run struct {
	runInfo
	file  vfs.File
	lines []byte
	unmap func() error
	// merging is set while it is an input of a merge. The store's commitMutex protects it.
	merging bool
}

// mapFunc makes the first length bytes of file addressable.
type mapFunc func(file vfs.File, length int) (data []byte, unmap func() error, err error)

func mapFile(file vfs.File, length int) ([]byte, func() error, error) {
	data, err := unix.Mmap(int(file.Fd()), 0, length, unix.PROT_READ, unix.MAP_SHARED)
	return data, func() error { return unix.Munmap(data) }, err
}

func (r *run) checkSize() error {
	status, err := r.file.Stat()
	if err == nil && uint64(status.Size()) != r.fileBytes {
		err = fmt.Errorf("%w: %s has %d bytes, expected %d", errCorrupt, r.getName(), status.Size(), r.fileBytes)
	}
	return err
}

func (r *run) close() error { return errors.Join(r.unmap(), r.file.Close()) }

// pendingKey is one key of a Lookup that no later run or generation has.
type pendingKey struct {
	keyHash
	index int
	// line is the offset of its line in the run being searched, and firstWord that line's start.
	line, firstWord uint64
}

// lookupBatch holds the arguments and buffers of a lookup.
type lookupBatch struct {
	keys     []protocol.RequestKey
	embedded []protocol.Window
	entries  []requestid.Entry
	pending  []pendingKey
	bucket   []byte
}

// lookup sets the absent entries of batch that the run has.
func (r *run) lookup(batch *lookupBatch) error {
	const skipped = ^uint64(0)
	// No branch of this loop depends on a load from r.lines, so the cache misses overlap.
	for position := range batch.pending {
		next := &batch.pending[position]
		next.line = skipped
		if batch.embedded[next.index] <= r.lastEmbedded {
			next.line = next.getBucket(r.bucketCount) * lineBytes
			next.firstWord = binary.LittleEndian.Uint64(r.lines[next.line:])
		}
	}
	for position := range batch.pending {
		next := &batch.pending[position]
		if next.line == skipped {
			continue
		}
		line := r.lines[next.line:][:lineBytes]
		offset, length, err := r.locateBucket(line, next.line/lineBytes)
		if err != nil {
			return err
		}
		missingBits := next.getFilterBit(0) &^ next.firstWord
		for word := 1; word < filterWords; word++ {
			missingBits |= next.getFilterBit(word) &^ binary.LittleEndian.Uint64(line[8*word:])
		}
		if missingBits == 0 && batch.entries[next.index].Ticket == 0 {
			if err := r.readEntry(batch, next.index, offset, length); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *run) readEntry(batch *lookupBatch, index int, offset int64, length int) error {
	batch.bucket = append(batch.bucket[:0], make([]byte, length)...)
	if count, err := r.file.ReadAt(batch.bucket, offset); count < length {
		return fmt.Errorf("%s: %w", r.getName(), err)
	}
	records, err := r.checkBucket(batch.bucket)
	found := findRecord(records, batch.keys[index][:])
	if found == nil {
		return err
	}
	decoder, entry := codec.NewDecoder(found[keyBytes+1:]), &batch.entries[index]
	entry.Key = batch.keys[index]
	entry.CodeValue(&decoder)
	if err := decoder.Err(); err != nil {
		return fmt.Errorf("%w: %s: %w", errCorrupt, r.getName(), err)
	}
	return nil
}
