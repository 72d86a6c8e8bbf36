package core

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

const (
	// commitFlushDelay is how long a new commit index waits for entries to share a write with.
	commitFlushDelay = 20 * time.Millisecond
	// maxDeferredMessages bounds the messages to peers that wait for a stalled disk.
	maxDeferredMessages = 2 * maxInflightMessages
)

// storage is the log in memory. It includes entries that are not yet durable.
type storage struct {
	*raft.MemoryStorage
	hardState  *pb.HardState
	membership wal.Membership

	sealedIndex   uint64
	unsealedBytes int64         // cost of the delivered entries after sealedIndex
	unsealedSince time.Duration // when the first application entry among them was delivered
	hasUnsealed   bool
}

// InitialState implements raft.Storage.
func (s *storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return s.hardState, convertToConfState(s.membership), nil
}

func (s *storage) markSealed(index uint64) {
	s.sealedIndex = index
	s.unsealedBytes = 0
	s.hasUnsealed = false
}

func convertToRaftSnapshot(info wal.SnapshotInfo) *pb.Snapshot {
	return &pb.Snapshot{
		Metadata: &pb.SnapshotMetadata{Index: &info.Index, Term: &info.Term, ConfState: convertToConfState(info.Membership)},
	}
}

// deferredMessage waits until the batch with sequence is durable.
type deferredMessage struct {
	sequence uint64
	message  *pb.Message
}

type writeState struct {
	sequence, durableSequence uint64
	deferred                  []deferredMessage
	flushAt                   time.Duration // when to write a commit index that no batch has carried

	// One write at a time is timed, for the average latency.
	timedSequence uint64
	timedSince    time.Duration
	latency       time.Duration

	// The last acknowledgement, to suppress repeats of it.
	acknowledgement deferredMessage
	acknowledgedAt  time.Duration
}

func (w *writeState) isPending() bool { return w.durableSequence < w.sequence }

func (n *Node) resetLog(snapshot *pb.Snapshot) {
	assertNoError(n.storage.ApplySnapshot(snapshot))
	metadata := snapshot.GetMetadata()
	n.last = entryID{term: metadata.GetTerm(), index: metadata.GetIndex()}
	n.delivered, n.membership = n.last.index, convertFromConfState(metadata.GetConfState())
	n.membershipEntry = n.last
	n.storage.markSealed(n.last.index)
}

func (n *Node) appendToLog(entries []*pb.Entry) {
	if len(entries) > 0 {
		assertNoError(n.storage.Append(entries))
		last := entries[len(entries)-1]
		n.last = entryID{term: last.GetTerm(), index: last.GetIndex()}
	}
}

// handleAppend starts a write. Votes and acknowledgements, the leader's own included, wait until
// it is durable. The library is told at once that the entries are stable, which affects only when
// they may be applied: an entry that a majority has made durable does not wait for the local disk.
func (n *Node) handleAppend(m *pb.Message, mustWrite bool) {
	batch := wal.Batch{Entries: convertFromRaftEntries(m.GetEntries())}
	if snapshot := m.GetSnapshot(); snapshot != nil {
		n.resetLog(snapshot)
		batch.ResetIndex = n.last.index
		n.config.Host.Deliver(
			Event{Kind: EventRestore, Entry: wal.Entry{Index: n.last.index, Term: n.last.term}, Membership: n.membership},
		)
	}
	n.appendToLog(m.GetEntries())
	n.detector.observeAppend(n.now, countBytes(m.GetEntries()))
	if mustWrite || batch.ResetIndex != 0 || len(batch.Entries) > 0 {
		n.writeBatch(batch)
	} else if m.Commit != nil {
		n.writes.flushAt = min(n.writes.flushAt, n.now+commitFlushDelay)
	}
	for _, response := range m.GetResponses() {
		if response.GetType() == pb.MsgStorageAppendResp {
			n.step(response)
		} else if !n.isRepeatedAcknowledgement(response) {
			n.releaseWhenDurable(response)
		}
	}
}

// isRepeatedAcknowledgement saves the response to an append that carried only a commit index. The
// repeat is sent after half a heartbeat, because the first acknowledgement may have been lost.
func (n *Node) isRepeatedAcknowledgement(m *pb.Message) bool {
	if m.GetType() != pb.MsgAppResp || m.GetReject() || m.GetTo() == n.config.Self {
		return false
	}
	w := &n.writes
	last := w.acknowledgement.message
	recent := w.acknowledgement.sequence > w.durableSequence || n.now-w.acknowledgedAt < n.config.HeartbeatInterval/2
	if recent && m.GetTo() == last.GetTo() && m.GetTerm() == last.GetTerm() && m.GetIndex() == last.GetIndex() {
		return true
	}
	w.acknowledgement, w.acknowledgedAt = deferredMessage{sequence: w.sequence, message: m}, n.now
	return false
}

func (n *Node) writeBatch(batch wal.Batch) {
	w := &n.writes
	w.sequence++
	w.flushAt = never
	if w.timedSequence <= w.durableSequence {
		w.timedSequence, w.timedSince = w.sequence, n.now
	}
	batch.State = wal.State{
		Term: n.term, Vote: n.vote, Commit: n.commit, Sequence: w.sequence, Recovery: n.recovery,
		Peers: make([]wal.PeerRecord, len(n.peers)),
	}
	if n.recoveredSequence != 0 {
		batch.State.Recovery = wal.CauseNone
	}
	for i, p := range n.peers {
		batch.State.Peers[i] = p.PeerRecord
	}
	n.config.Host.Write(batch)
}

func (n *Node) releaseWhenDurable(m *pb.Message) {
	if !n.writes.isPending() {
		n.releaseMessage(m)
	} else if len(n.writes.deferred) < maxDeferredMessages || m.GetTo() == n.config.Self {
		n.writes.deferred = append(n.writes.deferred, deferredMessage{sequence: n.writes.sequence, message: m})
	}
}

func (n *Node) releaseMessage(m *pb.Message) {
	if m.GetTo() == n.config.Self {
		n.step(m)
	} else {
		n.sendRaftMessage(m)
	}
}

// CompleteWrite reports that all batches up to the one with State.Sequence sequence are durable.
func (n *Node) CompleteWrite(now time.Duration, sequence uint64) {
	n.now = now
	w := &n.writes
	if w.durableSequence < w.timedSequence && w.timedSequence <= sequence {
		// The cap keeps one long stall from slowing the elections that follow it.
		w.latency += (min(now-w.timedSince, 4*w.latency+n.config.MinSilence) - w.latency) / 4
	}
	w.durableSequence = sequence
	n.completeRecoveryIfCaughtUp()
	count := 0
	for ; count < len(w.deferred) && w.deferred[count].sequence <= sequence; count++ {
		if count+1 == len(w.deferred) || w.deferred[count+1].sequence > sequence ||
			!isSuperseded(w.deferred[count].message, w.deferred[count+1].message) {
			n.releaseMessage(w.deferred[count].message)
		}
	}
	w.deferred = slices.Delete(w.deferred, 0, count)
	if n.isWaiting() {
		n.deadline = now
	}
	n.processReadyAfter(true)
}

// isSuperseded reports whether the acknowledgement next makes m redundant.
func isSuperseded(m, next *pb.Message) bool {
	return m.GetType() == pb.MsgAppResp && next.GetType() == pb.MsgAppResp && !m.GetReject() && !next.GetReject() &&
		m.GetTo() == next.GetTo() && m.GetTerm() == next.GetTerm() && m.GetIndex() <= next.GetIndex()
}

// Flush writes the current state. It is durable once Status.DurableSequence reaches the result.
func (n *Node) Flush(now time.Duration) (sequence uint64) {
	n.now = now
	n.writeBatch(wal.Batch{})
	return n.writes.sequence
}

// deliverEntries passes committed entries to the host. The library counts them as applied at once,
// so membership changes and elections do not wait for the state machine.
func (n *Node) deliverEntries(m *pb.Message) {
	for _, committed := range m.GetEntries() {
		entry := convertFromRaftEntry(committed)
		n.delivered = entry.Index
		n.storage.unsealedBytes += wal.GetEntryCost(entry.Data)
		switch entry.Kind {
		case wal.KindBootstrap, wal.KindMembershipChange:
			n.applyMembershipEntry(entry)
		case wal.KindSeal:
			n.storage.markSealed(entry.Index)
		case wal.KindApplication:
			if !n.storage.hasUnsealed {
				n.storage.hasUnsealed, n.storage.unsealedSince = true, n.now
			}
		}
		n.config.Host.Deliver(Event{Kind: EventCommit, Entry: entry, Membership: n.membership})
		if entry.Kind == wal.KindEmpty {
			n.beginEpochAfter(entry)
		}
	}
	n.applyLag.observe(n.now, n.applied, n.delivered)
	for _, response := range m.GetResponses() {
		n.step(response)
	}
}

// lagMeter times one index at a time, from when a position could reach it until it does.
type lagMeter struct {
	index      uint64 // zero if none is being timed
	since, lag time.Duration
}

// observe records that position is on its way to target.
func (l *lagMeter) observe(now time.Duration, position, target uint64) {
	switch {
	case position >= target:
		*l = lagMeter{}
	case l.index == 0:
		*l = lagMeter{index: target, since: now}
	case position >= l.index:
		*l = lagMeter{index: target, since: now, lag: now - l.since}
	}
}

// getLag returns the last time measured, or the one being measured if that is longer.
func (l *lagMeter) getLag(now time.Duration) time.Duration {
	if l.index == 0 {
		return 0
	}
	return max(l.lag, now-l.since)
}

// isApplyLagging reports whether a leadership would have to wait for the state machine.
func (n *Node) isApplyLagging() bool { return n.applyLag.getLag(n.now) > n.config.MinSilence }

// ReportApplied reports the index of the last event that the state machine has processed.
func (n *Node) ReportApplied(now time.Duration, index uint64) {
	n.now, n.applied = now, index
	n.applyLag.observe(now, index, n.delivered)
	n.completeRecoveryIfCaughtUp()
}

// ReportLocalSnapshot reports that the state at index, an entry of kind wal.KindSeal, is durable.
// Earlier entries leave memory, except for half a segment, for followers that lag slightly.
func (n *Node) ReportLocalSnapshot(now time.Duration, index uint64) {
	n.now = now
	if _, err := n.storage.CreateSnapshot(index, nil, nil); err != nil {
		return // A newer snapshot was installed meanwhile.
	}
	firstIndex, _ := n.storage.FirstIndex()
	entries, err := n.storage.Entries(firstIndex, index+1, math.MaxUint64)
	assertNoError(err)
	var retainedBytes int64
	for _, entry := range slices.Backward(entries) {
		retainedBytes += wal.GetEntryCost(entry.GetData())
		if retainedBytes > n.config.SegmentBytes/2 {
			assertNoError(n.storage.Compact(entry.GetIndex()))
			return
		}
	}
}

func (n *Node) requestSnapshot(to uint64) {
	if p := n.getPeer(to); n.isLive(p) && !p.waiting {
		n.config.Host.SendSnapshot(to, n.term)
	} else {
		n.raft.ReportSnapshot(to, raft.SnapshotFailure)
	}
}

// ReportSnapshot reports the result of Host.SendSnapshot.
func (n *Node) ReportSnapshot(now time.Duration, to uint64, succeeded bool) {
	n.now = now
	status := raft.SnapshotFailure
	if succeeded {
		status = raft.SnapshotFinish
	}
	n.raft.ReportSnapshot(to, status)
	n.processReady()
}

// InstallSnapshot reports a durable snapshot from the leader of term. If the log does not already
// reach it, the Node delivers an EventRestore.
func (n *Node) InstallSnapshot(now time.Duration, from, term uint64, info wal.SnapshotInfo) {
	n.now = now
	if n.isWaiting() || term == 0 {
		return
	}
	// The library refuses a snapshot that predates this member, whose addition is then still ahead in the log.
	if !info.Membership.Contains(n.config.Self) {
		info.Membership.NonVoters = append(slices.Clone(info.Membership.NonVoters), n.config.Self)
	}
	n.step(
		&pb.Message{
			Type:     pb.MsgSnap.Enum(),
			From:     &from,
			To:       &n.config.Self,
			Term:     &term,
			Snapshot: convertToRaftSnapshot(info),
		},
	)
	n.processReady()
}

// InstallEntries appends a prefix of entries, which the leader of term knows to be committed and
// which the Node retains. It returns how many it has consumed: zero if they do not continue the
// committed log, or term is over.
func (n *Node) InstallEntries(now time.Duration, from, term uint64, entries []wal.Entry) (count int) {
	n.now = now
	if n.isWaiting() || term < n.term || len(entries) == 0 || entries[0].Index > n.commit+1 {
		return 0
	}
	start := int(min(n.commit+1-entries[0].Index, uint64(len(entries))))
	count = start
	for size := int64(0); count < len(entries) && size < MaxEntryBytes; count++ {
		size += wal.GetEntryCost(entries[count].Data)
	}
	if count > start {
		commitTerm, err := n.storage.Term(n.commit)
		assertNoError(err)
		m := &message{
			raftType: uint8(pb.MsgApp),
			term:     term,
			logTerm:  commitTerm,
			index:    n.commit,
			commit:   entries[count-1].Index,
			entries:  entries[start:count],
		}
		n.step(m.convertToRaft(&from, &n.config.Self))
		n.processReady()
	}
	return count
}
