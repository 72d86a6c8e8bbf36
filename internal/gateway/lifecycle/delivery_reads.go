package lifecycle

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// reading is the state of a call's Reads on its present link.
type reading struct {
	// nextOffset is that of the next Read, while pendingCount are unanswered.
	nextOffset   uint64
	pendingCount int
	// hasGap says that an answer was dropped, so the pending ones will be too.
	hasGap bool
	// hasLength says that a Read was answered, so a fetch knows the length of the output.
	hasLength bool
	isQueued  bool // in Link.reads
	// isExpired says that the worker cannot supply the whole output. It outlasts the link.
	isExpired bool
}

func (r *reading) leaveLink() { *r = reading{isExpired: r.isExpired} }

// isBehind reports whether the client still needs output that the worker has.
func (r *Request) isBehind() bool {
	if r.client.isAbandoned() || r.call.reading.isExpired {
		return false
	}
	return r.phase == phaseFetching || r.Attempt.Stream && r.Delivery.StreamedBytes < r.Delivery.OutputBytes
}

func getReadOffset(r *Request) uint64 {
	if r.call.reading.pendingCount == 0 {
		return r.Delivery.StreamedBytes
	}
	return max(r.call.reading.nextOffset, r.Delivery.StreamedBytes)
}

// canRead reports whether the request has a range to ask for, and its client has room for that.
func (o *outputReader) canRead(request *Request) bool {
	reading := &request.call.reading
	if request.call.getHandle() == 0 || !request.isBehind() {
		return false
	}
	if reading.pendingCount > 0 && (reading.hasGap || getReadOffset(request) >= request.Delivery.OutputBytes ||
		request.phase == phaseFetching && !reading.hasLength) {
		return false
	}
	// The first Read on a link needs no room: it makes the worker keep the output for a slow client.
	return request.Delivery.StreamedBytes > 0 && !reading.hasLength && reading.pendingCount == 0 ||
		o.output.GetOutputRoom(request) > reading.pendingCount*protocol.OutputBlockBytes
}

// readOutput continues the transfer of a request that is behind. Each tick does too, for clients that have made room.
func (o *outputReader) readOutput(request *Request) {
	if request.isBehind() {
		o.requests.addWaiting(request)
	}
	if o.queueRead(request) {
		o.sendReads(request.call.getLink())
	}
}

func (o *outputReader) queueRead(request *Request) (isQueued bool) {
	call := &request.call
	if call.reading.isQueued || !o.canRead(request) {
		return false
	}
	call.reading.isQueued = true
	call.getLink().reads.push(request.Attempt.Tenant, call.getHandle())
	return true
}

// sendReads sends Reads up to the link's limit.
func (o *outputReader) sendReads(link *Link) {
	for handle := link.reads.pop(); handle != 0; handle = link.reads.pop() {
		request := o.calls.find(handle)
		if request == nil {
			continue
		}
		request.call.reading.isQueued = false
		if o.canRead(request) {
			o.sendRead(request)
			o.queueRead(request)
		}
	}
}

func (o *outputReader) sendRead(request *Request) {
	call, offset := &request.call, getReadOffset(request)
	maxBytes := uint64(o.output.GetMaxChunkBytes(request))
	original := o.catalog.GetWorker(request.Status.Worker)
	o.output.SendToWorker(call.getLink(), protocol.FrameRead, &protocol.Read{
		Handle:    call.getHandle(),
		Worker:    call.getIncarnation(),
		Shard:     request.Shard,
		Ticket:    request.Status.Decision,
		Tenant:    request.Attempt.Tenant,
		Window:    request.Status.Window,
		Offset:    offset,
		IsFirst:   !request.Delivery.hasRead,
		Recipient: request.getRecipient(),
		MaxBytes:  maxBytes,

		IsOriginalWorker: original != nil && original.Incarnation == call.getIncarnation(),
		PromptTokens:     request.Status.Outcome.PromptTokens,
		CompletionTokens: request.Status.Outcome.CompletionTokens,
	})
	call.getLink().reads.recordRead(o.now)
	request.Delivery.hasRead = true
	call.reading.nextOffset = offset - offset%protocol.OutputBlockBytes + protocol.OutputBlockBytes
	if maxBytes != 0 {
		call.reading.nextOffset = min(call.reading.nextOffset, offset+maxBytes)
	}
	call.reading.pendingCount++
	call.reading.hasGap = false
}

// recordAnswer takes the answer to the link's oldest unanswered Read.
func (o *outputReader) recordAnswer(link *Link) { link.reads.recordAnswer(o.now) }

// takeReadAnswer passes on the answer to one of the request's Reads. isExpired says that the worker cannot supply the
// whole output.
func (o *outputReader) takeReadAnswer(request *Request, chunk *protocol.Chunk) (isExpired bool) {
	d, reading := &request.Delivery, &request.call.reading
	reading.pendingCount--
	switch {
	case chunk.Kind != protocol.ChunkRead:
		reading.isExpired = true
	case !request.isStreamed() && chunk.Offset == 0 && chunk.RemainingBytes == 0:
		d.Response, d.HasOutput = slices.Clone(chunk.Data), true
	case request.phase == phaseFetching && request.Status.Outcome.Cause != protocol.CodeNone:
		reading.isExpired = true // An error object is one block.
	default:
		o.deliverChunk(request, chunk)
		reading.hasLength = true
		reading.hasGap = reading.hasGap || d.StreamedBytes < chunk.Offset+uint64(len(chunk.Data))
		d.HasOutput = request.phase == phaseFetching && d.StreamedBytes == d.OutputBytes
	}
	return reading.isExpired
}
