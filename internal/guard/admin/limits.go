package admin

import (
	"fmt"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// checkTenantLimits refuses limits below their tenant's floors, which the tenant's in-floor requests would exceed.
func checkTenantLimits(after *catalog.Catalog) error {
	const secondsPerMinute = 60
	type floorSums struct{ requests, tokens, concurrency uint64 }
	sums := map[protocol.TenantID]floorSums{}
	for _, contract := range after.ListContracts() {
		tenant := after.GetTenant(contract.Tenant)
		if tenant.Limits.IsZero() {
			continue
		}
		sum := sums[tenant.ID]
		sum.requests += uint64(contract.FloorRPS)
		sum.tokens += secondsPerMinute * uint64(contract.FloorTokens)
		sum.concurrency += uint64(contract.MaxConcurrency)
		sums[tenant.ID] = sum
		for _, check := range []struct {
			kind         protocol.LimitKind
			limit, floor uint64
		}{
			{protocol.LimitRequests, uint64(tenant.Limits.RequestsPerSecond), sum.requests},
			{protocol.LimitTokens, tenant.Limits.TokensPerMinute, sum.tokens},
			{protocol.LimitConcurrency, uint64(tenant.Limits.MaxConcurrency), sum.concurrency},
		} {
			if check.limit != 0 && check.limit < check.floor {
				return fmt.Errorf("tenant %q: the limit %s is %d, but its contracts guarantee %d",
					tenant.Name, check.kind, check.limit, check.floor)
			}
		}
	}
	return nil
}

// listLimitFields gives a nil value for an absent limit.
func listLimitFields(tenant *catalog.Tenant) []field {
	fields := []field{{name: "limits.requests_per_second"}, {name: "limits.tokens_per_minute"},
		{name: "limits.max_concurrency"}, {name: "suspended"}}
	limits := tenant.Limits
	values := []uint64{uint64(limits.RequestsPerSecond), limits.TokensPerMinute, uint64(limits.MaxConcurrency)}
	for index, limit := range values {
		if limit != 0 {
			fields[index].value = limit
		}
	}
	if tenant.Suspended {
		fields[len(fields)-1].value = true
	}
	return fields
}
