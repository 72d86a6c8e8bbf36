package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// ReportLocalSnapshot reports that the state at index, an entry of kind wal.KindSeal, is durable.
// Earlier entries leave memory, except for half a segment, for followers that lag slightly.
func (n *Node) ReportLocalSnapshot(now time.Duration, index uint64) {
	n.now = now
	n.log.compact(index, n.config.SegmentBytes/2)
}

func (n *Node) requestSnapshot(to uint64) {
	if p := n.getPeer(to); n.isReachable(p) && !p.waiting {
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
	if n.recovery.isWaiting() || term == 0 {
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
	if n.recovery.isWaiting() || term < n.term || len(entries) == 0 || entries[0].Index > n.commit+1 {
		return 0
	}
	start := int(min(n.commit+1-entries[0].Index, uint64(len(entries))))
	count = start
	for size := int64(0); count < len(entries) && size < maxRangeBytes; count++ {
		size += wal.GetEntryCost(entries[count].Data)
	}
	if count > start {
		commitTerm, err := n.log.Term(n.commit)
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

func convertToRaftSnapshot(info wal.SnapshotInfo) *pb.Snapshot {
	return &pb.Snapshot{
		Metadata: &pb.SnapshotMetadata{Index: &info.Index, Term: &info.Term, ConfState: convertToConfState(info.Membership)},
	}
}
