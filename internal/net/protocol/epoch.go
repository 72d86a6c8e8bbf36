package protocol

import "time"

// ClusterEpoch counts a cluster's restores. It is 0 until a Raft group first resumes from copied data.
//
// An epoch is derived from the wall clock, so restoring one backup twice gives two epochs. It is the high
// bits of every Raft term, ticket ID and assignment ID, which therefore never repeat one of a lost history.
// Its lowest bit is set if the operator declared the data restored, and clear if they were only found moved.
type ClusterEpoch uint64

const (
	// epochShift leaves each shard 4 million IDs for each second between two epochs.
	epochShift = 21
	// epochOriginSeconds is the start of 2026. IDs stay below 2^53, which JSON readers need, for 68 years.
	epochOriginSeconds = 1767225600
)

// GetTermEpoch returns the epoch of a Raft term.
func GetTermEpoch(term uint64) ClusterEpoch { return ClusterEpoch(term >> epochShift) }

// Next returns the epoch that starts at the wall clock time now. It exceeds e even if the clock is wrong.
func (e ClusterEpoch) Next(now time.Time, isDeclared bool) ClusterEpoch {
	next := ClusterEpoch(max(now.Unix()-epochOriginSeconds, int64(e/2)+1) * 2)
	if isDeclared {
		next++
	}
	return next
}

// IsDeclared reports whether the operator declared the epoch's data restored.
func (e ClusterEpoch) IsDeclared() bool { return e%2 == 1 }

// GetBase returns the number from which the epoch's terms and IDs count.
func (e ClusterEpoch) GetBase() uint64 { return uint64(e) << epochShift }

// IsEpochBase reports whether id is the base of some epoch.
func IsEpochBase(id uint64) bool { return GetTermEpoch(id).GetBase() == id }
