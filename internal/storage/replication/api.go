// Package replication runs one replica of a Raft group: it connects the deterministic protocol of
// package core to a wal.Store, a Network, a clock and a StateMachine.
package replication

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// MemberID identifies a replica within its group. Zero means none.
type MemberID = uint64

// MaxEntryBytes is the size limit of a proposal.
const MaxEntryBytes = core.MaxEntryBytes

// StateMachine is the replicated application. Calls are sequential, on the group's apply
// goroutine, except for the writer that Snapshot returns and the Bulk methods. They can begin
// before Open returns. Every method may call Group.Propose and Group.GetStatus.
type StateMachine interface {
	// Apply receives the committed application entries in order. data is immutable and may be retained.
	// An error stops the replica, and changes none of its files.
	Apply(index uint64, data []byte) error
	// Lead reports that this replica is the leader and has applied all earlier entries. Until
	// StepDown, every Apply is a Propose of this tenure, in order and without a gap.
	Lead(tenure uint64)
	// StepDown ends the tenure. It also follows a dropped proposal; Lead is then called again, with
	// a new tenure, if the replica is still the leader.
	StepDown()
	// Snapshot captures the state at the last applied index. The returned writer runs in the
	// background, at most once. It is called with a failing io.Writer if the snapshot is abandoned.
	Snapshot() func(io.Writer) error
	// Restore replaces the state with a snapshot. It returns ErrBulkLost if the bulk data do not cover it.
	Restore(io.Reader) error
	// ExportBulk writes the data kept outside snapshots, for a peer that installs a snapshot.
	ExportBulk(io.Writer) error
	// ImportBulk makes a peer's bulk data durable, before its snapshot becomes current.
	ImportBulk(io.Reader) error
}

// ReplayObserver is an optional interface of a StateMachine.
type ReplayObserver interface {
	// BeginReplay is called once, after Open has restored the newest snapshot, if any, and before any other method.
	BeginReplay()
}

// Network connects a replica to its peers.
type Network interface {
	// Send copies message and queues it. It may drop messages, and must neither block nor call the Group.
	Send(to MemberID, message []byte)
	// OpenStream returns a connection that the peer passes to Group.ServeStream.
	OpenStream(ctx context.Context, to MemberID) (net.Conn, error)
}

// BootstrapConfig describes a new group. All fields but Self must be equal on all its replicas.
type BootstrapConfig struct {
	Group      uint32
	Self       MemberID
	Voters     []MemberID
	NonVoters  []MemberID
	FirstEntry []byte // optional application entry, committed from the start
	FileSystem vfs.FS // default: the operating system's
}

// Config configures a replica. Zero values of the optional fields select the defaults.
type Config struct {
	Group        uint32
	Self         MemberID
	Directory    string
	StateMachine StateMachine
	Network      Network

	// Peers lists the members to fetch history from while the log names none. Optional.
	Peers func() []MemberID
	// ListRecordedVoters is core.Config.ListRecordedVoters. Optional.
	ListRecordedVoters func() (ids []MemberID, isKnown bool)
	// ListHosts is core.Config.ListHosts. Optional.
	ListHosts func() (ids []MemberID, isKnown bool)
	// PrunedFiles is optional. With it, PeersServePrunedFiles must report whether the cluster version is at least 1.
	PrunedFiles           PrunedFiles
	PeersServePrunedFiles func() bool
	// WatermarkFile is a path outside Directory that reveals a rollback of Directory. Optional.
	WatermarkFile string
	// Restored declares that Directory may be an old copy.
	Restored bool
	// Moved declares that Directory, if it is a copy, has all writes of the original.
	Moved bool
	// OnLeaderChange is called on a goroutine of its own with the current leader, or zero.
	// Changes in quick succession may be reported as one. Optional.
	OnLeaderChange func(leader MemberID, term uint64)
	Logger         *slog.Logger
	Faults         *wal.Faults
	FileSystem     vfs.FS // default: the operating system's

	// Tuning holds the timeouts and the segment size.
	core.Tuning
	// SnapshotBytes is the least log size between two snapshots. Default 64 MiB.
	SnapshotBytes int64
	// MaxUnappliedBytes is the committed log that may wait for the state machine before a follower
	// ignores appends. Default 384 MiB, which exceeds the replay at a restart.
	MaxUnappliedBytes int64
	// MaxReplaySegments is the most sealed segments that a lagging follower replays instead of
	// receiving a snapshot and the bulk data. Default 256.
	MaxReplaySegments int
	// ScrubInterval is the pause between checksum passes over the sealed segments. Default 6 h.
	ScrubInterval time.Duration
}

// Replica is the leader's view of one member.
type Replica = core.Replica

// ReplicaState is the state of a Replica.
type ReplicaState = core.ReplicaState

// Membership lists a group's members.
type Membership = wal.Membership

// The states of a Replica.
const (
	StateVoter      = core.StateVoter
	StateNonVoter   = core.StateNonVoter
	StateRecovering = core.StateRecovering
	StateDown       = core.StateDown
)

// ErrNotLeader is returned by operations that only the leader can perform.
var ErrNotLeader = core.ErrNotLeader

// ErrBulkLost is returned by StateMachine.Restore for a snapshot whose bulk data are missing.
// Open then treats the snapshot as damaged.
var ErrBulkLost = errors.New("the data kept outside the snapshot are lost")

// Status describes a replica and its group.
type Status struct {
	Leader  MemberID // zero if unknown
	Term    uint64
	Commit  uint64
	Applied uint64
	// LeaderSilence is the time since the last message from a leader. It has no meaning on the leader.
	LeaderSilence time.Duration
	// CommitStall is the time for which the leader has had uncommitted entries, and committed none. It is 0 on others.
	CommitStall time.Duration
	// Recovering is true while an empty, damaged or old disk catches up. The state machine is
	// then out of date and must not answer.
	Recovering bool
	// IsSuperseded is true if the log may be of a history that a restore has replaced. The replica
	// then recovers only on an empty directory.
	IsSuperseded bool
	Replicas     []Replica
	// LostHistory lists the sealed entries that are not pruned, and that no live member has.
	LostHistory   []wal.Gap
	DiskFreeBytes uint64
	// Err is the error that stopped the replica, such as a failed StateMachine.Restore.
	Err error
}
