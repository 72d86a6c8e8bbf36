package simulation

import "time"

// The measured period of DrawElectionScenario, from the election.
const recoveryStart, recoveryEnd = 30 * time.Millisecond, 130 * time.Millisecond

// DrawElectionScenario returns the cluster of DrawOverloadScenario with bestEffortRPS in all and no flood. Its shard's
// leader is paused once. Result.Periods.During is the new leader's recovery.
func DrawElectionScenario(seed uint64, bestEffortRPS int) Scenario {
	drawn := DrawOverloadScenario(seed, BestEffortFlood, GuardProcessors)
	drawn.BestEffortRPS, drawn.Overload = bestEffortRPS/(drawn.TenantCount-len(drawn.Floors)), Overload{}
	drawn.LeaderFailureAt, drawn.Duration = 2*time.Second, 4*time.Second
	return drawn
}

func (s *simulation) failShardLeader() {
	const group = 1
	failedAt, failed := s.now, s.findLeader(group)
	s.pauseMachine(failed.machine, s.Duration-s.LeaderFailureAt)
	var awaitElection func()
	awaitElection = func() {
		if s.findLeader(group) == failed {
			s.scheduleExternal(time.Millisecond, awaitElection)
			return
		}
		electedAt := s.LeaderFailureAt + s.now - failedAt
		s.Overload.Start, s.Overload.End = electedAt+recoveryStart, electedAt+recoveryEnd
	}
	awaitElection()
}
