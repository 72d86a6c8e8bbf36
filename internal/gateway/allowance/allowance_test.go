package allowance

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestContractsOfATenantAreSummed(t *testing.T) {
	plan := &catalog.Plan{Contracts: []catalog.Contract{
		{Tenant: 1, Model: 1, FloorRPS: 100, Deadline: 500 * time.Millisecond, MaxRequestBytes: 2 << 10},
		{Tenant: 1, Model: 2, FloorRPS: 10, Deadline: 3 * time.Second, MaxRequestBytes: 6 << 10},
	}}
	expected := Allowance{Tenant: 1, FloorRPS: 110, MaxRequestBytes: 6 << 10, Connections: 51 + 31, LimitBytes: 1100}
	expected.DemandBytes = 100*2*(4<<10) + 10*4*(8<<10)
	require.Equal(t, []Allowance{expected}, Compute(plan, protocol.InFloorMemory{TenantBytes: 100, PoolBytes: 1000}))
}

func TestLimitsStayWithinThePoolAndCoverEveryDemandThatFits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		memory := protocol.InFloorMemory{TenantBytes: 1 << 20, PoolBytes: random.Int64N(1 << 30)}
		plan := new(catalog.Plan)
		for tenant := range 1 + random.IntN(8) {
			plan.Contracts = append(plan.Contracts, catalog.Contract{
				Tenant: protocol.TenantID(tenant + 1), FloorRPS: 1 + random.Uint32N(100), Deadline: time.Second,
				MaxRequestBytes: 1 << random.IntN(23),
			})
		}
		allowances := Compute(plan, memory)
		var grantedSum, demandSum int64
		for _, allowance := range allowances {
			grantedSum += allowance.LimitBytes - memory.TenantBytes
			demandSum += max(allowance.DemandBytes-memory.TenantBytes, 0)
		}
		require.LessOrEqual(t, grantedSum, memory.PoolBytes)
		require.InDelta(t, memory.PoolBytes, grantedSum, float64(len(allowances)), "the whole pool is usable")
		for _, allowance := range allowances {
			isWithinEqualPart := allowance.DemandBytes <= memory.TenantBytes+memory.PoolBytes/int64(len(allowances))
			if demandSum <= memory.PoolBytes || isWithinEqualPart {
				require.True(t, allowance.Fits())
			}
		}
	}
}

func TestLargeBodiesCountOnlyUntilTheirStart(t *testing.T) {
	plan := &catalog.Plan{Contracts: []catalog.Contract{
		{Tenant: 1, Model: 1, FloorRPS: 100, Deadline: time.Minute, MaxRequestBytes: 1 << 20},
	}}
	require.Less(t, Compute(plan, protocol.InFloorMemory{})[0].DemandBytes, int64(320<<20))
}

func TestDefaultByteRateFitsTheDefaultMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 10000 {
		contract := &catalog.Contract{
			FloorRPS:        1 + random.Uint32N(1<<random.IntN(18)),
			Deadline:        time.Duration(1+random.IntN(1<<random.IntN(20))) * time.Millisecond,
			MaxRequestBytes: catalog.DefaultMaxRequestBytes,
		}
		overheadBytes := countOpenWindows(contract) * int64(contract.FloorRPS) * RequestOverheadBytes
		bodyBytes := computeDemand(contract) - float64(overheadBytes)
		require.LessOrEqual(t, bodyBytes, float64(defaultBodyBytes))
		if _, isLimiting := GetByteRate(contract); isLimiting {
			require.InDelta(
				t,
				defaultBodyBytes,
				bodyBytes,
				float64(countOpenWindows(contract)),
				"the rate is the highest that fits",
			)
		}
	}
}
