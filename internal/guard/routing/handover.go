package routing

import (
	"slices"
	"time"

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

	// A leader is slow if it has less than half of its time to spare, and a voter is over slowRatio times as fast.
	maxLeaderLoad = 0.5
	slowRatio     = 2
	// returnRatio is the most by which a preferred leader may be slower.
	// It is below slowRatio, so that no leadership alternates.
	returnRatio = 1.5
)

// The reasons for a handover.
const (
	ReasonStaleCatalog = "no contact with the control leader"
	ReasonSlowLeader   = "a peer is faster"
	ReasonPreferred    = "preferred leader"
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
	// Speed is this process's, and DecideTime is the time that the leadership has spent in its steps.
	Speed      Speed
	DecideTime time.Duration
	// GetWorkRate returns a peer's Speed.WorkRate, from its last pong, or 0.
	GetWorkRate func(peer protocol.MemberID) uint64
}

// HandoverPolicy decides when another replica would lead a shard better. The zero value is ready.
type HandoverPolicy struct {
	lastHandover time.Duration // monotonic; 0 before the first
	epoch        uint64
	preferred    replicaWatch  // during epoch
	fresherSince time.Duration // 0 while no voter has a fresher catalog
	slowness     slownessWatch // during epoch
}

// ChooseSuccessor returns the member to which the leadership must move now, and why, or 0.
func (p *HandoverPolicy) ChooseSuccessor(state *LeadershipState) (successor protocol.MemberID, reason string) {
	if p.epoch != state.Epoch {
		p.epoch = state.Epoch
		p.preferred = replicaWatch{}
		p.fresherSince = 0
		p.slowness = slownessWatch{sampledAt: state.Monotonic, decideTime: state.DecideTime}
	}
	fasterVoter := p.slowness.observe(state)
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
		successor, reason = fresherVoter, ReasonStaleCatalog
	case isFresh && isDue(speedPeriod) && fasterVoter != 0:
		successor, reason = fasterVoter, ReasonSlowLeader
	case isFresh && isDue(rebalanceInterval) && isPreferredReady && shouldReturnLeadership(state, preferred):
		successor, reason = preferred, ReasonPreferred
	}
	if successor == 0 || successor == state.Self {
		return 0, ""
	}
	p.lastHandover = state.Monotonic
	return successor, reason
}

// shouldReturnLeadership reports whether the preferred leader is fast enough, and would relieve a
// guard that leads more shards.
func shouldReturnLeadership(state *LeadershipState, preferred protocol.MemberID) bool {
	countShards := func(member protocol.MemberID) (count int) {
		for _, shard := range state.Catalog.Shards {
			if state.GetLeader(shard.ID.Group()) == member {
				count++
			}
		}
		return count
	}
	rate := state.GetWorkRate(preferred)
	isSlower := rate != 0 && returnRatio*float64(rate) < float64(state.Speed.WorkRate)
	return !isSlower && countShards(state.Self) > max(countShards(preferred), 1)
}

// slownessWatch follows a leader's load and speed during one leadership.
type slownessWatch struct {
	// decideShare is the share of the speedPeriod before sampledAt that steps took. decideTime is their total until then.
	decideShare           float64
	sampledAt, decideTime time.Duration
}

// observe returns the fastest voter if the leader is slow, and otherwise 0.
func (w *slownessWatch) observe(state *LeadershipState) protocol.MemberID {
	if elapsed := state.Monotonic - w.sampledAt; elapsed >= speedPeriod {
		w.decideShare = (state.DecideTime - w.decideTime).Seconds() / elapsed.Seconds()
		w.sampledAt = state.Monotonic
		w.decideTime = state.DecideTime
	}
	isLoaded := state.OpenTicketCount > 0 && w.decideShare+state.Speed.LostShare > maxLeaderLoad
	if !isLoaded || state.Speed.WorkRate == 0 {
		return 0
	}
	return findFastestVoter(state, slowRatio*state.Speed.WorkRate)
}

// findFastestVoter returns the peer with a fresh catalog and the highest work rate above minRate, or 0.
func findFastestVoter(state *LeadershipState, minRate uint64) (fastest protocol.MemberID) {
	for _, replica := range state.Replicas {
		if replica.ID == state.Self || replica.State != core.StateVoter {
			continue
		}
		rate := state.GetWorkRate(replica.ID)
		if rate > minRate && IsCatalogFresh(state.Now, state.GetCatalogTime(replica.ID)) {
			fastest = replica.ID
			minRate = rate
		}
	}
	return fastest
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
