package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
)

// storageFullShedTime is how long a StorageFull holds. A worker repeats it several times within that time.
const storageFullShedTime = 500 * time.Millisecond

// WorkerClient takes the input from the links to the workers, and passes it to the parts that keep the links, dispatch
// assignments, deliver output and fetch results.
type WorkerClient struct {
	*environment
	tickets   ticketOwner
	admission *admission

	links   linkPool
	calls   dispatcher
	reader  outputReader
	fetcher resultFetcher

	// The messages are reused, so that they are not allocated for each request.
	chunk  protocol.Chunk
	result protocol.Result
}

// ticketOwner is the part of ticketTracker that a WorkerClient calls.
type ticketOwner interface {
	requestFinisher
	verifyStatus(request *Request, failure protocol.ReadFailure)
}

func (w *WorkerClient) initialize(env *environment, requests *requestTable, tickets ticketOwner, admission *admission) {
	w.environment, w.tickets, w.admission = env, tickets, admission
	w.links = newLinkPool(env, w)
	w.calls = newDispatcher(env, requests, &w.links)
	w.reader = newOutputReader(env, requests, &w.calls)
	w.fetcher = newResultFetcher(env, requests, &w.calls, &w.reader, tickets)
}

// HandleWorkerConnect reports that the link's dial succeeded.
func (w *WorkerClient) HandleWorkerConnect(now time.Duration, link *Link) {
	w.setTime(now)
	w.links.handleConnect(link)
	for _, request := range link.getCalls() {
		w.writeCall(request)
	}
}

// HandleWorkerDisconnect reports that the link's dial failed or its connection ended.
func (w *WorkerClient) HandleWorkerDisconnect(now time.Duration, link *Link) {
	w.setTime(now)
	w.links.handleDisconnect(link)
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
		w.links.answerPing(link)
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

func (w *WorkerClient) recordFrame(now time.Duration, link *Link) {
	w.setTime(now)
	w.links.recordFrame(link)
}

// findCall notes that link is alive and returns the request of a reply on it, or nil.
func (w *WorkerClient) findCall(now time.Duration, link *Link, handle uint64) *Request {
	w.recordFrame(now, link)
	link.confirmCall(handle)
	request := w.calls.find(handle)
	prefetch.Value(request)
	if request != nil && request.call.getLink() == link {
		return request
	}
	return nil
}

// HandleWorkerPong reports that the worker process answered.
func (w *WorkerClient) HandleWorkerPong(now time.Duration, link *Link) {
	w.setTime(now)
	link.recordPong(w.uptime)
	w.links.recordFrame(link)
	w.calls.completeProbe(link)
}

// HandleBodyAck takes the answer to the link's oldest unanswered BodyBlock.
func (w *WorkerClient) HandleBodyAck(now time.Duration, link *Link) {
	w.recordFrame(now, link)
	w.calls.handleBodyAck(link)
}

// HandleResult takes the end of a Dispatch. Output that it leaves out is fetched once the outcome is committed.
func (w *WorkerClient) HandleResult(now time.Duration, link *Link, result *protocol.Result) {
	request := w.findCall(now, link, result.Handle)
	if request == nil {
		return
	}
	w.calls.unlink(request)
	if result.State == protocol.JobFinished {
		takeResult(request, result)
	}
	if request.phase != phaseFetching {
		w.calls.reportResult(request, result)
		return
	}
	// The outcome arrived first.
	request.Timing.recordResult(w.now, &request.owner.session)
	request.Timing.recordOutcome(w.now)
	w.fetcher.collectOutput(request)
}

// HandleChunk takes a range of an output.
func (w *WorkerClient) HandleChunk(now time.Duration, link *Link, chunk *protocol.Chunk) {
	request := w.findCall(now, link, chunk.Handle)
	if chunk.Kind == protocol.ChunkPushed {
		if request != nil {
			w.reader.handlePushedChunk(request, chunk)
		}
		return
	}
	w.reader.recordAnswer(link)
	switch {
	case request == nil:
	case chunk.Kind != protocol.ChunkWrongWorker && request.mayBeCredited(now):
		w.tickets.verifyStatus(request, protocol.ReadFailureNone)
	case request.phase == phaseFetching:
		w.fetcher.handleReadAnswer(request, chunk)
	default:
		w.reader.takeReadAnswer(request, chunk)
		w.reader.queueRead(request)
	}
	w.reader.sendReads(link)
}

// HandleAckRequest answers a worker that needs the waiting Acks now.
func (w *WorkerClient) HandleAckRequest(now time.Duration, link *Link, request *protocol.AckRequest) {
	if named := w.findCall(now, link, request.Handle); named != nil && named.Delivery.HasDeliveredContent {
		acknowledgeContent(named)
	}
	w.links.answerAckRequest(link, request)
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
		w.admission.shedUntil(poolKey{tenant, model.ID}, now+storageFullShedTime)
	}
}

// HandleStoreRead takes the answer to Output.ReadResultStore. err is resultstore.ErrAbsent only if every store says so.
func (w *WorkerClient) HandleStoreRead(now time.Duration, read *StoreRead, output resultstore.Output, err error) {
	w.setTime(now)
	w.fetcher.handleStoreRead(read, output, err)
}

// SetStreamGap sets protocol.LinkOptions.StreamGap, for the links that carry streams.
func (w *WorkerClient) SetStreamGap(gap time.Duration) { w.links.setStreamGap(gap) }

// writeCall implements linkUser.
func (w *WorkerClient) writeCall(request *Request) {
	if request.phase == phaseFetching {
		w.fetcher.writeFetch(request)
	} else {
		w.calls.writeDispatch(request)
	}
}

// failCall implements linkUser.
func (w *WorkerClient) failCall(request *Request) {
	w.calls.unlink(request)
	if request.phase == phaseFetching {
		w.fetcher.handleFailure(request)
	} else {
		w.calls.handleFailure(request)
	}
}

// suspectCall implements linkUser.
func (w *WorkerClient) suspectCall(request *Request) {
	w.calls.report(request, protocol.ReportUnreachable, &protocol.Outcome{})
}
