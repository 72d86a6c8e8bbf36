package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/gateway/allowance"
	"github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const bytesPerMiB = 1 << 20

// checkContractLimits refuses a change to a contract that no gateway or ticket could honour. A contract that was
// accepted earlier does not block an unrelated change.
func checkContractLimits(before, after *catalog.Catalog) error {
	previousPlan := catalog.Plan{Contracts: before.ListContracts()}
	plan, timeout, baseline := catalog.Plan{Contracts: after.ListContracts()}, after.Settings.RequestTimeout, &previousPlan
	if timeout < before.Settings.RequestTimeout { // It can make any deadline too long.
		baseline = new(catalog.Plan)
	}
	for _, contract := range plan.Changes(baseline) {
		if contract == nil {
			continue
		}
		previous := cmp.Or(previousPlan.FindContract(contract.Tenant, contract.Model), new(catalog.Contract))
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
	return fmt.Sprintf("its in-floor requests can take %d MiB on one gateway, and %s has %d MiB for them",
		s.DemandBytes/bytesPerMiB, s.gateway, s.LimitBytes/bytesPerMiB)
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
		for _, granted := range allowance.Compute(&catalog.Plan{Contracts: state.ListContracts()}, gateway.Memory) {
			if !granted.Fits() {
				byTenant[granted.Tenant] = memoryShortage{state.GetTenant(granted.Tenant), gateway.Name, granted}
			}
		}
	}
	for _, tenant := range slices.Sorted(maps.Keys(byTenant)) {
		shortages = append(shortages, byTenant[tenant])
	}
	return shortages
}

// checkGatewayMemory refuses a change that creates or worsens a shortage.
func checkGatewayMemory(before, after *catalog.Catalog, gateways []guard.GatewayContact) error {
	shortages := listMemoryShortages(after, gateways)
	if len(shortages) == 0 {
		return nil
	}
	previousDemands := map[protocol.TenantID]int64{}
	for _, shortage := range listMemoryShortages(before, gateways) {
		previousDemands[shortage.tenant.ID] = shortage.DemandBytes
	}
	for _, shortage := range shortages {
		if shortage.DemandBytes > previousDemands[shortage.tenant.ID] {
			return fmt.Errorf(
				"tenant %q: %s; set a lower floor_bytes_per_second, max_request_bytes, floor_rps or max_concurrency, "+
					"or give the gateways more memory or --in-floor-bytes",
				shortage.tenant.Name,
				shortage,
			)
		}
	}
	return nil
}

// addMemoryProblems marks the contracts that do not fit a gateway which has started since they were applied.
func addMemoryProblems(contracts []ContractStatus, state *catalog.Catalog, controlReports []replicaReport) {
	var gateways []guard.GatewayContact
	for _, report := range controlReports {
		gateways = append(gateways, report.Gateways...)
	}
	problems := map[string]string{}
	for _, shortage := range listMemoryShortages(state, gateways) {
		problems[shortage.tenant.Name] = shortage.String()
	}
	for index := range contracts {
		if problem, found := problems[contracts[index].Tenant]; found {
			contracts[index].addProblem(problem)
		}
	}
}

func (s *ContractStatus) addProblem(problem string) {
	if s.Problem != "" {
		s.Problem += "; "
	}
	s.Problem += problem
}
