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
	// linkedVoterDuration is how long a voter must have had the link to the control leader that the shard's leader
	// lacks. It outlasts the time in which the guards detect, one after another, that a control leader has failed.
	linkedVoterDuration = time.Second
	// maxLinkBackoffShift bounds how often that doubles between handovers that fail or are undone.
	maxLinkBackoffShift = 6
	// rebalanceInterval is the least time from a handover to a return to the preferred leader.
	rebalanceInterval = 30 * time.Second
	// stableReplicaDuration is how long a replica must be a live voter before a leadership returns
	// to it. A transfer stops proposals until it ends, and a new leader first counts every replica
	// as live, even the one whose pause caused the election.
	stableReplicaDuration = 3 * time.Second

	// A leader is slow if it has less than half of its time to spare, and a voter is over slowRatio times as fast.
	maxLeaderLoad = 0.5
	slowRatio     = 2
	// After saturatedPeriods in a row above saturatedLoad, its queue grows, and saturatedRatio suffices.
	saturatedLoad    = 0.9
	saturatedPeriods = 3
	saturatedRatio   = 1.5
	// A host that withholds CPU time also shares its caches, and slows the steps far more than the work rate shows. So
	// a leader without time to spare also moves to a voter with minStealAdvantage percentage points less steal.
	minStealAdvantage = 10
	// Steal can also slow the machine's network while the steps have time to spare. Only the gateways see that. From
	// slowRoundTrip, a request's two round trips take most of the 100 ms that P7 leaves of a 300 ms deadline.
	slowRoundTrip = 35 * time.Millisecond
	// Overload takes a leader's processor before a follower's, and would follow the leadership. A voter must then stay
	// faster for overloadedSlowTime, in which the credit removes the load.
	overloadedSlowTime = 3 * time.Second
	// A leader is starved if it loses minStarvedShare of its time, and its round trip is twice slowRoundTrip. Requests
	// are then late whatever the credit does, so it neither waits nor needs more than saturatedRatio.
	minStarvedShare = 1 - 1/saturatedRatio
	// stealSettleTime is how long a guard must have led before its steal is that of a leader.
	stealSettleTime = 3 * time.Second
	// returnRatio is the most by which a preferred leader may be slower.
	// It is below those two ratios, so that no leadership alternates.
	returnRatio = 1.25
	// A handover's stall grows with the load. Above maxCheapLoad, a leadership therefore returns
	// only from a guard that waits for a core for minContendedShare of its time.
	maxCheapLoad      = 0.25
	minContendedShare = 0.2
)

// The reasons for a handover.
const (
	ReasonStaleCatalog  = "no contact with the control leader"
	ReasonNoControlLink = "no direct link to the control leader"
	ReasonSlowLeader    = "a peer is faster"
	ReasonPreferred     = "preferred leader"
)

// IsCatalogFresh reports whether a catalog of catalogTime is current at cluster time now, which is 0 if unknown.
func IsCatalogFresh(now, catalogTime protocol.Time) bool {
	return now != 0 && now.Sub(catalogTime) < catalogFreshness
}

// LeadershipState is a shard leader's view of its group and of its own process.
type LeadershipState struct {
	Self            protocol.MemberID
	Shard           protocol.ShardID
	Tenure, Commit  uint64
	Replicas        []core.Replica
	OpenTicketCount int
	// GetLeader counts a handover that this process has just begun as complete.
	GetLeader func(group uint32) protocol.MemberID
	Monotonic time.Duration
	Now       protocol.Time
	Catalog   *catalog.Catalog
	// GetCatalogTime returns the time of a peer's catalog, from its last pong.
	GetCatalogTime func(peer protocol.MemberID) protocol.Time
	// HasControlLink is Router.HasControlLink.
	HasControlLink func(member protocol.MemberID) bool
	// Speed is this process's, and DecideTime is the time that the leadership has spent in its steps.
	Speed      Speed
	DecideTime time.Duration
	// RoundTrip is that of the median gateway to this leader.
	RoundTrip time.Duration
	// IsOverloaded is shard.Leader.IsOverloaded.
	IsOverloaded bool
	// IsAwaitingGateways is shard.Leader.IsAwaitingGateways.
	IsAwaitingGateways bool
	// GetWorkRate returns a peer's Speed.WorkRate, from its last pong, or 0.
	GetWorkRate func(peer protocol.MemberID) uint64
	// GetStealPercent returns a peer's Speed.StealPercent likewise.
	GetStealPercent func(peer protocol.MemberID) int
}

// HandoverPolicy decides when another replica would lead a shard better. The zero value is ready.
type HandoverPolicy struct {
	lastHandover time.Duration // monotonic; 0 before the first
	tenure       uint64
	preferred    replicaWatch  // during tenure
	fresherSince time.Duration // 0 while no voter has a fresher catalog
	linkedSince  time.Duration // 0 while listLinkedVoters lists none
	slowness     slownessWatch // during tenure
	// linkHandoverCount counts the handovers for ReasonNoControlLink since this guard last led with a link.
	linkHandoverCount int
}

// ChooseSuccessor returns the member to which the leadership must move now, and why, or 0.
func (p *HandoverPolicy) ChooseSuccessor(state *LeadershipState) (successor protocol.MemberID, reason string) {
	if p.tenure != state.Tenure {
		p.tenure = state.Tenure
		p.preferred = replicaWatch{}
		p.fresherSince, p.linkedSince = 0, 0
		p.slowness = slownessWatch{startedAt: state.Monotonic, sampledAt: state.Monotonic, decideTime: state.DecideTime}
	}
	fasterVoter := p.slowness.observe(state)
	fresherVoter := findFresherVoter(state)
	if fresherVoter == 0 {
		p.fresherSince = 0
	} else if p.fresherSince == 0 {
		p.fresherSince = state.Monotonic
	}
	linkedVoter, linkInterval := p.chooseLinkedVoter(state)
	if linkedVoter == 0 {
		p.linkedSince = 0
	} else if p.linkedSince == 0 {
		p.linkedSince = state.Monotonic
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
	case linkedVoter != 0 && isDue(linkInterval) && state.Monotonic-p.linkedSince >= linkedVoterDuration:
		// A relay keeps its catalog fresh, but carries no calls, such as a shard's resumption or a change of replicas.
		successor, reason = linkedVoter, ReasonNoControlLink
		p.linkHandoverCount++
	case isFresh && isDue(speedPeriod) && fasterVoter != 0:
		successor, reason = fasterVoter, ReasonSlowLeader
	case isFresh && isDue(rebalanceInterval) && isPreferredReady && p.shouldReturn(state, preferred):
		successor, reason = preferred, ReasonPreferred
	}
	if successor == 0 || successor == state.Self {
		return 0, ""
	}
	p.lastHandover = state.Monotonic
	return successor, reason
}

// shouldReturn reports whether the preferred leader is fast enough, and would relieve a guard that leads more shards.
func (p *HandoverPolicy) shouldReturn(state *LeadershipState, preferred protocol.MemberID) bool {
	rate := state.GetWorkRate(preferred)
	isSlower := rate != 0 && returnRatio*float64(rate) < float64(state.Speed.WorkRate)
	hasMoreSteal := state.getStealAdvantage(preferred) <= -minStealAdvantage/2
	isWorthStall := p.slowness.decideShare < maxCheapLoad || state.Speed.LostShare > minContendedShare
	return !isSlower && !hasMoreSteal && isWorthStall && !state.IsAwaitingGateways && !state.losesControlLink(preferred) &&
		state.countShards(state.Self) > max(state.countShards(preferred), 1)
}

// losesControlLink reports whether successor lacks this guard's link to the control leader, and so would hand back.
func (s *LeadershipState) losesControlLink(successor protocol.MemberID) bool {
	return s.HasControlLink(s.Self) && !s.HasControlLink(successor)
}

func (s *LeadershipState) isStarved() bool {
	return s.Speed.LostShare > minStarvedShare && s.RoundTrip > 2*slowRoundTrip
}

func (s *LeadershipState) getStealAdvantage(peer protocol.MemberID) int {
	return s.Speed.StealPercent - s.GetStealPercent(peer)
}

// countShards returns the count of serving shards that member leads.
func (s *LeadershipState) countShards(member protocol.MemberID) (count int) {
	for _, shard := range s.Catalog.Shards {
		if !shard.Removed && s.GetLeader(shard.ID.Group()) == member {
			count++
		}
	}
	return count
}

// slownessWatch follows a leader's load and speed during one leadership.
type slownessWatch struct {
	startedAt time.Duration
	// decideShare is the share of the speedPeriod before sampledAt that steps took. decideTime is their total until then.
	decideShare           float64
	sampledAt, decideTime time.Duration
	// saturatedCount counts the latest periods above saturatedLoad.
	saturatedCount int
	// lastAdequateAt is the last time at which the leader was not slow, or no voter was faster.
	lastAdequateAt time.Duration
}

// observe returns a faster voter if the leader is slow, and otherwise 0.
func (w *slownessWatch) observe(state *LeadershipState) protocol.MemberID {
	if elapsed := state.Monotonic - w.sampledAt; elapsed >= speedPeriod {
		w.decideShare = (state.DecideTime - w.decideTime).Seconds() / elapsed.Seconds()
		w.sampledAt = state.Monotonic
		w.decideTime = state.DecideTime
		w.saturatedCount++
		if w.decideShare < saturatedLoad {
			w.saturatedCount = 0
		}
	}
	isSlow := w.decideShare+state.Speed.LostShare > maxLeaderLoad || state.RoundTrip > slowRoundTrip
	var voter protocol.MemberID
	if isSlow && state.OpenTicketCount > 0 && state.Speed.WorkRate > 0 {
		voter = w.findFasterVoter(state)
	}
	if voter == 0 {
		w.lastAdequateAt = state.Monotonic
	} else if state.IsOverloaded && !state.isStarved() &&
		state.Monotonic-max(w.lastAdequateAt, w.startedAt) < overloadedSlowTime {
		return 0
	}
	return voter
}

// getMinRatio returns the multiple of the leader's work rate that the voter's must exceed.
func (w *slownessWatch) getMinRatio(state *LeadershipState, voter protocol.MemberID) float64 {
	hasLessSteal := state.Monotonic-w.startedAt >= stealSettleTime && state.getStealAdvantage(voter) >= minStealAdvantage
	switch {
	case hasLessSteal && w.decideShare < maxLeaderLoad/saturatedRatio: // A slower processor suffices.
		return 1 / saturatedRatio
	case hasLessSteal:
		return 1
	case w.saturatedCount >= saturatedPeriods, state.isStarved():
		return saturatedRatio
	default:
		return slowRatio
	}
}

// findFasterVoter returns a peer that has a fresh catalog and is fast enough, or 0.
// It takes the one with the highest rate for each shard that it would lead.
func (w *slownessWatch) findFasterVoter(state *LeadershipState) (best protocol.MemberID) {
	var bestRatePerShard float64
	for _, replica := range state.Replicas {
		if replica.ID == state.Self || replica.State != core.StateVoter || state.losesControlLink(replica.ID) ||
			!IsCatalogFresh(state.Now, state.GetCatalogTime(replica.ID)) {
			continue
		}
		rate := float64(state.GetWorkRate(replica.ID))
		ratePerShard := rate / float64(state.countShards(replica.ID)+1)
		if rate > w.getMinRatio(state, replica.ID)*float64(state.Speed.WorkRate) && ratePerShard > bestRatePerShard {
			best = replica.ID
			bestRatePerShard = ratePerShard
		}
	}
	return best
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

// chooseLinkedVoter returns a voter with a link to the control leader if this guard has none, and otherwise 0, and
// the least time since the last handover. A voter whose disk lags cannot take the leadership, or hands it back, so
// each attempt takes the next voter, and the interval doubles once all have been tried.
func (p *HandoverPolicy) chooseLinkedVoter(state *LeadershipState) (protocol.MemberID, time.Duration) {
	if state.HasControlLink(state.Self) {
		p.linkHandoverCount = 0
		return 0, 0
	}
	voters := listLinkedVoters(state)
	if len(voters) == 0 {
		return 0, 0
	}
	shift := min(max(p.linkHandoverCount-len(voters)+1, 0), maxLinkBackoffShift)
	return voters[p.linkHandoverCount%len(voters)], linkedVoterDuration << shift
}

// listLinkedVoters returns the current voters with a link to the control leader.
func listLinkedVoters(state *LeadershipState) (voters []protocol.MemberID) {
	for _, replica := range state.Replicas {
		if replica.State == core.StateVoter && replica.Deficit != core.DeficitBulk && state.HasControlLink(replica.ID) &&
			IsCatalogFresh(state.Now, state.GetCatalogTime(replica.ID)) {
			voters = append(voters, replica.ID)
		}
	}
	return voters
}

// replicaWatch follows one replica during one leadership.
type replicaWatch struct {
	voterSince time.Duration // 0 while it is not a live voter
	lastCommit uint64
}

// observe reports whether member is stable and has all that was committed at the previous call.
func (w *replicaWatch) observe(state *LeadershipState, member protocol.MemberID) bool {
	index := slices.IndexFunc(state.Replicas, func(replica core.Replica) bool {
		return replica.ID == member && replica.State == core.StateVoter && replica.Deficit != core.DeficitBulk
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
