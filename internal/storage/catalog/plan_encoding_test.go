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
	require.Equal(t, 5009, change.Plans.ComputeEdits(nil).CountContracts())
}

func TestEditsTurnAnyPlansIntoAnyOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 1))
	for range 2000 {
		base := &catalog.Catalog{Plans: drawPlans(random)}
		plans := drawPlans(random)
		for index := range plans {
			plans[index].From += 2
		}
		next, err := base.ApplyEncoded(base.EncodeChange(&catalog.Change{PlansVersion: 1, Plans: plans}))
		require.NoError(t, err)
		require.True(t, plans.IsEqual(next.Plans), "%+v\n%+v", plans, next.Plans)
	}
}

func TestChangeOfOneContractHasOnlyThatOne(t *testing.T) {
	plan := catalog.Plan{From: 1}
	for tenant := range protocol.TenantID(50_000) {
		plan.Contracts = append(plan.Contracts, catalog.Contract{Tenant: tenant, FloorRPS: 2, ReservedRPS: 2})
	}
	base, changed := &catalog.Catalog{Plans: catalog.Plans{plan}}, plan.WithContracts([]catalog.Contract{{Tenant: 77}})
	changed.From++
	entry := base.EncodeChange(&catalog.Change{PlansVersion: 1, Plans: catalog.Plans{plan, changed}})
	require.Less(t, len(entry), 100)
	next, err := base.ApplyEncoded(entry)
	require.NoError(t, err)
	require.True(t, catalog.IsSameList(plan.Contracts, next.Plans[0].Contracts))
	require.Equal(t, changed.Contracts, next.Plans[1].Contracts)
	require.Equal(t, catalog.Rates{Requests: 99_998}, next.Plans[1].GetSums().Models[0].Floor)

	_, err = new(catalog.Catalog).ApplyEncoded(entry)
	require.ErrorIs(t, err, codec.ErrMalformed)
}

func TestChangeAfterACorrectionNeedsNoEarlierPlans(t *testing.T) {
	newChange := func(reservedRPS uint32) *catalog.Change {
		return &catalog.Change{PlansVersion: 1,
			Plans: catalog.Plans{{Contracts: []catalog.Contract{{FloorRPS: 5, ReservedRPS: reservedRPS}}}}}
	}
	var writer catalog.CheckpointWriter
	written, err := new(catalog.Catalog).ApplyEncoded(writer.EncodeChange(new(catalog.Catalog), newChange(9), 0, 1<<20))
	require.NoError(t, err)
	corrected := new(catalog.Catalog).Apply(newChange(5))
	written, err = written.ApplyEncoded(writer.EncodeChange(corrected, newChange(5), 0, 1<<20))
	require.NoError(t, err)
	require.Equal(t, corrected.Plans, written.Plans)
}

func FuzzDecodePlans(f *testing.F) {
	f.Add(codec.Append(nil, &catalog.Change{Plans: drawPlans(rand.New(rand.NewPCG(1, 1)))}))
	base := &catalog.Catalog{Plans: drawPlans(rand.New(rand.NewPCG(2, 1)))}
	f.Add(base.EncodeChange(&catalog.Change{Plans: drawPlans(rand.New(rand.NewPCG(3, 1)))}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second catalog.Change
		if codec.Decode(data, &first) == nil {
			require.NoError(t, codec.Decode(codec.Append(nil, &first), &second))
			require.Len(t, second.Plans, len(first.Plans))
			require.Equal(t, base.Apply(&first).Plans, base.Apply(&second).Plans)
		}
	})
}
