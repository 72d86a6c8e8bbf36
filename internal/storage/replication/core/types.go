// Package core is the deterministic part of a replica: the Raft library, a failure detector,
// elections, membership changes and the rules for an empty, damaged or old disk.
//
// A Node has no goroutines, clocks or I/O. Its inputs are method calls that carry the time, as a
// duration since any fixed origin, and its outputs are calls to a Host. Followers never tick the
// library, so its unseedable election timeout has no effect.
package core

import (
	"cmp"
	"errors"
	"time"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// MaxEntryBytes is the size limit of a proposal. An entry of over 1 MiB can delay heartbeats, so only the plans of
// tens of thousands of contracts may be that large.
const MaxEntryBytes = 8 << 20

// maxRangeBytes is the size from which a range of entries takes no more.
const maxRangeBytes = 1 << 20

// DefaultSegmentBytes is the default of Tuning.SegmentBytes.
const DefaultSegmentBytes = 32 << 20

// ErrNotLeader is returned by operations that only the leader can perform.
var ErrNotLeader = errors.New("replica is not the leader")

// Tuning holds the timeouts and sizes. Safety depends on none of them, and replicas may differ.
type Tuning struct {
	// HeartbeatInterval is the time between the leader's heartbeats. Default 10 ms.
	HeartbeatInterval time.Duration
	// MinSilence and MaxSilence bound the failure timeout, which grows with jitter and load.
	// Defaults: 4 and 40 heartbeats.
	MinSilence, MaxSilence time.Duration
	// DiskStallTimeout is how long the leader's disk may lag a quorum before it transfers
	// leadership. Commits do not wait for that disk meanwhile. Default 250 ms.
	DiskStallTimeout time.Duration
	// SegmentBytes and SegmentAge are the size and age at which a segment is sealed.
	// Defaults: 32 MiB and 9 minutes. A change of leader can add a ninth of SegmentAge.
	SegmentBytes int64
	SegmentAge   time.Duration
}

func (t Tuning) applyDefaults() Tuning {
	t.HeartbeatInterval = cmp.Or(t.HeartbeatInterval, 10*time.Millisecond)
	t.MinSilence = cmp.Or(t.MinSilence, 4*t.HeartbeatInterval)
	t.MaxSilence = max(t.MinSilence, cmp.Or(t.MaxSilence, 40*t.HeartbeatInterval))
	t.DiskStallTimeout = cmp.Or(t.DiskStallTimeout, 250*time.Millisecond)
	t.SegmentBytes = cmp.Or(t.SegmentBytes, DefaultSegmentBytes)
	t.SegmentAge = cmp.Or(t.SegmentAge, 9*time.Minute)
	return t
}

// ReplicaState is the state of a Replica.
type ReplicaState string

// The states of a Replica.
const (
	StateVoter      ReplicaState = "voter"
	StateNonVoter   ReplicaState = "non_voter"
	StateRecovering ReplicaState = "recovering"
	StateDown       ReplicaState = "down"
)

// Replica is the leader's view of one member. Followers learn it from heartbeats.
type Replica struct {
	ID    uint64
	State ReplicaState
	Voter bool   // whether the membership lists it as a voter, whatever its State
	Match uint64 // the highest index known to be on its disk
	// Deficit is what it lacks although its State is StateVoter or StateNonVoter. See IsComplete.
	Deficit Deficit
}

// EventKind is the type of an Event.
type EventKind uint8

// The kinds of Event.
const (
	EventCommit   EventKind = iota // Entry is committed; Membership is the membership after it
	EventRestore                   // replace the state with the snapshot at Entry.Index
	EventLead                      // Tenure begins
	EventStepDown                  // the current tenure ends
)

// Event is an instruction for the state machine. Events must be processed in order.
type Event struct {
	Kind       EventKind
	Entry      wal.Entry
	Membership wal.Membership
	Tenure     uint64
}
