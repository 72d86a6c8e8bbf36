package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// linkIdleTimeout closes a link without calls.
const linkIdleTimeout = 5 * time.Minute

// predialInterval is the time between two searches for worker processes without a link.
const predialInterval = 500 * time.Millisecond

// storageFullShedTime is how long a StorageFull holds. A worker repeats it several times within that time.
const storageFullShedTime = 500 * time.Millisecond

// HandleWorkerConnect reports that the link's dial succeeded.
func (w *WorkerClient) HandleWorkerConnect(now time.Duration, link *Link) {
	w.setTime(now)
	link.roundTrip = (w.uptime - link.silentSince) / dialRoundTrips
	w.recordFrame(now, link)
	link.connected = !link.closed
	if link.connected && link.name.bulk {
		w.sendOptions(link)
	}
	for _, request := range link.calls {
		w.writeCall(request)
	}
}

// HandleWorkerDisconnect reports that the link's dial failed or its connection ended.
func (w *WorkerClient) HandleWorkerDisconnect(now time.Duration, link *Link) {
	w.setTime(now)
	if !link.connected && w.uptime-link.silentSince >= minLinkTimeout { // A faster failure delays no assignment.
		w.redialLink(link)
	} else {
		w.closeLink(link)
	}
}

// HandleWorkerFrame decodes and handles a frame from a worker. After an error, close the connection.
func (w *WorkerClient) HandleWorkerFrame(
	now time.Duration,
	link *Link,
	frame protocol.Frame,
	payload []byte,
) (err error) {
	switch frame {
	case protocol.FrameChunk:
		err = codec.Decode(payload, &w.chunk)
		if err == nil {
			w.HandleChunk(now, link, &w.chunk)
		}
	case protocol.FrameResult:
		err = codec.Decode(payload, &w.result)
		if err == nil {
			w.HandleResult(now, link, &w.result)
		}
	case protocol.FrameBodyAck:
		w.HandleBodyAck(now, link)
	case protocol.FrameAckRequest:
		var request protocol.AckRequest
		err = codec.Decode(payload, &request)
		if err == nil {
			w.HandleAckRequest(now, link, &request)
		}
	case protocol.FramePing:
		w.recordFrame(now, link)
		if link.connected {
			w.output.SendToWorker(link, protocol.FramePong, &protocol.Ping{})
		}
	case protocol.FrameStorageFull:
		var full protocol.StorageFull
		err = codec.Decode(payload, &full)
		if err == nil {
			w.HandleStorageFull(now, link, &full)
		}
	default:
		w.HandleWorkerPong(now, link)
	}
	return err
}

// SetStreamGap sets protocol.LinkOptions.StreamGap, for the links that carry streams.
func (w *WorkerClient) SetStreamGap(gap time.Duration) { w.streamGap = gap }

func (w *WorkerClient) sendOptions(link *Link) {
	link.streamGap = w.streamGap
	w.output.SendToWorker(link, protocol.FrameLinkOptions,
		&protocol.LinkOptions{IsBulk: link.name.bulk, StreamGap: link.streamGap})
}

func (w *WorkerClient) sendPing(link *Link) {
	link.pendingPingCount++
	w.output.SendToWorker(link, protocol.FramePing, &protocol.Ping{Sent: w.now})
}

// HandleWorkerPong reports that the worker process answered.
func (w *WorkerClient) HandleWorkerPong(now time.Duration, link *Link) {
	w.recordFrame(now, link)
	link.pendingPingCount = max(link.pendingPingCount-1, 0)
	link.confirmedCall = max(link.confirmedCall, link.pingedCall)
	w.completeProbe(link)
}

func (w *WorkerClient) recordFrame(now time.Duration, link *Link) {
	w.setTime(now)
	if link.pingedAt != 0 {
		link.roundTrip = w.uptime - link.pingedAt
	}
	link.lastReceivedAt = w.uptime
	link.resetSilence(w.uptime)
	if link.hasHeldCalls {
		w.writeHeldCalls(link)
	}
}

// HandleStorageFull sheds the best-effort requests for whose results the worker has no room.
func (w *WorkerClient) HandleStorageFull(now time.Duration, link *Link, full *protocol.StorageFull) {
	w.recordFrame(now, link)
	w.links.flushAcks(link) // The worker counts fetched results until it has their Acks.
	model := w.catalog.FindModel(full.Model)
	if model == nil {
		return
	}
	for _, tenant := range full.Tenants {
		w.machine.shedUntil(poolKey{tenant, model.ID}, now+storageFullShedTime)
	}
}

func (w *WorkerClient) closeLink(link *Link) {
	w.links.close(link)
	w.failCalls(link)
}

// redialLink closes a link that got no answer, and dials again while its worker counts as capacity. The new link
// is suspected until it connects, so that a trial assignment fails at once and can still meet its deadline.
func (w *WorkerClient) redialLink(link *Link) {
	if link.closed {
		return
	}
	w.closeLink(link)
	worker := w.catalog.GetWorker(link.workerID)
	if (worker == nil || !worker.CountsAsCapacity()) && !slices.Contains(w.predialAddresses, link.Address) {
		return
	}
	if next := w.links.acquire(link.name, link.usedAt, w.uptime); next != nil {
		next.workerID, next.suspected = link.workerID, true
	}
}

func (w *WorkerClient) failCalls(link *Link) {
	for len(link.calls) > 0 {
		request := link.calls[len(link.calls)-1]
		w.unlinkCall(request)
		w.handleCallFailure(request)
	}
}

func (w *WorkerClient) tickLinks() {
	if w.now >= w.nextPredial {
		w.nextPredial = w.now + predialInterval
		w.predial()
	}
	ownDelay := w.getOwnDelay()
	for _, link := range w.links.all {
		if link.acks.isFlushDue(w.now) {
			w.links.flushAcks(link)
		}
		link.hasStream = link.hasStream && len(link.calls) > 0
		if link.hasStream && link.connected && link.streamGap != w.streamGap {
			w.sendOptions(link)
		}
		if !link.connected || len(link.calls) > 0 || link.suspected {
			w.checkSilence(link, ownDelay)
		} else if w.now-link.usedAt > linkIdleTimeout {
			w.closeLink(link)
		}
	}
	w.links.removeClosed()
}
