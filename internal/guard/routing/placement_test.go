package routing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

// modelGuard is a machine on which a leadership with a load of 1 needs 1/speed of its cores.
type modelGuard struct {
	speed, coreCount, stolenShare float64
	// stoppedShare of the time is lost in exponentially distributed stops. sampledUntil is the end of their last sample.
	stoppedShare float64
	sampledUntil time.Duration
	meter        SpeedMeter
	policies     map[protocol.ShardID]*HandoverPolicy
}

// placementModel runs the policies of three guards, each with a replica of every shard.
type placementModel struct {
	guards        [3]modelGuard
	states        []LeadershipState // by shard
	load          float64
	now           time.Duration
	random        *rand.Rand
	handoverCount int
}

func newPlacementModel(leaders ...protocol.MemberID) *placementModel {
	m := &placementModel{now: time.Second, random: rand.New(rand.NewPCG(1, 0))}
	current := new(catalog.Catalog)
	var replicas []core.Replica
	for index := range m.guards {
		m.guards[index] = modelGuard{speed: 1, coreCount: 4, policies: map[protocol.ShardID]*HandoverPolicy{}}
		replicas = append(replicas, core.Replica{ID: uint64(index + 1), State: core.StateVoter})
	}
	for index, leader := range leaders {
		id := protocol.ShardID(index)
		current.Shards = append(current.Shards, catalog.Shard{ID: id, Replicas: []protocol.MemberID{uint64(index%3 + 1)}})
		for _, guard := range m.guards {
			guard.policies[id] = new(HandoverPolicy)
		}
		m.states = append(m.states, LeadershipState{
			Self: leader, Shard: id, Tenure: 1, Now: 1, OpenTicketCount: 1, Replicas: replicas, Catalog: current,
			GetLeader:       func(group uint32) protocol.MemberID { return m.states[group-1].Self },
			GetCatalogTime:  func(protocol.MemberID) protocol.Time { return 1 },
			HasControlLink:  func(protocol.MemberID) bool { return true },
			GetStealPercent: func(id protocol.MemberID) int { return m.guards[id-1].meter.GetReportedSteal(m.now) },
			GetWorkRate:     func(id protocol.MemberID) uint64 { return m.guards[id-1].meter.GetReportedRate(m.now) },
		})
	}
	return m
}

// countLeaderships returns each guard's count.
func (m *placementModel) countLeaderships() []int {
	counts := make([]int, len(m.guards))
	for _, state := range m.states {
		counts[state.Self-1]++
	}
	return counts
}

func (m *placementModel) runFor(duration time.Duration) {
	const interval = 50 * time.Millisecond
	for range duration / interval {
		m.now += interval
		for index, count := range m.countLeaderships() {
			guard := &m.guards[index]
			guard.meter.StealPercent = int(100 * guard.stolenShare)
			runningShare := (1 - guard.stolenShare) * min(guard.coreCount*guard.speed/(float64(count)*m.load), 1)
			slept := time.Duration(float64(SpeedSampleInterval+timerSlack) / runningShare * (1 + m.random.Float64()/10))
			if guard.stoppedShare > 0 {
				m.addStoppedSamples(guard)
			} else {
				for range interval / slept {
					guard.meter.AddSample(slept, time.Duration(float64(10*time.Microsecond)/guard.speed), 0)
				}
			}
			guard.meter.RecordRate(m.now)
		}
		for index := range m.states {
			m.reviewLeadership(&m.states[index], interval)
		}
	}
}

// addStoppedSamples models a stop in every second sleep.
func (m *placementModel) addStoppedSamples(guard *modelGuard) {
	meanStop := 2 * float64(SpeedSampleInterval) * guard.stoppedShare / (1 - guard.stoppedShare)
	for guard.sampledUntil < m.now {
		slept := SpeedSampleInterval + time.Duration(float64(m.random.IntN(2))*m.random.ExpFloat64()*meanStop)
		guard.meter.AddSample(slept, 10*time.Microsecond, 0)
		guard.sampledUntil += slept
	}
}

func (m *placementModel) reviewLeadership(state *LeadershipState, interval time.Duration) {
	guard := &m.guards[state.Self-1]
	state.Monotonic = m.now
	state.Speed = guard.meter.GetSpeed()
	state.DecideTime += time.Duration(min(m.load/guard.speed, 1) * float64(interval))
	successor, reason := guard.policies[state.Shard].ChooseSuccessor(state)
	if reason == ReasonSlowLeader {
		guard.meter.LimitReportedRate(m.now)
	}
	if successor != 0 {
		state.Self = successor
		state.Tenure++
		m.handoverCount++
	}
}

func TestShardsOfAStarvedGuardSpreadAndReturnWhenThatIsCheap(t *testing.T) {
	m := newPlacementModel(1, 2, 3, 1, 2, 3)
	m.load = 0.4
	m.runFor(time.Minute)
	m.guards[0].stolenShare = 0.7
	m.runFor(time.Second)
	assert.Equal(t, []int{0, 3, 3}, m.countLeaderships())
	m.guards[0].stolenShare = 0
	m.runFor(10 * time.Minute)
	assert.Equal(t, 2, m.handoverCount, "under load")
	m.load = 0.05
	m.runFor(time.Minute)
	assert.Equal(t, []int{2, 2, 2}, m.countLeaderships())
}

func TestGuardThatIsStarvedRepeatedlyCostsOneHandover(t *testing.T) {
	m := newPlacementModel(1, 2, 3)
	m.load = 0.4
	for range 30 {
		m.guards[0].stolenShare = 0
		m.runFor(15 * time.Second)
		m.guards[0].stolenShare = 0.7
		m.runFor(5 * time.Second)
	}
	assert.Equal(t, 1, m.handoverCount)
}

func TestGuardWithTooFewCoresForTwoShardsGivesOneBackUnderLoad(t *testing.T) {
	m := newPlacementModel(2, 2, 3)
	m.load = 0.6
	for index := range m.guards {
		m.guards[index].coreCount = 0.7
	}
	m.runFor(10 * time.Minute)
	assert.Equal(t, []int{1, 1, 1}, m.countLeaderships())
	assert.Equal(t, 1, m.handoverCount)
}

func TestSaturatedLeaderMovesToAModeratelyFasterVoterOnce(t *testing.T) {
	m := newPlacementModel(1)
	m.load = 0.7
	m.guards[0].speed = 0.6
	m.runFor(1500 * time.Millisecond)
	assert.Zero(t, m.countLeaderships()[0])
	m.runFor(10 * time.Minute)
	assert.Equal(t, 1, m.handoverCount)
}

func TestOverloadOfEqualGuardsMovesNothing(t *testing.T) {
	for _, leaders := range [][]protocol.MemberID{{1}, {1, 2, 3}} {
		m := newPlacementModel(leaders...)
		m.load = 2
		m.runFor(10 * time.Minute)
		assert.Zero(t, m.handoverCount)
		assert.Equal(t, 1, slices.Max(m.countLeaderships()))
	}
}

func TestEquallyStoppedGuardsRarelyHandOver(t *testing.T) {
	const runCount = 100
	handoverCount := 0
	for seed := range uint64(runCount) {
		m := newPlacementModel(1)
		m.load, m.random = 0.1, rand.New(rand.NewPCG(seed, 0))
		for index := range m.guards {
			m.guards[index].stoppedShare = 0.8
		}
		m.runFor(sustainedSpeedTime)
		m.states[0].RoundTrip, m.handoverCount = 4*slowRoundTrip, 0
		m.runFor(6 * time.Second)
		handoverCount += m.handoverCount
	}
	assert.Less(t, handoverCount, runCount/2)
}

func TestStarvedLeaderHandsOverToAFollowerThatHasJustRecovered(t *testing.T) {
	m := newPlacementModel(1)
	m.load = 0.1
	for index := range m.guards {
		m.guards[index].stolenShare = 0.8
	}
	m.runFor(time.Second)
	for index := range m.guards {
		m.guards[index].stolenShare = 0
	}
	m.runFor(time.Second)
	assert.Zero(t, m.handoverCount)
	m.guards[0].stolenShare = 0.75
	m.runFor(500 * time.Millisecond)
	assert.Equal(t, 1, m.handoverCount)
}

func TestBusyLeaderLeavesAMachineWithStealOnce(t *testing.T) {
	m := newPlacementModel(1)
	m.guards[0].stolenShare = 0.16
	m.guards[1].stolenShare = 0.02
	m.guards[2].stolenShare = 0.1
	m.load = 0.2
	m.runFor(time.Minute)
	assert.Zero(t, m.handoverCount, "with time to spare")
	m.load = 0.6
	m.runFor(time.Second)
	assert.Equal(t, []int{0, 1, 0}, m.countLeaderships())
	m.runFor(10 * time.Minute)
	assert.Equal(t, 1, m.handoverCount)
}

func TestStealThatFollowsTheLeaderCausesEverFewerHandovers(t *testing.T) {
	m := newPlacementModel(1)
	m.load = 0.6
	for range 600 {
		for index, count := range m.countLeaderships() {
			m.guards[index].stolenShare = 0.2 * float64(count)
		}
		m.runFor(time.Second)
	}
	assert.LessOrEqual(t, m.handoverCount, 10)
}

func TestLeaderWithSlowRoundTripsLeavesOnlyAMachineWithSteal(t *testing.T) {
	m := newPlacementModel(1)
	m.load = 0.1
	m.states[0].RoundTrip = 2 * slowRoundTrip
	m.guards[1].speed = 0.7
	m.guards[2].speed = 0.6
	m.runFor(time.Minute)
	assert.Zero(t, m.handoverCount, "the gateways are only distant")
	m.guards[0].stolenShare = 0.2
	m.runFor(time.Second)
	assert.Equal(t, []int{0, 1, 0}, m.countLeaderships())
	m.runFor(10 * time.Minute)
	assert.Equal(t, 1, m.handoverCount)
}
