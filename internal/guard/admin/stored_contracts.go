package admin

import (
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// listRefusableContracts returns, for each of the rules on contracts, why apply would refuse the stored ones as new.
// They stay in force: an earlier release, or more workers, allowed them.
func listRefusableContracts(current *catalog.Catalog) (warnings []string) {
	empty := *current
	empty.Plans, empty.FutureContracts = nil, nil
	for _, check := range []func(before, after *catalog.Catalog) error{
		control.CheckContractAccess, checkBursts, checkConcurrency,
	} {
		if err := check(&empty, current); err != nil {
			warnings = append(warnings, "apply would now refuse a stored contract: "+err.Error())
		}
	}
	return warnings
}
