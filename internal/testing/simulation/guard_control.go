package simulation

import (
	"errors"
	"time"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// controlHost is the control group's stateMachine.
type controlHost struct {
	*guard
	replica    *replica
	appliedAt  time.Duration
	leadership *controlLeadership
}

func (h *controlHost) apply(_ uint64, data []byte) {
	h.appliedAt = h.readMonotonic()
	applied, err := control.ApplyEntry(h.Catalog.Get(), data)
	if err != nil {
		panic(err)
	}
	if applied.Violation != nil {
		h.history.fail(P3, "%s corrected a change: %v", h.name, applied.Violation)
	}
	h.Catalog.Publish(applied.Catalog, protocol.FrameCatalogChange, applied.Change)
	h.clock.AdvanceTo(h.readMonotonic(), h.Catalog.Get().Time)
	if h.leadership != nil {
		h.leadership.finishStep()
	}
}

func (h *controlHost) capture() snapshot {
	return snapshot{data: codec.Append(nil, h.Catalog.Get().Snapshot())}
}

func (h *controlHost) restore(from snapshot) {
	h.Catalog.Publish(
		new(catalog.Catalog).Apply(decode[catalog.Change](from.data)),
		protocol.FrameCatalogSnapshot,
		from.data,
	)
}

func (h *controlHost) lead(tenure uint64) {
	l := &controlLeadership{controlHost: h, tenure: tenure, sequencer: control.NewSequencer(h.Catalog.Get(), h.appliedAt)}
	h.leadership, l.timer = l, h.newTimer(l.startStep)
	l.timer.reset(0)
}

func (h *controlHost) stepDown() {
	h.leadership.timer.stop()
	h.leadership = nil
}

// controlLeadership drives a control.Sequencer for one tenure.
type controlLeadership struct {
	*controlHost
	tenure     uint64
	sequencer  *control.Sequencer
	timer      *timer
	isInFlight bool
	commands   []control.Command
}

func (l *controlLeadership) startStep() {
	_, l.sequencer.ClockStep = l.clock.SteerToMedian(
		l.readMonotonic(),
		l.readWallClock(),
		control.CountVoters(l.Catalog.Get()),
		l.Catalog.Get().Time,
	)
	l.sequencer.ClockCorrection = l.clock.TakeCorrection()
	if l.readClusterTime() == 0 {
		l.timer.reset(control.UrgentStepInterval)
		return
	}
	if l.Bug == KeepExpiredWorkerLease {
		for worker := range l.Catalog.Get().Workers.All() {
			l.sequencer.HandleSummary(&protocol.HeartbeatSummary{
				Processes: []protocol.Heartbeats{{Workers: []protocol.Heartbeat{{Incarnation: worker.Incarnation}}}},
			})
		}
	}
	var command control.Command
	if len(l.commands) > 0 {
		command, l.commands = l.commands[0], l.commands[1:]
	}
	change, err := l.sequencer.BeginStep(l.readMonotonic(), l.readClusterTime(), 0, command)
	if errors.Is(err, control.ErrDeferred) && l.now < l.faultsEnd {
		l.schedule(control.RetryInterval, func() { l.submitCommand(command) })
	} else if err != nil { // A contract change during a shortfall is refused.
		l.logf("%s refuses a command: %v", l.name, err)
	}
	if l.Bug == SealWithoutRequestIDs {
		clearEmbeddedWindows(change)
	}
	l.isInFlight, l.history.cutOffWorkers[change.Elapsed] = true, l.listCutOffWorkers(l.machine)
	l.replica.propose(l.tenure, l.sequencer.GetCatalog().EncodeChange(change))
}

func (l *controlLeadership) finishStep() {
	l.isInFlight = false
	for _, answer := range l.sequencer.FinishStep(l.Catalog.Get()) {
		l.RouteSummaryAnswer(answer.Via, answer.SummaryAnswer)
	}
	l.scheduleStep()
}

func (l *controlLeadership) scheduleStep() {
	switch {
	case l.isInFlight:
	case len(l.commands) > 0:
		l.timer.shorten(0)
	default:
		l.timer.shorten(l.sequencer.GetNextStepTime() - l.readMonotonic())
	}
}
