package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// uploadLimits tolerate more delay than readLimits, so that the pauses of a busy process do not make a body late.
var uploadLimits = windowLimits{
	minBytes: 4 * protocol.BodyBlockBytes,
	maxBytes: 64 * protocol.BodyBlockBytes,
	maxDelay: 25 * time.Millisecond,
}

// bulkUploadLimits make best-effort bodies yield to the others where their links share a network interface.
var bulkUploadLimits = windowLimits{
	minBytes: protocol.BodyBlockBytes,
	maxBytes: uploadLimits.maxBytes,
	maxDelay: 10 * time.Millisecond,
}

func (l *Link) getUploadLimits() windowLimits {
	if l.name.bulk {
		return bulkUploadLimits
	}
	return uploadLimits
}

// canSendInline reports whether a body of byteCount bytes may go in its Dispatch, ahead of the uploadQueue.
// The unanswered Pings of countInlineBody limit such bodies to the minimal window.
func (l *Link) canSendInline(byteCount int) bool {
	return byteCount == 0 ||
		byteCount < protocol.LargeBodyBytes && l.pendingPingCount*protocol.BodyBlockBytes < uploadLimits.minBytes
}

// uploadQueue shares one link among the calls whose body is not sent inline: by priority, in turn
// among the tenants of one priority, and in order among a tenant's calls. A worker therefore holds at most one
// incomplete body for each priority and tenant.
type uploadQueue struct {
	byPriority [protocol.PriorityBestEffort + 1]tenantQueue
	window     window
}

func (q *uploadQueue) getQueue(request *Request) *tenantQueue {
	return &q.byPriority[min(request.Status.Assignment.Priority, protocol.PriorityBestEffort)]
}

// findNextQueue returns the queue of the highest priority that has a call, or nil.
func (q *uploadQueue) findNextQueue() *tenantQueue {
	if index := slices.IndexFunc(q.byPriority[:], func(queue tenantQueue) bool { return len(queue) > 0 }); index >= 0 {
		return &q.byPriority[index]
	}
	return nil
}

// startUpload sends the call's body in blocks, and then its Dispatch.
func (w *WorkerClient) startUpload(request *Request) {
	link := request.call.link
	if len(link.uploads.window.pending) == 0 {
		link.uploads.window.minLatency = 0 // The idle link may have become slower, or either process busier.
	}
	link.uploads.getQueue(request).push(request.Attempt.Tenant, request.call.handle)
	w.sendBodyBlocks(link)
}

// HandleBodyAck takes the answer to the link's oldest unanswered BodyBlock.
func (w *WorkerClient) HandleBodyAck(now time.Duration, link *Link) {
	w.recordFrame(now, link)
	link.uploads.window.recordAnswer(now, link.getUploadLimits(), link.uploads.findNextQueue() != nil)
	w.sendBodyBlocks(link)
}

// sendBodyBlocks fills the link's window.
func (w *WorkerClient) sendBodyBlocks(link *Link) {
	for link.uploads.window.hasRoom(link.getUploadLimits()) {
		queue := link.uploads.findNextQueue()
		if queue == nil {
			return
		}
		request := w.calls.getRequest(queue.pop())
		if request == nil { // The call has ended.
			continue
		}
		call := &request.call
		remaining := request.Body[call.uploadedBytes:]
		data := remaining[:min(len(remaining), protocol.BodyBlockBytes)]
		call.uploadedBytes += len(data)
		link.uploads.window.recordBlock(w.now, len(data))
		w.output.SendToWorker(link, protocol.FrameBodyBlock,
			&protocol.BodyBlock{Handle: call.handle, RemainingBytes: uint32(len(remaining) - len(data)), Data: data})
		if len(data) < len(remaining) {
			queue.pushFront(request.Attempt.Tenant, call.handle)
		} else {
			w.sendDispatch(request, nil)
		}
	}
}

// countInlineBody follows each protocol.BodyBlockBytes of small bodies with a Ping. A worker does not answer their
// Dispatches at once, so a slow link would otherwise be silent until it has carried them all.
func (w *WorkerClient) countInlineBody(link *Link, byteCount int) {
	link.inlineBytes += byteCount
	if link.inlineBytes >= protocol.BodyBlockBytes {
		link.inlineBytes = 0
		w.sendPing(link)
	}
}
