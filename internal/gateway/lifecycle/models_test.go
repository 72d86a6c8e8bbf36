package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestAccessThatAStaleCatalogGrantsIsCheckedAgain(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	h.publish(catalog.Change{Models: []catalog.Model{{ID: 1, Name: "model"}}})
	h.catalogFrozen = true
	h.runFor(protocol.MaxCatalogAge + 10*time.Millisecond)
	allowed, denied := newRequest(assuredTenant), newRequest(bestEffortTenant)
	for _, request := range []*Request{allowed, denied} {
		require.True(t, request.ResolveModel(h.GetCatalog(), "model"))
		require.Equal(t, phaseParked, h.submit(request).phase)
	}
	h.catalogFrozen = false
	h.publish(catalog.Change{ListedModels: []catalog.ListedModel{
		{ID: 2, Name: "model", Pool: "model", IsPrivate: true, Tenants: []protocol.TenantID{assuredTenant}},
	}})
	h.runFor(200 * time.Millisecond)
	require.Equal(t, phaseUndecided, allowed.phase)
	h.update(denied, protocol.Update{State: protocol.StateNotFound})
	require.Equal(t, EndModelNotFound, denied.EndReason)
}
