package ledgerstate

import (
	"iter"
	"maps"
	"time"
)

// MaxGatewaySilence is the longest time without a record of any gateway that is no outage. Each logs its Counts once
// a second, also without a session.
const MaxGatewaySilence = 3 * time.Second

// RecordGatewayContact takes a Gateway record.
func (s *State) RecordGatewayContact() {
	if s.ClusterVersion == 0 { // Its snapshots lack these fields, so replicas would differ.
		return
	}
	if s.Time.Sub(s.GatewayHeardAt) > MaxGatewaySilence {
		s.GatewaysResumedAt = s.Time
	}
	s.GatewayHeardAt = s.Time
}

// GetGateways yields the recently seen gateways in no particular order.
func (s *State) GetGateways() iter.Seq[*Gateway] { return maps.Values(s.gateways) }
