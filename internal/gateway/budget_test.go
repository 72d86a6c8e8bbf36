package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newFullGateway returns a gateway whose request limit is reached by the in-floor charges of one tenant.
func newFullGateway(t *testing.T) (*gateway, []charge) {
	g, busy := newTestGateway(1<<30, Config{MaxConnections: 256, BestEffortBytes: 1 << 20}), new(account)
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

func TestEachTenantKeepsAShareOfQueriesOnAFullGateway(t *testing.T) {
	g, _ := newFullGateway(t)
	polling := new(account)
	polling.FloorRPS.Store(1000)
	polling.inFloorLimit.Store(1 << 20)
	var polls []*charge
	for range g.config.MaxConnections {
		if poll := (&charge{gateway: g, account: polling, isQuery: true}); poll.Reserve(0) {
			polls = append(polls, poll)
		}
	}
	require.Len(t, polls, g.config.MaxConnections/queryReserveDivisor/2)
	require.Equal(t, g.getRequestLimit(), g.requestCount.Load())
	require.True(t, (&charge{gateway: g, account: new(account), isQuery: true}).Reserve(0))
	for _, poll := range polls {
		poll.release()
	}
	require.EqualValues(t, 1, g.reservedQueries.Load())
	for range 20 {
		require.True(t, (&charge{gateway: g, account: new(account), isQuery: true}).Reserve(0))
	}
}

func TestContractThatNeedsMoreThanAllConnectionsLeavesSomeForOthers(t *testing.T) {
	g := newTestGateway(2<<30, Config{MaxConnections: 4000})
	accounts := g.addContracts(2, 10_000)
	heldCount := 0
	for range 2 * g.config.MaxConnections {
		if g.reserveInFloor(accounts[0], 100) {
			heldCount++
		}
	}
	require.InDelta(t, g.config.MaxConnections*9/10, heldCount, 50)
	for range 100 {
		require.True(t, g.reserveInFloor(accounts[1], 100))
	}
}
