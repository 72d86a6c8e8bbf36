package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestOtherTenantsLookupsLeaveEachTenantAMinimum(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	for tenant := protocol.TenantID(100); h.admission.queryQuota.count < maxQuota; {
		if !h.admission.queryQuota.addRequest(newRequest(tenant), maxQuota) {
			tenant++
		}
	}
	for index := range minQueriesPerTenant + 1 {
		lookup := newRequest(assuredTenant)
		lookup.Kind = KindLookup
		require.Equal(t, index == minQueriesPerTenant, h.submit(lookup).phase == phaseFinished, "lookup %d", index)
	}
}
