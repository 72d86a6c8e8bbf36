package shardhost

import (
	"time"

	"github.com/floorguard/floorguard/internal/guard/shard"
)

const (
	// DefaultStandbyTickets is the count of open tickets whose restoration would delay a new leader by about 10 ms.
	// Below it, a standby does not justify its cost: about 2 µs a request on each follower.
	DefaultStandbyTickets = 16_384
	// DefaultStandbyDelay exceeds the recovery from a stall. Its backlog doubles the open tickets for a moment, and
	// building a standby then would take a core from that recovery.
	DefaultStandbyDelay = 2 * time.Second
	// A standby is kept until the open tickets fall to StandbyTickets over standbyHysteresis.
	standbyHysteresis = 2
	// maxStandbyLag is the most by which a replica that starts a standby may lag. A standby would slow its catch-up.
	maxStandbyLag = time.Second
)

// updateStandby passes a follower's entry to its standby, before the committed ledger applies it.
func (s *State) updateStandby(entry []byte) {
	current, openCount := s.config.GetCatalog(), s.ledger.GetOpenTicketCount()
	isCaughtUp := current.Time.Sub(s.ledger.Time).Abs() < maxStandbyLag
	if openCount < s.config.StandbyTickets {
		s.standbyNotBefore = s.ledger.Time.Add(s.config.StandbyDelay)
	}
	switch {
	case s.hasStandbyFailed || current.Version == 0 || openCount < s.config.StandbyTickets/standbyHysteresis:
		s.standby = nil
	case s.standby == nil && isCaughtUp && openCount >= s.config.StandbyTickets && s.ledger.Time >= s.standbyNotBefore:
		s.standby = shard.NewStandby(s.newLeaderConfig(), s.ledger.Clone())
	}
	if s.standby == nil {
		return
	}
	if err := s.standby.Apply(entry, current); err != nil {
		s.logger.Error("the standby's scheduler failed, so this replica's next takeover is slower", "error", err)
		s.standby = nil
		s.hasStandbyFailed = true
	}
}

// takeLeader returns a leader on the committed state.
func (s *State) takeLeader() *shard.Leader {
	standby := s.standby
	s.standby = nil
	s.hasStandbyFailed = false
	if standby == nil {
		return shard.NewLeader(s.newLeaderConfig(), s.ledger.Clone())
	}
	return standby.Promote()
}

func (s *State) newLeaderConfig() shard.Config {
	config := s.config.NewLeaderConfig()
	config.Shard = s.id
	return config
}
