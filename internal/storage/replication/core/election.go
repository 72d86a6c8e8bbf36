package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// maxVoteBackoff limits the doubling of the vote timeout over consecutive terms without a leader.
const maxVoteBackoff = 6

type electionState struct {
	detector detector
	// deadline is the next heartbeat of a leader, the next status of a waiting replica, and the
	// failure timeout or next campaign of any other.
	deadline time.Duration
	extended bool // the failure timeout was extended once, because this process was paused

	leaderContactAt time.Duration
	formerLeader    uint64 // the leader that was last lost
	formerContactAt time.Duration
	awaitingFormer  bool // no message from formerLeader has arrived since
	leaderlessSince time.Duration
	leaderlessTerms int  // terms begun since the last leader
	yielded         bool // a campaign was postponed for another candidate in this term
	campaignedAt    time.Duration
}

func (n *Node) getFailureTimeout() time.Duration {
	return n.detector.getTimeout(n.now, &n.config.Tuning)
}

// addJitter returns between one and 1.5 times duration.
func (n *Node) addJitter(duration time.Duration) time.Duration {
	return duration + time.Duration(n.random.Int64N(int64(duration/2)+1))
}

// observeLeader restarts the failure timeout after a message from the leader.
func (n *Node) observeLeader() {
	n.detector.observeGap(n.now, n.now-n.leaderContactAt, &n.config.Tuning)
	n.leaderContactAt = n.now
	n.deadline = n.now + n.getFailureTimeout()
	n.extended = false
}

// observeFormerLeader learns from a false suspicion: the leader was only late.
func (n *Node) observeFormerLeader(p *peer, m *message) {
	if n.awaitingFormer && p.ID == n.formerLeader {
		n.awaitingFormer = false
		if messageType := pb.MessageType(m.raftType); messageType == pb.MsgApp || messageType == pb.MsgHeartbeat {
			n.detector.observeGap(n.now, n.now-n.formerContactAt, &n.config.Tuning)
		}
	}
}

func (n *Node) handleLeaderChange(previousLeader uint64, newTerm bool) {
	n.leaderView, n.yielded = nil, false
	if previousLeader != 0 {
		n.formerLeader = previousLeader
		n.formerContactAt = n.leaderContactAt
		n.awaitingFormer = true
		n.leaderlessSince = n.now
	}
	switch {
	case n.isLeader():
		n.leaderlessTerms = 0
	case n.leader != 0:
		n.leaderlessTerms, n.leaderContactAt = 0, n.now
		n.observeLeader()
	case newTerm:
		// An election is in progress. It needs a write here and a write on a voter.
		timeout := (n.getFailureTimeout()/2 + 4*n.writes.latency) << min(n.leaderlessTerms, maxVoteBackoff)
		n.deadline = n.now + n.addJitter(min(timeout, 8*n.config.MaxSilence))
		n.leaderlessTerms++
	default:
		n.scheduleCampaign()
	}
}

// scheduleCampaign staggers the voters by ID, with the former leader last, to avoid split votes.
func (n *Node) scheduleCampaign() {
	rank := 0
	for _, id := range n.membership.Voters {
		if id != n.formerLeader && (id < n.config.Self || n.config.Self == n.formerLeader) {
			rank++
		}
	}
	if n.isApplyLagging() {
		rank += len(n.membership.Voters)
	}
	n.deadline = n.now + time.Duration(rank)*n.config.HeartbeatInterval
}

// handleResignation also answers as for a heartbeat. A leader that has not stepped down gets a quarter
// of the failure timeout to receive that answer and continue, because its network may have recovered.
func (n *Node) handleResignation(p *peer, m *message) {
	if m.term != n.term || n.isWaiting() {
		return
	}
	n.send(p.ID, message{raftType: uint8(pb.MsgHeartbeatResp), term: n.term})
	switch {
	case p.ID != n.leader:
	case m.reject:
		n.deadline = min(n.deadline, n.now+n.getFailureTimeout()/4)
	default:
		n.suspectLeader()
	}
}

func (n *Node) suspectLeader() {
	n.config.Logger.Info(
		"leader is suspected",
		"leader",
		n.leader,
		"silence",
		n.now-n.leaderContactAt,
		"timeout",
		n.getFailureTimeout(),
	)
	assertNoError(n.raft.ForgetLeader())
	n.processReady()
	if n.deadline <= n.now {
		n.campaign()
	}
}

func (n *Node) tickFollower() {
	switch {
	case n.leader == 0:
		n.campaign()
	case !n.extended && n.now-n.deadline > n.config.HeartbeatInterval/2:
		// The timer is late, so the leader's messages may be waiting to be read.
		n.extended, n.deadline = true, n.now+2*n.config.HeartbeatInterval
	default:
		n.suspectLeader()
	}
}

func (n *Node) canCampaign() bool {
	return n.canVoteFor(n.last) && slices.Contains(n.membership.Voters, n.config.Self)
}

// campaign starts a round of pre-votes. Rounds repeat quickly at first, because a peer ignores
// them until its own failure timeout has expired.
func (n *Node) campaign() {
	interval := min(n.config.HeartbeatInterval/2+(n.now-n.leaderlessSince)/8, n.config.MaxSilence/4)
	n.deadline = n.now + n.addJitter(interval)
	// A replica whose writes are pending could not complete an election, and would hinder others.
	if n.canCampaign() && !n.writes.isPending() {
		n.campaignedAt = n.now
		assertNoError(n.raft.Campaign())
	}
}

// acceptVoteRequest reports whether the library should see a vote request or pre-vote request.
func (n *Node) acceptVoteRequest(p *peer, m *message) bool {
	candidate := m.getLastEntry()
	if !n.canVoteFor(candidate) {
		return false
	}
	if pb.MessageType(m.raftType) == pb.MsgVote || m.term <= n.term {
		return true
	}
	if p.ID == n.leader {
		n.suspectLeader() // It restarted or stepped down.
	}
	switch {
	case n.leader != 0 || n.leaderlessTerms > 0:
	case candidate.isBefore(n.last):
		if n.now-n.campaignedAt >= n.config.HeartbeatInterval/2 && !n.yielded {
			n.campaign()
		}
	case candidate == n.last && p.ID > n.config.Self && n.role == raft.StatePreCandidate:
		// Of two equal pre-candidates the lower ID proceeds, for as long as it may plausibly win.
		return n.now-n.leaderlessSince > n.config.MaxSilence
	case !n.yielded:
		// Only once per term: the candidate may be unable to receive the response.
		n.yielded, n.deadline = true, max(n.deadline, n.now+2*n.config.HeartbeatInterval)
	}
	return true
}
