package core

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

const (
	maxAppendBytes      = 256 << 10 // of one message, unless a single entry is larger
	maxInflightBytes    = 8 << 20   // sent to one follower and not yet durable there
	maxInflightMessages = 4096
	maxUncommittedBytes = 64 << 20

	// never is a deadline that does not expire, and -never a time before any other.
	never = time.Duration(math.MaxInt64 / 4)
)

// Host performs a Node's outputs. Its methods must not block or call the Node.
type Host interface {
	// Send transmits a message, which is valid only during the call. It may be lost, duplicated or reordered.
	Send(to uint64, message []byte)
	// Write makes batches durable in order. The host then calls Node.CompleteWrite.
	Write(batch wal.Batch)
	// Deliver queues an event for the state machine. The host then calls Node.ReportApplied.
	Deliver(event Event)
	// SendSnapshot brings a peer at least to the newest snapshot. The peer calls Node.InstallSnapshot,
	// Node.InstallEntries or both, with term. The host then calls Node.ReportSnapshot.
	SendSnapshot(to, term uint64)
}

// Config configures a Node.
type Config struct {
	Self uint64
	// Incarnation is a random number other than zero, new at every start. It also seeds the election jitter.
	Incarnation uint64
	Host        Host
	Logger      *slog.Logger // default: no output
	// GetWallTime dates the cluster epoch of a resumed group. Without it, the group stays in its epoch.
	GetWallTime func() time.Time
	Tuning
}

// peer is what a replica knows of another.
type peer struct {
	wal.PeerRecord
	receivedAt  time.Duration // the last message of any kind
	respondedAt time.Duration // the last response to this replica as leader
	recovery    wal.RecoveryCause
	// isApplyLagging is the peer's last statement that it could not lead at once.
	isApplyLagging bool
	matchLag       lagMeter // behind this leader's commit index
	pacer          appendPacer
	peerRecovery
}

// Node is one replica's protocol state. It is not safe for concurrent use.
type Node struct {
	// IsBacklogged makes a follower ignore entries, which the leader then sends again.
	IsBacklogged bool

	config  Config
	raft    *raft.RawNode
	storage storage
	random  *rand.Rand
	now     time.Duration
	peers   []*peer // sorted by ID
	buffer  []byte
	// outgoing is the message being encoded, kept here so that it is not allocated.
	outgoing message
	// isAcknowledging is set while the outputs of an acknowledgement are performed.
	isAcknowledging bool

	// The library's state after the last Ready.
	role       raft.StateType
	leader     uint64
	term, vote uint64
	commit     uint64
	last       entryID

	membership      wal.Membership // at delivered; replaced, never modified
	membershipEntry entryID        // the entry or snapshot that set membership
	delivered       uint64         // the last index passed to Host.Deliver
	applied         uint64
	applyLag        lagMeter
	leaderView      []Replica

	writes writeState
	// Each embedded struct belongs to the file of the same name.
	electionState
	leaderState
	recoveryState
}

// New starts a replica from the contents of its disk. The state machine must hold the state of
// contents.Snapshot; the committed entries after it are delivered before New returns.
func New(now time.Duration, config Config, contents wal.Contents) *Node {
	config.Tuning = config.applyDefaults()
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	state, snapshot := contents.State, contents.Snapshot
	n := &Node{
		config: config, now: now, random: rand.New(rand.NewPCG(config.Incarnation, config.Self)),
		storage: storage{MemoryStorage: raft.NewMemoryStorage()},
		term:    state.Term, vote: state.Vote, commit: state.Commit,
		writes: writeState{sequence: state.Sequence, durableSequence: state.Sequence, flushAt: never},
	}
	for _, record := range state.Peers {
		n.getPeer(record.ID).PeerRecord = record
	}
	if snapshot.Index > 0 {
		n.resetLog(convertToRaftSnapshot(snapshot))
	}
	n.applied = snapshot.Index
	n.appendToLog(convertToRaftEntries(contents.Entries))
	n.baseSequence, n.leaderlessSince = state.Sequence, now
	n.restartRaft()
	n.processReady()
	n.scheduleCampaign()
	if state.Recovery != wal.CauseNone {
		n.beginRecovery(state.Recovery, 0)
	}
	return n
}

// restartRaft replaces the library's state with a follower that has n's log, term and vote.
func (n *Node) restartRaft() {
	n.storage.hardState = &pb.HardState{Term: new(n.term), Vote: new(n.vote), Commit: new(n.commit)}
	n.storage.membership = n.membership
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID: n.config.Self, Storage: &n.storage, Applied: n.delivered,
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

// assertNoError panics on an error that only a bug in this package can cause.
func assertNoError(err error) {
	if err != nil {
		panic(fmt.Errorf("replication invariant violated: %w", err))
	}
}

func (n *Node) getPeer(id uint64) *peer {
	position, found := slices.BinarySearchFunc(n.peers, id, func(p *peer, id uint64) int { return cmp.Compare(p.ID, id) })
	if !found {
		n.peers = slices.Insert(
			n.peers,
			position,
			&peer{PeerRecord: wal.PeerRecord{ID: id}, receivedAt: -never, respondedAt: -never},
		)
	}
	return n.peers[position]
}

func (n *Node) send(to uint64, m message) {
	p := n.getPeer(to)
	m.incarnation, m.sequence = n.config.Incarnation, n.writes.durableSequence
	m.seenIncarnation, m.seenSequence = p.Incarnation, p.Sequence
	m.recovery = n.recovery
	m.waiting = n.isWaiting()
	m.applyLagging = n.isApplyLagging()
	n.outgoing = m
	n.buffer = codec.Append(n.buffer[:0], &n.outgoing)
	n.config.Host.Send(to, n.buffer)
}

func (n *Node) sendRaftMessage(m *pb.Message) {
	converted := convertFromRaft(m)
	switch m.GetType() {
	case pb.MsgHeartbeat:
		converted.replicas = n.leaderView
	case pb.MsgPreVote, pb.MsgPreVoteResp:
		converted.membershipEntry = n.membershipEntry
	}
	n.send(m.GetTo(), converted)
}

// step passes a message to the library. Its errors all mean that the message was ignored, as for
// a response from a removed member.
func (n *Node) step(m *pb.Message) { _ = n.raft.Step(m) }

// Receive processes a peer's message, which it copies. It fails only for malformed input.
func (n *Node) Receive(now time.Duration, from uint64, data []byte) error {
	n.now = now
	m := &message{}
	if err := codec.Decode(bytes.Clone(data), m); err != nil {
		return err
	}
	if !m.isValid() || from == 0 || from == n.config.Self || from >= placeholderID {
		return errors.New("invalid replication message")
	}
	p := n.getPeer(from)
	n.compareClusterEpochs(p, m)
	if !n.checkSequences(p, m) {
		return nil
	}
	n.observeFormerLeader(p, m)
	p.receivedAt = now
	p.recovery = m.recovery
	p.waiting = m.waiting
	p.isApplyLagging = m.applyLagging
	switch m.kind {
	case kindRaft:
		n.handleRaftMessage(p, m)
	case kindResign:
		n.handleResignation(p, m)
	case kindStatus:
		n.handleStatus(p, m)
	case kindAdmit, kindResume:
		n.handleAdmission(p, m)
	}
	n.processReady()
	return nil
}

func (n *Node) handleRaftMessage(p *peer, m *message) {
	messageType := pb.MessageType(m.raftType)
	if messageType == pb.MsgHeartbeat {
		n.announceSequence(p.ID, m.replicas)
	}
	if n.isWaiting() {
		if messageType == pb.MsgHeartbeat {
			n.sendStatus(p.ID)
		}
		return
	}
	n.learnCommittedMembership(m.membershipEntry)
	switch messageType {
	case pb.MsgHeartbeat:
		if !n.checkHeartbeat(m) {
			return
		}
	case pb.MsgApp:
		if n.IsBacklogged && len(m.entries) > 0 {
			return
		}
	case pb.MsgVote, pb.MsgPreVote:
		if !n.acceptVoteRequest(p, m) {
			return
		}
	case pb.MsgTimeoutNow:
		if !n.canCampaign() {
			return
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if m.term == n.term && n.isLeader() {
			p.respondedAt = n.now
			n.creditResponse(p, m)
			if n.isResigning && n.checkQuorum() {
				n.deadline = n.now // A heartbeat withdraws the resignation.
			}
		}
	}
	n.step(m.convertToRaft(&p.ID, &n.config.Self))
	n.processReadyAfter(messageType == pb.MsgAppResp && !m.reject)
	if p.ID == n.leader && m.term == n.term && (messageType == pb.MsgApp || messageType == pb.MsgHeartbeat) {
		n.observeLeader()
		if messageType == pb.MsgHeartbeat {
			n.leaderView = m.replicas
		}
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
	return n.isAcknowledging && m.GetType() == pb.MsgApp && len(m.GetEntries()) == 0 && n.epoch != 0 &&
		n.changeIndex <= n.applied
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
				n.queueAppend(m)
			case m.GetType() == pb.MsgVote:
				voteRequests = append(voteRequests, m)
			default:
				n.sendRaftMessage(m)
			}
		}
		// A candidate asks for votes only once its term is durable. Otherwise it could win, crash,
		// and win the same term again.
		for _, m := range voteRequests {
			n.releaseWhenDurable(m)
		}
	}
	if n.transferTarget != 0 && !n.transferRequested {
		n.continueTransfer()
	}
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
		n.handleLeaderChange(previousLeader, newTerm)
	}
}

func (n *Node) isLeader() bool { return n.role == raft.StateLeader }

// GetDeadline returns the time at which Tick must be called. Any other call can change it.
func (n *Node) GetDeadline() time.Duration { return min(n.deadline, n.writes.flushAt) }

// Tick performs what is due. A call before the deadline has no effect.
func (n *Node) Tick(now time.Duration) {
	n.now = now
	if now >= n.writes.flushAt {
		n.writeBatch(wal.Batch{})
	}
	switch {
	case now < n.deadline:
	case n.isWaiting():
		n.tickWaiting()
	case n.isLeader():
		n.tickLeader()
	default:
		n.tickFollower()
	}
	n.processReady()
}

// ReportDisconnect reports that the connection with a peer broke.
func (n *Node) ReportDisconnect(now time.Duration, id uint64) {
	n.now = now
	if id == 0 || id == n.config.Self {
		return
	}
	n.getPeer(id).receivedAt = -never
	if n.isLeader() {
		n.raft.ReportUnreachable(id)
	} else if id == n.leader {
		n.suspectLeader()
	}
	n.processReady()
}

// Status describes a Node.
type Status struct {
	Leader, Term, Commit, Applied uint64
	Epoch                         uint64 // zero unless the replica accepts proposals
	Recovery                      wal.RecoveryCause
	Membership                    wal.Membership
	DurableSequence               uint64
	WritePending                  bool
	SealedIndex                   uint64 // the last delivered entry of kind wal.KindSeal
	TransferTarget                uint64
	IsSuperseded                  bool // the log may be of a history that a restore has replaced
}

// GetStatus returns the current status. It does not allocate.
func (n *Node) GetStatus() Status {
	return Status{
		Leader: n.leader, Term: n.term, Commit: n.commit, Applied: n.applied, Epoch: n.epoch, Recovery: n.recovery,
		Membership: n.membership, DurableSequence: n.writes.durableSequence, SealedIndex: n.storage.sealedIndex,
		TransferTarget: n.transferTarget, WritePending: n.writes.isPending(), IsSuperseded: n.isSuperseded,
	}
}
