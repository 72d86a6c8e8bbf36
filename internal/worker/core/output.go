package core

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
	"github.com/floorguard/floorguard/internal/worker/timerheap"
)

// output is a running stream, or a completion's response or stream that a client may still need.
type output struct {
	key resultcache.Key
	// Result.Output is a buffer that is reused. Result.Blocks never change, so the cache shares them.
	resultcache.Result
	// contentEnd is the end of a stream's first events with generated content, or 0.
	contentEnd int
	// job is the stream's job until that ends.
	job *Job

	// storingJob is the job whose completion waits for the write of this output, or nil.
	storingJob *Job
	// session is that of the client that waited at the completion, or nil.
	session *Session
	// needsStore says that no client is waiting. It is set at storeAt at the latest.
	needsStore bool
	storeAt    protocol.Time
	// location is the store that has the output. hasPendingWrite says that a write is queued or in progress.
	location        string
	hasPendingWrite bool
	// formerLocations are the other shared stores that have it.
	formerLocations []string
	// objectBytes is the charge for its object.
	objectBytes int

	// timer is in outputStore.expiries, and overdueTimer in outputStore.overdue, but never both.
	timer, overdueTimer timerheap.Timer[output]
	keepUntil           protocol.Time
	readers             []reader
	lastReadAt          protocol.Time
	// isFetched says that the output is in the cache, or was too large for it, and is kept only for its readers.
	isFetched bool
	// uncommittedSince is the time of the completion, or 0 if it is known to be committed or is an earlier process's.
	uncommittedSince protocol.Time
	// isRestored says that an earlier process may have had readers, which continue without a first Read.
	isRestored bool
	// isAwaited says that the output also counts in outputStore.awaitedBytes.
	isAwaited      bool
	bestEffortKind bestEffortKind
	// appliedExtension is the part of outputStore.extension that Expiry includes, or that preceded its retention.
	appliedExtension time.Duration
}

// reader is a client request that is between its first Read and its Ack.
type reader struct {
	recipient uint64
	session   *Session // of its latest Read
	// hasRestartedRetention says that the loss of session has restarted the output's retention.
	hasRestartedRetention bool
}

// recordReader notes a Read. One that is not its request's first may continue the Reads of another session.
func (o *output) recordReader(current reader, isFirst bool) {
	if isFirst {
		o.readers = append(o.readers, current)
	} else if index := o.findReader(current); index >= 0 {
		o.readers[index] = current
	} else if o.isRestored {
		o.readers = append(o.readers, current)
	}
}

func (o *output) removeReader(ended reader) {
	if index := o.findReader(ended); index >= 0 {
		o.readers = slices.Delete(o.readers, index, index+1)
	}
}

// findReader returns the index of target, or else of its recipient on another session, or -1.
func (o *output) findReader(target reader) int {
	if index := slices.IndexFunc(o.readers, func(other reader) bool {
		return other.recipient == target.recipient && other.session == target.session
	}); index >= 0 {
		return index
	}
	return slices.IndexFunc(o.readers, func(other reader) bool { return other.recipient == target.recipient })
}

// setBody retains the whole blocks of body, and copies the rest.
func (o *output) setBody(body []byte) {
	for len(body) > protocol.OutputBlockBytes {
		o.Blocks = append(o.Blocks, body[:protocol.OutputBlockBytes])
		body = body[protocol.OutputBlockBytes:]
	}
	o.Output = append(o.Output[:0], body...)
}

// readBlock returns the data from offset to the end of its protocol.OutputBlockBytes, which is empty at or past the end
// of the output. It is valid until the next call.
func (s *outputStore) readBlock(o *output, offset uint64) []byte {
	length := o.GetLength()
	if offset >= uint64(length) {
		return nil
	}
	start := int(offset)
	return o.ReadRange(start, min(start-start%protocol.OutputBlockBytes+protocol.OutputBlockBytes, length), &s.readBuffer)
}

// readRange is readBlock for the data that read asks for.
func (s *outputStore) readRange(o *output, read *protocol.Read) []byte {
	data := s.readBlock(o, read.Offset)
	if read.MaxBytes != 0 && (o.Stream || len(o.Blocks) > 0) {
		return data[:min(uint64(len(data)), read.MaxBytes)]
	}
	return data
}

// newChunk describes data, which is the output's range at offset.
func (o *output) newChunk(kind protocol.ChunkKind, offset uint64, data []byte) protocol.Chunk {
	end := offset + uint64(len(data))
	return protocol.Chunk{
		Kind:           kind,
		Offset:         offset,
		RemainingBytes: max(uint64(o.GetLength()), end) - end,
		HasContent:     o.contentEnd > 0 && end >= uint64(o.contentEnd),
		Data:           data,
	}
}
