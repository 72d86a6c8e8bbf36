package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// failureGap separates two guard failures in the modes that keep a majority.
const failureGap = 1500 * time.Millisecond

func drawElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}

// startFaults schedules the scenario's faults. All but the GatewayOutage end by faultsEnd.
func (s *simulation) startFaults() {
	if s.GatewayOutage != 0 {
		s.scheduleExternal(s.Duration-time.Millisecond, s.startGatewayOutage)
	}
	if s.LeaderFailureAt != 0 {
		s.scheduleExternal(s.LeaderFailureAt, s.failShardLeader)
	}
	if s.ClockStep != 0 {
		s.scheduleExternal(s.Duration/2, func() {
			s.logf("fault: all wall clocks step by %v", s.ClockStep)
			s.commonWallOffset = s.ClockStep
		})
	}
	if s.SettlementFault == LongGuardOutage {
		return
	}
	if s.RouteFault != NoRouteFault {
		s.scheduleExternal(s.drawDuration(3*time.Second, 4*time.Second), s.startRouteFault)
		return
	}
	if s.HasRelayPartition {
		s.scheduleExternal(s.drawDuration(3*time.Second, 4*time.Second), s.startRelayPartition)
		return
	}
	if s.HasZoneLoss {
		s.startZoneLoss()
		s.startStalls()
		return
	}
	switch s.Mode {
	case NoFaults:
		return
	case GuardFailure, MinorityFailures:
		inject := s.failGuardsInTurn
		if s.HasControlPartition {
			inject = s.partitionControlLeader
		}
		s.scheduleExternal(s.drawDuration(500*time.Millisecond, 2*time.Second), inject)
		skewed := drawElement(s, s.machines[roleGuard]...)
		s.repeatFault(3*time.Second, func(time.Duration) { s.stepWallClock(skewed) })
	case GuardOutages, AllFaults:
		s.repeatFault(
			cmp.Or(s.GuardFaultInterval, drawElement(s, 200*time.Millisecond, 700*time.Millisecond, 2*time.Second)),
			s.failGuards,
		)
	}
	if s.Mode == MinorityFailures || s.Mode == AllFaults {
		s.repeatFault(drawElement(s, 500*time.Millisecond, 2*time.Second), s.failWorker)
		s.repeatFault(drawElement(s, 700*time.Millisecond, 3*time.Second), s.failGateway)
	}
	if s.Mode == AllFaults {
		s.repeatFault(drawElement(s, 200*time.Millisecond, time.Second), s.failNetwork)
		s.repeatFault(
			drawElement(s, time.Second, 10*time.Second),
			func(time.Duration) { s.stepWallClock(drawElement(s, s.machines[roleGuard]...)) },
		)
	}
	s.repeatFault(drawElement(s, time.Second, 5*time.Second), func(time.Duration) { s.changeContracts() })
	if s.MoveInterval != 0 {
		s.repeatFault(s.MoveInterval, func(time.Duration) { s.moveTenant() })
	}
	s.repeatFault(time.Second, func(time.Duration) { s.backUpDisk(drawElement(s, s.machines[roleGuard]...)) })
}

// repeatFault calls inject, with the fault's duration, at random intervals.
func (s *simulation) repeatFault(meanInterval time.Duration, inject func(duration time.Duration)) {
	s.scheduleExternal(s.drawDuration(0, 2*meanInterval), func() {
		if s.now < s.faultsEnd {
			inject(s.drawFaultDuration())
			s.repeatFault(meanInterval, inject)
		}
	})
}

func (s *simulation) drawFaultDuration() time.Duration {
	return min(
		s.drawDuration(0, drawElement(s, 100*time.Millisecond, 1500*time.Millisecond, 5*time.Second)),
		s.faultsEnd-s.now,
	)
}

func (s *simulation) logFault(kind string, target *machine, duration time.Duration) {
	s.result.Faults++
	s.logf("fault: %s of %s for %v", kind, target.name, duration)
}

// drawGuard prefers a leader.
func (s *simulation) drawGuard() *machine {
	if leader := s.findLeader(uint32(s.random.IntN(s.ShardCount + 1))); leader != nil && s.drawPercent(75) {
		return leader.machine
	}
	return drawElement(s, s.machines[roleGuard]...)
}

func (s *simulation) failGuardsInTurn() {
	if s.now >= s.faultsEnd {
		return
	}
	duration := s.drawFaultDuration()
	s.failGuard(s.drawGuard(), duration)
	s.scheduleExternal(duration+s.drawDuration(failureGap, 2*failureGap), s.failGuardsInTurn)
}

func (s *simulation) partitionControlLeader() {
	s.isolateMachine(s.findLeader(protocol.ControlGroup).machine, s.faultsEnd-s.now, func(other *machine) bool {
		return other.role == roleGuard && other.index >= s.VoterCount
	})
}

func (s *simulation) startGatewayOutage() {
	for _, target := range s.machines[roleGateway][1:] {
		if s.drawPercent(70) {
			s.pauseMachine(target, s.GatewayOutage)
		} else {
			s.isolateMachine(target, s.GatewayOutage, func(other *machine) bool { return other.role == roleGuard })
			s.recordOutage(target, outage{until: s.now + s.GatewayOutage, isSilent: true})
		}
	}
}

func (s *simulation) failGuards(duration time.Duration) {
	switch kind := s.random.IntN(11); kind {
	case 10:
		for _, target := range s.machines[roleGuard] {
			s.pauseMachine(target, duration)
		}
	case 0:
		for _, target := range s.machines[roleGuard] {
			s.stopMachine(target, true, s.drawDuration(duration/2, duration))
		}
	case 1: // The control group's voters are cut off from the other guards.
		s.blockPackets("partition of the voters", s.machines[roleGuard][0], duration, func(from, to *machine) bool {
			return from.role == roleGuard && to.role == roleGuard && (from.index < s.VoterCount) != (to.index < s.VoterCount)
		})
	default:
		s.failGuard(s.drawGuard(), duration)
	}
}

func (s *simulation) failGuard(target *machine, duration time.Duration) {
	switch s.random.IntN(11) {
	case 10:
		s.logFault("scheduler panic", target, duration)
		target.schedulerFaultUntil = s.now + duration
	case 0:
		s.logFault("disk stall", target, duration)
		target.stalledUntil = max(target.stalledUntil, s.now+duration)
	case 1:
		s.replaceDisk(target, duration)
	case 2:
		if g := s.guards[target.index]; !g.dead {
			g.schedule(0, func() { g.forEachReplica(func(r *replica) { r.transferLeadership(0) }) })
		}
	case 3, 4:
		otherRole := drawElement(s, roleGuard, roleGuard, roleGateway, roleWorker)
		s.isolateMachine(target, duration, func(other *machine) bool { return other.role == otherRole })
	case 5:
		peer := drawElement(s, s.machines[roleGuard]...)
		s.isolateMachine(target, duration, func(other *machine) bool { return other == peer })
	default:
		s.failProcess(target, duration)
	}
}

// failProcess applies one of the faults that every role can have.
func (s *simulation) failProcess(target *machine, duration time.Duration) {
	switch kind := s.random.IntN(4); {
	case kind <= 1:
		s.stopMachine(target, kind == 1, duration)
	case kind == 2:
		s.pauseMachine(target, duration)
	default:
		s.isolateMachine(target, duration, func(*machine) bool { return true })
		s.recordOutage(target, outage{until: s.now + duration, isSilent: true})
	}
}

func (s *simulation) pauseMachine(target *machine, duration time.Duration) {
	if target.current != nil {
		s.logFault("pause", target, duration)
		target.current.pausedUntil = max(target.current.pausedUntil, s.now+duration)
		s.recordOutage(target, outage{until: s.now + duration, isSilent: true})
	}
}

func (s *simulation) recordOutage(target *machine, added outage) {
	added.from = s.now
	s.history.outages[target] = append(s.history.outages[target], added)
}

func (s *simulation) stopMachine(target *machine, losePower bool, duration time.Duration) {
	if target.current == nil {
		return
	}
	s.logFault("stop", target, duration)
	// A restart ends an earlier pause.
	for index := range s.history.outages[target] {
		if earlier := &s.history.outages[target][index]; earlier.until > s.now {
			earlier.isSilent = false
		}
	}
	s.recordOutage(target, outage{until: s.now + duration, isSilent: true, isDeath: true})
	target.stop(losePower)
	s.scheduleExternal(duration, target.start)
}

func (s *simulation) blockPackets(
	kind string,
	target *machine,
	duration time.Duration,
	matches func(from, to *machine) bool,
) {
	s.logFault(kind, target, duration)
	s.partitions = slices.DeleteFunc(s.partitions, func(old partition) bool { return old.until <= s.now })
	s.partitions = append(s.partitions, partition{s.now + duration, matches})
}

// isolateMachine blocks one or both directions between target and the selected machines.
func (s *simulation) isolateMachine(target *machine, duration time.Duration, isSelected func(*machine) bool) {
	kind := drawElement(s, "partition", "partition", "inbound partition", "outbound partition")
	inbound, outbound := kind != "outbound partition", kind != "inbound partition"
	s.blockPackets(kind, target, duration, func(from, to *machine) bool {
		return outbound && from == target && isSelected(to) || inbound && to == target && isSelected(from)
	})
	if s.Log != nil {
		for _, other := range slices.Concat(s.machines[:]...) {
			if other != target && isSelected(other) {
				s.logf("fault: that partition includes %s", other.name)
			}
		}
	}
}

// listCutOffWorkers returns the workers that can exchange packets neither with the guard nor with a relay to it.
func (s *simulation) listCutOffWorkers(target *machine) (cutOff []*machine) {
	isConnected := func(a, b *machine) bool { return !s.isBlocked(a, b) && !s.isBlocked(b, a) }
	for _, w := range s.machines[roleWorker] {
		if !isConnected(w, target) && !slices.ContainsFunc(s.machines[roleGuard], func(relay *machine) bool {
			return relay.current != nil && s.now >= relay.current.pausedUntil && isConnected(w, relay) &&
				isConnected(relay, target)
		}) {
			cutOff = append(cutOff, w)
		}
	}
	return cutOff
}

func (s *simulation) backUpDisk(target *machine) {
	for _, stored := range s.directories[target.index] {
		if stored != nil {
			stored.backup = stored.clone()
		}
	}
}

// replaceDisk restarts a guard with an empty or old disk, if no other disk is still recovering.
func (s *simulation) replaceDisk(target *machine, duration time.Duration) {
	if target.current == nil || s.VoterCount < 3 || s.findRecoveringDisk() != "" {
		return
	}
	s.stopMachine(target, true, duration)
	cause := drawElement(s, wal.CauseEmpty, wal.CauseRolledBack)
	if s.Mode.keepsMajority() && s.drawPercent(30) {
		cause = wal.CauseNone // Only the peers' records reveal that the disk is old.
	}
	s.logFault("disk replacement, cause "+cause.String(), target, duration)
	for _, stored := range s.directories[target.index] {
		if stored == nil {
			continue
		}
		stored.lostThrough = max(stored.lostThrough, stored.log.GetLastIndex(), stored.snapshot.info.Index)
		stored.disk = stored.backup.clone()
		if cause == wal.CauseEmpty {
			stored.disk = disk{}
		}
		stored.state.Recovery = stored.state.Recovery.Combine(cause)
	}
}

func (s *simulation) findRecoveringDisk() string {
	for index, directories := range s.directories {
		if slices.ContainsFunc(
			directories,
			func(stored *directory) bool { return stored != nil && stored.state.Recovery != wal.CauseNone },
		) {
			return s.machines[roleGuard][index].name + " is recovering"
		}
	}
	return ""
}

func (s *simulation) stepWallClock(target *machine) {
	limit := drawElement(s, 500*time.Millisecond, 5*time.Second, 10*time.Minute)
	target.wallOffset = s.drawDuration(-limit, limit)
	s.logFault("wall clock offset "+target.wallOffset.String(), target, s.faultsEnd-s.now)
}

func (s *simulation) stepAllWallClocks() {
	offset := s.drawDuration(time.Second, 10*time.Second)
	for _, target := range s.machines[roleGuard] {
		target.wallOffset = offset
		s.logFault("wall clock offset "+offset.String(), target, 0)
	}
}

func (s *simulation) failWorker(duration time.Duration) {
	w := drawElement(s, s.workers...)
	switch kind := s.random.IntN(8); {
	case kind <= 1 && !w.dead:
		s.logFault("hang", w.machine, duration)
		w.hungUntil = max(w.hungUntil, s.now+duration)
		if kind == 0 { // Its own health check notices.
			w.schedule(duration/2, w.checkHealth)
		}
		s.recordOutage(w.machine, outage{until: s.now + duration})
	case kind <= 3:
		otherRole := drawElement(s, roleGuard, roleGateway, roleGateway)
		s.isolateMachine(w.machine, duration, func(other *machine) bool { return other.role == otherRole })
		s.recordOutage(w.machine, outage{until: s.now + duration, isSilent: otherRole == roleGuard})
	default:
		s.failProcess(w.machine, duration)
	}
}

func (s *simulation) failGateway(duration time.Duration) {
	target := drawElement(s, s.machines[roleGateway]...)
	if s.drawPercent(75) {
		s.failProcess(target, duration)
		return
	}
	s.blockPackets("inbound partition", target, duration, func(_, to *machine) bool { return to == target })
	s.recordOutage(target, outage{until: s.now + duration, isSilent: true, isInboundBlocked: true})
}

func (s *simulation) failNetwork(duration time.Duration) {
	machines := slices.Concat(s.machines[:]...)
	switch target := drawElement(s, machines...); s.random.IntN(4) {
	case 0:
		s.logFault("delay", target, duration)
		target.delayedUntil, target.extraDelay = s.now+duration, drawElement(
			s,
			10*time.Millisecond,
			100*time.Millisecond,
			time.Second,
		)
	case 1:
		s.logFault("connection loss", target, 0)
		for index := 0; target.current != nil && index < len(target.current.sockets); index++ {
			if lost := target.current.sockets[index]; s.drawPercent(50) {
				lost.unsent = nil
				lost.Close()
			}
		}
	case 2:
		links := s.random.Uint64() & s.random.Uint64()
		s.blockPackets("partition of random links", target, duration, func(from, to *machine) bool {
			return links>>((slices.Index(machines, from)*11+slices.Index(machines, to))%64)&1 == 1
		})
	default:
		side := s.random.Uint64()
		s.blockPackets("partition into two sides", target, duration, func(from, to *machine) bool {
			return side>>slices.Index(machines, from)&1 != side>>slices.Index(machines, to)&1
		})
	}
}

// changeContracts moves part of one tenant's floor to another, so the sum stays the same.
func (s *simulation) changeContracts() {
	floors := slices.Clone(s.Floors)
	from, to := s.random.IntN(len(floors)), s.random.IntN(len(floors))
	moved := uint32(s.random.IntN(int(floors[from])))
	floors[from] -= moved
	floors[to] += moved
	s.logf("floors change to %v", floors)
	s.submitCommand(control.ApplyTenants(s.buildTenantSpecs(floors), false))
}
