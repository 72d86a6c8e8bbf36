package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// transfer passes the leadership to a voter, on request or when the local disk lags.
type transfer struct {
	*replica
	sender   *sender
	proposer *proposer
	transferState
}

// transferState is zero on a replica that is not the leader.
type transferState struct {
	target      uint64 // zero unless a transfer is in progress
	abortAt     time.Duration
	isRequested bool // the target was told to campaign

	// The local disk has lacked the committed entry at lagIndex since lagSince.
	lagIndex uint64
	lagSince time.Duration
}

// beginTransfer implements Node.TransferLeadership.
func (t *transfer) beginTransfer(to uint64) error {
	if err := t.proposer.checkTenure(); err != nil || to == t.config.Self {
		return err
	}
	candidates := slices.DeleteFunc(t.listReplicas(), func(replica Replica) bool {
		return replica.State != StateVoter || replica.ID == t.config.Self || (to != 0 && replica.ID != to)
	})
	if len(candidates) == 0 {
		return fmt.Errorf("no live, caught-up voter matches transfer target %d (0 means any)", to)
	}
	candidates = slices.DeleteFunc(candidates, t.isLagging)
	if len(candidates) == 0 {
		return fmt.Errorf("%w: every voter that matches transfer target %d (0 means any) lags", ErrRetryable, to)
	}
	target := slices.MaxFunc(candidates, func(a, b Replica) int { return cmp.Compare(a.Match, b.Match) })
	t.proposer.endTenure()
	t.target = target.ID
	t.abortAt = t.now + t.config.MaxSilence + 4*t.disk.latency
	t.isRequested = false
	t.continueTransfer()
	return nil
}

// isLagging reports whether a follower is silent, or behind in its log or its state machine.
func (t *transfer) isLagging(replica Replica) bool {
	p := t.getPeer(replica.ID)
	return p.isApplyLagging || max(t.now-p.respondedAt, p.matchLag.getLag(t.now)) > t.getFailureTimeout()
}

// continueTransfer does not use the library's transfer, which only an election timeout can abort.
func (t *transfer) continueTransfer() {
	if t.now >= t.abortAt || t.now-t.getPeer(t.target).respondedAt > t.getFailureTimeout() {
		t.target = 0
		t.proposer.endTenure()
		t.proposer.proposeEntry(wal.KindEmpty, nil)
	} else if t.getMatch(t.target) == t.log.last.index {
		t.isRequested = true
		t.sender.send(t.target, message{raftType: uint8(pb.MsgTimeoutNow), term: t.term})
	}
}

// tick continues a transfer, or begins one if the local disk lags.
func (t *transfer) tick() {
	if t.target != 0 {
		t.continueTransfer()
		return
	}
	if !t.isLeader() {
		return
	}
	lag := t.measureDiskLag()
	if lag <= t.config.DiskStallTimeout+2*t.disk.latency {
		return
	}
	err := t.beginTransfer(0)
	if err == nil {
		t.config.Logger.Warn("leader transfers leadership because its disk lags", "target", t.target, "lag", lag)
		t.lagSince = t.now
	}
}

// measureDiskLag returns how long the local disk has lacked a committed entry.
func (t *transfer) measureDiskLag() time.Duration {
	if durableIndex := t.getMatch(t.config.Self); durableIndex >= t.lagIndex {
		t.lagIndex, t.lagSince = t.commit, t.now
	}
	return t.now - t.lagSince
}
