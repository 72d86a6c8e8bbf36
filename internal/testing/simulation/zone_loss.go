package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
)

const (
	zoneCount = 3
	// zoneOutageDuration lets the zone return, and its nodes rejoin, within DrawZoneLossScenario's Duration.
	zoneOutageDuration = 4 * time.Second
)

// DrawZoneLossScenario returns 4 or 8 cells over three zones, one of which is stopped and started again.
// Every machine loses CPU time in stalls of up to maxStall.
func DrawZoneLossScenario(seed uint64, maxStall time.Duration) Scenario {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 3))}
	drawn := NewLargeScenario(0)
	drawn.Seed, drawn.Mode, drawn.HasZoneLoss, drawn.MaxStall = seed, MinorityFailures, true, maxStall
	drawn.ShardCount = drawElement(s, 4, 8)
	drawn.GuardCount, drawn.GatewayCount = zoneCount*drawn.ShardCount, zoneCount*drawn.ShardCount
	drawn.WorkerCount, drawn.WorkerCapacityRPS = zoneCount*drawn.ShardCount, 60
	drawn.SubsetShardCount = drawElement(s, 0, drawn.ShardCount)
	drawn.Routing, drawn.NetworkDelay = lifecycle.RouteAuto, s.drawDuration(200*time.Microsecond, 3*time.Millisecond)
	drawn.Floors = slices.Repeat([]uint32{30}, 2*drawn.ShardCount)
	drawn.TenantCount, drawn.BestEffortRPS = 3*drawn.ShardCount, 10
	drawn.LoadFactors, drawn.Duration = []float64{0.5, 0.9}, 12*time.Second
	return drawn
}

// startZoneLoss schedules the outage of the machines whose index is congruent to one zone's number.
func (s *simulation) startZoneLoss() {
	zone, losesPower := s.random.IntN(zoneCount), s.drawPercent(30)
	s.scheduleExternal(s.drawDuration(3*time.Second, 5*time.Second), func() {
		for _, target := range slices.Concat(s.machines[:]...) {
			if target.index%zoneCount == zone {
				s.scheduleExternal(s.drawDuration(0, 100*time.Millisecond), func() {
					s.stopMachine(target, losesPower, zoneOutageDuration)
				})
			}
		}
	})
}

// startStalls pauses each machine for up to MaxStall, as a hypervisor does. That excuses nothing.
func (s *simulation) startStalls() {
	for _, target := range slices.Concat(s.machines[:]...) {
		s.repeatFault(4*s.MaxStall, func(time.Duration) {
			if target.current != nil {
				stall := s.drawDuration(0, s.drawDuration(0, s.MaxStall))
				target.current.pausedUntil = max(target.current.pausedUntil, s.now+stall)
			}
		})
	}
}
