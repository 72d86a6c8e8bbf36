package shardhost

import (
	"time"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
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
func (s *State) updateStandby(entry []byte, entryTime protocol.Time) {
	current, openCount := s.config.GetCatalog(), s.ledger.GetOpenTicketCount()
	if openCount < s.config.StandbyTickets {
		s.standbyNotBefore = s.ledger.Time.Add(s.config.StandbyDelay)
	}
	isObsolete := openCount < s.config.StandbyTickets/standbyHysteresis
	if s.takeoverPreparedAt != 0 {
		isObsolete = entryTime > s.takeoverPreparedAt
	}
	if isObsolete || current.Version == 0 {
		s.standby = nil
	}
	if openCount >= s.config.StandbyTickets && s.ledger.Time >= s.standbyNotBefore && s.canStartStandby(current) {
		s.standby = shard.NewStandby(s.newLeaderConfig(), s.ledger.Clone())
		s.takeoverPreparedAt = 0
	}
	if s.standby != nil {
		s.handleStandbyError(s.standby.Apply(entry, current))
	}
}

// PrepareTakeover starts a standby on a follower whose leader is silent, whatever its open tickets.
// An entry from after the cluster time now shows that another replica leads, and ends that standby.
func (s *State) PrepareTakeover(now protocol.Time) {
	if current := s.config.GetCatalog(); s.canStartStandby(current) {
		s.standby = shard.NewStandby(s.newLeaderConfig(), s.ledger.Clone())
		s.takeoverPreparedAt = now
		s.handleStandbyError(s.standby.RestoreTickets(current))
	}
}

func (s *State) canStartStandby(current *catalog.Catalog) bool {
	isCaughtUp := current.Version != 0 && current.Time.Sub(s.ledger.Time).Abs() < maxStandbyLag
	return s.standby == nil && !s.hasStandbyFailed && isCaughtUp
}

// handleStandbyError discards the standby, unless err is nil.
func (s *State) handleStandbyError(err error) {
	if err != nil {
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
