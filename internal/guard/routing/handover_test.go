package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

func TestLeadershipReturnsOnlyToStableAndCurrentReplica(t *testing.T) {
	var watch replicaWatch
	observe := func(seconds int64, replica core.Replica) bool {
		return watch.observe(
			&LeadershipState{
				Monotonic: time.Duration(seconds) * time.Second,
				Commit:    uint64(seconds),
				Replicas:  []core.Replica{replica},
			},
			0,
		)
	}
	assert.False(t, observe(10, core.Replica{State: core.StateVoter, Match: 10}), "just after the election")
	assert.False(t, observe(11, core.Replica{State: core.StateDown}))
	assert.False(t, observe(14, core.Replica{State: core.StateVoter, Match: 14}), "just after its return")
	assert.False(t, observe(17, core.Replica{State: core.StateVoter, Match: 13}), "behind the commit")
	assert.True(t, observe(18, core.Replica{State: core.StateVoter, Match: 17}))
}

// newLeadershipState returns that of member 2, which leads shard 0. Member 1 is preferred. rates is by member from 1.
func newLeadershipState(otherLeader protocol.MemberID, rates []uint64) *LeadershipState {
	return &LeadershipState{
		Self:            2,
		Tenure:          1,
		Monotonic:       time.Second,
		Now:             1,
		OpenTicketCount: 1,
		Replicas: []core.Replica{
			{ID: 1, State: core.StateVoter},
			{ID: 2, State: core.StateVoter},
			{ID: 3, State: core.StateVoter},
		},
		Catalog:         &catalog.Catalog{Shards: []catalog.Shard{{Replicas: []protocol.MemberID{1, 2, 3}}, {ID: 1}}},
		Speed:           Speed{WorkRate: rates[1]},
		GetLeader:       func(group uint32) protocol.MemberID { return []protocol.MemberID{2, otherLeader}[group-1] },
		GetCatalogTime:  func(protocol.MemberID) protocol.Time { return 1 },
		HasControlLink:  func(protocol.MemberID) bool { return true },
		GetStealPercent: func(protocol.MemberID) int { return 0 },
		GetWorkRate:     func(member protocol.MemberID) uint64 { return rates[member-1] },
	}
}

// runPolicy returns the first successor within duration, in which steps take decideShare of the time.
func runPolicy(
	policy *HandoverPolicy,
	state *LeadershipState,
	duration time.Duration,
	decideShare float64,
) protocol.MemberID {
	const interval = 50 * time.Millisecond
	for range duration / interval {
		state.Monotonic += interval
		state.DecideTime += time.Duration(decideShare * float64(interval))
		if successor, _ := policy.ChooseSuccessor(state); successor != 0 {
			return successor
		}
	}
	return 0
}

func TestLeadershipMovesOnlyWithACause(t *testing.T) {
	for name, test := range map[string]struct {
		otherLeader, expected  protocol.MemberID
		rates                  []uint64
		decideShare, lostShare float64
	}{
		"leads one shard":                {otherLeader: 3, rates: []uint64{100, 100, 100}},
		"leads two shards":               {otherLeader: 2, rates: []uint64{100, 100, 100}, expected: 1},
		"leads two, speeds unknown":      {otherLeader: 2, rates: []uint64{0, 0, 0}, expected: 1},
		"leads two, preferred is slow":   {otherLeader: 2, rates: []uint64{50, 100, 100}},
		"slower, but has time to spare":  {otherLeader: 3, rates: []uint64{100, 30, 100}, decideShare: 0.3},
		"busy, but as fast as its peers": {otherLeader: 3, rates: []uint64{100, 70, 100}, decideShare: 0.9},
		"busy and slower":                {otherLeader: 3, rates: []uint64{45, 30, 100}, decideShare: 0.6, expected: 3},
		"slower, fastest leads another":  {otherLeader: 3, rates: []uint64{90, 30, 100}, decideShare: 0.6, expected: 1},
		"starved":                        {otherLeader: 3, rates: []uint64{100, 30, 90}, lostShare: 0.7, expected: 1},
		"all starved":                    {otherLeader: 3, rates: []uint64{30, 30, 30}, lostShare: 0.7},
	} {
		state := newLeadershipState(test.otherLeader, test.rates)
		state.Speed.LostShare = test.lostShare
		assert.Equal(t, test.expected, runPolicy(new(HandoverPolicy), state, time.Minute, test.decideShare), name)
	}
}

func TestOverloadedLeaderHandsOverOnlyIfItStaysSlower(t *testing.T) {
	var policy HandoverPolicy
	rates := []uint64{100, 30, 90}
	state := newLeadershipState(3, rates)
	state.IsOverloaded, state.Speed.LostShare = true, 0.7
	for range 10 {
		rates[0], rates[2] = 100, 90
		assert.Zero(t, runPolicy(&policy, state, overloadedSlowTime/2, 0))
		rates[0], rates[2] = 50, 50
		assert.Zero(t, runPolicy(&policy, state, speedPeriod, 0))
	}
	rates[0] = 100
	assert.EqualValues(t, 1, runPolicy(&policy, state, overloadedSlowTime+speedPeriod, 0))
}

func TestStarvedLeaderHandsOverAtOnceDespiteAnOverload(t *testing.T) {
	for peerRate, expected := range map[uint64]protocol.MemberID{100: 1, 80: 0} {
		state := newLeadershipState(3, []uint64{peerRate, 60, peerRate})
		state.IsOverloaded, state.Speed.LostShare, state.RoundTrip = true, 0.4, 100*time.Millisecond
		assert.Equal(t, expected, runPolicy(new(HandoverPolicy), state, speedPeriod, 0), "peer rate %d", peerRate)
	}
}

func TestRepeatedPausesCauseAHandoverAndOneDoesNot(t *testing.T) {
	var policy HandoverPolicy
	var meter SpeedMeter
	state := newLeadershipState(3, []uint64{100_000, 100_000, 100_000})
	runAndPause := func(running, paused time.Duration) protocol.MemberID {
		for range running / SpeedSampleInterval {
			meter.AddSample(SpeedSampleInterval, 10*time.Microsecond, 0)
		}
		meter.AddSample(paused, 10*time.Microsecond, 0)
		state.Speed = meter.GetSpeed()
		state.Monotonic += running + paused
		successor, _ := policy.ChooseSuccessor(state)
		return successor
	}
	for _, paused := range []time.Duration{20 * time.Millisecond, time.Minute, 100 * time.Millisecond} {
		assert.Zero(t, runAndPause(time.Second, paused))
	}
	assert.Zero(t, runAndPause(time.Second, 60*time.Millisecond))
	assert.Zero(t, runAndPause(20*time.Millisecond, 60*time.Millisecond))
	assert.EqualValues(t, 1, runAndPause(20*time.Millisecond, 60*time.Millisecond))
}

func TestGuardThatWasSlowAsLeaderReportsThatSpeedLongerEachTime(t *testing.T) {
	var meter SpeedMeter
	measure := func(slept time.Duration) {
		for range 3 * speedPeriod / slept {
			meter.AddSample(slept, 10*time.Microsecond, 0)
		}
	}
	now := time.Second
	for limitTime := minSpeedLimitTime; limitTime <= maxSpeedLimitTime; limitTime *= 2 {
		measure(26 * time.Millisecond)
		assert.InDelta(t, 0.75, meter.GetSpeed().LostShare, 0.01)
		meter.LimitReportedRate(now)
		measure(SpeedSampleInterval + time.Millisecond)
		now += limitTime
		assert.InDelta(t, 25_000, meter.GetReportedRate(now-1), 10)
		assert.InDelta(t, 100_000, meter.GetReportedRate(now), 10)
	}
}

func TestStaleLeaderHandsOverOnlyIfAPeerStaysFresher(t *testing.T) {
	var policy HandoverPolicy
	var peerTime protocol.Time
	state := &LeadershipState{Self: 1, Tenure: 1, Replicas: []core.Replica{{ID: 2, State: core.StateVoter}},
		Catalog:        &catalog.Catalog{Shards: []catalog.Shard{{Replicas: []protocol.MemberID{1, 2, 3}}}},
		HasControlLink: func(protocol.MemberID) bool { return true },
		GetCatalogTime: func(protocol.MemberID) protocol.Time { return peerTime }}
	chooseAfter := func(duration time.Duration) protocol.MemberID {
		state.Monotonic, state.Now = state.Monotonic+duration, state.Now.Add(duration)
		peerTime = state.Now
		successor, _ := policy.ChooseSuccessor(state)
		return successor
	}
	assert.Zero(t, chooseAfter(time.Second), "the peer is the first to hear from a new control leader")
	state.Catalog.Time = state.Now
	assert.Zero(t, chooseAfter(100*time.Millisecond))
	assert.Zero(t, chooseAfter(300*time.Millisecond), "the catalog is still fresh")
	assert.EqualValues(t, 2, chooseAfter(fresherVoterDuration))
}

func TestLeadershipMovesOnlyTowardALinkToTheControlLeader(t *testing.T) {
	equalRates := []uint64{100, 100, 100}
	for name, test := range map[string]struct {
		linkedMembers         []protocol.MemberID
		otherLeader, expected protocol.MemberID
		rates                 []uint64
		decideShare           float64
	}{
		"one voter has a link":         {[]protocol.MemberID{3}, 1, 3, equalRates, 0},
		"no voter has a link":          {nil, 1, 0, equalRates, 0},
		"preferred leader has a link":  {[]protocol.MemberID{1, 2}, 2, 1, equalRates, 0},
		"preferred leader has no link": {[]protocol.MemberID{2, 3}, 2, 0, equalRates, 0},
		"faster voter has a link":      {[]protocol.MemberID{2, 3}, 1, 3, []uint64{100, 100, 300}, 0.8},
		"faster voter has no link":     {[]protocol.MemberID{1, 2}, 1, 0, []uint64{100, 100, 300}, 0.8},
	} {
		var policy HandoverPolicy
		state := newLeadershipState(test.otherLeader, test.rates)
		state.HasControlLink = func(member protocol.MemberID) bool { return slices.Contains(test.linkedMembers, member) }
		assert.Equal(t, test.expected, runPolicy(&policy, state, time.Minute, test.decideShare), name)
	}
}

func TestShortSilenceOfTheControlLinkMovesNoLeadership(t *testing.T) {
	var policy HandoverPolicy
	state := newLeadershipState(1, []uint64{100, 100, 100})
	for _, isLinked := range []bool{false, true, false} {
		state.HasControlLink = func(member protocol.MemberID) bool { return isLinked || member != state.Self }
		assert.Zero(t, runPolicy(&policy, state, linkedVoterDuration*3/4, 0))
	}
	assert.EqualValues(t, 1, runPolicy(&policy, state, linkedVoterDuration/2, 0))
}

func TestUndoneLinkHandoverTriesTheNextVoterAndBacksOff(t *testing.T) {
	var policy HandoverPolicy
	state := newLeadershipState(1, []uint64{100, 100, 100})
	state.HasControlLink = func(member protocol.MemberID) bool { return member != state.Self }
	var successors []protocol.MemberID
	for state.Monotonic < time.Minute {
		state.Tenure++ // The successor has handed back.
		if successor := runPolicy(&policy, state, time.Minute-state.Monotonic, 0); successor != 0 {
			successors = append(successors, successor)
		}
	}
	assert.Equal(t, []protocol.MemberID{1, 3, 1, 3, 1, 3}, successors)
}

func TestOwnLoadIsNoLostTime(t *testing.T) {
	const slept = 50 * time.Millisecond
	for ownTime, expectedShare := range map[time.Duration]float64{slept: 0, slept / 2: 0.5, 0: 0.87} {
		var meter SpeedMeter
		for range 2 * speedPeriod / slept {
			meter.AddSample(slept, 10*time.Microsecond, ownTime)
		}
		assert.InDelta(t, expectedShare, meter.GetSpeed().LostShare, 0.01)
	}
}

func TestLeaderThatSlowsJustAfterItsElectionHandsOver(t *testing.T) {
	var policy HandoverPolicy
	state := newLeadershipState(3, []uint64{100, 100, 100})
	state.Speed = Speed{WorkRate: 100}
	successor, _ := policy.ChooseSuccessor(state)
	assert.Zero(t, successor)

	state.Monotonic += 200 * time.Millisecond
	state.Speed = Speed{WorkRate: 10, LostShare: 0.9}
	successor, reason := policy.ChooseSuccessor(state)
	assert.NotZero(t, successor)
	assert.Equal(t, ReasonSlowLeader, reason)
}

func TestLeadershipDoesNotReturnWhileACreditAwaitsTheGateways(t *testing.T) {
	var policy HandoverPolicy
	state := newLeadershipState(2, []uint64{100, 100, 100})
	state.IsAwaitingGateways = true
	assert.Zero(t, runPolicy(&policy, state, 2*stableReplicaDuration, 0))
	state.IsAwaitingGateways = false
	assert.EqualValues(t, 1, runPolicy(&policy, state, speedPeriod, 0))
}
