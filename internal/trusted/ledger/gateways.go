package ledger

import (
	"iter"
	"maps"
)

// GetGateways yields the recently seen gateways in no particular order.
func (l *Ledger) GetGateways() iter.Seq[*Gateway] { return maps.Values(l.gateways) }
