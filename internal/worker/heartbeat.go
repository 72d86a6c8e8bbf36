package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/guardlink"
)

const (
	// eventQueueLength lets the event loop post an answer without waiting for runHeartbeats.
	eventQueueLength = 64
	// warningDialCount is the count of dials without an answer at which a warning is logged.
	warningDialCount = 12
)

// heartbeatSender connects a guardlink.Selector to the network. Its fields belong to runHeartbeats.
type heartbeatSender struct {
	agent    *agent
	selector *guardlink.Selector[*transport.Conn]
	// events holds functions that the connections' goroutines post, and runHeartbeats calls.
	events        chan func()
	handlers      sync.WaitGroup
	heartbeats    protocol.Heartbeats
	directory     *guardlink.Directory
	answeredIndex int // in directory; -1 before the first answer
	dialCount     int // since the last answer
	lastError     error
	// outcomeConn is the connection of core.Host.GuardSession, or nil.
	outcomeConn *transport.Conn
}

func (a *agent) runHeartbeats(ctx context.Context) {
	s := &heartbeatSender{
		agent:    a,
		selector: guardlink.NewSelector(a.getMonotonic(), (*transport.Conn).Close),
		events: make(
			chan func(),
			eventQueueLength,
		),
		heartbeats:    protocol.Heartbeats{Process: a.endpoint.Incarnation},
		directory:     guardlink.NewDirectory(a.config.Guards, uint64(a.endpoint.Incarnation)),
		answeredIndex: -1,
	}
	s.handleGuardList(protocol.GuardList{Addresses: a.config.DiscoveredGuards})
	defer s.handlers.Wait()
	ticker, selectorTimer := time.NewTicker(protocol.HeartbeatInterval), time.NewTimer(0)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			s.sendHeartbeats(s.selector.BeginHeartbeats(a.getMonotonic()))
		case <-a.heartbeatDue:
			s.sendHeartbeats(s.selector.BeginHeartbeats(a.getMonotonic()))
		case <-selectorTimer.C:
			for _, index := range s.selector.BeginDials(a.getMonotonic()) {
				s.dialGuard(ctx, index)
			}
			if now := a.getMonotonic(); s.selector.IsResendDue(now) {
				s.sendHeartbeats(s.selector.BeginHeartbeats(now))
			}
		case handleEvent := <-s.events:
			handleEvent()
		}
		if at, isScheduled := s.selector.GetNextDeadline(); isScheduled {
			selectorTimer.Reset(at - a.getMonotonic())
		} else {
			selectorTimer.Stop()
		}
	}
}

func (a *agent) getMonotonic() time.Duration { return time.Since(a.epoch) }

func (s *heartbeatSender) sendHeartbeats(conns []*transport.Conn, shouldPing bool) {
	now := s.agent.lock()
	s.heartbeats.SentAt = s.agent.host.EstimateLeaseClock(now)
	s.heartbeats.Workers = s.agent.host.BuildHeartbeats(s.heartbeats.Workers[:0])
	s.heartbeats.StoreProblem = cmp.Or(s.agent.stores.writeProblem, s.agent.stores.pending.problem)
	s.heartbeats.PreparedStore = s.agent.stores.pending.preparedURL
	s.heartbeats.RequestsStop = s.agent.requestsStop
	s.agent.mutex.Unlock()
	guardlink.UpdatePadding(&s.heartbeats, shouldPing)
	for _, conn := range conns {
		conn.Enqueue(protocol.FrameHeartbeats, &s.heartbeats)
		if shouldPing {
			conn.Enqueue(protocol.FramePing, &protocol.Ping{})
		}
		conn.Flush()
	}
}

func (s *heartbeatSender) dialGuard(ctx context.Context, index int) {
	s.dialCount++
	if s.dialCount == warningDialCount {
		s.agent.config.Logger.Warn(
			"no guard answers heartbeats",
			"guards",
			s.directory.Addresses,
			"last_dial_error",
			s.lastError,
		)
	}
	address := s.directory.Addresses[index]
	s.handlers.Go(func() { s.serveGuard(ctx, index, address) })
}

// serveGuard runs on its own goroutine for the life of one connection.
func (s *heartbeatSender) serveGuard(ctx context.Context, index int, address string) {
	postEvent := func(handleEvent func()) {
		select {
		case s.events <- handleEvent:
		case <-ctx.Done():
		}
	}
	askSelector := func(handle func(now time.Duration, index int) bool) bool {
		results := make(chan bool, 1)
		postEvent(func() { results <- handle(s.agent.getMonotonic(), index) })
		select {
		case result := <-results:
			return result
		case <-ctx.Done():
			return false
		}
	}
	conn, err := s.agent.endpoint.DialWithOptions(ctx, address, pki.RoleGuard, &transport.DialOptions{
		AcknowledgementTimeout: guardlink.AcknowledgementTimeout,
		HandleAccept:           func() bool { return askSelector(s.selector.HandleAccept) },
		HandleGreeting:         func() bool { return askSelector(s.selector.HandleGreeting) },
	})
	if err != nil {
		postEvent(func() {
			s.lastError = err
			s.selector.HandleDialFailure(index)
		})
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	postEvent(func() {
		if s.selector.HandleConnect(s.agent.getMonotonic(), index, conn) {
			s.sendHeartbeats([]*transport.Conn{conn}, true)
		}
	})
	handleAnswer := func() { s.handleAnswer(index, conn) }
	_ = conn.Serve(func(frame protocol.Frame, payload []byte) (err error) {
		switch frame {
		case protocol.FramePong:
			var pong protocol.Pong
			if err = codec.Decode(payload, &pong); err == nil {
				postEvent(func() { s.selector.HandlePong(s.agent.getMonotonic(), index, conn, pong.ShouldWorkerStay) })
			}
		case protocol.FrameLeases:
			if err = s.agent.handleLeases(payload); err == nil {
				postEvent(handleAnswer)
			}
		case protocol.FrameGuardList:
			var list protocol.GuardList
			if err = codec.Decode(payload, &list); err == nil {
				s.agent.config.GuardCache.Update(list.Addresses)
				postEvent(func() { s.handleGuardList(list) })
			}
		default:
			err = fmt.Errorf("a guard may not send frame type %d in answer to heartbeats", frame)
		}
		if err != nil {
			s.agent.config.Logger.Warn("closing connection", "peer", conn.Peer.Name, "frame", int(frame), "error", err)
		}
		return err
	})
	postEvent(func() {
		s.selector.HandleClose(s.agent.getMonotonic(), index, conn)
		if conn == s.outcomeConn {
			s.setOutcomeConn(nil)
		}
	})
}

func (s *heartbeatSender) handleGuardList(list protocol.GuardList) {
	guards := s.directory.IndexGuards(&list)
	var discovered []string
	for _, index := range guards.Discovered {
		discovered = append(discovered, s.directory.Addresses[index])
	}
	s.agent.discoveredGuards.Store(&discovered)
	s.selector.SetGuards(s.agent.getMonotonic(), guards)
}

func (s *heartbeatSender) handleAnswer(index int, conn *transport.Conn) {
	isAnswering, abandoned := s.selector.HandleAnswer(index, conn)
	if !isAnswering {
		return
	}
	for _, other := range abandoned {
		other.Send(protocol.FramePing, &protocol.Ping{IsAnsweredElsewhere: true})
	}
	if s.answeredIndex >= 0 && s.answeredIndex != index {
		s.agent.config.Logger.Info("heartbeats moved to another guard", "address", s.directory.Addresses[index])
	}
	s.answeredIndex = index
	s.dialCount = 0
	s.lastError = nil
	s.setOutcomeConn(conn)
}

// setOutcomeConn makes conn carry the outcomes that gateways ask for. With nil, only the gateways report them.
func (s *heartbeatSender) setOutcomeConn(conn *transport.Conn) {
	if conn == s.outcomeConn {
		return
	}
	s.outcomeConn = conn
	s.agent.Update(func(_ protocol.Time, host *core.Host) {
		host.GuardSession = nil
		if conn != nil {
			host.GuardSession = core.NewSession(&peer{agent: s.agent, conn: conn})
		}
	})
}

func (a *agent) handleLeases(payload []byte) error {
	var leases protocol.Leases
	if err := codec.Decode(payload, &leases); err != nil {
		return err
	}
	for _, executor := range a.backends {
		executor.SetCacheSecret(leases.CacheSecret)
	}
	var before, after error
	var lostCount uint64
	a.Update(func(now protocol.Time, host *core.Host) {
		before, lostCount = a.checkReadinessLocked(), host.Counters.LostRegistrations
		host.ObserveLeaseClock(now, leases.Elapsed)
		host.HandleLeases(now, leases.Workers)
		a.recordLeasesLocked(now, &leases)
		a.applyStoreSettingsLocked(now, &leases)
		after, lostCount = a.checkReadinessLocked(), host.Counters.LostRegistrations-lostCount
	})
	if lostCount > 0 {
		a.config.Logger.Warn(
			"the guard dropped the registration; failing open jobs and registering again",
			"workers",
			lostCount,
		)
	}
	if after == nil && before != nil {
		a.config.Logger.Info("lease granted")
	} else if after != nil && !errors.Is(after, errLeasePending) && (before == nil || before.Error() != after.Error()) {
		a.config.Logger.Warn("worker is not ready", "reason", after.Error())
	}
	return nil
}
