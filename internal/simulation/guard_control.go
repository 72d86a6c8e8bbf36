package simulation

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/catalog"
	"github.com/floorguard/floorguard/internal/codec"
	guardprocess "github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/protocol"
)

const (
	urgentStepInterval = guardprocess.UrgentStepInterval
	// retainedChangeCount is small, so that subscriptions start with snapshots as well as with changes.
	retainedChangeCount = 20
)

// controlHost is the control group's stateMachine.
type controlHost struct {
	*guard
	replica     *replica
	catalog     *catalog.Catalog
	changes     [][]byte // the last one produced catalog
	appliedAt   time.Duration
	subscribers []*socket
	leadership  *controlLeadership
}

func (h *controlHost) apply(data []byte) {
	h.appliedAt = h.now
	h.publishCatalog(h.catalog.Apply(decode[catalog.Change](data)), protocol.FrameCatalogChange, data)
	if h.leadership != nil {
		h.leadership.finishStep()
	}
}

func (h *controlHost) publishCatalog(next *catalog.Catalog, frame protocol.Frame, payload []byte) {
	if h.catalog, h.changes = next, append(h.changes, payload); frame == protocol.FrameCatalogSnapshot {
		h.changes = nil
	}
	for _, subscriber := range h.subscribers {
		subscriber.sendPayload(frame, payload)
	}
}

// addSubscriber sends the changes after version, or a snapshot if they are not all retained.
func (h *controlHost) addSubscriber(added *socket, version uint64) {
	h.subscribers = append(removeSocket(h.subscribers, added), added)
	missingCount := int(h.catalog.Version - min(version, h.catalog.Version))
	if version == 0 || missingCount > min(len(h.changes), retainedChangeCount) {
		added.send(protocol.FrameCatalogSnapshot, h.catalog.Snapshot())
		return
	}
	for _, change := range h.changes[len(h.changes)-missingCount:] {
		added.sendPayload(protocol.FrameCatalogChange, change)
	}
}

func (h *controlHost) capture() snapshot {
	return snapshot{data: codec.Append(nil, h.catalog.Snapshot())}
}

func (h *controlHost) restore(from snapshot) {
	h.publishCatalog(new(catalog.Catalog).Apply(decode[catalog.Change](from.data)), protocol.FrameCatalogSnapshot, from.data)
}

func (h *controlHost) lead(epoch uint64) {
	l := &controlLeadership{controlHost: h, epoch: epoch, leader: control.NewLeader(h.catalog), lastStep: h.appliedAt, committedAt: -time.Hour}
	h.leadership, l.timer = l, h.newTimer(l.startStep)
	l.timer.reset(0)
}

func (h *controlHost) stepDown() {
	h.leadership.timer.stop()
	h.leadership = nil
}

// handleShardReport reports whether this process leads the control group.
func (h *controlHost) handleShardReport(report *protocol.ShardReport) bool {
	if l := h.leadership; l != nil {
		l.leader.HandleShardReport(*report)
		l.scheduleStep()
	}
	return h.leadership != nil
}

// controlLeadership drives a control.Leader for one epoch.
type controlLeadership struct {
	*controlHost
	epoch                              uint64
	leader                             *control.Leader
	timer                              *timer
	isInFlight                         bool
	lastStep, lastSteered, committedAt time.Duration
	commands                           []control.Command
	// deferred waits for the next step, and committing for the commit of the current one.
	deferred, committing []deferredLeases
}

type deferredLeases struct {
	via    protocol.MemberID
	leases *protocol.Leases
}

func (l *controlLeadership) steerClock() {
	walls, now := []protocol.Time{l.readWallClock()}, l.readMonotonic()
	for _, other := range l.peers {
		if age := now - other.wallReadAt; other.wall != 0 && age < wallSampleLifetime {
			walls = append(walls, other.wall.Add(age))
		}
	}
	if len(walls) > l.VoterCount/2 {
		l.clock.Steer(now, min(now-l.lastSteered, time.Second), walls, l.catalog.Time)
		l.lastSteered = now
	}
}

func (l *controlLeadership) startStep() {
	if l.steerClock(); l.readClusterTime() == 0 {
		l.timer.reset(urgentStepInterval)
		return
	}
	if l.Bug == KeepExpiredWorkerLease {
		for _, worker := range l.catalog.Workers {
			l.leader.HandleHeartbeats(&protocol.Heartbeats{Workers: []protocol.Heartbeat{{Incarnation: worker.Incarnation}}})
		}
	}
	var command control.Command
	if len(l.commands) > 0 {
		command, l.commands = l.commands[0], l.commands[1:]
	}
	change, err := l.leader.Step(l.readClusterTime(), l.now-l.lastStep, 0, command)
	if err != nil { // A contract change during a shortfall is refused.
		l.logf("%s refuses a command: %v", l.name, err)
	}
	l.isInFlight, l.lastStep, l.committing, l.deferred = true, l.now, l.deferred, nil
	l.replica.propose(l.epoch, codec.Append(nil, change))
}

func (l *controlLeadership) finishStep() {
	l.leader.SetCatalog(l.catalog)
	l.isInFlight, l.committedAt = false, l.lastStep
	for _, reply := range l.committing {
		l.sendLeases(reply.via, reply.leases)
	}
	l.scheduleStep()
}

func (l *controlLeadership) scheduleStep() {
	interval := control.StepInterval
	if l.leader.IsStepUrgent() || len(l.commands) > 0 {
		interval = urgentStepInterval
	}
	if !l.isInFlight {
		l.timer.shorten(l.lastStep + interval - l.now)
	}
}

func (l *controlLeadership) sendLeases(via protocol.MemberID, leases *protocol.Leases) {
	l.sendToClient(via, leases.Process, protocol.FrameLeases, codec.Append(nil, leases))
}

func (l *controlLeadership) handleHeartbeats(via protocol.MemberID, heartbeats *protocol.Heartbeats) {
	leases := l.leader.HandleHeartbeats(heartbeats)
	if l.now-l.committedAt < 3*control.StepInterval &&
		!slices.ContainsFunc(leases.Workers, func(lease protocol.Lease) bool { return lease.State != protocol.LeaseGranted }) {
		l.sendLeases(via, leases)
	} else {
		l.deferred = append(l.deferred, deferredLeases{via, leases})
	}
	l.scheduleStep()
}
