package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
)

// offsetAckInterval is the time between a running stream's offsets. The last one is its bill if the gateway is silent
// when request_timeout or the output ends it.
const offsetAckInterval = time.Second

// Delivery is the output that a Request has for its client. The Output only reads it.
type Delivery struct {
	// HasOutput says that the worker returned all output: Response, or what was passed to Output.Deliver.
	HasOutput bool
	// IsOutputUnavailable, without HasOutput, says that the worker could not be reached and may still have the output.
	IsOutputUnavailable bool
	// HasDeliveredContent says that the streamed bytes include generated content.
	HasDeliveredContent bool
	// hasRetractedContent says that RetractContent was called, and hasRead that any call has sent a Read.
	hasRetractedContent, hasRead bool
	// hasStoredPart says that a shared store has returned a part of the output.
	hasStoredPart bool

	Response []byte
	// StorageRefusal is the error object of the last protocol.CodeResultStorageFull. Another worker may still run the job.
	StorageRefusal []byte
	// StreamedBytes counts the bytes that were passed to Output.Deliver. OutputBytes is the length
	// of such an output, or of a running stream so far.
	StreamedBytes, OutputBytes uint64
	// RetryAfter is the model server's hint with its refusal, or 0.
	RetryAfter       time.Duration
	firstContentTime protocol.Time
	nextOffsetAckAt  time.Duration
}

// getFirstContentTime returns the cluster time at which a stream first delivered generated content, or 0.
func (d *Delivery) getFirstContentTime() protocol.Time { return d.firstContentTime }

// delayFirstContent adds the time for which the first content waited for its write.
func (d *Delivery) delayFirstContent(delay time.Duration) {
	d.firstContentTime = d.firstContentTime.Add(delay)
}

func (d *Delivery) markInStore() { d.hasStoredPart = true }

func (d *Delivery) isInStore() bool { return d.hasStoredPart }

func (d *Delivery) hasSentRead() bool { return d.hasRead }

func (d *Delivery) setUnavailable(isUnavailable bool) { d.IsOutputUnavailable = isUnavailable }

// discardOutput withholds an output whose bill is credited or, with isUnavailable, may be.
func (d *Delivery) discardOutput(isUnavailable bool) {
	d.HasOutput, d.IsOutputUnavailable, d.Response = false, isUnavailable, nil
}

// takeResult keeps the output of a finished job.
func takeResult(request *Request, result *protocol.Result) {
	d := &request.Delivery
	if result.Outcome.Cause == protocol.CodeResultStorageFull {
		d.StorageRefusal = slices.Clone(result.Body)
		return
	}
	d.HasOutput, d.RetryAfter = !result.BodyExpired && result.OutputBytes <= d.StreamedBytes, result.RetryAfter
	if !request.Async && !request.client.isAbandoned() {
		d.Response = slices.Clone(result.Body)
	}
}

// outputReader passes output to clients as fast as they take it, and reads from the worker what they have missed.
type outputReader struct {
	*environment
	requests *requestTable
	calls    *dispatcher
}

func newOutputReader(env *environment, requests *requestTable, calls *dispatcher) outputReader {
	return outputReader{env, requests, calls}
}

func (o *outputReader) handlePushedChunk(request *Request, chunk *protocol.Chunk) {
	if request.Body != nil {
		// A started job is never assigned again, and a Dispatch that only attaches to it needs no body.
		o.output.ReleaseBody(request)
		request.Body = nil
	}
	if request.Attempt.Stream {
		o.deliverChunk(request, chunk)
		o.readOutput(request)
	}
}

// deliverChunk passes on the part of chunk that continues the client's output, if the client has room.
func (o *outputReader) deliverChunk(request *Request, chunk *protocol.Chunk) {
	d, end := &request.Delivery, chunk.Offset+uint64(len(chunk.Data))
	d.OutputBytes = max(d.OutputBytes, end+chunk.RemainingBytes)
	if request.client.isAbandoned() || chunk.Offset > d.StreamedBytes || end <= d.StreamedBytes ||
		o.output.GetOutputRoom(request) <= 0 || o.needsClientBeforeChunk(request) && !o.output.ConfirmClient(request) {
		return
	}
	if maxBytes := o.output.GetMaxChunkBytes(request); maxBytes != 0 && end-d.StreamedBytes > uint64(maxBytes) {
		return
	}
	o.output.Deliver(request, chunk.Data[d.StreamedBytes-chunk.Offset:])
	d.StreamedBytes = end
	if chunk.HasContent && !d.HasDeliveredContent {
		d.HasDeliveredContent = true
		if request.Attempt.Stream {
			d.firstContentTime = o.getClusterTime()
			request.recordBufferedOutput(o.now)
		}
		acknowledgeContent(request)
		d.nextOffsetAckAt = o.now + offsetAckInterval
	} else if d.HasDeliveredContent && o.now >= d.nextOffsetAckAt && request.call.getAssignment() != 0 {
		o.acknowledgeSentBytes(request)
	}
}

// acknowledgeSentBytes omits the unsent output, which is lost if the gateway fails.
func (o *outputReader) acknowledgeSentBytes(request *Request) {
	request.Delivery.nextOffsetAckAt = o.now + offsetAckInterval
	if link := request.call.getLink(); link != nil {
		ack := newContentAck(request, true)
		ack.DeliveredBytes -= min(uint64(o.output.GetUnsentBytes(request)), ack.DeliveredBytes)
		link.queueAck(ack, 0)
	}
}

// needsClientBeforeChunk reports whether the next chunk is the first, and must not go to a client that has left unseen.
// On a shared connection the check may wait for other input, so a stream retracts its content instead, unless this
// process was paused or the connection is far behind. An assured stream has a deadline, so it does not wait for that.
func (o *outputReader) needsClientBeforeChunk(request *Request) bool {
	return request.Delivery.StreamedBytes == 0 && (!request.Attempt.Stream || !request.SharesConnection ||
		o.pauses.hasPauseAfter(request.ReceivedAt) ||
		request.Status.Class != protocol.Assured && o.output.MayResetBeDelayed(request))
}

// deliverBlocks passes on as much of output, which begins at offset, as the client has room for.
func (o *outputReader) deliverBlocks(request *Request, offset uint64, output resultstore.Output) {
	if !request.isStreamed() && output.Length <= protocol.OutputBlockBytes {
		request.Delivery.Response, request.Delivery.HasOutput = output.Blocks[0], true
		return
	}
	for _, block := range output.Blocks {
		for len(block) > 0 {
			data := block
			if maxBytes := o.output.GetMaxChunkBytes(request); maxBytes != 0 {
				data = block[:min(len(block), maxBytes)]
			}
			end := offset + uint64(len(data))
			// The store does not record where a stream's generated content begins.
			o.deliverChunk(request, &protocol.Chunk{Offset: offset, RemainingBytes: output.Length - end, Data: data,
				HasContent: request.isStreamed()})
			offset, block = end, block[len(data):]
		}
	}
	request.Delivery.HasOutput = request.Delivery.StreamedBytes == output.Length
}

// acknowledgeContent tells the worker that the request's running stream is billable, and how much of it.
func acknowledgeContent(r *Request) {
	if link := r.call.getLink(); link != nil {
		link.queueAck(newContentAck(r, true), 0)
	}
}

func newContentAck(r *Request, isDelivered bool) protocol.Ack {
	return protocol.Ack{
		Shard:               r.Shard,
		Ticket:              r.Status.Decision,
		Tenant:              r.Attempt.Tenant,
		Window:              r.Status.Window,
		HasDeliveredContent: isDelivered,
		DeliveredBytes:      r.Delivery.StreamedBytes,
		IsContentLost:       !isDelivered,
		Recipient:           r.getRecipient(),
	}
}

// RetractContent reports that the client left before any generated content reached it. Machine.Abandon must follow.
func (r *Request) RetractContent() {
	r.Delivery.HasDeliveredContent = false
	r.Delivery.hasRetractedContent = true
	if link := r.call.getLink(); link != nil {
		link.queueAck(newContentAck(r, false), 0)
	}
}

// repeatContentAck precedes a Dispatch, since the call's previous link may have lost the Ack.
func repeatContentAck(request *Request) {
	if d := &request.Delivery; d.HasDeliveredContent || d.hasRetractedContent {
		request.call.getLink().queueAck(newContentAck(request, d.HasDeliveredContent), 0)
	}
}
