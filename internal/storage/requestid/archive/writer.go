package archive

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// writeBytesPerSecond paces writes, so that the log's fsync on the same disk never waits
	// behind a burst. Generations and merges each have this rate.
	writeBytesPerSecond = 256 << 20
	writeBytes          = 512 << 10
	// Each run is written at entriesPerSecond, twice what a shard decides, in slices of about 0.5 ms. All replicas write
	// their runs at the same log entry, so a burst would take a core from each member of every quorum.
	entriesPerSecond, entriesPerSlice = 1 << 20, 2048
)

// pacedWriter writes a region of a file, and starts the write-back of each piece at once.
type pacedWriter struct {
	ctx     context.Context
	file    vfs.File
	limiter *rate.Limiter
	offset  int64
}

func (w *pacedWriter) Write(data []byte) (written int, err error) {
	for piece := range slices.Chunk(data, writeBytes) {
		if err := w.limiter.WaitN(w.ctx, len(piece)); err != nil {
			return written, err
		}
		count, err := w.file.WriteAt(piece, w.offset)
		written, w.offset = written+count, w.offset+int64(count)
		if err != nil {
			return written, err
		}
		if _, err := w.file.SyncTo(w.offset); err != nil {
			return written, err
		}
	}
	return written, nil
}

// runWriter writes records in hash order.
type runWriter struct {
	runInfo
	ctx            context.Context
	entryLimiter   *rate.Limiter
	lines, buckets *bufio.Writer
	// The bucket being filled:
	bucket  uint64
	filter  [filterWords]uint64
	records []byte
	// Its records from groupStart on have the hash position groupPosition.
	groupStart    int
	groupPosition uint64
	line          [lineBytes]byte
}

// newRunWriter starts a run of at most info.entryCount entries.
func newRunWriter(output pacedWriter, info runInfo) *runWriter {
	info.bucketCount, info.entryCount = info.entryCount/entriesPerBucket+1, 0
	info.fileBytes = info.bucketCount * lineBytes
	buckets := output
	buckets.offset = int64(info.fileBytes)
	return &runWriter{
		runInfo:      info,
		ctx:          output.ctx,
		entryLimiter: rate.NewLimiter(entriesPerSecond, 2*entriesPerSlice),
		lines:        bufio.NewWriterSize(&output, writeBytes),
		buckets:      bufio.NewWriterSize(&buckets, writeBytes),
	}
}

// add appends a record, unless it has its key already: of equal keys, the latest must come first.
func (w *runWriter) add(hash keyHash, record []byte) error {
	if err := w.advanceTo(hash.getBucket(w.bucketCount)); err != nil {
		return err
	}
	if hash.position != w.groupPosition {
		w.groupStart, w.groupPosition = len(w.records), hash.position
	} else if findRecord(w.records[w.groupStart:], record[:keyBytes]) != nil {
		return nil
	}
	for word := range w.filter {
		w.filter[word] |= hash.getFilterBit(word)
	}
	w.records = append(w.records, record...)
	if w.entryCount++; w.entryCount%entriesPerSlice == 0 {
		return w.entryLimiter.WaitN(w.ctx, entriesPerSlice)
	}
	return nil
}

// advanceTo writes the buckets below bucket.
func (w *runWriter) advanceTo(bucket uint64) error {
	for ; w.bucket < bucket; w.bucket++ {
		data := binary.LittleEndian.AppendUint32(w.records, crc32.Checksum(w.records, checksumTable))
		if len(data) >= 1<<bucketLengthBits {
			return fmt.Errorf("%s: bucket %d has %d bytes", w.getName(), w.bucket, len(data))
		}
		for word, value := range w.filter {
			binary.LittleEndian.PutUint64(w.line[8*word:], value)
		}
		binary.LittleEndian.PutUint64(w.line[locationOffset:], w.fileBytes<<bucketLengthBits|uint64(len(data)))
		binary.LittleEndian.PutUint64(w.line[checksumOffset:], w.getLineChecksum(w.line[:], w.bucket))
		w.fileBytes = w.fileBytes + uint64(len(data))
		w.records = data[:0]
		w.filter = [filterWords]uint64{}
		w.groupStart = 0
		if _, err := w.lines.Write(w.line[:]); err != nil {
			return err
		}
		if _, err := w.buckets.Write(data); err != nil {
			return err
		}
	}
	return nil
}

func (w *runWriter) flush() error {
	return errors.Join(w.advanceTo(w.bucketCount), w.lines.Flush(), w.buckets.Flush())
}

// endPosition is above every hash position.
const endPosition = math.MaxUint64

// runReader reads a run's records in order.
type runReader struct {
	*run
	seed                     uint64
	lineReader, bucketReader *bufio.Reader
	nextBucket               uint64
	buffer, records          []byte
	// record is the current record, unless hash.position is endPosition.
	record []byte
	hash   keyHash
}

func newRunReader(input *run, seed uint64) *runReader {
	linesEnd := int64(input.bucketCount * lineBytes)
	return &runReader{
		run:        input,
		seed:       seed,
		lineReader: bufio.NewReaderSize(io.NewSectionReader(input.file, 0, linesEnd), 16<<10),
		bucketReader: bufio.NewReaderSize(
			io.NewSectionReader(input.file, linesEnd, int64(input.fileBytes)-linesEnd),
			128<<10,
		),
	}
}

func (r *runReader) advance() error {
	for len(r.records) == 0 {
		if r.nextBucket == r.bucketCount {
			r.hash.position = endPosition
			return nil
		}
		if err := r.readBucket(); err != nil {
			return fmt.Errorf("read %s: %w", r.getName(), err)
		}
	}
	length := getRecordLength(r.records)
	r.hash = hashKey(r.records[:keyBytes], r.seed)
	r.record, r.records = r.records[:length], r.records[length:]
	return nil
}

func (r *runReader) readBucket() error {
	r.buffer = slices.Grow(r.buffer[:0], lineBytes)[:lineBytes]
	if _, err := io.ReadFull(r.lineReader, r.buffer); err != nil {
		return err
	}
	_, length, err := r.locateBucket(r.buffer, r.nextBucket)
	if err != nil {
		return err
	}
	r.nextBucket, r.buffer = r.nextBucket+1, slices.Grow(r.buffer[:0], length)[:length]
	if _, err := io.ReadFull(r.bucketReader, r.buffer); err != nil {
		return err
	}
	r.records, err = r.checkBucket(r.buffer)
	return err
}

// mergeRuns writes the records of inputs, which are oldest first.
func mergeRuns(output *runWriter, inputs []*run, seed uint64) error {
	readers, positions := make([]*runReader, len(inputs)), make([]uint64, len(inputs))
	// The low bits of a position are free, and hold the reader's index: the latest run has the lowest.
	advance := func(index int) error {
		err := readers[index].advance()
		positions[index] = readers[index].hash.position | uint64(index)
		return err
	}
	for index := range readers {
		readers[index] = newRunReader(inputs[len(inputs)-1-index], seed)
		if err := advance(index); err != nil {
			return err
		}
	}
	for lowest := slices.Min(positions); lowest != endPosition; lowest = slices.Min(positions) {
		index := int(uint8(lowest))
		if err := output.add(readers[index].hash, readers[index].record); err != nil {
			return err
		}
		if err := advance(index); err != nil {
			return err
		}
	}
	return nil
}
