// Package workertest has the helpers that the tests of the worker's packages share.
package workertest

import (
	"bytes"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

// NewHost returns a host whose incarnations count from 1.
func NewHost(limits core.Limits) *core.Host {
	var incarnation protocol.Incarnation
	return core.NewHost(limits, func() protocol.Incarnation { incarnation++; return incarnation })
}

// NewDispatch returns a conforming chat request whose handle, ticket and assignment are all id.
func NewDispatch(worker protocol.Incarnation, id uint64, body string) *protocol.Dispatch {
	return &protocol.Dispatch{Handle: id, Worker: worker, Ticket: protocol.DecisionID(id), Body: []byte(body),
		Size:       protocol.RequestSize{BodyBytes: uint32(len(body)), PromptTokens: 64},
		Assignment: protocol.Assignment{ID: protocol.AssignmentID(id), Watermark: 1, Timeout: time.Hour}}
}

// Replies is a core.Sender that collects what a session receives, by handle.
type Replies struct {
	Session     *core.Session
	Results     map[uint64]protocol.Result
	Streams     map[uint64]string
	StopReplies []protocol.StopReply
	PingCount   int
	// LastChunk is valid until the host's next call.
	LastChunk protocol.Chunk
	// contentAcks is what a gateway that delivers every Chunk would acknowledge.
	contentAcks []protocol.Ack
	ackRequests []protocol.AckRequest
}

// NewReplies returns a collector with a new session.
func NewReplies() *Replies {
	replies := &Replies{Results: map[uint64]protocol.Result{}, Streams: map[uint64]string{}}
	replies.Session = core.NewSession(replies)
	return replies
}

// Send implements core.Sender. It panics on a gap in a stream.
func (r *Replies) Send(frame protocol.Frame, message codec.Codable) {
	if frame == protocol.FramePing {
		r.PingCount++
	}
	switch message := message.(type) {
	case *protocol.Result:
		result := *message
		result.Body = bytes.Clone(result.Body)
		r.Results[result.Handle] = result
	case *protocol.Chunk:
		r.LastChunk = *message
		if len(message.Data) > 0 {
			r.Streams[message.Handle] = r.Streams[message.Handle][:message.Offset] + string(message.Data)
		}
		if message.HasContent {
			r.contentAcks = append(r.contentAcks,
				protocol.Ack{Ticket: protocol.DecisionID(message.Handle), HasDeliveredContent: true,
					DeliveredBytes: uint64(len(r.Streams[message.Handle]))})
		}
	case *protocol.AckRequest:
		r.ackRequests = append(r.ackRequests, *message)
	case *protocol.StopReply:
		r.StopReplies = append(r.StopReplies, *message)
	}
}

// AcknowledgeContent tells host that the content so far has reached clients. It takes each handle for the ticket.
func (r *Replies) AcknowledgeContent(now protocol.Time, host *core.Host) {
	host.HandleAcks(now, r.Session, &protocol.Acks{Acks: r.contentAcks})
	r.contentAcks = nil
}

// AnswerAckRequests answers as a gateway that has delivered every Chunk.
func (r *Replies) AnswerAckRequests(now protocol.Time, host *core.Host) {
	for _, request := range r.ackRequests {
		r.AcknowledgeContent(now, host)
		host.HandleAcks(now, r.Session, &protocol.Acks{Answered: request})
	}
	r.ackRequests = nil
}

// Records is an executionlog.Recorder that keeps the ends of executions.
type Records struct{ Ends []executionlog.End }

// RecordStart implements executionlog.Recorder.
func (r *Records) RecordStart(executionlog.Start) {}

// RecordEnd implements executionlog.Recorder.
func (r *Records) RecordEnd(end executionlog.End) {
	end.Execution = bytes.Clone(end.Execution)
	r.Ends = append(r.Ends, end)
}
