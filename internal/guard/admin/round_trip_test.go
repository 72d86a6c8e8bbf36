package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard"
)

func TestStatusNamesAGatewayThatIsTooFarForADeadline(t *testing.T) {
	gateways := []guard.GatewayContact{{Name: "near", IsConnected: true}, {Name: "far", IsConnected: true}, {Name: "down"}}
	for index, roundTrip := range []time.Duration{time.Millisecond, 120 * time.Millisecond, time.Second} {
		gateways[index].RoundTrip = roundTrip
	}
	contracts := []ContractStatus{{DeadlineMS: 300}, {DeadlineMS: 720}}
	addRoundTripProblems(contracts, []replicaReport{{Gateways: gateways}})
	require.Regexp(t, "120ms from far .* at least 720", contracts[0].Problem)
	require.Empty(t, contracts[1].Problem)
}
