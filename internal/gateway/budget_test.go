package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newFullGateway returns a gateway whose request limit is reached by the in-floor charges of one tenant.
func newFullGateway(t *testing.T) (*gateway, []charge) {
	g, busy := &gateway{config: Config{MaxConnections: 8, BestEffortBytes: 1 << 20}}, new(account)
	busy.inFloorLimit.Store(1 << 20)
	charges := make([]charge, g.getRequestLimit())
	for index := range charges {
		charges[index] = charge{gateway: g, account: busy, inFloor: true}
		require.True(t, charges[index].Reserve(1))
	}
	return g, charges
}

func TestAnsweredAsynchronousRequestHoldsNoConnection(t *testing.T) {
	g, charges := newFullGateway(t)
	other := charge{gateway: g, account: new(account)}
	require.False(t, other.Reserve(1))
	for index := range charges {
		charges[index].releaseConnection()
	}
	require.True(t, other.Reserve(1))
	for index := range charges {
		charges[index].release()
	}
	require.EqualValues(t, 1, g.requestCount.Load())
}

func TestContractKeepsAFloorOfQueriesOnAFullGateway(t *testing.T) {
	g, _ := newFullGateway(t)
	assured := new(account)
	assured.floorRPS.Store(1)
	assured.inFloorLimit.Store(1 << 20)
	first := charge{gateway: g, account: assured, isQuery: true}
	second := first
	require.True(t, first.Reserve(0))
	require.False(t, second.Reserve(0))
	require.False(t, second.inFloor)
	first.release()
	require.True(t, second.Reserve(0))
	require.False(t, (&charge{gateway: g, account: new(account), isQuery: true}).Reserve(0))
}
