package worker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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
	events     chan func()
	handlers   sync.WaitGroup
	heartbeats protocol.Heartbeats
	// addresses has Config.Guards, and then each other address that a guard has listed. The selector's indexes are in it.
	addresses     []string
	answeredIndex int // in addresses; -1 before the first answer
	dialCount     int // since the last answer
	lastError     error
	// outcomeConn is the connection of core.Host.GuardSession, or nil.
	outcomeConn *transport.Conn
}

func (a *agent) runHeartbeats(ctx context.Context) {
	// A random first guard spreads the worker processes.
	guardCount := len(a.config.Guards)
	s := &heartbeatSender{
		agent:    a,
		selector: guardlink.NewSelector(a.getMonotonic(), guardCount, rand.N(guardCount), (*transport.Conn).Close),
		events: make(
			chan func(),
			eventQueueLength,
		),
		heartbeats:    protocol.Heartbeats{Process: a.endpoint.Incarnation},
		addresses:     slices.Clone(a.config.Guards),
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
			if now := a.getMonotonic(); s.selector.IsResendDue(now) {
				s.sendHeartbeats(s.selector.BeginHeartbeats(now))
			}
			s.dialNextGuard(ctx)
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
	s.heartbeats.StoreProblem = s.agent.stores.writeProblem
	s.heartbeats.RequestsStop = s.agent.requestsStop
	s.agent.mutex.Unlock()
	for _, conn := range conns {
		conn.Enqueue(protocol.FrameHeartbeats, &s.heartbeats)
		if shouldPing {
			conn.Enqueue(protocol.FramePing, &protocol.Ping{})
		}
		conn.Flush()
	}
}

func (s *heartbeatSender) dialNextGuard(ctx context.Context) {
	index, isDue := s.selector.BeginDial(s.agent.getMonotonic())
	if !isDue {
		return
	}
	s.dialCount++
	if s.dialCount == warningDialCount {
		s.agent.config.Logger.Warn(
			"no guard answers heartbeats",
			"guards",
			s.addresses,
			"last_dial_error",
			s.lastError,
		)
	}
	address := s.addresses[index]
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
	conn, err := s.agent.endpoint.Dial(ctx, address, pki.RoleGuard)
	if err != nil {
		postEvent(func() {
			s.lastError = err
			s.selector.HandleDialFailure(s.agent.getMonotonic(), index, transport.IsHandshakeTimeout(err))
		})
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	postEvent(func() {
		if s.selector.HandleConnect(s.agent.getMonotonic(), index, conn) {
			s.sendHeartbeats([]*transport.Conn{conn}, false)
		}
	})
	handleAnswer := func() { s.handleAnswer(index, conn) }
	_ = conn.Serve(func(frame protocol.Frame, payload []byte) (err error) {
		switch frame {
		case protocol.FramePong:
			var pong protocol.Pong
			if err = codec.Decode(payload, &pong); err == nil {
				postEvent(func() { s.selector.HandlePong(s.agent.getMonotonic(), index, conn, pong.IsControlStalled) })
			}
		case protocol.FrameLeases:
			if err = s.agent.handleLeases(payload); err == nil {
				postEvent(handleAnswer)
			}
		case protocol.FrameGuardList:
			var list protocol.GuardList
			if err = codec.Decode(payload, &list); err == nil {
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
	var discovered []int
	var discoveredAddresses []string
	for _, address := range list.Addresses {
		if !slices.Contains(s.addresses, address) {
			s.addresses = append(s.addresses, address)
		}
		if index := slices.Index(s.addresses, address); index >= len(s.agent.config.Guards) {
			discovered, discoveredAddresses = append(discovered, index), append(discoveredAddresses, address)
		}
	}
	s.agent.discoveredGuards.Store(&discoveredAddresses)
	// A random order spreads the worker processes.
	rand.Shuffle(len(discovered), func(i, j int) { discovered[i], discovered[j] = discovered[j], discovered[i] })
	s.selector.SetDiscoveredGuards(discovered)
	var preferred []int
	for _, address := range list.Preferred {
		if index := slices.Index(s.addresses, address); index >= 0 {
			preferred = append(preferred, index)
		}
	}
	s.selector.SetPreferredGuards(s.agent.getMonotonic(), preferred, rand.N(max(len(preferred), 1)))
}

func (s *heartbeatSender) handleAnswer(index int, conn *transport.Conn) {
	if !s.selector.HandleAnswer(index, conn) {
		return
	}
	if s.answeredIndex >= 0 && s.answeredIndex != index {
		s.agent.config.Logger.Info("heartbeats moved to another guard", "address", s.addresses[index])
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
