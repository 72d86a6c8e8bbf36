package core

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// sender encodes messages, and adds to each what both sides know of each other's disk.
type sender struct {
	*replica
	buffer []byte
	// outgoing is the message being encoded, kept here so that it is not allocated.
	outgoing message
}

func (s *sender) send(to uint64, m message) {
	p := s.getPeer(to)
	m.incarnation, m.sequence = s.config.Incarnation, s.disk.durableSequence
	m.seenIncarnation, m.seenSequence = p.Incarnation, p.Sequence
	m.recovery = s.recovery.cause
	m.deficit = s.measureLocalDeficit()
	m.waiting = s.recovery.isWaiting()
	m.applyLagging = s.isApplyLagging()
	s.outgoing = m
	s.buffer = codec.Append(s.buffer[:0], &s.outgoing)
	s.config.Host.Send(to, s.buffer)
}

func (s *sender) sendRaftMessage(m *pb.Message) {
	converted := convertFromRaft(m)
	switch m.GetType() {
	case pb.MsgHeartbeat:
		converted.replicas, converted.isIdle = s.leaderView, s.idleUntil > s.now
	case pb.MsgPreVote, pb.MsgPreVoteResp:
		converted.membershipEntry = s.log.membershipEntry
	}
	s.send(m.GetTo(), converted)
}

func (s *sender) sendStatus(to uint64) {
	// Peers must record the raised sequence before they act on the recovery.
	if !s.recovery.isWaiting() || s.disk.durableSequence > s.recovery.baseSequence {
		s.send(
			to,
			message{
				kind:    kindStatus,
				attempt: s.recovery.baseSequence,
				term:    s.term,
				logTerm: s.log.last.term,
				index:   s.log.last.index,
			},
		)
	}
}
