package simulation

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/guardlink"
)

const modelName = "model"

// worker is a worker process with one worker, and its core.Executor.
type worker struct {
	*process
	host   *core.Host
	hosted *core.Worker
	// wallStart is the wall clock at the start, which may be wrong by minutes.
	wallStart protocol.Time
	timer     *timer
	running   map[*execution]bool
	// dispatched lists the assignments that have arrived, for NoFence.
	dispatched     map[[2]uint64]bool
	selector       *guardlink.Selector[*socket]
	selectorTimer  *timer
	guardDirectory *guardlink.Directory
}

func (s *simulation) bootWorker(p *process) {
	w := &worker{process: p, running: map[*execution]bool{}, dispatched: map[[2]uint64]bool{}}
	w.selector = guardlink.NewSelector(p.readMonotonic(), (*socket).Close)
	w.guardDirectory = guardlink.NewDirectory(s.listGuardNames(), s.random.Uint64())
	w.selector.SetGuards(p.readMonotonic(), w.guardDirectory.IndexGuards(new(protocol.GuardList)))
	w.wallStart = origin.Add(s.drawDuration(-10*time.Minute, 10*time.Minute))
	limits := core.NewDefaultLimits()
	limits.MinReportingJobs = 0 // The simulated workers are too small to reach the default.
	limits.ResultCacheBytes = s.ResultCacheBytes
	if s.ReadFault != NoReadFault || s.SettlementFault != NoSettlementFault {
		limits.ResultRetention = readFaultRetention
	}
	if s.HasSmallOutputLimits {
		limits.MaxOutputBytes = maxOutputBytes * 3 / 4
		limits.MaxUnfetchedBytes = smallUnfetchedBytes
	}
	w.host = core.NewHost(limits, s.drawIncarnation)
	if s.HasResultStore {
		w.host.SetResultStore(0, "store")
	}
	w.hosted = w.host.AddWorker(
		protocol.Registration{Name: p.name, Model: modelName, Address: p.name, Slots: s.WorkerSlots,
			CapacityRPS: s.WorkerCapacityRPS, CapacityTokens: s.WorkerCapacityRPS * tokensPerRequest,
			CancelDelay: s.CancelDelay},
		w,
	)
	s.workers[p.index], p.accept = w, w.acceptSocket
	w.timer, w.selectorTimer = p.newTimer(func() { w.step(w.host.Advance) }), p.newTimer(w.tickSelector)
	w.selectorTimer.reset(0)
	p.repeat(protocol.HeartbeatInterval, w.sendHeartbeats)
	p.onExit = func() {
		for interrupted := range w.running {
			interrupted.endedAt = s.now
		}
	}
}

func (w *worker) readClock() protocol.Time { return w.wallStart.Add(w.readMonotonic()) }

// step makes one call to the state machine and reacts to what changed.
func (w *worker) step(call func(now protocol.Time)) {
	now := w.readClock()
	call(now)
	for write, found := w.host.TakeWrite(); found; write, found = w.host.TakeWrite() {
		w.schedule(w.drawDuration(time.Millisecond, 40*time.Millisecond), func() {
			w.step(func(now protocol.Time) { w.host.FinishWrite(now, write, w.drawPercent(80)) })
		})
	}
	if deadline := w.host.GetNextDeadline(); deadline < now.Add(time.Hour) {
		w.timer.shorten(deadline.Sub(now))
	}
	if w.host.IsHeartbeatDue() {
		w.sendHeartbeats()
	}
}

// checkHealth makes the worker unavailable for as long as it hangs.
func (w *worker) checkHealth() {
	isHung := w.now < w.hungUntil
	w.step(func(now protocol.Time) { w.host.SetAvailable(now, w.hosted, !isHung) })
	if isHung {
		w.schedule(w.hungUntil-w.now, w.checkHealth)
	}
}

func (w *worker) acceptSocket(accepted *socket) {
	session := core.NewSession(accepted)
	accepted.onClose = session.Close
	accepted.onFrame = func(frame protocol.Frame, payload []byte) {
		w.step(func(now protocol.Time) {
			switch frame {
			case protocol.FrameDispatch:
				dispatch := decode[protocol.Dispatch](payload)
				if w.Bug == NoFence {
					w.dispatched[[2]uint64{uint64(dispatch.Shard), uint64(dispatch.Assignment.ID)}] = true
				}
				mustSucceed(w.host.HandleGatewayFrame(now, session, frame, payload))
			case protocol.FrameStop:
				stop := decode[protocol.Stop](payload)
				if w.Bug == NoFence && stop.Incarnation == w.hosted.Incarnation &&
					!w.dispatched[[2]uint64{uint64(stop.Shard), uint64(stop.Assignment)}] {
					accepted.Send(
						protocol.FrameStopReply,
						&protocol.StopReply{
							Shard:       stop.Shard,
							Incarnation: stop.Incarnation,
							Ticket:      stop.Ticket,
							Assignment:  stop.Assignment,
							State:       protocol.JobRejected,
						},
					)
				} else {
					w.host.HandleStop(now, session, stop)
				}
			default:
				mustSucceed(w.host.HandleGatewayFrame(now, session, frame, payload))
			}
		})
	}
}

func (w *worker) sendHeartbeats() {
	w.sendHeartbeatsTo(w.selector.BeginHeartbeats(w.readMonotonic()))
	w.scheduleSelector()
}

func (w *worker) sendHeartbeatsTo(sockets []*socket, shouldPing bool) {
	heartbeats := &protocol.Heartbeats{Process: w.incarnation, SentAt: w.host.EstimateLeaseClock(w.readClock()),
		Workers: w.host.BuildHeartbeats(nil)}
	for _, connected := range sockets {
		connected.Send(protocol.FrameHeartbeats, heartbeats)
		if shouldPing {
			connected.Send(protocol.FramePing, &protocol.Ping{})
		}
	}
}

func (w *worker) scheduleSelector() {
	if at, isScheduled := w.selector.GetNextDeadline(); isScheduled {
		w.selectorTimer.shorten(at - w.readMonotonic())
	}
}

func (w *worker) tickSelector() {
	for _, index := range w.selector.BeginDials(w.readMonotonic()) {
		options := &transport.DialOptions{
			AcknowledgementTimeout: guardlink.AcknowledgementTimeout,
			HandleAccept:           func() bool { return w.selector.HandleAccept(w.readMonotonic(), index) },
			HandleGreeting:         func() bool { return w.selector.HandleGreeting(w.readMonotonic(), index) },
		}
		w.dialWithOptions(w.machines[roleGuard][index], options, func(connected *socket) { w.serveGuard(index, connected) })
	}
	if w.selector.IsResendDue(w.readMonotonic()) {
		w.sendHeartbeats()
	}
	w.scheduleSelector()
}

func (w *worker) serveGuard(index int, connected *socket) {
	if connected == nil {
		w.selector.HandleDialFailure(index)
		return
	}
	session := core.NewSession(connected)
	connected.onFrame = func(frame protocol.Frame, payload []byte) {
		if frame == protocol.FramePong {
			w.selector.HandlePong(w.readMonotonic(), index, connected, decode[protocol.Pong](payload).ShouldWorkerStay)
			w.scheduleSelector()
			return
		}
		if frame == protocol.FrameGuardList {
			w.selector.SetGuards(w.readMonotonic(), w.guardDirectory.IndexGuards(decode[protocol.GuardList](payload)))
			return
		}
		isAnswering, abandoned := w.selector.HandleAnswer(index, connected)
		if isAnswering {
			w.host.GuardSession = session
		}
		for _, other := range abandoned {
			other.Send(protocol.FramePing, &protocol.Ping{IsAnsweredElsewhere: true})
		}
		w.scheduleSelector()
		w.step(func(now protocol.Time) {
			leases := decode[protocol.Leases](payload)
			w.host.ObserveLeaseClock(now, leases.Elapsed)
			w.host.HandleLeases(now, leases.Workers)
		})
	}
	connected.onClose = func() {
		session.Close()
		w.selector.HandleClose(w.readMonotonic(), index, connected)
		w.scheduleSelector()
	}
	if w.selector.HandleConnect(w.readMonotonic(), index, connected) {
		w.sendHeartbeatsTo([]*socket{connected}, true)
	}
}
