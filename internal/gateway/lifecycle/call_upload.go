package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// uploadLimits tolerate more delay than readLimits, so that the pauses of a busy process do not make a body late.
var uploadLimits = windowLimits{
	MinBytes: 4 * protocol.BodyBlockBytes,
	MaxBytes: 64 * protocol.BodyBlockBytes,
	MaxDelay: 25 * time.Millisecond,
}

// bulkUploadLimits make best-effort bodies yield to the others where their links share a network interface.
var bulkUploadLimits = windowLimits{
	MinBytes: protocol.BodyBlockBytes,
	MaxBytes: uploadLimits.MaxBytes,
	MaxDelay: 10 * time.Millisecond,
}

func (l *Link) getUploadLimits() windowLimits {
	if l.IsBulk() {
		return bulkUploadLimits
	}
	return uploadLimits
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
func (d *dispatcher) startUpload(request *Request) {
	link := request.call.link
	link.calls.uploads.window.forgetIdleLatency()
	link.calls.uploads.getQueue(request).push(request.Attempt.Tenant, request.call.handle)
	d.sendBodyBlocks(link)
}

// handleBodyAck takes the answer to the link's oldest unanswered BodyBlock.
func (d *dispatcher) handleBodyAck(link *Link) {
	link.calls.uploads.window.recordAnswer(d.now, link.getUploadLimits(), link.calls.uploads.findNextQueue() != nil)
	d.sendBodyBlocks(link)
}

// sendBodyBlocks fills the link's window.
func (d *dispatcher) sendBodyBlocks(link *Link) {
	for link.calls.uploads.window.hasRoom(link.getUploadLimits()) {
		queue := link.calls.uploads.findNextQueue()
		if queue == nil {
			return
		}
		request := d.find(queue.pop())
		if request == nil { // The call has ended.
			continue
		}
		call := &request.call
		remaining := request.Body[call.uploadedBytes:]
		data := remaining[:min(len(remaining), protocol.BodyBlockBytes)]
		call.uploadedBytes += len(data)
		link.calls.uploads.window.recordBlock(d.now, len(data))
		d.output.SendToWorker(link, protocol.FrameBodyBlock,
			&protocol.BodyBlock{Handle: call.handle, RemainingBytes: uint32(len(remaining) - len(data)), Data: data})
		if len(data) < len(remaining) {
			queue.pushFront(request.Attempt.Tenant, call.handle)
		} else {
			d.sendDispatch(request, nil)
		}
	}
}

// isUploading reports whether a BodyBlock is unanswered.
func (l *Link) isUploading() bool { return !l.calls.uploads.window.isIdle() }
