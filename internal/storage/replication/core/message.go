package core

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

const messageVersion = 2

// transferContext is how the library marks a vote request that overrides a known leader.
const transferContext = "CampaignTransfer"

type messageKind uint8

const (
	kindRaft messageKind = iota // a message of the Raft library
	// the sender asks to be replaced as the leader of term; with reject, it has not stepped down
	kindResign
	kindStatus // the sender's term and last entry
	kindAdmit  // the receiver's recovery may proceed in term, up to index; with reject, its log is superseded
	kindResume // all voters are restored, and the sender has the best log
)

// message is the unit of the wire protocol.
type message struct {
	kind      messageKind
	isRelayed bool // set by the receiver, and not encoded

	incarnation, sequence uint64 // the sender's process and its last durable batch
	// seen is the sender's record of the receiver's incarnation and sequence.
	seenIncarnation, seenSequence uint64
	recovery                      wal.RecoveryCause
	deficit                       Deficit
	waiting                       bool   // the sender is recovering and has not been admitted
	applyLagging                  bool   // the sender's state machine is far behind its log
	isIdle                        bool   // the next heartbeat is up to idleHeartbeatInterval away
	attempt                       uint64 // identifies the recovery that a status, admit or resume is about

	raftType                                 uint8
	term, logTerm, index, commit, rejectHint uint64
	reject, transfer                         bool
	entries                                  []wal.Entry
	// a committed entry at or after the sender's last membership change, in pre-votes
	membershipEntry entryID
	replicas        []Replica // in heartbeats
}

func (m *message) Code(c *codec.Coder) {
	codec.Version(c, messageVersion)
	codec.Uint(c, &m.kind)
	codec.Fixed64(c, &m.incarnation)
	codec.Fixed64(c, &m.seenIncarnation)
	for _, field := range []*uint64{
		&m.sequence, &m.seenSequence, &m.attempt, &m.term, &m.logTerm, &m.index, &m.commit, &m.rejectHint,
	} {
		codec.Uint(c, field)
	}
	codec.Uint(c, &m.membershipEntry.term)
	codec.Uint(c, &m.membershipEntry.index)
	codec.Uint(c, &m.recovery)
	codec.Uint(c, &m.deficit)
	codec.Uint(c, &m.raftType)
	codec.Flags(c, &m.waiting, &m.reject, &m.transfer, &m.applyLagging, &m.isIdle)
	wal.CodeEntries(c, &m.entries)
	codec.SliceFunc(c, &m.replicas, func(c *codec.Coder, replica *Replica) {
		codec.Uint(c, &replica.ID)
		codec.String(c, (*string)(&replica.State))
		codec.Flags(c, &replica.Voter)
		codec.Uint(c, &replica.Match)
		codec.Uint(c, &replica.Deficit)
	})
}

// isValid rejects what the library would treat as a local instruction or panic on.
func (m *message) isValid() bool {
	if m.kind != kindRaft {
		return m.kind <= kindResume
	}
	if m.term == 0 || (len(m.entries) > 0 && m.entries[0].Index != m.index+1) {
		return false
	}
	switch pb.MessageType(m.raftType) {
	case pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgTimeoutNow,
		pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp:
		return true
	default:
		return false
	}
}

// isRelayable reports whether m passes between a leader and a follower that is not being elected.
func (m *message) isRelayable() bool {
	switch pb.MessageType(m.raftType) {
	case pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp:
		return m.kind == kindRaft
	default:
		return m.kind == kindResign || m.kind == kindStatus || m.kind == kindAdmit
	}
}

func (m *message) getLastEntry() entryID { return entryID{term: m.logTerm, index: m.index} }

func convertFromRaft(m *pb.Message) message {
	return message{
		raftType: uint8(m.GetType()), term: m.GetTerm(), logTerm: m.GetLogTerm(), index: m.GetIndex(),
		commit: m.GetCommit(), rejectHint: m.GetRejectHint(), reject: m.GetReject(),
		transfer: string(m.GetContext()) == transferContext, entries: convertFromRaftEntries(m.GetEntries()),
	}
}

// convertToRaft returns a library message whose fields point into m.
func (m *message) convertToRaft(from, to *uint64) *pb.Message {
	converted := &pb.Message{
		Type: pb.MessageType(m.raftType).Enum(), From: from, To: to, Term: &m.term, LogTerm: &m.logTerm, Index: &m.index,
		Commit: &m.commit, RejectHint: &m.rejectHint, Reject: &m.reject, Entries: convertToRaftEntries(m.entries),
	}
	if m.transfer {
		converted.Context = []byte(transferContext)
	}
	return converted
}

func convertFromRaftEntry(entry *pb.Entry) wal.Entry {
	return wal.Entry{
		Index: entry.GetIndex(),
		Term:  entry.GetTerm(),
		Kind:  wal.Kind(entry.GetType()),
		Data:  entry.GetData(),
	}
}

func convertFromRaftEntries(entries []*pb.Entry) []wal.Entry {
	converted := make([]wal.Entry, len(entries))
	for i, entry := range entries {
		converted[i] = convertFromRaftEntry(entry)
	}
	return converted
}

// convertToRaftEntries stores the kind as the entry type. The library interprets only its two
// membership types, and passes any other value through.
func convertToRaftEntries(entries []wal.Entry) []*pb.Entry {
	converted := make([]*pb.Entry, len(entries))
	for i := range entries {
		entry := &entries[i]
		converted[i] = &pb.Entry{
			Index: &entry.Index,
			Term:  &entry.Term,
			Type:  pb.EntryType(entry.Kind).Enum(),
			Data:  entry.Data,
		}
	}
	return converted
}

// entryID orders logs as Raft's election rule does.
type entryID struct{ term, index uint64 }

func (a entryID) isBefore(b entryID) bool {
	return a.term < b.term || (a.term == b.term && a.index < b.index)
}
