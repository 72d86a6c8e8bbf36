package control

import "github.com/floorguard/floorguard/internal/net/protocol"

// HandleHeartbeats returns what a guard answers to one process.
func (l *Leader) HandleHeartbeats(heartbeats *protocol.Heartbeats) (leases *protocol.Leases) {
	summary := &protocol.HeartbeatSummary{Processes: []protocol.Heartbeats{*heartbeats}}
	for answered := range l.HandleSummary(summary).ListLeases(summary) {
		leases = answered
	}
	return leases
}
