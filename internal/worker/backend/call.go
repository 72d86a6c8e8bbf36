package backend

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

// maxInlineBytes is the largest body that is parsed on the event loop, where that takes about as long as a wake-up.
const maxInlineBytes = 32 << 10

// call is the HTTP request of one job.
type call struct {
	job *core.Job
	// id is set only with a recorder.
	id    []byte
	start protocol.Time
	// request is complete, and immutable, once isRewritten is set.
	request     rewrittenRequest
	isRewritten atomic.Bool
	exchange    httpclient.Exchange
	relay       relay
	// batch, unless nil, replaces relay.
	batch *embeddingBatch
	// schemaContext, unless nil, ends when the job is cancelled.
	schemaContext    context.Context
	cancelSchemaWork context.CancelFunc
	// rewriteTurn is nil unless the body is large and best-effort.
	rewriteTurn *rewriteTurn

	// The driver protects the fields below.

	// closedAt is when the agent closed the request, or 0.
	closedAt    protocol.Time
	isCancelled bool
	// isPreparing says that prepareCall has not passed.
	isPreparing bool
	// startsAsPreparing says that the job, which its server cannot stop, can be preempted during its schema work.
	startsAsPreparing bool
	// isParsing says that the server has sent the whole of a unary job's long response, and so has freed its slots.
	isParsing   bool
	isCompleted bool
	// closesAtFirstToken is set if the call was cancelled in a prompt that the server reads to its end.
	closesAtFirstToken bool
	// closeTimer, unless nil, closes a cancelled request that the server does not end.
	closeTimer *time.Timer
	// isPromptTooLong says that failLongPrompts closed the request.
	isPromptTooLong bool
	// firstToken is the time from start to the first generated content, or 0.
	firstToken time.Duration
	// contentEventCount counts the events with generated content, and lastContent is the time of the latest.
	contentEventCount uint32
	lastContent       protocol.Time
	// lastPart is the time of the latest recordPart. overtakenAt is when a later request was first seen to get output
	// during the call's silence.
	lastPart, overtakenAt protocol.Time
	// partStart and expectedPartTime describe the embeddings inputs that the server has.
	partStart        protocol.Time
	expectedPartTime time.Duration
	// During the call's silence, the server's queue was non-empty until queuedAt, and first empty at dequeuedAt.
	queuedAt, dequeuedAt protocol.Time
}

// getRequest returns an empty request while a large one is being rewritten.
func (c *call) getRequest() *rewrittenRequest {
	if !c.isRewritten.Load() {
		return new(rewrittenRequest)
	}
	return &c.request
}

// Start implements core.Executor.
func (b *Backend) Start(now protocol.Time, job *core.Job, body []byte) {
	c := &call{job: job, start: now}
	if len(b.calls) == 0 {
		b.busySince = now
	}
	if job.Endpoint == protocol.EndpointEmbeddings {
		c.partStart, c.expectedPartTime = now, b.predictSlotTime(nil, len(body)+inputOverheadBytes)
	}
	job.Execution = c
	b.calls[c] = struct{}{}
	b.requests.Add(1)
	if b.profile.Load().needsSchemaValidation() && (len(body) > maxInlineBytes || mayHaveSchema(body)) {
		c.schemaContext, c.cancelSchemaWork = context.WithCancel(context.Background())
		if c.startsAsPreparing = job.RunsToItsEnd(); c.startsAsPreparing {
			job.BeginPreparing()
		}
	}
	if len(body) > maxInlineBytes && job.Assignment.Priority == protocol.PriorityBestEffort {
		c.rewriteTurn = newRewriteTurn(b.loop, job.Tenant)
	}
	if len(body) > maxInlineBytes || c.schemaContext != nil {
		body := job.TakeBody(body)
		go func() {
			b.sendCall(c, body)
			bufferpool.Release(body)
		}()
	} else {
		b.sendCall(c, body)
	}
}

// sendCall neither retains body nor uses the driver. It blocks only for a rewriteTurn or for schema work.
func (b *Backend) sendCall(c *call, body []byte) {
	err := c.rewriteTurn.begin()
	if err == nil {
		c.request, err = b.rewriteRequest(b.profile.Load(), c, body)
	}
	c.rewriteTurn.end()
	c.isRewritten.Store(true)
	if b.recorder != nil {
		c.id = []byte(uuid.NewString())
		b.recorder.RecordStart(executionlog.Start{Worker: b.worker.Name, Slots: b.worker.Slots, Execution: c.id,
			User: c.request.user, Shard: c.job.Shard, Ticket: c.job.Ticket, Time: c.start})
	}
	if errors.Is(err, net.ErrClosed) {
		go b.endCall(c, core.Completion{Failed: true})
		return
	}
	if err != nil {
		go b.endCall(c, b.describeInvalidRequest(err))
		return
	}
	if !b.needsAdapterCheck(&c.request) {
		b.sendRewrittenCall(c)
		return
	}
	go func() {
		if err := b.checkAdapter(c); err != nil {
			b.endCall(c, b.describeFailure(c, err, false))
		} else {
			b.sendRewrittenCall(c)
		}
	}()
}

func (b *Backend) sendRewrittenCall(c *call) {
	if c.batch = newEmbeddingBatch(&c.request, c.job); c.batch != nil {
		go b.sendNextPart(c)
		return
	}
	c.relay = relay{backend: b, call: c, request: &c.request, counter: newTokenCounter(&c.request)}
	if !c.startsAsPreparing && !c.request.needsPromptLengthCheck(c.job) && !c.request.needsSchemaTiming(c.job) {
		c.relay.sendRequest()
		return
	}
	go func() {
		if err := b.prepareCall(c); err != nil {
			b.endCall(c, b.describeFailure(c, err, false))
		} else {
			c.relay.sendRequest()
		}
	}()
}

// CountTokens implements core.Executor. It measures speed, so an event with several tokens counts as one.
func (b *Backend) CountTokens(_ protocol.Time, job *core.Job) (count uint32, isVisible bool) {
	c := job.Execution.(*call)
	return c.contentEventCount, c.getRequest().isStream
}

// copyForParsing returns what relay.buildCompletion reads. The host reuses the Job of a completed call.
func (c *call) copyForParsing() *call {
	job := new(core.Job)
	job.Shard, job.Ticket, job.Endpoint, job.Size = c.job.Shard, c.job.Ticket, c.job.Endpoint, c.job.Size
	return &call{job: job, request: c.request, schemaContext: c.schemaContext}
}

// beginParsing runs parse in a goroutine. A cancellation then ends the call at once, so no preempting job waits for it.
func (b *Backend) beginParsing(c *call, parse func()) {
	b.driver.Update(func(now protocol.Time, _ *core.Host) {
		b.requests.Go(parse)
		c.isParsing = true
		if c.isCancelled {
			b.Cancel(now, c.job)
		}
	})
}

// endCall completes the job once its slot is free. Only the first completion counts.
func (b *Backend) endCall(c *call, completion core.Completion) {
	b.driver.Update(func(now protocol.Time, host *core.Host) {
		if c.isCompleted {
			return
		}
		remaining := b.getReleaseTime(c).Sub(now)
		switch {
		case (completion.Failed || completion.BackendStatus != 0) && remaining > 0:
			time.AfterFunc(remaining, func() { b.endCall(c, completion) })
		case completion.Failed && !c.isParsing && b.mayStillReadPrompt(now, c):
			ctx := b.monitorContext
			go func() {
				b.waitForPromptEnd(ctx)
				b.driver.Update(func(now protocol.Time, host *core.Host) { b.completeCall(now, host, c, completion) })
			}()
		case c.mayBeBilled(&completion) && b.profile.Load().isSGLang():
			b.completeAfterModelCheck(now, host, c, completion)
		default:
			b.completeCall(now, host, c, completion)
		}
	})
}

func (b *Backend) completeCall(now protocol.Time, host *core.Host, c *call, completion core.Completion) {
	defer b.requests.Done()
	c.isCompleted = true
	if c.closeTimer != nil {
		c.closeTimer.Stop()
	}
	if c.isPromptTooLong && completion.Failed {
		completion.Body = encodeError(protocol.CodeWorkerError, errPromptTooLong.Error())
	}
	hasSucceeded := !completion.Failed && completion.BackendStatus == 0
	if b.recorder != nil {
		state := executionlog.Completed
		if c.isCancelled {
			state = executionlog.Cancelled
		} else if !hasSucceeded {
			state = executionlog.Failed
		}
		b.recorder.RecordEnd(executionlog.End{Worker: b.worker.Name, Execution: c.id, Time: now, State: state,
			Tokens: completion.Tokens, FirstToken: c.firstToken, HealthyService: now.Sub(c.start)})
	}
	needsSlot := b.removeCall(now, c, hasSucceeded)
	if needsSlot {
		b.hasProbeSlot = true
		host.CompleteAndReserveSlot(now, c.job, completion)
	} else {
		host.Complete(now, c.job, completion)
	}
}
