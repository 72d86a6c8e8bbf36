package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A stream that its own output ends (Job.isEndedByOutput) is billed for the events that a gateway has
// written to a client. A slow client may be far behind the executor, so the outcome waits for the gateways' offsets.

const (
	// maxOffsetWait bounds the wait for a gateway's offset. The bill then uses its last periodic one.
	maxOffsetWait = 2 * time.Second
	// minTimeLeftForOffsets is the least time until the timeout of which a part can hold a round trip to a gateway.
	minTimeLeftForOffsets = 100 * time.Millisecond
)

// contentMark is the count of completion tokens at the end of an event with generated content.
type contentMark struct {
	endOffset, tokenCount uint32
	isEstimated           bool
}

// codeDelta encodes the mark that follows m, or replaces m with the next one of a decoder. That takes about 3 bytes.
func (m *contentMark) codeDelta(c *codec.Coder, next contentMark) {
	byteCount, tokenCount := next.endOffset-m.endOffset, (int64(next.tokenCount)-int64(m.tokenCount))<<1
	if next.isEstimated {
		tokenCount |= 1
	}
	codec.Uint(c, &byteCount)
	codec.Int(c, &tokenCount)
	*m = contentMark{m.endOffset + byteCount, uint32(int64(m.tokenCount) + tokenCount>>1), tokenCount&1 != 0}
}

// streamDelivery relates what clients have received of a running stream to its tokens.
type streamDelivery struct {
	// marks has each contentMark.codeDelta up to lastMark.
	marks    []byte
	lastMark contentMark
	// byteCount is the highest protocol.Ack.DeliveredBytes.
	byteCount uint64
	// errorBody is the Completion.Body of a failure whose outcome waits for Acks.
	errorBody []byte
	// hasReachedTimeout says that the executor emitted content after marginStart.
	hasReachedTimeout bool
	// isExecutorOverdue says that the outcome of a job in phaseCancelling waits only for Acks.
	isExecutorOverdue bool
	// isWrongModel is Completion.IsWrongModel.
	isWrongModel bool
	// marginStart is the start of the job's protocol.GetTimeoutMargin.
	marginStart protocol.Time
	// timeoutAt is when the leader fails the ticket unbilled.
	timeoutAt protocol.Time
	// offsetDeadline is the end of the wait that the first requestDeliveredBytes started, or 0.
	offsetDeadline protocol.Time
}

func (j *Job) isEndedByOutput() bool {
	return j.outcome.Cause.IsCausedByOutput() || j.delivery.hasReachedTimeout
}

// HasBillableStop reports whether the job was stopped for a cause that bills a stream's delivered content.
func (j *Job) HasBillableStop() bool {
	return j.outcome.Cause == protocol.CodeCancelled || j.isEndedByOutput()
}

// setTimeoutMargin starts the margin at start, but leaves the job at least half of its time.
func (j *Job) setTimeoutMargin(start protocol.Time) {
	j.delivery.marginStart = max(start, j.start.Add(j.deadline.Sub(j.start)/2))
}

// applyTimeLeft takes Stop.TimeLeft. Assignment.Timeout gives too short a margin for a ticket that has waited, and too
// late a deadline after a late Dispatch or a decrease of request_timeout.
func (h *Host) applyTimeLeft(now protocol.Time, job *Job, timeLeft time.Duration) {
	job.delivery.timeoutAt = min(job.delivery.timeoutAt, now.Add(timeLeft))
	if job.delivery.offsetDeadline != 0 {
		job.delivery.limitOffsetWait(now)
	}
	switch {
	case job.phase == phaseRunning:
		job.deadline = min(job.deadline, now.Add(timeLeft))
		job.setTimeoutMargin(min(job.delivery.marginStart, now))
	case job.phase == phaseCancelling && !job.delivery.isExecutorOverdue:
		h.limitOutcomeWait(job, now, now.Add(timeLeft))
	case job.phase == phaseCancelling || job.phase == phaseAwaitingAcks:
		job.deadline = min(job.deadline, job.getAckDeadline(now))
		h.timers.Schedule(&job.timer, job.deadline)
	}
}

// getAckDeadline returns the end of the wait for Acks of a job whose outcome is otherwise due at now.
func (j *Job) getAckDeadline(now protocol.Time) protocol.Time {
	if j.isEndedByOutput() {
		return j.delivery.offsetDeadline
	}
	return now.Add(ackTimeout)
}

// limitOffsetWait sets or lowers offsetDeadline. It leaves an eighth of the time until timeoutAt for the outcome to
// reach the leader.
func (d *streamDelivery) limitOffsetWait(now protocol.Time) {
	deadline := now.Add(ackTimeout)
	if timeLeft := d.timeoutAt.Sub(now); timeLeft >= minTimeLeftForOffsets {
		deadline = now.Add(min(timeLeft-timeLeft/8, maxOffsetWait))
	}
	d.offsetDeadline = min(cmp.Or(d.offsetDeadline, deadline), deadline)
}

// limitOutcomeWait makes a stopped stream wait for its executor only until halfway from start to
// timeoutAt, when the leader would fail the ticket unbilled.
func (h *Host) limitOutcomeWait(job *Job, start, timeoutAt protocol.Time) {
	if len(job.delivery.marks) > 0 && !job.delivery.isExecutorOverdue {
		job.deadline = min(job.deadline, start.Add(timeoutAt.Sub(start)/2))
		h.timers.Schedule(&job.timer, job.deadline)
	}
}

func (d *streamDelivery) recycle() streamDelivery {
	if cap(d.marks) > retainedBufferBytes {
		return streamDelivery{}
	}
	return streamDelivery{marks: d.marks[:0]}
}

func (j *Job) recordContent(tokens Tokens) {
	if j.stream != nil {
		encoder := codec.NewEncoder(j.delivery.marks)
		j.delivery.lastMark.codeDelta(&encoder,
			contentMark{uint32(j.stream.GetLength()), tokens.Completion, tokens.IsEstimated})
		j.delivery.marks = encoder.GetBuffer()
	}
}

// requestDeliveredBytes asks each attached gateway for its offset. No later Read of the stream is answered.
// The gateway of a recently closed session has until offsetDeadline to repeat its Dispatch, which has the offset.
func (j *Job) requestDeliveredBytes(now protocol.Time, errorBody []byte) {
	if len(j.delivery.marks) == 0 {
		return
	}
	j.delivery.errorBody = slices.Clone(errorBody)
	j.delivery.limitOffsetWait(now)
	for _, target := range j.attachments {
		if !target.session.isClosed() {
			j.pendingAckCount++
			request := protocol.AckRequest{Shard: j.Shard, Ticket: j.Ticket, Handle: target.handle}
			target.session.send(protocol.FrameAckRequest, &request)
		} else if now.Sub(target.session.receivedAt) < resumeTimeout && j.delivery.offsetDeadline < j.delivery.timeoutAt {
			j.pendingAckCount++
		}
	}
}

// excludeUndeliveredTokens lowers the outcome's completion tokens to those of the last delivered event.
func (j *Job) excludeUndeliveredTokens() {
	delivery, outcome := &j.delivery, &j.outcome
	if uint64(delivery.lastMark.endOffset) <= delivery.byteCount && outcome.Cause == protocol.CodeInvalidOutput {
		return // All content was delivered, and the final counts may be the server's own.
	}
	var last, next contentMark
	for decoder := codec.NewDecoder(delivery.marks); decoder.GetRemaining() > 0; last = next {
		if next.codeDelta(&decoder, contentMark{}); uint64(next.endOffset) > delivery.byteCount {
			break
		}
	}
	if last.tokenCount < outcome.CompletionTokens {
		outcome.CompletionTokens = last.tokenCount
		outcome.Estimated = outcome.Estimated || last.isEstimated
	}
}
