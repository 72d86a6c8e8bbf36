package worker

import (
	"fmt"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

const (
	// minTimerInterval bounds the wake-ups of a process; the jobs that end within it share their writes.
	minTimerInterval = time.Millisecond
	// maxTimerInterval is the period of hang checks and cache eviction.
	maxTimerInterval = 100 * time.Millisecond
)

// agent runs the state machines under one mutex. The event loop reads the frames, runs the
// timers and writes the output, so a simulated request costs no goroutine or channel operation.
type agent struct {
	config       *Config
	endpoint     *transport.Endpoint
	epoch        time.Time
	heartbeatDue chan struct{}
	loop         *eventloop.Loop
	// flushing holds the connections that the current round writes to.
	flushing []*transport.Conn

	mutex     sync.Mutex // protects the fields below
	host      *core.Host
	simulator *simulator.Simulator // nil with a backend
	// nextCheck is the time of the next hang check.
	nextCheck  protocol.Time
	unflushed  []*peer
	lastLeases time.Time
}

func newAgent(config *Config, loop *eventloop.Loop) *agent {
	return &agent{
		config:       config,
		epoch:        time.Now(),
		heartbeatDue: make(chan struct{}, 1),
		loop:         loop,
		host:         core.NewHost(config.Limits, transport.NewIncarnation),
		endpoint: &transport.Endpoint{
			Credentials: config.Credentials,
			Incarnation: transport.NewIncarnation(),
			Logger:      config.Logger,
			Loop:        loop,
			Lineage:     transport.NewFollowerTracker(),
		},
	}
}

// lock takes the mutex and returns the time: the wall clock at start plus the monotonic time since.
func (a *agent) lock() protocol.Time {
	a.mutex.Lock()
	return protocol.Time(a.epoch.UnixMicro()).Add(time.Since(a.epoch))
}

// unlock releases the mutex after an input. The event loop writes the output at the end of its round.
func (a *agent) unlock() {
	a.mutex.Unlock()
	a.loop.RequestRound()
}

// Update implements backend.Driver.
func (a *agent) Update(change func(now protocol.Time, host *core.Host)) {
	now := a.lock()
	defer a.unlock()
	change(now, a.host)
}

// finishRound runs the timers, writes once to each connection that has output, and
// returns the time until the next timer.
func (a *agent) finishRound() time.Duration {
	now := a.lock()
	deadline := a.runTimersLocked(now)
	if a.host.IsHeartbeatDue() {
		select {
		case a.heartbeatDue <- struct{}{}:
		default:
		}
	}
	for _, target := range a.unflushed {
		a.flushing, target.unflushed = append(a.flushing, target.conn), false
	}
	a.unflushed = a.unflushed[:0]
	a.mutex.Unlock()

	eventloop.RunBatch(len(a.flushing), a.flushConnection)
	clear(a.flushing)
	a.flushing = a.flushing[:0]
	return max(deadline.Sub(now), minTimerInterval)
}

func (a *agent) flushConnection(index int) { a.flushing[index].Flush() }

// runTimersLocked returns the time of the next timer.
func (a *agent) runTimersLocked(now protocol.Time) protocol.Time {
	// Completions go first, so that a job that has ended is neither timed out nor preempted.
	if a.simulator != nil {
		a.simulator.Advance(now)
		if now >= a.nextCheck {
			a.simulator.CheckProgress(now)
			a.nextCheck = now.Add(maxTimerInterval)
		}
	}
	a.host.Advance(now)
	deadline := min(a.host.GetNextDeadline(), now.Add(maxTimerInterval))
	if a.simulator != nil {
		deadline = min(deadline, a.simulator.GetNextDeadline())
	}
	return deadline
}

// peer is one connection. It implements core.Sender.
type peer struct {
	agent     *agent
	conn      *transport.Conn
	session   *core.Session
	unflushed bool // protected by agent.mutex
	decoder   codec.Coder
	dispatch  protocol.Dispatch
}

// Send implements core.Sender. The caller holds the agent's mutex.
func (p *peer) Send(frame protocol.Frame, message codec.Codable) {
	p.conn.Enqueue(frame, message)
	if !p.unflushed {
		p.unflushed = true
		p.agent.unflushed = append(p.agent.unflushed, p)
	}
}

// serveConn handles frames until the connection ends or violates the protocol.
func (a *agent) serveConn(conn *transport.Conn) {
	p := &peer{agent: a, conn: conn}
	p.session = core.NewSession(p)
	defer a.Update(func(protocol.Time, *core.Host) { p.session.Close() })
	_ = conn.Serve(func(frame protocol.Frame, payload []byte) error {
		err := p.handleFrame(frame, payload)
		if err != nil {
			a.config.Logger.Warn("closing connection", "peer", conn.Peer.Name, "frame", int(frame), "error", err)
		}
		return err
	})
}

func (p *peer) handleFrame(frame protocol.Frame, payload []byte) error {
	host, role := p.agent.host, p.conn.Peer.Role
	now := p.agent.lock()
	defer p.agent.unlock()
	switch {
	case role == pki.RoleGateway && frame == protocol.FrameDispatch:
		// codec.Decode would allocate a decoder for each request.
		p.decoder = codec.NewDecoder(payload)
		p.dispatch.Code(&p.decoder)
		if p.decoder.Err() != nil || p.decoder.GetRemaining() > 0 {
			return codec.ErrMalformed
		}
		host.HandleDispatch(now, p.session, &p.dispatch)
		p.decoder, p.dispatch.Body = codec.Coder{}, nil // An idle connection must not retain a large body.
	case role == pki.RoleGateway && frame == protocol.FrameDetach:
		var detach protocol.Detach
		if err := codec.Decode(payload, &detach); err != nil {
			return err
		}
		host.HandleDetach(p.session, detach.Handle)
	case role == pki.RoleGateway && frame == protocol.FramePing:
		p.Send(protocol.FramePong, transport.Raw(nil))
	case role == pki.RoleGuard && frame == protocol.FrameStop:
		var stop protocol.Stop
		if err := codec.Decode(payload, &stop); err != nil {
			return err
		}
		host.HandleStop(now, p.session, &stop)
	default:
		return fmt.Errorf("a peer with role %q may not send this frame type to a worker", role)
	}
	return nil
}
