package admin

import (
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/gateway/allowance"
	"github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const bytesPerMiB = 1 << 20

// checkContractLimits refuses a change to a contract that no gateway or ticket could honour. A contract that was
// accepted earlier does not block an unrelated change.
func checkContractLimits(before, after *catalog.Catalog) error {
	previousPlan := before.Plans.GetLatest()
	for _, contract := range after.Plans.GetLatest().Contracts {
		var previous catalog.Contract
		if found := previousPlan.FindContract(contract.Tenant, contract.Model); found != nil {
			previous = *found
		}
		timeout := after.Settings.RequestTimeout
		var err error
		switch {
		case contract.MaxRequestBytes > max(allowance.MaxBodyBytes, previous.MaxRequestBytes):
			err = fmt.Errorf("max_request_bytes %d exceeds %d, the largest body that a gateway reads",
				contract.MaxRequestBytes, allowance.MaxBodyBytes)
		case contract.Deadline > timeout &&
			(contract.Deadline > previous.Deadline || timeout < before.Settings.RequestTimeout):
			err = fmt.Errorf("deadline_ms %d exceeds request_timeout (%s), at which every request fails",
				contract.Deadline.Milliseconds(), timeout)
		default:
			continue
		}
		return fmt.Errorf("tenant %q, model %q: %w",
			after.GetTenant(contract.Tenant).Name, after.GetModel(contract.Model).Name, err)
	}
	return nil
}

// memoryShortage is a tenant whose in-floor requests, at their size limit, would not all fit on a gateway.
type memoryShortage struct {
	tenant  *catalog.Tenant
	gateway string
	allowance.Allowance
}

func (s memoryShortage) String() string {
	return fmt.Sprintf(
		"tenant %q: requests of max_request_bytes, at floor_rps, can take %d MiB on one gateway, "+
			"and %s has %d MiB for them", s.tenant.Name, s.DemandBytes/bytesPerMiB, s.gateway, s.LimitBytes/bytesPerMiB)
}

// listMemoryShortages returns at most one shortage for each tenant, in the catalog's order.
func listMemoryShortages(state *catalog.Catalog, gateways []guard.GatewayContact) (shortages []memoryShortage) {
	byTenant := map[protocol.TenantID]memoryShortage{}
	checked := map[protocol.InFloorMemory]bool{{}: true} // A gateway that has not pinged yet has the zero value.
	for _, gateway := range gateways {
		if !gateway.IsLive() || checked[gateway.Memory] {
			continue
		}
		checked[gateway.Memory] = true
		for tenant, granted := range allowance.Compute(state.Plans.GetLatest(), gateway.Memory) {
			if !granted.Fits() {
				byTenant[tenant] = memoryShortage{state.GetTenant(tenant), gateway.Name, granted}
			}
		}
	}
	for _, tenant := range state.Tenants {
		if shortage, found := byTenant[tenant.ID]; found {
			shortages = append(shortages, shortage)
		}
	}
	return shortages
}

// checkGatewayMemory refuses a change that creates or worsens the shortage of a tenant for which specs state a
// max_request_bytes. The default size is not refused: at a floor of thousands it exceeds any machine's memory and link.
func checkGatewayMemory(specs []config.Tenant, before, after *catalog.Catalog, gateways []guard.GatewayContact) error {
	previousDemands := map[protocol.TenantID]int64{}
	for _, shortage := range listMemoryShortages(before, gateways) {
		previousDemands[shortage.tenant.ID] = shortage.DemandBytes
	}
	statesSize := map[string]bool{}
	for _, spec := range specs {
		statesSize[spec.Name] = slices.ContainsFunc(spec.Contracts, func(contract config.Contract) bool {
			return contract.MaxRequestBytes != 0
		})
	}
	for _, shortage := range listMemoryShortages(after, gateways) {
		if statesSize[shortage.tenant.Name] && shortage.DemandBytes > previousDemands[shortage.tenant.ID] {
			return fmt.Errorf("%s; lower either, or give the gateways more memory or --in-floor-bytes", shortage)
		}
	}
	return nil
}

// listMemoryWarnings summarizes the shortages that checkGatewayMemory lets pass.
func listMemoryWarnings(after *catalog.Catalog, gateways []guard.GatewayContact) []string {
	shortages := listMemoryShortages(after, gateways)
	if len(shortages) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%s; set max_request_bytes to the size that it sends (tenants with this warning: %d)",
		shortages[0], len(shortages))}
}
