package worker

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/backend"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

const (
	// minTimerInterval bounds the wake-ups of a process; the jobs that end within it share their writes.
	minTimerInterval = time.Millisecond
	// maxTimerInterval is the period of hang checks, cache eviction and StorageFull messages.
	maxTimerInterval = 100 * time.Millisecond
)

// agent runs the state machines under one mutex. The event loop reads the frames, runs the
// timers and writes the output, so a simulated request costs no goroutine or channel operation.
type agent struct {
	stores resultStores

	config       *Config
	endpoint     *transport.Endpoint
	epoch        time.Time
	heartbeatDue chan struct{}
	loop         *eventloop.Loop
	// discoveredGuards are the listed guards that are not in Config.Guards. A stored slice is never modified.
	discoveredGuards atomic.Pointer[[]string]
	// These hold the connections that the current round writes to.
	flushing, flushingBulk, flushingGuards connList

	mutex     sync.Mutex // protects the fields below
	host      *core.Host
	simulator *simulator.Simulator // nil with a backend
	backends  []*backend.Backend   // empty with a simulator
	// nextCheck is the time of the next hang check and StorageFull.
	nextCheck  protocol.Time
	unflushed  []*peer
	lastLeases time.Time
	gateways   map[*peer]struct{}
	commits    commitTracker
	// requestsStop is set from the start of a shutdown with a Config.DrainTimeout.
	requestsStop bool
	// wasDrained is set if a shutdown has seen a drain. Restored guards can grant a lease without the drain before they
	// raise the epoch.
	wasDrained bool
	retention  retentionClock
}

func newAgent(config *Config, loop *eventloop.Loop) *agent {
	return &agent{
		config:       config,
		epoch:        time.Now(),
		heartbeatDue: make(chan struct{}, 1),
		loop:         loop,
		gateways:     map[*peer]struct{}{},
		host:         core.NewHost(config.Limits, transport.NewIncarnation),
		endpoint: &transport.Endpoint{
			Credentials: config.Credentials,
			Incarnation: transport.NewIncarnation(),
			Logger:      config.Logger,
			Loop:        loop,
			Lineage:     transport.NewFollowerTracker(),
			Versions:    config.Versions,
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
		switch {
		case target.conn.Peer.Role == pki.RoleGuard:
			a.flushingGuards = append(a.flushingGuards, target.conn)
		case target.session.Options.IsBulk:
			a.flushingBulk = append(a.flushingBulk, target.conn)
		default:
			a.flushing = append(a.flushing, target.conn)
		}
		target.unflushed = false
		target.unflushedBytes = 0
	}
	a.unflushed = a.unflushed[:0]
	a.mutex.Unlock()

	a.flushing.flushAll()
	a.flushingBulk.flushAll()
	// An outcome follows its response, so that a crash between the two writes bills no response that is lost.
	a.flushingGuards.flushAll()
	return max(deadline.Sub(now), minTimerInterval)
}

type connList []*transport.Conn

// flushAll empties the list.
func (l *connList) flushAll() {
	if len(*l) > 0 {
		eventloop.RunBatch(len(*l), l.flushConnection)
		clear(*l)
		*l = (*l)[:0]
	}
}

func (l *connList) flushConnection(index int) { (*l)[index].Flush() }

// runTimersLocked returns the time of the next timer.
func (a *agent) runTimersLocked(now protocol.Time) protocol.Time {
	// Completions go first, so that a job that has ended is neither timed out nor preempted.
	if a.simulator != nil {
		a.simulator.StreamGap = a.loop.GetStreamGap()
		a.simulator.Advance(now)
	}
	if now >= a.nextCheck {
		a.nextCheck = now.Add(maxTimerInterval)
		a.announceFullTenantsLocked()
		if a.simulator != nil {
			a.simulator.CheckProgress(now)
		}
	}
	a.extendRetentionLocked(now)
	a.host.Advance(now)
	a.startStoreOperationsLocked()
	deadline := min(a.host.GetNextDeadline(), now.Add(maxTimerInterval))
	if a.simulator != nil {
		deadline = min(deadline, a.simulator.GetNextDeadline())
	}
	return deadline
}

// announceFullTenantsLocked makes the gateways refuse the requests that this process would have to fail.
func (a *agent) announceFullTenantsLocked() {
	if tenants := a.host.ListFullTenants(); len(tenants) > 0 {
		for gateway := range a.gateways {
			gateway.Send(protocol.FrameStorageFull, &protocol.StorageFull{Model: a.config.Model, Tenants: tenants})
		}
	}
}

// peer is one connection. It implements core.Sender.
type peer struct {
	agent   *agent
	conn    *transport.Conn
	session *core.Session
	// unflushedBytes is the output since the last flush, without headers. The agent's mutex protects it and unflushed.
	unflushedBytes int
	unflushed      bool
}

// Send implements core.Sender. The caller holds the agent's mutex.
func (p *peer) Send(frame protocol.Frame, message codec.Codable) {
	switch message := message.(type) {
	case *protocol.Chunk:
		reservedBytes := len(message.Data)
		if reservedBytes == protocol.OutputBlockBytes { // The Reads that follow in this round then need no larger buffer.
			reservedBytes += int(min(message.RemainingBytes, uint64(max(protocol.MaxReadAheadBytes-p.unflushedBytes, 0))))
		}
		p.unflushedBytes += len(message.Data)
		p.conn.ReserveOutput(reservedBytes)
	case *protocol.Result:
		p.unflushedBytes += len(message.Body)
	}
	p.conn.Enqueue(frame, message)
	if !p.unflushed {
		p.unflushed = true
		p.agent.unflushed = append(p.agent.unflushed, p)
	}
}

func (p *peer) getBacklog() int { return p.conn.GetBacklog() + p.unflushedBytes }

// serveConn handles frames until the connection ends or violates the protocol.
func (a *agent) serveConn(conn *transport.Conn) {
	a.mutex.Lock()
	knowsRevocations := !a.lastLeases.IsZero() // A guard sends them before its first answer.
	a.mutex.Unlock()
	if !knowsRevocations {
		return
	}
	p := &peer{agent: a, conn: conn}
	p.session = core.NewSession(p)
	p.session.GetBacklog = p.getBacklog
	if conn.Peer.Role == pki.RoleGateway {
		a.Update(func(protocol.Time, *core.Host) { a.gateways[p] = struct{}{} })
	}
	defer a.Update(func(protocol.Time, *core.Host) {
		a.host.CloseSession(p.session)
		delete(a.gateways, p)
	})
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
	if role == pki.RoleGateway {
		p.agent.retention.lastGatewayFrameAt = now
		err := host.HandleGatewayFrame(now, p.session, frame, payload)
		if frame == protocol.FrameLinkOptions && p.session.Options.IsBulk {
			p.conn.SetBulk()
		}
		return err
	}
	if role != pki.RoleGuard || frame != protocol.FrameStop {
		return core.ErrUnexpectedFrame
	}
	var stop protocol.Stop
	if err := codec.Decode(payload, &stop); err != nil {
		return err
	}
	host.HandleStop(now, p.session, &stop)
	return nil
}
