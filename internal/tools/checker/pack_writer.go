package checker

import (
	"cmp"
	"os"
	"sync"
)

const (
	// maxPartitionBits is the count of low bits in which the request numbers of a partition differ. Generators number
	// their requests densely and at equal rates, so a partition is a short span of time, and fits a processor's cache.
	maxPartitionBits = 16
	// A partition's buffer becomes a block at blockRecords. All buffers do when they sum to maxBufferedRecords.
	blockRecords       = 1 << 16
	maxBufferedRecords = 1 << 21
	// batchRecords is the count of records for which a source takes the writer's lock once.
	batchRecords = 1024
)

// blockLocation is an entry of a pack's index.
type blockLocation struct {
	Kind        string `json:"kind"`
	Partition   uint64 `json:"partition"`
	RecordCount int    `json:"records"`
	Offset      int64  `json:"offset"`
	Size        int    `json:"size"`
}

// blockFile appends blocks to a file. It is safe for concurrent use.
type blockFile struct {
	file          *os.File
	partitionBits int

	mutex sync.Mutex // protects the fields below
	size  int64
	err   error
}

func (f *blockFile) appendBlock(block []byte) (offset int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	offset = f.size
	f.size += int64(len(block))
	_, err := f.file.Write(block)
	f.err = cmp.Or(f.err, err)
	return offset
}

// recordWriter groups the records of one kind from all sources by partition. It is safe for concurrent use.
type recordWriter[T any] struct {
	kind *recordKind[T]
	file *blockFile
	// encoders holds *blockEncoder[T].
	encoders sync.Pool

	mutex         sync.Mutex // protects the fields below
	buffers       map[uint64]*blockBuffer[T]
	bufferedCount int
	// locations are in the order in which buffers were created, which keeps the order of each source's records.
	locations []*blockLocation
}

type blockBuffer[T any] struct {
	location *blockLocation
	records  []T
}

type blockEncoder[T any] struct {
	recordSorter[T]
	blockCoder
}

func newRecordWriter[T any](kind *recordKind[T], file *blockFile) *recordWriter[T] {
	return &recordWriter[T]{
		kind: kind, file: file, buffers: make(map[uint64]*blockBuffer[T]),
		encoders: sync.Pool{New: func() any { return new(blockEncoder[T]) }},
	}
}

// bufferRecords returns the buffers that the caller must write.
func (w *recordWriter[T]) bufferRecords(records []T) (full []*blockBuffer[T]) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var buffer *blockBuffer[T]
	for index := range records {
		key, _ := w.kind.getOrder(&records[index])
		partition := key.Request >> w.file.partitionBits
		if buffer == nil || buffer.location.Partition != partition {
			buffer = w.getOrCreateBuffer(partition)
		}
		buffer.records = append(buffer.records, records[index])
		w.bufferedCount++
		if len(buffer.records) == blockRecords {
			full = append(full, buffer)
			delete(w.buffers, partition)
			w.bufferedCount -= blockRecords
			buffer = nil
		}
	}
	if w.bufferedCount >= maxBufferedRecords {
		full = append(full, w.takeBuffers()...)
	}
	return full
}

func (w *recordWriter[T]) getOrCreateBuffer(partition uint64) *blockBuffer[T] {
	buffer := w.buffers[partition]
	if buffer == nil {
		buffer = &blockBuffer[T]{location: &blockLocation{Kind: w.kind.name, Partition: partition}}
		w.buffers[partition] = buffer
		w.locations = append(w.locations, buffer.location)
	}
	return buffer
}

func (w *recordWriter[T]) takeBuffers() (buffers []*blockBuffer[T]) {
	for _, buffer := range w.buffers {
		buffers = append(buffers, buffer)
	}
	clear(w.buffers)
	w.bufferedCount = 0
	return buffers
}

func (w *recordWriter[T]) writeBlock(buffer *blockBuffer[T]) {
	encoder := w.encoders.Get().(*blockEncoder[T])
	defer w.encoders.Put(encoder)
	encoder.block = encoder.block[:0]
	w.kind.codeColumns(&encoder.blockCoder, encoder.sortRecords(w.kind, buffer.records))
	buffer.location.RecordCount = len(buffer.records)
	buffer.location.Size = len(encoder.block)
	buffer.location.Offset = w.file.appendBlock(encoder.block)
}

// finish writes the remaining buffers after every batch was flushed, and returns the index.
func (w *recordWriter[T]) finish() []*blockLocation {
	buffers := w.takeBuffers()
	runInParallel(len(buffers), func(index int) { w.writeBlock(buffers[index]) })
	return w.locations
}

// recordBatch holds one goroutine's latest records for a recordWriter.
type recordBatch[T any] struct {
	writer  *recordWriter[T]
	records []T
}

func (w *recordWriter[T]) newBatch() *recordBatch[T] { return &recordBatch[T]{writer: w} }

func (b *recordBatch[T]) add(record T) {
	b.records = append(b.records, record)
	if len(b.records) == batchRecords {
		b.flush()
	}
}

func (b *recordBatch[T]) flush() {
	for _, buffer := range b.writer.bufferRecords(b.records) {
		b.writer.writeBlock(buffer)
	}
	b.records = b.records[:0]
}
