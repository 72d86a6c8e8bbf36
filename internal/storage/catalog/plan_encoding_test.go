package catalog_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func drawPlans(random *rand.Rand) (plans catalog.Plans) {
	for window := range protocol.Window(1 + random.IntN(5)) {
		plan := catalog.Plan{From: window}
		for tenant := range protocol.TenantID(8) {
			contract := catalog.Contract{Tenant: tenant, FloorRPS: 5 + random.Uint32N(5)/4}
			if random.IntN(8) == 0 {
				contract.FloorRPS, contract.FloorTokens = 0, 5
			}
			// A reservation above the floor is invalid, but the checks must see it.
			contract.SetReservedRate([]uint32{contract.GetFloorRate(), 0, 9}[max(random.IntN(20)-17, 0)])
			if random.IntN(4) > 0 {
				plan.Contracts = append(plan.Contracts, contract)
			}
		}
		plans = append(plans, plan)
	}
	return plans
}

func TestPlansSurviveTheirEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		change, decoded := catalog.Change{Plans: drawPlans(random)}, catalog.Change{}
		require.NoError(t, codec.Decode(codec.Append(nil, &change), &decoded))
		require.Equal(t, change.Plans, decoded.Plans)
	}
}

func TestPlanWithOneChangedContractAddsFewBytes(t *testing.T) {
	change := catalog.Change{Plans: make(catalog.Plans, 1)}
	for tenant := range protocol.TenantID(5000) {
		change.Plans[0].Contracts = append(change.Plans[0].Contracts,
			catalog.Contract{Tenant: tenant, FloorRPS: 2, ReservedRPS: 2, Deadline: time.Second})
	}
	sizeOfOne := len(codec.Append(nil, &change))
	for index := range 9 {
		plan := catalog.Plan{From: protocol.Window(index + 1), Contracts: slices.Clone(change.Plans[index].Contracts)}
		plan.Contracts[100*index].Deadline++
		change.Plans = append(change.Plans, plan)
	}
	require.Less(t, len(codec.Append(nil, &change)), sizeOfOne+9*40)
	require.Equal(t, 5009, change.Plans.CountEncodedContracts())
}

func FuzzDecodePlans(f *testing.F) {
	f.Add(codec.Append(nil, &catalog.Change{Plans: drawPlans(rand.New(rand.NewPCG(1, 1)))}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second catalog.Change
		if codec.Decode(data, &first) == nil {
			require.NoError(t, codec.Decode(codec.Append(nil, &first), &second))
			require.Len(t, second.Plans, len(first.Plans))
		}
	})
}
