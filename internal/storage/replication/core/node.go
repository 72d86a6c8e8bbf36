package core

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"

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
	// ListRecordedVoters returns the group's voters according to the host's other records, and false while those
	// may be out of date. A recovering replica asks if its log names no other voter, because that log may be
	// cut or old. It must not block or call the Node. Without it, the log decides.
	ListRecordedVoters func() (ids []uint64, isKnown bool)
	// ListHosts returns every member that runs a replica of the group, and false while that may be out of date. A
	// restored log can name other voters, which never answer. It must not block or call the Node. Optional.
	ListHosts func() (ids []uint64, isKnown bool)
	Tuning
}

// Node is one replica's protocol state. It is not safe for concurrent use.
//
// It only routes inputs (node.go, receive.go, leader.go, snapshot.go) and the library's outputs (ready.go) to its
// components. Each of those has one job and its own state, and refers only to those that are listed before it.
type Node struct {
	// IsBacklogged makes a follower ignore entries, which the leader then sends again.
	IsBacklogged bool
	// IsIdle says that no request waits for the group. Its leader then omits heartbeats.
	IsIdle bool
	// isAcknowledging is set while the outputs of an acknowledgement are performed.
	isAcknowledging bool

	replica
	sender    sender
	writer    writer
	elector   elector
	recoverer recoverer
	resumer   resumer
	// The remaining components are a leader's.
	quorum   quorumMonitor
	pacer    pacer
	proposer proposer
	transfer transfer
	fencer   fencer
}

// New starts a replica from the contents of its disk. The state machine must hold the state of
// contents.Snapshot; the committed entries after it are delivered before New returns.
func New(now time.Duration, config Config, contents wal.Contents) *Node {
	config.Tuning = config.applyDefaults()
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	state, snapshot := contents.State, contents.Snapshot
	n := assembleNode(now, config, state)
	for _, record := range state.Peers {
		n.getPeer(record.ID).PeerRecord = record
	}
	if snapshot.Index > 0 {
		n.log.reset(convertToRaftSnapshot(snapshot))
	}
	n.log.applied = snapshot.Index
	n.log.appendEntries(convertToRaftEntries(contents.Entries))
	n.restartRaft()
	n.processReady()
	n.elector.scheduleCampaign()
	if state.Recovery != wal.CauseNone {
		n.recoverer.beginRecovery(state.Recovery, 0)
	}
	return n
}

// assembleNode connects the components.
func assembleNode(now time.Duration, config Config, state wal.State) *Node {
	n := new(Node)
	n.replica = replica{
		config: config, now: now, driver: n,
		term: state.Term, vote: state.Vote, commit: state.Commit,
		log:  raftLog{MemoryStorage: raft.NewMemoryStorage()},
		disk: diskState{sequence: state.Sequence, durableSequence: state.Sequence},
		recovery: recoveryState{
			baseSequence: state.Sequence,
			minimumLog:   entryID{term: state.MinimumLog.Term, index: state.MinimumLog.Index},
		},
	}
	shared := &n.replica
	random := rand.New(rand.NewPCG(config.Incarnation, config.Self))
	n.sender = sender{replica: shared}
	n.writer = writer{replica: shared, sender: &n.sender, flushAt: never}
	n.elector = elector{replica: shared, sender: &n.sender, random: random, leaderlessSince: now}
	n.recoverer = recoverer{replica: shared, sender: &n.sender, writer: &n.writer}
	n.resumer = resumer{replica: shared, sender: &n.sender, recoverer: &n.recoverer}
	n.quorum = quorumMonitor{replica: shared, sender: &n.sender}
	n.pacer = pacer{replica: shared, sender: &n.sender, quorum: &n.quorum}
	n.proposer = proposer{replica: shared, pacer: &n.pacer}
	n.transfer = transfer{replica: shared, sender: &n.sender, proposer: &n.proposer}
	n.fencer = fencer{replica: shared, sender: &n.sender, proposer: &n.proposer}
	return n
}

// assertNoError panics on an error that only a bug in this package can cause.
func assertNoError(err error) {
	if err != nil {
		panic(fmt.Errorf("replication invariant violated: %w", err))
	}
}

// GetDeadline returns the time at which Tick must be called. Any other call can change it.
func (n *Node) GetDeadline() time.Duration { return min(n.deadline, n.writer.flushAt) }

// Tick performs what is due. A call before the deadline has no effect.
func (n *Node) Tick(now time.Duration) {
	n.now = now
	if now >= n.writer.flushAt {
		n.writer.writeBatch(wal.Batch{})
	}
	switch {
	case now < n.deadline:
	case n.recovery.isWaiting():
		n.recoverer.tick()
		n.resumer.resumeRestoredGroup()
	case n.isLeader():
		n.tickLeader()
	default:
		n.elector.tick()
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
		n.elector.suspectLeader()
	}
	n.processReady()
}

// CompleteWrite reports that all batches up to the one with State.Sequence sequence are durable.
func (n *Node) CompleteWrite(now time.Duration, sequence uint64) {
	n.now = now
	n.writer.markDurable(sequence)
	n.recoverer.completeRecoveryIfCaughtUp()
	n.resumer.announceResume()
	n.writer.releaseDeferred(sequence)
	if n.recovery.isWaiting() {
		n.deadline = now
	}
	n.processReadyAfter(true)
}

// Flush writes the current state. It is durable once Status.DurableSequence reaches the result.
func (n *Node) Flush(now time.Duration) (sequence uint64) {
	n.now = now
	n.writer.writeBatch(wal.Batch{})
	return n.disk.sequence
}

// ReportApplied reports the index of the last event that the state machine has processed.
func (n *Node) ReportApplied(now time.Duration, index uint64) {
	n.now, n.log.applied = now, index
	n.log.applyLag.observe(now, index, n.log.delivered)
	n.recoverer.completeRecoveryIfCaughtUp()
}

// ListReplicas returns the members as the leader sees them. Without a leader it returns this
// replica's own view.
func (n *Node) ListReplicas(now time.Duration) []Replica {
	n.now = now
	return n.listReplicas()
}

// IsUnrecoverable reports whether the replica is the only voter, and has lost writes that the operator has not
// declared lost.
func (n *Node) IsUnrecoverable() bool {
	if n.recovery.cause == wal.CauseNone || IsResumable(n.recovery.cause) {
		return false
	}
	others, isKnown := n.resumer.listOtherVoters()
	return isKnown && len(others) == 0
}

// Status describes a Node.
type Status struct {
	Leader, Term, Commit, Applied uint64
	LastIndex                     uint64
	Tenure                        uint64 // zero unless the replica accepts proposals
	Recovery                      wal.RecoveryCause
	Membership                    wal.Membership
	DurableSequence               uint64
	WritePending                  bool
	SealedIndex                   uint64 // the last delivered entry of kind wal.KindSeal
	TransferTarget                uint64
	LeaderContactAt               time.Duration
	IsSuperseded                  bool // the log may be of a history that a restore has replaced
}

// GetStatus returns the current status. It does not allocate.
func (n *Node) GetStatus() Status {
	return Status{
		Leader:          n.leader,
		Term:            n.term,
		Commit:          n.commit,
		Applied:         n.log.applied,
		LastIndex:       n.log.last.index,
		Tenure:          n.proposer.tenure,
		Recovery:        n.recovery.cause,
		Membership:      n.log.membership,
		DurableSequence: n.disk.durableSequence,
		SealedIndex:     n.log.sealedIndex,
		TransferTarget:  n.transfer.target,
		LeaderContactAt: n.elector.leaderContactAt,
		WritePending:    n.disk.isWritePending(),
		IsSuperseded:    n.recovery.isSuperseded,
	}
}
