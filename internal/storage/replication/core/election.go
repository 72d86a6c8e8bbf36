package core

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// maxVoteBackoff limits the doubling of the vote timeout over consecutive terms without a leader.
const maxVoteBackoff = 6

// elector decides when a follower suspects its leader, when it campaigns, and which candidates it considers.
type elector struct {
	*replica
	sender *sender
	random *rand.Rand

	leaderContactAt time.Duration // includes the heartbeats that an idle leader omits, so it can be ahead
	isExtended      bool          // the failure timeout was extended once, because this process was paused

	formerLeader     uint64 // the leader that was last lost
	formerContactAt  time.Duration
	isAwaitingFormer bool // no message from formerLeader has arrived since

	leaderlessSince time.Duration
	leaderlessTerms int  // terms begun since the last leader
	hasYielded      bool // a campaign was postponed for another candidate in this term
	campaignedAt    time.Duration
}

// addJitter returns between one and 1.5 times duration.
func (e *elector) addJitter(duration time.Duration) time.Duration {
	return duration + time.Duration(e.random.Int64N(int64(duration/2)+1))
}

// observeLeader restarts the failure timeout after a message from the leader.
func (e *elector) observeLeader(isIdle bool) {
	e.detector.observeGap(e.now, e.now-e.leaderContactAt, &e.config.Tuning)
	e.leaderContactAt = max(e.leaderContactAt, e.now)
	if isIdle {
		e.leaderContactAt = e.now + max(idleHeartbeatInterval-e.config.HeartbeatInterval, 0)
	}
	e.deadline = e.leaderContactAt + e.getFailureTimeout()
	e.isExtended = false
}

// observeFormerLeader learns from a false suspicion: the leader was only late.
func (e *elector) observeFormerLeader(p *peer, m *message) {
	if e.isAwaitingFormer && p.ID == e.formerLeader {
		e.isAwaitingFormer = false
		if messageType := pb.MessageType(m.raftType); messageType == pb.MsgApp || messageType == pb.MsgHeartbeat {
			e.detector.observeGap(e.now, e.now-e.formerContactAt, &e.config.Tuning)
		}
	}
}

func (e *elector) handleLeaderChange(previousLeader uint64, newTerm bool) {
	e.leaderView = nil
	e.hasYielded = false
	if previousLeader != 0 {
		e.formerLeader = previousLeader
		e.formerContactAt = e.leaderContactAt
		e.isAwaitingFormer = true
		e.leaderlessSince = e.now
	}
	switch {
	case e.isLeader():
		e.leaderlessTerms = 0
	case e.leader != 0:
		e.leaderlessTerms = 0
		e.leaderContactAt = e.now
		e.observeLeader(false)
	case newTerm:
		// An election is in progress. It needs a write here and a write on a voter.
		timeout := (e.getFailureTimeout()/2 + 4*e.disk.latency) << min(e.leaderlessTerms, maxVoteBackoff)
		e.deadline = e.now + e.addJitter(min(timeout, 8*e.config.MaxSilence))
		e.leaderlessTerms++
	default:
		e.scheduleCampaign()
	}
}

// scheduleCampaign staggers the voters by ID, with the former leader last, to avoid split votes.
func (e *elector) scheduleCampaign() {
	rank := 0
	for _, id := range e.log.membership.Voters {
		if id != e.formerLeader && (id < e.config.Self || e.config.Self == e.formerLeader) {
			rank++
		}
	}
	if e.isApplyLagging() {
		rank += len(e.log.membership.Voters)
	}
	e.deadline = e.now + time.Duration(rank)*e.config.HeartbeatInterval
}

// handleResignation also answers as for a heartbeat. A leader that has not stepped down gets a quarter
// of the failure timeout to receive that answer and continue, because its network may have recovered.
func (e *elector) handleResignation(p *peer, m *message) {
	if m.term != e.term || e.recovery.isWaiting() {
		return
	}
	e.sender.send(p.ID, message{raftType: uint8(pb.MsgHeartbeatResp), term: e.term})
	switch {
	case p.ID != e.leader:
	case m.reject:
		e.deadline = min(e.deadline, e.now+e.getFailureTimeout()/4)
	default:
		e.suspectLeader()
	}
}

func (e *elector) suspectLeader() {
	e.config.Logger.Info(
		"leader is suspected",
		"leader",
		e.leader,
		"silence",
		e.now-e.leaderContactAt,
		"timeout",
		e.getFailureTimeout(),
	)
	assertNoError(e.raft.ForgetLeader())
	e.driver.processReady()
	if e.deadline <= e.now {
		e.campaign()
	}
}

func (e *elector) tick() {
	switch {
	case e.leader == 0:
		e.campaign()
	case !e.isExtended && e.now-e.deadline > e.config.HeartbeatInterval/2:
		// The timer is late, so the leader's messages may be waiting to be read.
		e.isExtended, e.deadline = true, e.now+2*e.config.HeartbeatInterval
	default:
		e.suspectLeader()
	}
}

func (e *elector) canCampaign() bool {
	return e.recovery.canVoteFor(e.log.last) && slices.Contains(e.log.membership.Voters, e.config.Self)
}

// campaign starts a round of pre-votes. Rounds repeat quickly at first, because a peer ignores
// them until its own failure timeout has expired.
func (e *elector) campaign() {
	interval := min(e.config.HeartbeatInterval/2+(e.now-e.leaderlessSince)/8, e.config.MaxSilence/4)
	e.deadline = e.now + e.addJitter(interval)
	// A replica whose writes are pending could not complete an election, and would hinder others.
	if e.canCampaign() && !e.disk.isWritePending() {
		e.campaignedAt = e.now
		assertNoError(e.raft.Campaign())
	}
}

// acceptVoteRequest reports whether the library should see a vote request or pre-vote request.
func (e *elector) acceptVoteRequest(p *peer, m *message) bool {
	candidate := m.getLastEntry()
	if !e.recovery.canVoteFor(candidate) {
		return false
	}
	if pb.MessageType(m.raftType) == pb.MsgVote || m.term <= e.term {
		return true
	}
	if p.ID == e.leader {
		e.suspectLeader() // It restarted or stepped down.
	}
	switch {
	case e.leader != 0 || e.leaderlessTerms > 0:
	case candidate.isBefore(e.log.last):
		if e.now-e.campaignedAt >= e.config.HeartbeatInterval/2 && !e.hasYielded {
			e.campaign()
		}
	case candidate == e.log.last && p.ID > e.config.Self && e.role == raft.StatePreCandidate:
		// Of two equal pre-candidates the lower ID proceeds, for as long as it may plausibly win.
		return e.now-e.leaderlessSince > e.config.MaxSilence
	case !e.hasYielded:
		// Only once per term: the candidate may be unable to receive the response.
		e.hasYielded, e.deadline = true, max(e.deadline, e.now+2*e.config.HeartbeatInterval)
	}
	return true
}
