package guard

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/protocol"
	"github.com/floorguard/floorguard/internal/replication"
)

// stableReplicaDuration is how long a replica must be a live voter before a leadership returns
// to it. A transfer stops proposals until it ends, and a new leader first counts every replica
// as live, even the one whose pause caused the election.
const stableReplicaDuration = 3 * time.Second

// replicaWatch follows one replica during one leadership.
type replicaWatch struct {
	voterSince time.Time // zero while it is not a live voter
	lastCommit uint64
}

// observe reports whether member is stable and has all that was committed at the previous call.
func (w *replicaWatch) observe(now time.Time, status replication.Status, member protocol.MemberID) bool {
	index := slices.IndexFunc(status.Replicas, func(replica replication.Replica) bool {
		return replica.ID == member && replica.State == replication.StateVoter
	})
	previousCommit := w.lastCommit
	if w.lastCommit = status.Commit; index < 0 {
		w.voterSince = time.Time{}
		return false
	}
	if w.voterSince.IsZero() {
		w.voterSince = now
	}
	return now.Sub(w.voterSince) >= stableReplicaDuration && status.Replicas[index].Match >= previousCommit
}
