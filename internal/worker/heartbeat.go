package worker

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/codec"
	"github.com/floorguard/floorguard/internal/pki"
	"github.com/floorguard/floorguard/internal/protocol"
	"github.com/floorguard/floorguard/internal/transport"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	// redialDelay separates dials after a refused or lost connection.
	redialDelay = 20 * time.Millisecond
	// maxBackoffRounds bounds the growth of both delays, which double with each round over all
	// guards without an answer. The current connection carries heartbeats throughout.
	maxBackoffRounds = 2
	// eventQueueLength lets the event loop post an answer without waiting for runHeartbeats.
	eventQueueLength = 64
)

type linkEventKind uint8

const (
	linkDialFailed linkEventKind = iota
	linkConnected
	linkAnswered
	linkClosed
)

type linkEvent struct {
	kind  linkEventKind
	guard int // index in Config.Guards
	conn  *transport.Conn
	err   error
}

// guardLink carries the heartbeats. It has one connection, current. While that
// does not answer, it also tries the other guards in turn as candidates, and keeps
// whichever connection answers first. Its fields belong to runHeartbeats.
type guardLink struct {
	agent        *agent
	events       chan linkEvent
	handlers     sync.WaitGroup
	current      *transport.Conn
	candidates   []*transport.Conn // oldest first
	currentGuard int
	lastGuard    int // the last one dialed
	// dialTimer runs while an answer is outstanding.
	dialTimer      *time.Timer
	awaitingAnswer bool
	dialCount      int // since the last answer
	lastError      error
	heartbeats     protocol.Heartbeats
}

func (a *agent) runHeartbeats(ctx context.Context) {
	// A random first guard spreads the worker processes.
	link := &guardLink{agent: a, events: make(chan linkEvent, eventQueueLength), lastGuard: rand.N(len(a.config.Guards)),
		dialTimer: time.NewTimer(0), awaitingAnswer: true, heartbeats: protocol.Heartbeats{Process: a.endpoint.Incarnation}}
	defer link.handlers.Wait()
	ticker := time.NewTicker(protocol.HeartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			link.sendHeartbeats()
		case <-a.heartbeatDue:
			link.sendHeartbeats()
		case <-link.dialTimer.C:
			link.dialNextGuard(ctx)
		case event := <-link.events:
			link.handleEvent(event)
		}
	}
}

func (l *guardLink) sendHeartbeats() {
	now := l.agent.lock()
	l.heartbeats.SentAt = l.agent.host.EstimateLeaseClock(now)
	l.heartbeats.Workers = l.agent.host.BuildHeartbeats(l.heartbeats.Workers[:0])
	l.agent.mutex.Unlock()
	for _, conn := range l.listConns() {
		conn.Enqueue(protocol.FrameHeartbeats, &l.heartbeats)
		conn.Flush()
	}
	if !l.awaitingAnswer {
		l.scheduleDial(protocol.HeartbeatReplyTimeout)
	}
}

func (l *guardLink) scheduleDial(delay time.Duration) {
	l.awaitingAnswer = true
	l.dialTimer.Reset(delay << min(l.dialCount/(len(l.agent.config.Guards)+1), maxBackoffRounds))
}

func (l *guardLink) dialNextGuard(ctx context.Context) {
	guards := l.agent.config.Guards
	if l.lastGuard = (l.lastGuard + 1) % len(guards); l.current != nil && l.lastGuard == l.currentGuard {
		l.lastGuard = (l.lastGuard + 1) % len(guards)
	}
	if l.dialCount++; l.dialCount == 4*len(guards) {
		l.agent.config.Logger.Warn("no guard answers heartbeats", "guards", guards, "last_dial_error", l.lastError)
	}
	l.scheduleDial(protocol.HeartbeatReplyTimeout)
	guard := l.lastGuard
	l.handlers.Go(func() { l.serveGuard(ctx, guard) })
}

// serveGuard runs on its own goroutine for the life of one connection.
func (l *guardLink) serveGuard(ctx context.Context, guard int) {
	conn, err := l.agent.endpoint.Dial(ctx, l.agent.config.Guards[guard], pki.RoleGuard)
	postEvent := func(kind linkEventKind) {
		select {
		case l.events <- linkEvent{kind, guard, conn, err}:
		case <-ctx.Done():
		}
	}
	if err != nil {
		postEvent(linkDialFailed)
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	postEvent(linkConnected)
	l.agent.serveConn(conn, func() { postEvent(linkAnswered) })
	postEvent(linkClosed)
}

func (l *guardLink) handleEvent(event linkEvent) {
	switch event.kind {
	case linkDialFailed:
		if l.lastError = event.err; l.awaitingAnswer && event.guard == l.lastGuard {
			l.scheduleDial(redialDelay)
		}
	case linkConnected:
		switch {
		case !l.awaitingAnswer:
			event.conn.Close()
			return
		case l.current == nil:
			l.current, l.currentGuard = event.conn, event.guard
		default:
			if l.candidates = append(l.candidates, event.conn); len(l.candidates) > protocol.MaxHeartbeatCandidates {
				l.candidates[0].Close()
				l.candidates = l.candidates[1:]
			}
		}
		l.scheduleDial(protocol.HeartbeatReplyTimeout)
		l.sendHeartbeats()
	case linkAnswered:
		if !slices.Contains(l.listConns(), event.conn) {
			return
		}
		for _, conn := range l.listConns() {
			if conn != event.conn {
				conn.Close()
			}
		}
		if event.conn != l.current {
			l.agent.config.Logger.Info("heartbeats moved to another guard", "address", l.agent.config.Guards[event.guard])
		}
		l.current, l.currentGuard, l.candidates = event.conn, event.guard, nil
		l.awaitingAnswer, l.dialCount, l.lastError = false, 0, nil
		l.dialTimer.Stop()
	case linkClosed:
		if index := slices.Index(l.candidates, event.conn); index >= 0 {
			l.candidates = slices.Delete(l.candidates, index, index+1)
		} else if event.conn == l.current {
			l.current = nil
		} else {
			return
		}
		l.scheduleDial(redialDelay)
	}
}

func (l *guardLink) listConns() []*transport.Conn {
	if l.current == nil {
		return l.candidates
	}
	return append([]*transport.Conn{l.current}, l.candidates...)
}

func (a *agent) handleLeases(payload []byte) error {
	var leases protocol.Leases
	if err := codec.Decode(payload, &leases); err != nil {
		return err
	}
	var before, after error
	var lostCount uint64
	a.Update(func(now protocol.Time, host *core.Host) {
		before, lostCount = a.checkReadinessLocked(), host.Counters.LostRegistrations
		host.ObserveLeaseClock(now, leases.Elapsed)
		host.HandleLeases(now, leases.Workers)
		a.lastLeases = time.Now()
		after, lostCount = a.checkReadinessLocked(), host.Counters.LostRegistrations-lostCount
	})
	if lostCount > 0 {
		a.config.Logger.Warn("the guard dropped the registration; failing open jobs and registering again", "workers", lostCount)
	}
	if after == nil && before != nil {
		a.config.Logger.Info("lease granted")
	} else if after != nil && !errors.Is(after, errLeasePending) && (before == nil || before.Error() != after.Error()) {
		a.config.Logger.Warn("worker is not ready", "reason", after.Error())
	}
	return nil
}
