package ledgerstate

import (
	"iter"
	"maps"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// MaxGatewaySilence is the longest time without a record of any gateway that is no outage. Each logs its Counts once
// a second, also without a session.
const MaxGatewaySilence = 3 * time.Second

// RecordGatewayContact takes a Gateway record, and returns that gateway.
func (s *State) RecordGatewayContact(incarnation protocol.Incarnation) *Gateway {
	if s.ClusterVersion > 0 { // The snapshots of version 0 lack these fields, so replicas would differ.
		if s.Time.Sub(s.GatewayHeardAt) > MaxGatewaySilence {
			s.GatewaysResumedAt = s.Time
		}
		s.GatewayHeardAt = s.Time
	}
	gateway := s.EnsureGateway(incarnation)
	gateway.LastSeen = s.Time
	return gateway
}

// GetGateways yields the recently seen gateways in no particular order.
func (s *State) GetGateways() iter.Seq[*Gateway] { return maps.Values(s.gateways) }
