package catalog

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Gateways lists registrations in order of their incarnations.
type Gateways []protocol.GatewayRegistration

// Find returns the registration of incarnation, or nil.
func (g Gateways) Find(incarnation protocol.Incarnation) *protocol.GatewayRegistration {
	index, found := slices.BinarySearchFunc(g, incarnation,
		func(registration protocol.GatewayRegistration, target protocol.Incarnation) int {
			return cmp.Compare(registration.Incarnation, target)
		})
	if !found {
		return nil
	}
	return &g[index]
}

func (g Gateways) applyChange(change *Change) Gateways {
	if len(change.RemovedGateways) > 0 {
		g = slices.DeleteFunc(slices.Clone(g), func(registration protocol.GatewayRegistration) bool {
			return slices.Contains(change.RemovedGateways, registration.Incarnation)
		})
	}
	return merge(g, change.Gateways, func(r *protocol.GatewayRegistration) uint64 { return uint64(r.Incarnation) })
}
