package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	retransmissionTimeout = 200 * time.Millisecond
	// dialTimeout and redialTimeout are those of transport.Endpoint.Dial and Maintain.
	dialTimeout    = 5 * time.Second
	redialTimeout  = time.Second
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 200 * time.Millisecond
	// frameClose ends a direction of a connection, after the frames before it.
	frameClose protocol.Frame = 0
	// frameHello is the first frame in each direction. It completes the receiver's side of the handshake.
	frameHello protocol.Frame = 255
)

// Traffic counts what a node sent and received. A packet is the frames of one write.
type Traffic struct {
	Frames, Packets, Bytes, Connections uint64
}

// partition blocks the packets that it matches.
type partition struct {
	until   time.Duration
	matches func(from, to *machine) bool
}

func (s *simulation) isBlocked(from, to *machine) bool {
	for _, active := range s.partitions {
		if s.now < active.until && active.matches(from, to) {
			return true
		}
	}
	return to.poweredOff
}

func (s *simulation) drawDelay(from, to *machine) time.Duration {
	delay := s.drawDuration(s.NetworkDelay, 2*s.NetworkDelay)
	for _, end := range [...]*machine{from, to} {
		if s.now < end.delayedUntil {
			delay += s.drawDuration(0, end.extraDelay)
		}
	}
	return delay
}

type segment struct {
	at      time.Duration
	frame   protocol.Frame
	payload []byte
}

// socket is one end of a connection. Like TCP, a connection keeps order, and
// delivers what a partition blocked once it heals, also after the sender closed it.
type socket struct {
	owner  *process
	peer   *socket
	closed bool
	// onFrame may retain the payload. onClose is called once, whichever end closes.
	onFrame func(frame protocol.Frame, payload []byte)
	onClose func()

	pacer        pacer
	unsent       []segment
	transmitting bool
	transmit     func()
	lastWrite    uint64 // the event in which it last sent
}

func (s *simulation) encode(message codec.Codable) []byte {
	s.buffer = codec.AppendVersion(s.buffer[:0], s.ClusterVersion, message)
	return slices.Clone(s.buffer)
}

// Send implements routing.Conn and core.Sender.
func (k *socket) Send(frame protocol.Frame, message codec.Codable) {
	k.sendPayload(frame, k.owner.encode(message))
}

// Enqueue and Flush implement routing.Conn. The frames of one event share a packet in any case.
func (k *socket) Enqueue(frame protocol.Frame, message codec.Codable) { k.Send(frame, message) }
func (k *socket) Flush()                                              {}

func (k *socket) sendPayload(frame protocol.Frame, payload []byte) {
	if k.closed {
		return
	}
	from, to := k.owner.machine, k.peer.owner.machine
	from.traceHash = (from.traceHash ^ xxh3.HashSeed(payload, uint64(from.now)+uint64(to.index))) * 1099511628211
	at, packetCount := from.now, uint64(0)
	if k.lastWrite != from.eventCount {
		at = at + from.drawDelay(from, to)
		packetCount = 1
		k.lastWrite = from.eventCount
	}
	for _, traffic := range [...]*Traffic{&from.traffic, &to.traffic} {
		traffic.Frames = traffic.Frames + 1
		traffic.Packets = traffic.Packets + packetCount
		traffic.Bytes = traffic.Bytes + uint64(len(payload))
	}
	k.unsent = append(k.unsent, segment{at, frame, payload})
	if !k.transmitting {
		k.transmitting = true
		from.pushEvent(at, nil, k.transmit)
	}
}

func (k *socket) deliverSegments() {
	s, receiver := k.owner.simulation, k.peer.owner
	for len(k.unsent) > 0 {
		next := k.unsent[0]
		switch {
		case s.isBlocked(k.owner.machine, receiver.machine):
			next.at = s.now + s.drawDuration(retransmissionTimeout/4, retransmissionTimeout)
		case k.peer.closed: // The receiver answers with a reset.
			k.unsent = nil
			k.peer.sendReset()
			continue
		default:
			next.at = max(next.at, receiver.getResumeTime())
		}
		if next.at > s.now {
			s.pushEvent(next.at, nil, k.transmit)
			return
		}
		k.unsent = slices.Delete(k.unsent, 0, 1)
		if s.Log != nil {
			s.logFrame(k.owner.name, receiver.name, next.frame, next.payload)
		}
		if next.frame == frameClose {
			k.peer.Close()
		} else {
			k.peer.onFrame(next.frame, next.payload)
			receiver.spendOnFrame(next.payload)
		}
	}
	k.transmitting = false
}

// sendReset tells the peer that this end is closed, unless it knows.
func (k *socket) sendReset() {
	if !k.peer.closed && len(k.unsent) == 0 {
		k.closed = false
		k.sendPayload(frameClose, nil)
		k.closed = true
	}
}

// Close implements routing.Conn.
func (k *socket) Close() {
	if k == nil || k.closed {
		return
	}
	k.sendPayload(frameClose, nil)
	k.closed = true
	if k.onClose != nil {
		k.owner.schedule(0, k.onClose)
	}
}

// pacer limits how often frames are written to a socket.
type pacer struct {
	buffered  []segment
	flushedAt time.Duration
}

func (p *pacer) send(to *socket, interval time.Duration, frame protocol.Frame, payload []byte) {
	p.buffered = append(p.buffered, segment{frame: frame, payload: payload})
	if len(p.buffered) == 1 {
		to.owner.schedule(p.flushedAt+interval-to.owner.now, func() {
			p.flushedAt = to.owner.now
			p.flush(to)
		})
	}
}

func (p *pacer) flush(to *socket) {
	for _, buffered := range p.buffered {
		to.sendPayload(buffered.frame, buffered.payload)
	}
	p.buffered = p.buffered[:0]
}

func (p *process) newSocket() *socket {
	k := &socket{owner: p}
	k.transmit = k.deliverSegments
	p.sockets = append(p.sockets, k)
	p.traffic.Connections++
	return k
}

// dial calls done with a connection to the machine, or with nil. The two ends complete the handshake
// independently, so they can see overlapping dials in different orders.
func (p *process) dial(to *machine, timeout time.Duration, done func(*socket)) {
	var local *socket
	isDone := false
	finish := func(connected *socket) {
		if isDone {
			return
		}
		isDone = true
		if local != nil {
			local.onClose = nil
		}
		if connected == nil {
			local.Close()
		}
		done(connected)
	}
	var try func()
	try = func() {
		switch server := to.current; {
		case isDone:
		case p.isBlocked(p.machine, to) || p.isBlocked(to, p.machine):
			p.schedule(retransmissionTimeout, try)
		case server == nil:
			finish(nil)
		case p.now < server.pausedUntil: // The kernel has accepted the connection.
			p.schedule(server.pausedUntil-p.now+p.drawDelay(to, p.machine), try)
		default:
			local = p.newSocket()
			local.onFrame = func(protocol.Frame, []byte) { finish(local) }
			local.onClose = func() { finish(nil) }
			server.exchangeHellos(local)
		}
	}
	p.schedule(3*p.drawDelay(p.machine, to), try)
	p.schedule(timeout, func() { finish(nil) })
}

// exchangeHellos connects the dialing socket to a new one, which the process accepts when the hello arrives.
func (p *process) exchangeHellos(dialing *socket) {
	accepted := p.newSocket()
	accepted.peer, dialing.peer = dialing, accepted
	accepted.onFrame = func(protocol.Frame, []byte) { p.accept(accepted) }
	accepted.sendPayload(frameHello, nil)
	dialing.sendPayload(frameHello, nil)
	if p.Mode == AllFaults && p.now < p.faultsEnd && p.drawPercent(5) { // The hello is lost several times.
		dialing.unsent[0].at += p.drawDuration(0, min(dialTimeout, p.faultsEnd-p.now))
	}
}

// maintainConnection dials again whenever the connection ends, as transport.Endpoint.Maintain does.
func (p *process) maintainConnection(to *machine, onConnect func(*socket), onDisconnect func()) (cancel func()) {
	delay, isCancelled := minRedialDelay, false
	var current *socket
	var connect func()
	redial := func() {
		p.schedule(p.drawDuration(delay/2, delay), connect)
		delay = min(2*delay, maxRedialDelay)
	}
	connect = func() {
		if isCancelled {
			return
		}
		p.dial(to, redialTimeout, func(connected *socket) {
			if current = connected; isCancelled {
				connected.Close()
				return
			}
			if connected == nil {
				redial()
				return
			}
			delay, connected.onClose = minRedialDelay, func() {
				onDisconnect()
				redial()
			}
			onConnect(connected)
		})
	}
	connect()
	return func() {
		isCancelled = true
		current.Close()
	}
}

// decode panics on a malformed payload, which only a bug can produce here.
func decode[T any, P interface {
	*T
	codec.Codable
}](payload []byte) P {
	message := P(new(T))
	mustSucceed(codec.Decode(payload, message))
	return message
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

// logFrame logs the frames that concern requests and leases.
func (s *simulation) logFrame(from, to string, frame protocol.Frame, payload []byte) {
	var message any
	switch frame {
	case frameClose:
		message = "close"
	case protocol.FrameShardRequest:
		message = decode[protocol.ShardRequest](payload)
	case protocol.FrameShardReply:
		message = decode[protocol.ShardReply](payload)
	case protocol.FrameHeartbeats:
		message = decode[protocol.Heartbeats](payload)
	case protocol.FrameLeases:
		message = decode[protocol.Leases](payload)
	case protocol.FrameDispatch:
		message = decode[protocol.Dispatch](payload)
	case protocol.FrameResult:
		message = decode[protocol.Result](payload)
	case protocol.FrameStop:
		message = decode[protocol.Stop](payload)
	case protocol.FrameStopReply:
		message = decode[protocol.StopReply](payload)
	case protocol.FrameSubscribe:
		message = "subscribe"
	default:
		return
	}
	s.logf("%s -> %s %s", from, to, fmt.Sprintf("%T%+v", message, message))
}
