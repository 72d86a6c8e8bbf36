package core

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// raftLog is the log in memory, and how far the state machine has applied it.
// It includes entries that are not yet durable.
type raftLog struct {
	*raft.MemoryStorage
	hardState *pb.HardState // at the library's last start
	last      entryID

	membership      wal.Membership // at delivered; replaced, never modified
	membershipEntry entryID        // the entry or snapshot that set membership
	delivered       uint64         // the last index passed to Host.Deliver
	applied         uint64
	applyLag        lagMeter

	sealedIndex   uint64
	unsealedBytes int64         // cost of the delivered entries after sealedIndex
	unsealedSince time.Duration // when the first application entry among them was delivered
	unsealedTerm  uint64        // of that entry
	hasUnsealed   bool
	// termChangedAt is when the first entry of a later term was delivered, if hasTermChanged.
	termChangedAt  time.Duration
	hasTermChanged bool
}

// InitialState implements raft.Storage. The library calls it only when it starts.
func (l *raftLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return l.hardState, convertToConfState(l.membership), nil
}

func (l *raftLog) reset(snapshot *pb.Snapshot) {
	assertNoError(l.ApplySnapshot(snapshot))
	metadata := snapshot.GetMetadata()
	l.last = entryID{term: metadata.GetTerm(), index: metadata.GetIndex()}
	l.delivered = l.last.index
	l.membership = convertFromConfState(metadata.GetConfState())
	l.membershipEntry = l.last
	l.markSealed(l.last.index)
}

func (l *raftLog) appendEntries(entries []*pb.Entry) {
	if len(entries) > 0 {
		assertNoError(l.Append(entries))
		last := entries[len(entries)-1]
		l.last = entryID{term: last.GetTerm(), index: last.GetIndex()}
	}
}

// compact records a snapshot at index, and keeps at most maxRetainedBytes of the entries that it covers.
func (l *raftLog) compact(index uint64, maxRetainedBytes int64) {
	if _, err := l.CreateSnapshot(index, nil, nil); err != nil {
		return // A newer snapshot was installed meanwhile.
	}
	firstIndex, _ := l.FirstIndex()
	entries, err := l.Entries(firstIndex, index+1, math.MaxUint64)
	assertNoError(err)
	var retainedBytes int64
	for _, entry := range slices.Backward(entries) {
		retainedBytes += wal.GetEntryCost(entry.GetData())
		if retainedBytes > maxRetainedBytes {
			assertNoError(l.Compact(entry.GetIndex()))
			return
		}
	}
}

func (l *raftLog) markDelivered(now time.Duration, entry wal.Entry) {
	l.delivered = entry.Index
	l.unsealedBytes += wal.GetEntryCost(entry.Data)
	if entry.Kind == wal.KindSeal {
		l.markSealed(entry.Index)
	} else if entry.Kind == wal.KindApplication && !l.hasUnsealed {
		l.hasUnsealed = true
		l.unsealedSince, l.unsealedTerm = now, entry.Term
	} else if l.hasUnsealed && !l.hasTermChanged && entry.Term != l.unsealedTerm {
		l.hasTermChanged, l.termChangedAt = true, now
	}
}

func (l *raftLog) markSealed(index uint64) {
	l.sealedIndex = index
	l.unsealedBytes = 0
	l.hasUnsealed, l.hasTermChanged = false, false
}

// inheritedAgeDivisor limits the time after a change of term to this fraction of Tuning.SegmentAge. A new leader does
// not know the age of earlier entries, which it may have delivered after a restart or a partition.
const inheritedAgeDivisor = 9

func (l *raftLog) isSealDue(now time.Duration, tuning *Tuning) bool {
	if l.hasTermChanged && now-l.termChangedAt >= tuning.SegmentAge/inheritedAgeDivisor {
		return true
	}
	return l.unsealedBytes >= tuning.SegmentBytes || (l.hasUnsealed && now-l.unsealedSince >= tuning.SegmentAge)
}
