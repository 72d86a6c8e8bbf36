package allowance

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestChangesOfBoundsGiveTheLargestAllowanceOfAllPlans(t *testing.T) {
	const tenantCount = 6
	random, memory := rand.New(rand.NewPCG(5, 6)), protocol.InFloorMemory{TenantBytes: 1 << 20, PoolBytes: 64 << 20}
	var plans catalog.Plans
	var bounds Bounds
	var actual [tenantCount]Allowance
	for range 1000 {
		var plan catalog.Plan
		for tenant := range protocol.TenantID(tenantCount) {
			if random.IntN(3) == 0 {
				plan.Contracts = append(plan.Contracts, catalog.Contract{Tenant: tenant, FloorRPS: 1 + random.Uint32N(9),
					Deadline: time.Second, MaxRequestBytes: 1 << random.IntN(23)})
			}
		}
		plans = plans[min(random.IntN(3)/2, len(plans)):]
		plans = append(plans[:max(len(plans)-random.IntN(4)/2, 0)], plan)
		previous := bounds
		bounds = previous.WithPlans(plans, memory)
		for changed := range bounds.Changes(previous) {
			actual[changed.Tenant] = *changed
			actual[changed.Tenant].Tenant = 0
		}
		var expected [tenantCount]Allowance
		for index := range plans {
			for _, own := range Compute(&plans[index], memory) {
				sum := &expected[own.Tenant]
				sum.FloorRPS, sum.Connections = max(sum.FloorRPS, own.FloorRPS), max(sum.Connections, own.Connections)
				sum.MaxRequestBytes = max(sum.MaxRequestBytes, own.MaxRequestBytes)
				sum.LimitBytes = max(sum.LimitBytes, own.LimitBytes)
			}
		}
		require.Equal(t, expected, actual)
	}
}
