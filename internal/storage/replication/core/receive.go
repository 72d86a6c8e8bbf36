package core

import (
	"bytes"
	"errors"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// Receive processes a peer's message, which it copies. It fails only for malformed input.
func (n *Node) Receive(now time.Duration, from uint64, data []byte) error {
	return n.receiveMessage(now, from, data, &message{})
}

// ReceiveRelayed is Receive for a message that came through a third process. Such messages only replicate the log
// and recover followers. They elect nobody, sustain no leadership and show no peer as live, because a leader needs
// direct connections.
func (n *Node) ReceiveRelayed(now time.Duration, from uint64, data []byte) error {
	return n.receiveMessage(now, from, data, &message{isRelayed: true})
}

// receiveMessage decodes data into m, and processes it.
func (n *Node) receiveMessage(now time.Duration, from uint64, data []byte, m *message) error {
	n.now = now
	if err := codec.Decode(bytes.Clone(data), m); err != nil {
		return err
	}
	if !m.isValid() || from == 0 || from == n.config.Self || from >= placeholderID {
		return errors.New("invalid replication message")
	}
	if m.isRelayed && (!m.isRelayable() || m.kind == kindStatus && !n.isLeader()) {
		return nil
	}
	p := n.getPeer(from)
	n.recoverer.compareClusterEpochs(p, m)
	if !n.recoverer.checkSequences(p, m) {
		return nil
	}
	n.elector.observeFormerLeader(p, m)
	if m.isRelayed {
		p.relayedAt = now
	} else {
		p.receivedAt = now
	}
	p.recovery = m.recovery
	p.deficit = m.deficit
	p.waiting = m.waiting
	p.isApplyLagging = m.applyLagging
	switch m.kind {
	case kindRaft:
		n.handleRaftMessage(p, m)
	case kindResign:
		n.elector.handleResignation(p, m)
	case kindStatus:
		n.handleStatus(p, m)
	case kindAdmit, kindResume:
		n.recoverer.handleAdmission(p, m)
	}
	n.processReady()
	return nil
}

func (n *Node) handleRaftMessage(p *peer, m *message) {
	messageType := pb.MessageType(m.raftType)
	if messageType == pb.MsgHeartbeat {
		n.recoverer.announceSequence(p.ID, m.replicas)
	}
	if n.recovery.isWaiting() {
		if messageType == pb.MsgHeartbeat {
			n.sender.sendStatus(p.ID)
		}
		return
	}
	n.learnCommittedMembership(m.membershipEntry)
	switch messageType {
	case pb.MsgHeartbeat:
		if !n.recoverer.checkHeartbeat(m) {
			return
		}
	case pb.MsgApp:
		if n.IsBacklogged && len(m.entries) > 0 {
			return
		}
	case pb.MsgVote, pb.MsgPreVote:
		if !n.elector.acceptVoteRequest(p, m) {
			return
		}
	case pb.MsgTimeoutNow:
		if !n.elector.canCampaign() {
			return
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if m.term == n.term && n.isLeader() {
			if !m.isRelayed {
				p.respondedAt = max(n.now, n.idleUntil)
			}
			n.pacer.creditResponse(p, m)
			if n.quorum.isResigning && n.quorum.checkQuorum() {
				n.deadline = n.now // A heartbeat withdraws the resignation.
			}
		}
	}
	n.step(m.convertToRaft(&p.ID, &n.config.Self))
	n.processReadyAfter(messageType == pb.MsgAppResp && !m.reject)
	if p.ID == n.leader && m.term == n.term && (messageType == pb.MsgApp || messageType == pb.MsgHeartbeat) {
		n.elector.observeLeader(m.isIdle)
		if messageType == pb.MsgHeartbeat {
			n.leaderView = m.replicas
		}
	}
}

func (n *Node) handleStatus(p *peer, m *message) {
	if !m.waiting {
		return
	}
	p.attempt = attemptID{m.incarnation, m.attempt}
	p.term = m.term
	p.last = m.getLastEntry()
	p.reportedAt = n.now
	switch {
	case n.isLeader() && n.log.membership.Contains(p.ID):
		n.fencer.proposeFence(p)
		n.fencer.admitIfFenced(p)
	case n.leader == 0 && (p.resumedAttempt == p.attempt || n.resumer.hasMissedResume(p)):
		n.resumer.sendResume(p)
	case p.ID == n.leader:
		n.elector.suspectLeader()
	}
}

// learnCommittedMembership commits an entry that a peer knows to be committed. Without this, a
// group could stay leaderless: the replica with the longest log does not campaign, because it knows
// that it was removed or not that it was promoted, while the others need its vote.
func (n *Node) learnCommittedMembership(entry entryID) {
	if n.leader != 0 || entry.index <= n.commit {
		return
	}
	if term, err := n.log.Term(entry.index); err == nil && term == entry.term {
		n.commit = entry.index
		n.restartRaft()
		n.processReady()
		n.writer.writeBatch(wal.Batch{})
	}
}
