package core

import (
	"slices"
	"time"
)

// idleHeartbeatInterval applies while Node.IsIdle is set. A shard leader's silence is then detected after at most
// 80 ms, about when a gateway stops waiting for that leader (journal/idle-guard.md).
const idleHeartbeatInterval = 50 * time.Millisecond

// omitHeartbeatsIfIdle postpones the tick after the current one to a multiple of the idle interval, so that the groups
// of a process share their wake-ups. Both sides count the omitted heartbeats as received and answered.
func (n *Node) omitHeartbeatsIfIdle() {
	needsHeartbeats := func(member Replica) bool {
		if member.ID == n.config.Self {
			return false
		}
		p := n.getPeer(member.ID)
		return member.State == StateRecovering || max(n.now-p.respondedAt, p.matchLag.getLag(n.now)) > n.config.MinSilence
	}
	if !n.IsIdle || n.proposer.tenure == 0 || slices.ContainsFunc(n.leaderView, needsHeartbeats) {
		return
	}
	if next := (n.now/idleHeartbeatInterval + 1) * idleHeartbeatInterval; next > n.deadline {
		n.quorum.quorumReceivedAt += next - n.deadline
		n.deadline, n.idleUntil = next, next-n.config.HeartbeatInterval
	}
}
