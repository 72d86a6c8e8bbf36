package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// snapshot is immutable. generations is the request ID archive that goes with it.
type snapshot struct {
	info        wal.SnapshotInfo
	data        []byte
	generations []generation
}

// disk is the durable state of one replica.
type disk struct {
	log      wal.Log
	state    wal.State
	snapshot snapshot
}

func (d *disk) applyBatch(batch wal.Batch) {
	d.log.ApplyBatch(batch)
	d.state = batch.State
}

func (d *disk) saveSnapshot(saved snapshot) {
	if saved.info.Index > d.snapshot.info.Index {
		d.snapshot = saved
	}
}

func (d disk) clone() disk {
	d.log.Entries = slices.Clone(d.log.Entries)
	return d
}

func (d *disk) contains(index, term uint64) bool {
	return index <= d.snapshot.info.Index ||
		index > d.log.Offset && index <= d.log.GetLastIndex() && d.log.Entries[index-d.log.Offset-1].Term == term
}

// directory is where a guard machine keeps one group.
type directory struct {
	disk
	backup disk
	// lostThrough is the highest index that a fault has erased.
	lostThrough uint64
}

// stateMachine is replication.StateMachine without I/O.
type stateMachine interface {
	apply(index uint64, data []byte)
	lead(tenure uint64)
	stepDown()
	capture() snapshot
	restore(snapshot)
}

// replica is the core.Host of one group in one guard process.
type replica struct {
	*guard
	group     uint32
	directory *directory
	state     stateMachine
	node      *core.Node
	timer     *timer

	unwritten []wal.Batch
	writing   bool
	events    []core.Event
	applied   uint64
	installed map[uint64]snapshot // by index
	sending   map[uint64]bool     // by peer
	// electedAt is the start of its latest leadership.
	electedAt time.Duration
}

func (g *guard) openReplica(group uint32, state stateMachine) *replica {
	stored := g.directories[g.index][group]
	contents, superseded, err := wal.MergeContents(stored.snapshot.info, stored.clone().log, stored.state)
	mustSucceed(err)
	if superseded {
		stored.applyBatch(wal.Batch{ResetIndex: contents.Snapshot.Index, State: contents.State})
	}
	if contents.Snapshot.Index > 0 {
		state.restore(stored.snapshot)
	}
	r := &replica{guard: g, group: group, directory: stored, state: state, applied: contents.Snapshot.Index,
		installed: map[uint64]snapshot{}, sending: map[uint64]bool{}}
	r.timer = g.newTimer(func() { r.step(r.node.Tick) })
	r.step(func(now time.Duration) {
		r.node = core.New(now, core.Config{Self: g.Self, Incarnation: uint64(g.drawIncarnation()), Host: r,
			Tuning: routing.GetTuning(group, g.SegmentBytes)}, contents)
	})
	g.replicas[group] = r
	return r
}

// step makes one call to the node and reacts to what changed.
func (r *replica) step(call func(now time.Duration)) {
	now := r.readMonotonic()
	call(now)
	r.timer.shorten(r.node.GetDeadline() - now)
	status := r.node.GetStatus()
	r.RecordLeaders(protocol.Leader{Group: r.group, Term: status.Term, Member: status.Leader})
}

func (r *replica) scheduleStep(delay time.Duration, call func(now time.Duration)) {
	r.schedule(delay, func() { r.step(call) })
}

func (r *replica) propose(tenure uint64, data []byte) {
	r.step(func(now time.Duration) { r.node.Propose(now, tenure, data) })
}

// crash keeps a random prefix of the writes that were not yet synced.
func (r *replica) crash() {
	for _, batch := range r.unwritten[:r.random.IntN(len(r.unwritten)+1)] {
		r.directory.applyBatch(batch)
	}
}

// Send implements core.Host.
func (r *replica) Send(to uint64, message []byte) {
	raftMessage := &routing.RaftMessage{Group: r.group, Data: message}
	r.RelayRaftMessage(to, raftMessage)
	if connected, isConnected := r.peers[to-1].raft.GetConn(); isConnected {
		connected.Send(protocol.FrameRaft, raftMessage)
	}
}

// Write implements core.Host.
func (r *replica) Write(batch wal.Batch) {
	if r.Bug == AcknowledgeBeforeSync {
		r.scheduleStep(0, func(now time.Duration) { r.node.CompleteWrite(now, batch.State.Sequence) })
	}
	if batch.State.Recovery != r.directory.state.Recovery {
		r.logf("%s writes the recovery cause %q in group %d", r.name, batch.State.Recovery, r.group)
	}
	r.unwritten = append(r.unwritten, batch)
	r.startWrite()
}

func (r *replica) startWrite() {
	count := len(r.unwritten)
	if r.writing || count == 0 {
		return
	}
	r.writing = true
	r.scheduleStep(max(r.stalledUntil-r.now, 0)+r.drawDuration(r.DiskDelay, 2*r.DiskDelay), func(now time.Duration) {
		for _, batch := range r.unwritten[:count] {
			r.directory.applyBatch(batch)
		}
		r.unwritten, r.writing = slices.Delete(r.unwritten, 0, count), false
		r.startWrite()
		if r.Bug != AcknowledgeBeforeSync {
			r.node.CompleteWrite(now, r.directory.state.Sequence)
		}
	})
}

// Deliver implements core.Host.
func (r *replica) Deliver(event core.Event) {
	r.events = append(r.events, event)
	if len(r.events) == 1 {
		r.schedule(r.drawDuration(0, 100*time.Microsecond), r.applyEvents)
	}
}

func (r *replica) applyEvents() {
	for index := 0; index < len(r.events); index++ { // An event can cause further ones.
		switch event := r.events[index]; event.Kind {
		case core.EventLead:
			r.logf("%s leads group %d", r.name, r.group)
			r.result.Elections++
			r.electedAt = r.now
			r.state.lead(event.Tenure)
		case core.EventStepDown:
			r.logf("%s steps down in group %d", r.name, r.group)
			r.state.stepDown()
		case core.EventRestore:
			r.result.SnapshotInstalls++
			r.applied = event.Entry.Index
			r.state.restore(r.installed[r.applied])
		case core.EventCommit:
			r.applyEntry(&event)
		}
	}
	r.events = r.events[:0]
	r.step(func(now time.Duration) { r.node.ReportApplied(now, r.applied) })
}

func (r *replica) applyEntry(event *core.Event) {
	entry := event.Entry
	r.history.recordEntry(r.group, entry)
	r.applied = entry.Index
	switch entry.Kind {
	case wal.KindApplication:
		r.state.apply(entry.Index, entry.Data)
	case wal.KindSeal:
		captured := r.state.capture()
		captured.info = wal.SnapshotInfo{
			Checkpoint: wal.Checkpoint{Index: entry.Index},
			Term:       entry.Term,
			Membership: event.Membership,
		}
		r.history.checkSnapshot(r.name, r.group, entry.Index, captured.data)
		r.scheduleStep(max(r.stalledUntil-r.now, 0)+10*r.DiskDelay, func(now time.Duration) {
			r.directory.saveSnapshot(captured)
			r.node.ReportLocalSnapshot(now, entry.Index)
		})
	}
}

// canOpenStream reports whether every link on the route of a stream to the guard to is open in both directions.
func (r *replica) canOpenStream(to protocol.MemberID) bool {
	header := routing.RelayedFrame{To: to}
	if r.group == protocol.ControlGroup {
		header.RemainingRelayCount = math.MaxUint32
	}
	for current := r.guard; current.Self != to; {
		next := r.guards[current.AdvanceRoute(&header)-1]
		if next.dead || r.isBlocked(current.machine, next.machine) || r.isBlocked(next.machine, current.machine) {
			return false
		}
		current = next
	}
	return true
}

// SendSnapshot implements core.Host.
func (r *replica) SendSnapshot(to, term uint64) {
	if r.sending[to] {
		return
	}
	r.sending[to] = true
	sent := r.directory.snapshot
	receiver := r.guards[to-1]
	delay := r.drawDuration(time.Millisecond, 30*time.Millisecond)
	succeeded := false
	if target := receiver.replicas[r.group]; target != nil && r.canOpenStream(to) {
		target.scheduleStep(max(target.stalledUntil-r.now, 0)+delay, func(now time.Duration) {
			succeeded, target.installed[sent.info.Index] = true, sent
			target.directory.saveSnapshot(sent)
			target.node.InstallSnapshot(now, r.Self, term, sent.info)
		})
	}
	r.scheduleStep(delay+r.NetworkDelay, func(now time.Duration) {
		delete(r.sending, to)
		r.node.ReportSnapshot(now, to, succeeded)
	})
}
