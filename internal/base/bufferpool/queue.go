package bufferpool

// maxBlockBytes is the largest block of a Queue.
const maxBlockBytes = 64 << 10

// Queue is a first-in, first-out queue of bytes in pooled blocks, so that growth copies nothing. Its memory is
// proportional to its length. The zero value is empty.
type Queue struct {
	blocks [][]byte
	// offset is the consumed part of the first block.
	offset, length int
}

// GetLength returns the count of queued bytes.
func (q *Queue) GetLength() int { return q.length }

// Append copies data to the end of the queue.
func (q *Queue) Append(data []byte) {
	q.length += len(data)
	if last := len(q.blocks) - 1; last >= 0 && len(q.blocks[last])+len(data) <= max(cap(q.blocks[last]), MinBytes) {
		q.blocks[last] = append(q.blocks[last], data...) // Unlike Grow, it leaves a result of Peek valid.
		return
	}
	for len(data) > 0 {
		count := min(len(data), maxBlockBytes)
		q.blocks = append(q.blocks, append(Grow(nil, count), data[:count]...))
		data = data[count:]
	}
}

// Peek returns the start of a non-empty queue: at least one byte, and at most 64 KiB. The result is valid until the
// next Discard.
func (q *Queue) Peek() []byte { return q.blocks[0][q.offset:] }

// Discard removes the first byteCount bytes, which must not exceed GetLength.
func (q *Queue) Discard(byteCount int) {
	q.length -= byteCount
	for q.offset += byteCount; len(q.blocks) > 0 && q.offset >= len(q.blocks[0]); q.blocks = q.blocks[1:] {
		q.offset -= len(q.blocks[0])
		Release(q.blocks[0])
		q.blocks[0] = nil
	}
	if q.length == 0 {
		q.blocks = nil
	}
}
