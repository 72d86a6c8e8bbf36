package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// Each contract holds one second of its floor, which is within the limit that apply checks for it.
func TestInFloorBodiesOfManyContractsAreAllAdmitted(t *testing.T) {
	const reason = "the gateway has no memory for an in-floor body"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		const floorRPS, bodyBytes = 40, 900_000
		g := newTestGateway(2<<30, NewDefaultConfig())
		for _, owner := range g.addContracts(40, floorRPS) {
			require.Greater(t, owner.inFloorLimit.Load(), int64(floorRPS*(bodyBytes+requestOverheadBytes)))
			for range floorRPS {
				require.True(t, g.reserveInFloor(owner, bodyBytes), reason)
			}
		}
	})
}
