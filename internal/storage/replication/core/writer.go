package core

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

const (
	// commitFlushDelay is how long a new commit index waits for entries to share a write with.
	commitFlushDelay = 20 * time.Millisecond
	// maxDeferredMessages bounds the messages to peers that wait for a stalled disk.
	maxDeferredMessages = 2 * maxInflightMessages
)

// diskState is the progress of the writes. Each batch has the next sequence, and a recovery skips some.
type diskState struct {
	sequence, durableSequence uint64
	latency                   time.Duration // the moving average of a write
}

func (d *diskState) isWritePending() bool { return d.durableSequence < d.sequence }

// deferredMessage waits until the batch with sequence is durable.
type deferredMessage struct {
	sequence uint64
	message  *pb.Message
}

// writer issues batches, and defers the messages that must not be sent before those are durable.
type writer struct {
	*replica
	sender *sender

	deferred []deferredMessage
	flushAt  time.Duration // when to write a commit index that no batch has carried

	// One write at a time is timed, for the average latency.
	timedSequence uint64
	timedSince    time.Duration

	// The last acknowledgement, to suppress repeats of it.
	acknowledgement deferredMessage
	acknowledgedAt  time.Duration
}

func (w *writer) writeBatch(batch wal.Batch) {
	w.disk.sequence++
	w.flushAt = never
	if w.timedSequence <= w.disk.durableSequence {
		w.timedSequence, w.timedSince = w.disk.sequence, w.now
	}
	batch.State = wal.State{
		Term: w.term, Vote: w.vote, Commit: w.commit, Sequence: w.disk.sequence, Recovery: w.recovery.cause,
		Peers: make([]wal.PeerRecord, len(w.peers)),
	}
	if w.recovery.minimumLog.isBefore(w.log.last) && w.recovery.cause == wal.CauseNone {
		w.recovery.minimumLog = entryID{} // Raft's own rule for votes now implies it.
	}
	batch.State.MinimumLog = wal.EntryID{Term: w.recovery.minimumLog.term, Index: w.recovery.minimumLog.index}
	if w.recovery.recoveredSequence != 0 {
		batch.State.Recovery = wal.CauseNone
	}
	for i, p := range w.peers {
		batch.State.Peers[i] = p.PeerRecord
	}
	w.config.Host.Write(batch)
}

func (w *writer) scheduleCommitFlush() { w.flushAt = min(w.flushAt, w.now+commitFlushDelay) }

func (w *writer) markDurable(sequence uint64) {
	if w.disk.durableSequence < w.timedSequence && w.timedSequence <= sequence {
		// The cap keeps one long stall from slowing the elections that follow it.
		w.disk.latency += (min(w.now-w.timedSince, 4*w.disk.latency+w.config.MinSilence) - w.disk.latency) / 4
	}
	w.disk.durableSequence = sequence
}

func (w *writer) releaseWhenDurable(m *pb.Message) {
	if !w.disk.isWritePending() {
		w.releaseMessage(m)
	} else if len(w.deferred) < maxDeferredMessages || m.GetTo() == w.config.Self {
		w.deferred = append(w.deferred, deferredMessage{sequence: w.disk.sequence, message: m})
	}
}

func (w *writer) releaseMessage(m *pb.Message) {
	if m.GetTo() == w.config.Self {
		w.step(m)
	} else {
		w.sender.sendRaftMessage(m)
	}
}

func (w *writer) releaseDeferred(sequence uint64) {
	count := 0
	for ; count < len(w.deferred) && w.deferred[count].sequence <= sequence; count++ {
		if count+1 == len(w.deferred) || w.deferred[count+1].sequence > sequence ||
			!isRedundant(w.deferred[count].message, w.deferred[count+1].message) {
			w.releaseMessage(w.deferred[count].message)
		}
	}
	w.deferred = slices.Delete(w.deferred, 0, count)
}

// isRedundant reports whether the acknowledgement next makes m redundant.
func isRedundant(m, next *pb.Message) bool {
	return m.GetType() == pb.MsgAppResp && next.GetType() == pb.MsgAppResp && !m.GetReject() && !next.GetReject() &&
		m.GetTo() == next.GetTo() && m.GetTerm() == next.GetTerm() && m.GetIndex() <= next.GetIndex()
}

// discardDeferred drops the responses about a state that a recovery has put in doubt.
func (w *writer) discardDeferred() {
	w.deferred = nil
	w.acknowledgement = deferredMessage{}
}

// isRepeatedAcknowledgement saves the response to an append that carried only a commit index. The
// repeat is sent after half a heartbeat, because the first acknowledgement may have been lost.
func (w *writer) isRepeatedAcknowledgement(m *pb.Message) bool {
	if m.GetType() != pb.MsgAppResp || m.GetReject() || m.GetTo() == w.config.Self {
		return false
	}
	last := w.acknowledgement.message
	recent := w.acknowledgement.sequence > w.disk.durableSequence || w.now-w.acknowledgedAt < w.config.HeartbeatInterval/2
	if recent && m.GetTo() == last.GetTo() && m.GetTerm() == last.GetTerm() && m.GetIndex() == last.GetIndex() {
		return true
	}
	w.acknowledgement, w.acknowledgedAt = deferredMessage{sequence: w.disk.sequence, message: m}, w.now
	return false
}
