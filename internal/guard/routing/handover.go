package routing

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

const (
	// catalogFreshness is the age up to which a catalog shows contact with a control leader.
	catalogFreshness = 600 * time.Millisecond
	// staleHandoverInterval is the least time from a handover to one that a stale catalog causes.
	staleHandoverInterval = time.Second
	// fresherVoterDuration is how long a peer's catalog must have been fresher. After an election of the
	// control leader, one guard always receives the next change before another.
	fresherVoterDuration = 250 * time.Millisecond
	// rebalanceInterval is the least time from a handover to a return to the preferred leader.
	rebalanceInterval = 30 * time.Second
	// stableReplicaDuration is how long a replica must be a live voter before a leadership returns
	// to it. A transfer stops proposals until it ends, and a new leader first counts every replica
	// as live, even the one whose pause caused the election.
	stableReplicaDuration = 3 * time.Second
)

// IsCatalogFresh reports whether a catalog of catalogTime is current at cluster time now, which is 0 if unknown.
func IsCatalogFresh(now, catalogTime protocol.Time) bool {
	return now != 0 && now.Sub(catalogTime) < catalogFreshness
}

// LeadershipState is a shard leader's view of its group and of its own process.
type LeadershipState struct {
	Self            protocol.MemberID
	Shard           protocol.ShardID
	Epoch, Commit   uint64
	Replicas        []core.Replica
	OpenTicketCount int
	GetLeader       func(group uint32) protocol.MemberID
	Monotonic       time.Duration
	Now             protocol.Time
	Catalog         *catalog.Catalog
	// GetCatalogTime returns the time of a peer's catalog, from its last pong.
	GetCatalogTime func(peer protocol.MemberID) protocol.Time
}

// HandoverPolicy decides when another replica would lead a shard better. The zero value is ready.
type HandoverPolicy struct {
	lastHandover time.Duration // monotonic; 0 before the first
	epoch        uint64
	preferred    replicaWatch  // during epoch
	fresherSince time.Duration // 0 while no voter has a fresher catalog
}

// ChooseSuccessor returns the member to which the leadership must move now, and why, or 0.
func (p *HandoverPolicy) ChooseSuccessor(state *LeadershipState) (successor protocol.MemberID, reason string) {
	if p.epoch != state.Epoch {
		p.epoch = state.Epoch
		p.preferred = replicaWatch{}
		p.fresherSince = 0
	}
	fresherVoter := findFresherVoter(state)
	if fresherVoter == 0 {
		p.fresherSince = 0
	} else if p.fresherSince == 0 {
		p.fresherSince = state.Monotonic
	}
	preferred := state.Catalog.GetShard(state.Shard).Replicas[0]
	isPreferredReady := p.preferred.observe(state, preferred)
	isDue := func(interval time.Duration) bool {
		return p.lastHandover == 0 || state.Monotonic-p.lastHandover > interval
	}
	switch isFresh := IsCatalogFresh(state.Now, state.Catalog.Time); {
	case !isFresh && isDue(staleHandoverInterval) && state.Monotonic-p.fresherSince >= fresherVoterDuration:
		// Its reservation lease would end, although a peer can still renew one.
		successor, reason = fresherVoter, "no contact with the control leader"
	case isFresh && len(state.Catalog.Shards) > 1 && isDue(rebalanceInterval) && isPreferredReady && shouldReturnLeadership(state):
		successor, reason = preferred, "preferred leader"
	}
	if successor == 0 || successor == state.Self {
		return 0, ""
	}
	p.lastHandover = state.Monotonic
	return successor, reason
}

// shouldReturnLeadership reports whether a return to the preferred leader costs little, or relieves this guard.
func shouldReturnLeadership(state *LeadershipState) bool {
	return state.OpenTicketCount < shard.BusyTicketCount ||
		slices.ContainsFunc(state.Catalog.Shards, func(other catalog.Shard) bool {
			return other.ID != state.Shard && state.GetLeader(other.ID.Group()) == state.Self
		})
}

func findFresherVoter(state *LeadershipState) protocol.MemberID {
	for _, replica := range state.Replicas {
		if catalogTime := state.GetCatalogTime(replica.ID); replica.State == core.StateVoter &&
			catalogTime.Sub(state.Catalog.Time) > catalogFreshness/2 && state.Now.Sub(catalogTime) < catalogFreshness {
			return replica.ID
		}
	}
	return 0
}

// replicaWatch follows one replica during one leadership.
type replicaWatch struct {
	voterSince time.Duration // 0 while it is not a live voter
	lastCommit uint64
}

// observe reports whether member is stable and has all that was committed at the previous call.
func (w *replicaWatch) observe(state *LeadershipState, member protocol.MemberID) bool {
	index := slices.IndexFunc(state.Replicas, func(replica core.Replica) bool {
		return replica.ID == member && replica.State == core.StateVoter
	})
	previousCommit := w.lastCommit
	w.lastCommit = state.Commit
	if index < 0 {
		w.voterSince = 0
		return false
	}
	if w.voterSince == 0 {
		w.voterSince = state.Monotonic
	}
	return state.Monotonic-w.voterSince >= stableReplicaDuration && state.Replicas[index].Match >= previousCommit
}
