package guard

import (
	"time"

	"github.com/floorguard/floorguard/internal/guard/shardhost"
)

const (
	// takeoverDelay without an entry makes a follower prepare to lead. It is half the failure timeout under load,
	// and the other half suffices for the tickets below shardhost.DefaultStandbyTickets.
	takeoverDelay = 30 * time.Millisecond
	// minTakeoverSilence exceeds the heartbeat interval, so that an idle leader causes no preparation.
	minTakeoverSilence = 25 * time.Millisecond
	// minTakeoverTickets are restored in about 2 ms, which needs no preparation.
	minTakeoverTickets = shardhost.DefaultStandbyTickets / 8
)

// restartTakeoverTimerLocked follows each entry that a follower applies.
func (h *shardHost) restartTakeoverTimerLocked() {
	switch {
	case h.state.GetLedger().GetOpenTicketCount() < minTakeoverTickets:
	case h.takeoverTimer == nil:
		h.takeoverTimer = time.AfterFunc(takeoverDelay, h.prepareTakeover)
	default:
		h.takeoverTimer.Reset(takeoverDelay)
	}
}

// prepareTakeover builds a leader's state while the failure timeout runs, instead of after the election.
func (h *shardHost) prepareTakeover() {
	group := h.node.GetGroup(h.id.Group())
	if group == nil || group.GetStatus().LeaderSilence < minTakeoverSilence {
		return
	}
	h.stateMutex.Lock()
	defer h.stateMutex.Unlock()
	if h.leadership.Load() == nil {
		h.state.PrepareTakeover(h.node.Now())
	}
}
