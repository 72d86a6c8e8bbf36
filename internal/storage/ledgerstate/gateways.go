package ledgerstate

import (
	"iter"
	"maps"
)

// GetGateways yields the recently seen gateways in no particular order.
func (s *State) GetGateways() iter.Seq[*Gateway] { return maps.Values(s.gateways) }
