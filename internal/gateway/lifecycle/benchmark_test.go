package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// benchmarkPeers is a leader and a worker that answer without encoding anything.
type benchmarkPeers struct {
	*harness
	reply         protocol.ShardReply
	updates       []protocol.Update
	callHandles   []uint64
	finishedCount int
}

func (p *benchmarkPeers) SendToGuard(guard *Guard, frame protocol.Frame, message codec.Codable) {
	batch, isBatch := message.(*protocol.ShardRequest)
	if !isBatch {
		p.harness.SendToGuard(guard, frame, message)
		return
	}
	p.reply.Received = batch.Sequence + 1
	for _, counts := range batch.Counts {
		p.reply.CountedThrough = counts.Through
	}
	for index := range batch.Attempts {
		handle := batch.Attempts[index].Handle
		p.updates = append(p.updates, protocol.Update{Handle: handle, Decision: protocol.DecisionID(handle),
			State: protocol.StateAssigned, Worker: 1, Assignment: protocol.Assignment{ID: 1}})
	}
	for index := range batch.Reports {
		p.updates = append(p.updates, protocol.Update{Handle: batch.Reports[index].Handle, State: protocol.StateClosed,
			Worker: 1, IsUnsettled: true})
	}
}

func (p *benchmarkPeers) SendToWorker(_ *Link, _ protocol.Frame, message codec.Codable) {
	if dispatch, isDispatch := message.(*protocol.Dispatch); isDispatch {
		p.callHandles = append(p.callHandles, dispatch.Handle)
	}
}

func (p *benchmarkPeers) Finish(request *Request) {
	if request.EndReason == EndAnswered && request.Delivery.HasOutput {
		p.finishedCount++
	}
}

// runRound advances by a millisecond, and delivers what the leader and the worker have for the gateway.
func (p *benchmarkPeers) runRound(link *Link) {
	p.runFor(time.Millisecond)
	p.reply.Updates, p.updates = p.updates, p.reply.Updates[:0]
	p.HandleReply(p.time, &p.reply)
	p.reply.Sequence++
	for _, handle := range p.callHandles {
		p.Workers.HandleResult(p.time, link, &protocol.Result{Handle: handle, State: protocol.JobFinished})
	}
	p.callHandles = p.callHandles[:0]
}

// BenchmarkUnaryRequest takes keyless best-effort requests from Submit to their settlement, 16 in each batch.
func BenchmarkUnaryRequest(b *testing.B) {
	const batchSize = 16
	h := newHarness(b, 1, RouteDirect)
	link := h.startRunning(newRequest(bestEffortTenant))
	peers := &benchmarkPeers{harness: h, reply: *h.headers[0]}
	h.output = peers
	template, requests, count := newRequest(bestEffortTenant), make([]Request, 1024), 0
	template.Body, template.Attempt.GeneratedID = nil, true
	for b.Loop() {
		request := &requests[count%len(requests)]
		*request = *template
		h.Submit(h.time, request)
		if count++; count%batchSize == 0 {
			peers.runRound(link)
		}
	}
	for range 10 {
		peers.runRound(link)
	}
	require.Equal(b, count, peers.finishedCount)
}
