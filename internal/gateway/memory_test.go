package gateway

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func newTestGateway(availableBytes int64, config Config) *gateway {
	config.MaxConnections = cmp.Or(config.MaxConnections, 1<<20)
	g := &gateway{config: config, memory: divideMemory(availableBytes, &config)}
	g.view.Store(&view{catalog: new(catalog.Catalog)})
	return g
}

// startTestGateway is newTestGateway with a running event loop.
func startTestGateway(t *testing.T, availableBytes int64) *gateway {
	g := newTestGateway(availableBytes, NewDefaultConfig())
	var err error
	g.loop, err = eventloop.New(0)
	require.NoError(t, err)
	g.machine = lifecycle.New(lifecycle.Config{}, g)
	go g.loop.Run(t.Context(), func() time.Duration { return time.Hour })
	return g
}

// addContracts gives tenantCount tenants a contract with floorRPS, and returns their accounts.
func (g *gateway) addContracts(tenantCount int, floorRPS uint32) (accounts []*account) {
	next := &catalog.Catalog{Plans: catalog.Plans{{}}, PlansVersion: 1}
	var tenants []catalog.Tenant
	for index := range tenantCount {
		tenants = append(tenants, catalog.Tenant{ID: protocol.TenantID(index + 1)})
		next.Plans[0].Contracts = append(next.Plans[0].Contracts, catalog.Contract{Tenant: tenants[index].ID, Model: 1,
			FloorRPS: floorRPS, Deadline: time.Second, MaxRequestBytes: catalog.DefaultMaxRequestBytes})
	}
	next.Tenants = catalog.NewList(tenants...)
	g.view.Store(g.view.Load().withCatalog(next, g.memory.tenantLimits))
	for _, tenant := range tenants {
		accounts = append(accounts, g.view.Load().getAccount(tenant.ID))
	}
	return accounts
}

func (g *gateway) reserveInFloor(owner *account, byteCount int) bool {
	return (&charge{gateway: g, account: owner, inFloor: true}).Reserve(byteCount)
}

func TestInFloorBodiesOfAllTenantsStayWithinHalfOfTheMemory(t *testing.T) {
	const availableBytes, floorRPS = 2 << 30, 5
	random := rand.New(rand.NewPCG(1, 2))
	for _, tenantCount := range []int{2, 40, 4000} {
		g := newTestGateway(availableBytes, NewDefaultConfig())
		accounts := g.addContracts(tenantCount, floorRPS)
		var heldBytes int64
		for range 100_000 { // The last requests are small, and fill what the large ones have left.
			byteCount := 1 + random.IntN(1<<random.IntN(21))
			if g.reserveInFloor(accounts[1+random.IntN(tenantCount-1)], byteCount) {
				heldBytes += int64(byteCount + requestOverheadBytes)
			}
		}
		require.LessOrEqual(t, heldBytes, int64(availableBytes/2), "tenantCount=%d", tenantCount)
		require.Greater(t, heldBytes, int64(availableBytes/5), "tenantCount=%d", tenantCount)
		for range floorRPS {
			require.True(t, g.reserveInFloor(accounts[0], 2<<10), "tenantCount=%d", tenantCount)
		}
	}
}

func TestTenantAloneReachesTheLimitThatApplyChecks(t *testing.T) {
	for _, config := range []Config{{}, {InFloorBytes: 100 << 20}, {InFloorBytes: 8 << 30}} {
		for _, availableBytes := range []int64{256 << 20, 2 << 30, 128 << 30} {
			g := newTestGateway(availableBytes, config)
			owner := g.addContracts(1, 10)[0]
			require.True(t, g.reserveInFloor(owner, int(owner.inFloorLimit.Load())-requestOverheadBytes),
				"availableBytes=%d, InFloorBytes=%d", availableBytes, config.InFloorBytes)
			require.False(t, g.reserveInFloor(owner, 1))
		}
	}
}

func TestUncertainBodiesLeaveRoomForSmallerOnes(t *testing.T) {
	g := newTestGateway(2<<30, NewDefaultConfig())
	owner := g.addContracts(1, 10)[0]
	reserveUncertain := func(byteCount int) bool {
		return (&charge{gateway: g, account: owner, inFloor: true, isUncertain: true}).Reserve(byteCount)
	}
	for reserveUncertain(900_000) {
		require.LessOrEqual(t, owner.inFloorBytes.Load(), owner.inFloorLimit.Load())
	}
	for range 100 {
		require.True(t, reserveUncertain(20_000))
	}
}

func TestTenantsThatFillTheMemoryInTurnLeaveRoomForLargeBodiesOfASmallContract(t *testing.T) {
	const bodyBytes = 900_000
	for heavyCount, expectedCount := range map[int]int{6: 5, 40: 1} {
		g := newTestGateway(2<<30, NewDefaultConfig())
		accounts := g.addContracts(1000, 500)
		accounts[0].ReservedConnections.Store(1)
		for _, heavy := range accounts[1:][:heavyCount] {
			for g.reserveInFloor(heavy, bodyBytes) {
				require.LessOrEqual(t, g.inFloorBytes.Load(), int64(1<<30))
			}
		}
		for range expectedCount {
			require.True(t, g.reserveInFloor(accounts[0], bodyBytes), "heavyCount=%d", heavyCount)
		}
	}
}

func TestHalfOfTheReserveIsDividedEqually(t *testing.T) {
	g := newTestGateway(2<<30, NewDefaultConfig())
	owner := g.addContracts(8, 10_000)[0]
	owner.ReservedConnections.Store(1)
	g.inFloorBytes.Store(g.memory.sharedBytes)
	require.True(t, g.reserveInFloor(owner, int(g.memory.reservedBytes/16)-requestOverheadBytes))
	require.False(t, g.reserveInFloor(owner, 1<<20))
}
