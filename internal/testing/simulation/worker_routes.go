package simulation

import (
	"slices"
	"time"
)

// RouteFault leaves every worker a route to the control leader, but not its usual one.
type RouteFault uint8

// The route faults.
const (
	NoRouteFault RouteFault = iota
	// OnlyVoterMajority cuts each worker off from all guards but a majority of the control group's voters.
	OnlyVoterMajority
	// OnlyOneGuard cuts each worker off from all guards but a random one.
	OnlyOneGuard
	// VotersCutOff partitions the voters from the other guards, most of which then see a stalled control group.
	VotersCutOff
	// NonVotersPaused pauses all other guards.
	NonVotersPaused
	routeFaultCount
)

// DrawRouteFaultScenario returns 8 idle cells whose floors equal their capacity, so that a lost lease is a shortfall.
func DrawRouteFaultScenario(seed uint64) Scenario {
	drawn := DrawZoneLossScenario(seed, 0)
	drawn.HasZoneLoss, drawn.RouteFault = false, 1+RouteFault(seed%uint64(routeFaultCount-1))
	drawn.Mode, drawn.Duration, drawn.LoadFactors = GuardOutages, 7*time.Second, []float64{0}
	drawn.ShardCount, drawn.GuardCount, drawn.GatewayCount, drawn.SubsetShardCount = 8, 24, 2, 0
	// With 150 workers, a guard has more than its probes.
	drawn.WorkerCount, drawn.WorkerCapacityRPS = 150, 1
	drawn.Floors, drawn.TenantCount = []uint32{uint32(drawn.WorkerCount)}, 2
	return drawn
}

func (s *simulation) startRouteFault() {
	const duration = 3 * time.Second
	isVoter := func(guard *machine) bool { return guard.index < s.VoterCount }
	guards, draws := s.machines[roleGuard], map[*machine]int{}
	for _, w := range s.machines[roleWorker] {
		draws[w] = s.random.IntN(len(guards))
	}
	isBlocked := func(from, to *machine) bool {
		switch {
		case to.role != roleGuard:
			return false
		case s.RouteFault == VotersCutOff:
			return from.role == roleGuard && isVoter(from) != isVoter(to)
		case s.RouteFault == OnlyVoterMajority:
			return from.role == roleWorker && (!isVoter(to) || to.index == draws[from]%s.VoterCount)
		}
		return from.role == roleWorker && to.index != draws[from]
	}
	if s.RouteFault != NonVotersPaused {
		s.blockPackets("partition of routes", guards[0], duration, func(from, to *machine) bool {
			return isBlocked(from, to) || isBlocked(to, from)
		})
		return
	}
	for _, target := range slices.DeleteFunc(slices.Clone(guards), isVoter) {
		s.pauseMachine(target, duration)
	}
}
