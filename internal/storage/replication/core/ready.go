package core

import (
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// restartRaft replaces the library's state with a follower that has n's log, term and vote.
func (n *Node) restartRaft() {
	n.log.hardState = &pb.HardState{Term: new(n.term), Vote: new(n.vote), Commit: new(n.commit)}
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID: n.config.Self, Storage: &n.log, Applied: n.log.delivered,
		// Only the leader ticks, once per heartbeat, and the election timeout never expires.
		HeartbeatTick: 1, ElectionTick: math.MaxInt / 4,
		// With CheckQuorum, a replica ignores candidates until it has forgotten its leader.
		CheckQuorum: true, PreVote: true, AsyncStorageWrites: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: maxUncommittedBytes, MaxUncommittedEntriesSize: maxUncommittedBytes,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	assertNoError(err)
	n.updateRole()
}

// processReady performs the library's outputs until it has none.
func (n *Node) processReady() {
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		mustWrite := false
		if state := ready.HardState; state != nil {
			mustWrite = state.GetTerm() != n.term || state.GetVote() != n.vote
			n.vote, n.commit = state.GetVote(), state.GetCommit()
		}
		if mustWrite || ready.SoftState != nil {
			n.updateRole()
		}
		var voteRequests []*pb.Message
		for _, m := range ready.Messages {
			switch {
			case m.GetTo() == placeholderID, n.isCommitNotice(m):
			case m.GetType() == pb.MsgStorageAppend:
				n.handleAppend(m, mustWrite)
			case m.GetType() == pb.MsgStorageApply:
				n.deliverEntries(m)
			case m.GetType() == pb.MsgSnap:
				n.requestSnapshot(m.GetTo())
			case m.GetType() == pb.MsgApp:
				n.pacer.queueAppend(m)
			case m.GetType() == pb.MsgVote:
				voteRequests = append(voteRequests, m)
			default:
				n.sender.sendRaftMessage(m)
			}
		}
		// A candidate asks for votes only once its term is durable. Otherwise it could win, crash,
		// and win the same term again.
		for _, m := range voteRequests {
			n.writer.releaseWhenDurable(m)
		}
	}
	if n.transfer.target != 0 && !n.transfer.isRequested {
		n.transfer.continueTransfer()
	}
}

// processReadyAfter is processReady after an input that may be an acknowledgement of entries.
func (n *Node) processReadyAfter(isAcknowledgement bool) {
	n.isAcknowledging = isAcknowledgement
	n.processReady()
	n.isAcknowledging = false
}

// isCommitNotice reports whether m only announces the commit of an application entry. The next
// append or heartbeat does that too, so dropping m saves a third of the packets of a commit.
func (n *Node) isCommitNotice(m *pb.Message) bool {
	return n.isAcknowledging && m.GetType() == pb.MsgApp && len(m.GetEntries()) == 0 && n.proposer.tenure != 0 &&
		n.proposer.changeIndex <= n.log.applied
}

// updateRole reacts to a change of the library's role, leader or term.
func (n *Node) updateRole() {
	status := n.raft.BasicStatus()
	previousRole := n.role
	previousLeader := n.leader
	previousTerm := n.term
	n.role = status.RaftState
	n.leader = status.Lead
	n.term = status.GetTerm()
	newTerm := n.term != previousTerm
	if previousRole == raft.StateLeader && (!n.isLeader() || newTerm) {
		n.endLeadership(newTerm)
	}
	if n.isLeader() && (previousRole != raft.StateLeader || newTerm) {
		n.beginLeadership()
	}
	if n.leader != previousLeader || newTerm {
		n.elector.handleLeaderChange(previousLeader, newTerm)
	}
}

// handleAppend starts a write. Votes and acknowledgements, the leader's own included, wait until
// it is durable. The library is told at once that the entries are stable, which affects only when
// they may be applied: an entry that a majority has made durable does not wait for the local disk.
func (n *Node) handleAppend(m *pb.Message, mustWrite bool) {
	batch := wal.Batch{Entries: convertFromRaftEntries(m.GetEntries())}
	if snapshot := m.GetSnapshot(); snapshot != nil {
		n.log.reset(snapshot)
		batch.ResetIndex = n.log.last.index
		n.config.Host.Deliver(
			Event{
				Kind:       EventRestore,
				Entry:      wal.Entry{Index: n.log.last.index, Term: n.log.last.term},
				Membership: n.log.membership,
			},
		)
	}
	n.log.appendEntries(m.GetEntries())
	n.detector.observeAppend(n.now, countBytes(m.GetEntries()))
	if mustWrite || batch.ResetIndex != 0 || len(batch.Entries) > 0 {
		n.writer.writeBatch(batch)
	} else if m.Commit != nil {
		n.writer.scheduleCommitFlush()
	}
	for _, response := range m.GetResponses() {
		if response.GetType() == pb.MsgStorageAppendResp {
			n.step(response)
		} else if !n.writer.isRepeatedAcknowledgement(response) {
			n.writer.releaseWhenDurable(response)
		}
	}
}

// deliverEntries passes committed entries to the host. The library counts them as applied at once,
// so membership changes and elections do not wait for the state machine.
func (n *Node) deliverEntries(m *pb.Message) {
	for _, committed := range m.GetEntries() {
		entry := convertFromRaftEntry(committed)
		n.log.markDelivered(n.now, entry)
		if entry.Kind == wal.KindBootstrap || entry.Kind == wal.KindMembershipChange {
			n.applyMembershipEntry(entry)
		}
		n.config.Host.Deliver(Event{Kind: EventCommit, Entry: entry, Membership: n.log.membership})
		if entry.Kind == wal.KindEmpty && n.transfer.target == 0 {
			n.proposer.beginTenureAfter(entry)
		}
	}
	n.log.applyLag.observe(n.now, n.log.applied, n.log.delivered)
	for _, response := range m.GetResponses() {
		n.step(response)
	}
}
