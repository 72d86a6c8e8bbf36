package core

import (
	"errors"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// maxPushBytes is the most output that one message carries without a Read.
	maxPushBytes = protocol.OutputBlockBytes / 2
	// maxPushBacklogBytes is the unsent output of a connection from which a gateway must read all output.
	maxPushBacklogBytes = 4 << 20
	// minProbeInterval is the least time between two Pings to a gateway. At most maxProbeInterval of the time between
	// two counts as silence, because this process may have been paused with the answer unread.
	minProbeInterval = 100 * time.Millisecond
	maxProbeInterval = 400 * time.Millisecond
)

// ErrUnexpectedFrame says that the sender's role may not send that frame type to a worker.
var ErrUnexpectedFrame = errors.New("the peer's role may not send this frame type to a worker")

// Sender writes frames to one connection. The message is valid only during the call.
type Sender interface {
	Send(frame protocol.Frame, message codec.Codable)
}

// Session is the state of one connection from a gateway or a guard.
type Session struct {
	// GetBacklog, unless nil, returns the count of bytes that were sent and have not left the process.
	GetBacklog func() int
	// Options are the gateway's latest.
	Options protocol.LinkOptions

	sender Sender // nil once closed
	// Incoming messages are decoded here, because codec.Decode would allocate for each.
	decoder  codec.Coder
	dispatch protocol.Dispatch
	// bodies holds the data of the BodyBlocks whose Dispatch has not arrived, by handle.
	bodies map[uint64][]byte
	// probedAt is the time of the latest Ping, or 0 if any frame has followed it. silence is the result of probeGateway.
	probedAt protocol.Time
	silence  time.Duration
	// receivedAt is the time of the gateway's latest frame.
	receivedAt protocol.Time
	// streamCount counts the calls of takePhase, whose last result is phase.
	streamCount, phase uint32
}

// NewSession returns the state of a new connection.
func NewSession(sender Sender) *Session { return &Session{sender: sender} }

// Close stops all replies on the session. Its jobs continue.
func (s *Session) Close() {
	s.sender = nil
	s.bodies = nil
}

func (s *Session) isClosed() bool { return s.sender == nil }

func (s *Session) send(frame protocol.Frame, message codec.Codable) {
	if !s.isClosed() {
		s.sender.Send(frame, message)
	}
}

// probeGateway pings the gateway, and returns for how long it has sent nothing despite such Pings. The connection of a
// paused gateway, or of one whose machine has failed, stays open.
func (s *Session) probeGateway(now protocol.Time) time.Duration {
	if s.probedAt == 0 {
		s.silence = 0
	} else if interval := now.Sub(s.probedAt); interval >= minProbeInterval {
		s.silence += min(interval, maxProbeInterval)
	} else {
		return s.silence
	}
	s.probedAt = now
	s.send(protocol.FramePing, emptyPayload{})
	return s.silence
}

// isGatewayAlive reports whether the gateway answers Pings or may be only paused.
func (s *Session) isGatewayAlive(now protocol.Time) bool {
	return !s.isClosed() && s.probeGateway(now) < protocol.DeliveryTimeout
}

// canPush reports whether byteCount bytes of output may be sent without a Read.
func (s *Session) canPush(byteCount int) bool {
	return byteCount <= maxPushBytes && (s.GetBacklog == nil || s.GetBacklog() < maxPushBacklogBytes)
}

type emptyPayload struct{}

func (emptyPayload) Code(*codec.Coder) {}

// HandleGatewayFrame decodes and handles a frame from a gateway. After an error, close the connection.
func (h *Host) HandleGatewayFrame(now protocol.Time, session *Session, frame protocol.Frame, payload []byte) error {
	session.probedAt, session.receivedAt = 0, now
	switch frame {
	case protocol.FrameDispatch:
		session.decoder = codec.NewDecoder(payload)
		session.dispatch.Code(&session.decoder)
		if session.decoder.Err() != nil || session.decoder.GetRemaining() > 0 {
			return codec.ErrMalformed
		}
		if body, isUploaded := session.bodies[session.dispatch.Handle]; isUploaded {
			session.dispatch.Body = body
			defer session.releaseBody(session.dispatch.Handle)
		}
		h.HandleDispatch(now, session, &session.dispatch)
		// An idle connection must not retain a large body.
		session.decoder = codec.Coder{}
		session.dispatch.Body = nil
	case protocol.FrameBodyBlock:
		var block protocol.BodyBlock
		if err := codec.Decode(payload, &block); err != nil {
			return err
		}
		return session.appendBodyBlock(&block)
	case protocol.FrameDetach:
		var detach protocol.Detach
		if err := codec.Decode(payload, &detach); err != nil {
			return err
		}
		if detach.AwaitsRetry {
			h.markUnawaited(attachment{session, detach.Handle})
		} else if detach.KeepsReplies {
			h.HandleDeparture(session, detach.Handle)
			h.addPendingStop(now, attachment{session, detach.Handle}, detach.Reason)
		} else {
			session.releaseBody(detach.Handle)
			h.HandleDetach(session, detach.Handle)
		}
	case protocol.FrameRead:
		var read protocol.Read
		if err := codec.Decode(payload, &read); err != nil {
			return err
		}
		h.HandleRead(now, session, &read)
	case protocol.FrameAcks:
		var acks protocol.Acks
		if err := codec.Decode(payload, &acks); err != nil {
			return err
		}
		h.HandleAcks(now, session, &acks)
	case protocol.FrameLinkOptions:
		return codec.Decode(payload, &session.Options)
	case protocol.FramePing:
		session.send(protocol.FramePong, emptyPayload{})
	case protocol.FramePong:
	default:
		return ErrUnexpectedFrame
	}
	return nil
}
