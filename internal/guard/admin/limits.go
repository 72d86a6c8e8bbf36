package admin

import (
	"fmt"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// checkTenantLimits refuses limits below their tenant's floors, which the tenant's in-floor requests would exceed.
func checkTenantLimits(after *catalog.Catalog) error {
	const secondsPerMinute = 60
	var contracts []catalog.Contract
	for _, contract := range after.ListContracts() {
		if !after.GetTenant(contract.Tenant).Limits.IsZero() {
			contracts = append(contracts, contract)
		}
	}
	for _, kind := range []protocol.LimitKind{protocol.LimitRequests, protocol.LimitTokens, protocol.LimitConcurrency} {
		selectValue := func(requests uint32, tokens uint64, concurrency uint32) uint64 {
			switch kind {
			case protocol.LimitRequests:
				return uint64(requests)
			case protocol.LimitTokens:
				return tokens
			default:
				return uint64(concurrency)
			}
		}
		classify := func(contract *catalog.Contract, _ bool) (protocol.TenantID, catalog.Rates) {
			return contract.Tenant, catalog.Rates{
				Requests: selectValue(contract.FloorRPS, secondsPerMinute*uint64(contract.FloorTokens), contract.MaxConcurrency),
			}
		}
		check := func(id protocol.TenantID, sums control.FloorSums) error {
			tenant := after.GetTenant(id)
			limit := selectValue(tenant.Limits.RequestsPerSecond, tenant.Limits.TokensPerMinute, tenant.Limits.MaxConcurrency)
			if limit != 0 && limit < sums.After.Requests {
				return fmt.Errorf("tenant %q: the limit %s is %d, but its contracts guarantee %d",
					tenant.Name, kind, limit, sums.After.Requests)
			}
			return nil
		}
		if err := control.CheckFloorSums(nil, contracts, after.Plans.GetLatest().From, classify, check); err != nil {
			return err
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
