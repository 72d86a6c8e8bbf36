package checker

import (
	"encoding/binary"
	"io"
	"math"
	"os"
	"slices"
	"unsafe"

	"github.com/klauspost/compress/zstd"
)

// A spill file is a sequence of blocks. Each has its record count and its compressed size, in 4 bytes each,
// and then the records' memory, transposed so that the bytes of one field are adjacent and compress well.
const (
	blockHeaderBytes   = 8
	spillBufferRecords = 256
)

// These fail only for invalid options.
var (
	blockEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	blockDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
)

// transposeBytes stores in target the transpose of source, a matrix of rowCount rows, and returns it.
func transposeBytes(target, source []byte, rowCount int) []byte {
	target = slices.Grow(target[:0], len(source))[:len(source)]
	columnCount := len(source) / rowCount
	for row := range rowCount {
		for column, value := range source[row*columnCount:][:columnCount] {
			target[column*rowCount+row] = value
		}
	}
	return target
}

// readSpilled returns every record that spillWriters wrote to file.
func readSpilled[T any](file *os.File) ([]T, error) {
	blocks, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	var records []T
	var columns []byte
	for len(blocks) > 0 && err == nil {
		count := int(binary.LittleEndian.Uint32(blocks))
		end := blockHeaderBytes + binary.LittleEndian.Uint32(blocks[4:])
		if columns, err = blockDecoder.DecodeAll(blocks[blockHeaderBytes:end], columns[:0]); err == nil {
			records = slices.Grow(records, count)[:len(records)+count]
			transposeBytes(getBytes(records[len(records)-count:]), columns, len(columns)/count)
		}
		blocks = blocks[end:]
	}
	return records, err
}

// getBytes returns the memory of a slice of pointer-free values.
func getBytes[T any](values []T) []byte {
	var zero T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(zero)))
}

// spillWriter buffers one goroutine's records for each partition. Several writers may share the
// files, because os.File serializes whole writes.
type spillWriter[T any] struct {
	files          []*os.File
	buffers        [][]T
	columns, block []byte
	err            error
}

func newSpillWriter[T any](files []*os.File) *spillWriter[T] {
	return &spillWriter[T]{files: files, buffers: make([][]T, len(files))}
}

func (w *spillWriter[T]) add(request uint64, record T) {
	const multiplier = 0x9e3779b97f4a7c15 // Request numbers are strided, so they are hashed first.
	index := int(request * multiplier >> 32 % uint64(len(w.files)))
	w.buffers[index] = append(w.buffers[index], record)
	if len(w.buffers[index]) == spillBufferRecords {
		w.flushPartition(index)
	}
}

func (w *spillWriter[T]) flushPartition(index int) {
	if w.err == nil && len(w.buffers[index]) > 0 {
		w.columns = transposeBytes(w.columns, getBytes(w.buffers[index]), len(w.buffers[index]))
		w.block = binary.LittleEndian.AppendUint64(w.block[:0], 0)
		w.block = blockEncoder.EncodeAll(w.columns, w.block)
		binary.LittleEndian.PutUint32(w.block, uint32(len(w.buffers[index])))
		binary.LittleEndian.PutUint32(w.block[4:], uint32(len(w.block)-blockHeaderBytes))
		_, w.err = w.files[index].Write(w.block)
	}
	w.buffers[index] = w.buffers[index][:0]
}

// flush writes every buffer and returns the first error since the writer was created.
func (w *spillWriter[T]) flush() error {
	for index := range w.buffers {
		w.flushPartition(index)
	}
	return w.err
}
