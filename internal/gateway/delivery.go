package gateway

import (
	"bytes"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// maxClientUnsentBytes is the unsent output of one client. Its kernel buffer adds to that.
	maxClientUnsentBytes = protocol.MaxReadAheadBytes
	// From singleBlockThresholdBytes of a tenant's unsent output, each of its clients gets one block at a time, so
	// that slow ones leave room for the rest, and from smallChunkThresholdBytes only smallChunkBytes.
	// From pauseOutputAtBytes none gets any, so that none is disconnected.
	singleBlockThresholdBytes = maxUnreadOutputBytes / 4
	smallChunkThresholdBytes  = maxUnreadOutputBytes / 2
	smallChunkBytes           = 4 << 10
	pauseOutputAtBytes        = maxUnreadOutputBytes * 3 / 4
	// maxPartialEventBytes is the most of an incomplete event that waits for its end.
	maxPartialEventBytes = 2 * protocol.OutputBlockBytes
)

// namedEventData occurs once in each event that has a name.
var eventEnd, namedEventData = []byte("\n\n"), []byte("\ndata: ")

// streamTail is the end of a stream that is not a whole event, because a block ends there or the event
// waits for protocol.API.StreamEnd. It waits for the rest, so that an error event can follow at any time.
type streamTail struct {
	partialEvent []byte
	// isMidEvent says that a part of an event above maxPartialEventBytes was written.
	isMidEvent bool
	// hasStartedStream says that the head was written. writtenAt is the time of the last write, to within
	// keepaliveCheckInterval.
	hasStartedStream bool
	writtenAt        time.Duration
	// eventCount counts the written events of an API that numbers them.
	eventCount int
}

// GetOutputRoom implements lifecycle.Output.
func (g *gateway) GetOutputRoom(request *lifecycle.Request) int {
	x := request.Attachment.(*exchange)
	switch tenantBytes := g.getOutputPressure(x.account); {
	case x.conn == nil || tenantBytes >= pauseOutputAtBytes:
		return 0
	case x.isUnconfirmed && !x.confirmClient():
		return 0
	case tenantBytes >= smallChunkThresholdBytes:
		return smallChunkBytes - x.conn.GetUnsentBytes()
	case tenantBytes >= singleBlockThresholdBytes:
		return protocol.OutputBlockBytes - x.conn.GetUnsentBytes()
	default:
		return maxClientUnsentBytes - x.conn.GetUnsentBytes()
	}
}

// GetUnsentBytes implements lifecycle.Output.
func (g *gateway) GetUnsentBytes(request *lifecycle.Request) int {
	x := request.Attachment.(*exchange)
	byteCount := x.conn.GetUnsentBytes() + len(x.partialEvent)
	if x.isMultiplexed {
		byteCount += x.conn.GetConn().GetUnsentBytes()
	}
	return byteCount
}

// GetMaxChunkBytes implements lifecycle.Output.
func (g *gateway) GetMaxChunkBytes(request *lifecycle.Request) int {
	if g.getOutputPressure(request.Attachment.(*exchange).account) >= smallChunkThresholdBytes {
		return smallChunkBytes
	}
	return 0
}

// Deliver implements lifecycle.Output. The head of a response waits for the first
// part, so that an earlier failure keeps its status code.
func (g *gateway) Deliver(request *lifecycle.Request, data []byte) {
	x := request.Attachment.(*exchange)
	if x.Attempt.Stream {
		x.writeEvents(data)
	} else {
		x.writeBodyPart(data)
	}
	if x.Attempt.Stream && x.Delivery.HasDeliveredContent && x.conn.GetUnsentBytes() <= maxQueuedWriteBytes {
		g.writes.push(g.machine.GetTime(), x.conn.GetConn(), x.Status.Class)
	} else {
		g.markClientDirty(x.conn)
	}
}

func (x *exchange) writeEvents(data []byte) {
	if !x.Delivery.HasDeliveredContent {
		x.conn.MarkOutput()
		x.gateway.timeWrite(x)
	}
	x.startStream(&x.gateway.scratch)
	if len(x.partialEvent) > 0 {
		data = append(x.partialEvent, data...)
	}
	end := 0
	if index := bytes.LastIndex(data, eventEnd); index >= 0 {
		end = index + len(eventEnd)
	}
	isTooLarge := len(data)-end > maxPartialEventBytes
	if isTooLarge {
		end = len(data) - 1 // The last byte may begin eventEnd.
	}
	if end > 0 {
		x.conn.WriteChunk(data[:end])
		if x.Endpoint.GetAPI().Errors == protocol.ErrorsResponses {
			x.eventCount += bytes.Count(data[:end], namedEventData)
		}
		x.isMidEvent, x.writtenAt = isTooLarge, x.gateway.nextKeepaliveCheck-keepaliveCheckInterval
	}
	x.partialEvent = append([]byte(nil), data[end:]...)
}

// startStream writes the head, once.
func (x *exchange) startStream(scratch *responseScratch) {
	if x.hasStartedStream {
		return
	}
	x.hasStartedStream = true
	x.startHeaders(&scratch.headers, "text/event-stream")
	scratch.headers.add("Cache-Control", "no-cache")
	scratch.headers.add("X-Accel-Buffering", "no")
	x.conn.StartStream(scratch.headers)
}

// completeStream writes the terminal event, of which the worker's output may have the start.
func (x *exchange) completeStream() {
	scratch := &x.gateway.scratch
	x.startStream(scratch)
	x.isMidEvent = false
	scratch.body = append(append(scratch.body[:0], x.partialEvent...), x.Endpoint.GetAPI().StreamEnd...)
	x.endStream(successLabel, scratch.body)
}

// endStream aborts the response if an event is incomplete, so that the client discards that instead of parsing it.
func (x *exchange) endStream(code string, lastEvent []byte) {
	x.gateway.metrics.countResponse(code)
	if x.isMidEvent {
		x.conn.EndResponse(false)
	} else {
		x.conn.WriteChunk(lastEvent)
		x.conn.EndStream()
	}
	x.conn = nil
}

// writeBodyPart writes a part of a large response, which a lookup wraps in the status object.
func (x *exchange) writeBodyPart(data []byte) {
	if x.Delivery.StreamedBytes == 0 {
		prefix, suffix := x.getBodyWrapper()
		headers := &x.gateway.scratch.headers
		x.startHeaders(headers, "application/json")
		x.conn.StartResponse(*headers, int64(len(prefix)+len(suffix))+int64(x.Delivery.OutputBytes))
		x.conn.WriteBody(prefix)
	}
	x.conn.WriteBody(data)
}

func (x *exchange) getBodyWrapper() (prefix, suffix []byte) {
	if x.Kind == lifecycle.KindExecute {
		return nil, nil
	}
	return openResponseField(x.newStatusObject().encode()), []byte("}")
}

// endBody ends the response that writeBodyPart began; code is the label of the response metric.
func (x *exchange) endBody(code string) {
	x.gateway.metrics.countResponse(code)
	if code == successLabel {
		_, suffix := x.getBodyWrapper()
		x.conn.WriteBody(suffix)
	}
	x.conn.EndResponse(code == successLabel)
	x.conn = nil
}
