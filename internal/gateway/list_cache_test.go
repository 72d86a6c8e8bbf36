package gateway

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const listedTenantCount = 4

func newRandomListChange(random *rand.Rand) *catalog.Change {
	change := new(catalog.Change)
	switch id := protocol.ModelID(1 + random.IntN(8)); random.IntN(3) {
	case 0:
		change.Models = []catalog.Model{{ID: 1 + id%3, Name: fmt.Sprint("m", 1+id%3),
			LiveSlots: random.Uint64N(100), LiveCapacityRPS: 100}}
	case 1:
		model := catalog.ListedModel{ID: 10 + id, Name: fmt.Sprint("m", id), IsPrivate: random.IntN(2) == 0}
		switch {
		case id <= 3:
			model.Pool = model.Name
		case id <= 6:
			model.Pool, model.BackendName = fmt.Sprint("m", id-3), model.Name
		default:
			model.Routes = []catalog.Route{{Model: fmt.Sprint("m", 1+random.IntN(6)), Weight: 1}}
		}
		for tenant := protocol.TenantID(1); model.IsPrivate && tenant <= listedTenantCount; tenant++ {
			if random.IntN(2) == 0 {
				model.Tenants = append(model.Tenants, tenant)
			}
		}
		change.ListedModels = []catalog.ListedModel{model}
	default:
		change.PlansVersion, change.Plans = 1, catalog.Plans{{}}
		for tenant := protocol.TenantID(1); tenant <= listedTenantCount; tenant++ {
			change.Plans[0].Contracts = append(change.Plans[0].Contracts,
				catalog.Contract{Tenant: tenant, Model: 1, FloorRPS: 1 + random.Uint32N(30), Deadline: time.Second})
		}
	}
	return change
}

func TestCachedListsFollowEveryChange(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		v := view{lists: new(listCache),
			catalog: new(catalog.Catalog).Apply(&catalog.Change{Models: []catalog.Model{{ID: 1, Name: "m1"}}})}
		for range 100 {
			v.catalog = v.catalog.Apply(newRandomListChange(random))
			tenant := protocol.TenantID(1 + random.IntN(listedTenantCount))
			var list listObject[struct{ ID string }]
			require.NoError(t, json.Unmarshal(v.lists.getModelList(v.catalog).getBody(tenant), &list))
			var names []string
			for _, model := range list.Data {
				names = append(names, model.ID)
			}
			require.ElementsMatch(t, v.catalog.ListModelNames(tenant), names)
			plan := v.catalog.Plans.GetLatest()
			if contract := plan.FindContract(tenant, 1); contract != nil {
				budget := catalog.NewSlotBudget(v.catalog.GetModel(1), plan.Contracts)
				require.Equal(t, budget.GetConcurrency(contract), *v.listContracts(tenant, 0)[0].ProtectedConcurrency)
			}
		}
	}
}

func TestListsAllocateNothingForOtherTenants(t *testing.T) {
	const count, requestCount = 10_000, 100
	change := &catalog.Change{Models: []catalog.Model{{ID: 1, Name: "sim"}}, PlansVersion: 1, Plans: catalog.Plans{{}}}
	for tenant := protocol.TenantID(1); tenant <= count; tenant++ {
		change.Plans[0].Contracts = append(change.Plans[0].Contracts, catalog.Contract{Tenant: tenant, Model: 1, FloorRPS: 1})
		change.ListedModels = append(change.ListedModels,
			catalog.ListedModel{ID: protocol.ModelID(tenant + 1), Name: fmt.Sprint(tenant), Pool: "sim", BackendName: "lora"})
	}
	v := view{lists: new(listCache), catalog: new(catalog.Catalog).Apply(change)}
	sendRequests := func() {
		require.Len(t, v.listContracts(7, 0), 1)
		require.NotEmpty(t, v.lists.getModelList(v.catalog).getBody(7))
	}
	sendRequests()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range requestCount {
		v.catalog = v.catalog.Apply(new(catalog.Change))
		sendRequests()
	}
	runtime.ReadMemStats(&after)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)/requestCount, uint64(10*count))
}
