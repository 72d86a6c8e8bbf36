package shards_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
)

// waitForReport waits until the report of the range satisfies check for each contract.
func (c *cluster) waitForReport(query audit.Query, check func(*assert.CollectT, audit.ContractReport)) {
	remoteConfig, err := remote.NewConfig(c.GetFile())
	require.NoError(c, err)
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		log, err := remote.Open(c.Context(), remoteConfig)
		require.NoError(collect, err)
		report, err := log.ComputeReport(c.Context(), query)
		require.NoError(collect, err)
		require.NotEmpty(collect, report.Contracts)
		for _, contract := range report.Contracts {
			check(collect, contract)
		}
	}, waitTimeout, 10*pollInterval)
}

func TestLossOfAGatewaysCellStopsOnlyItsTenantsAndKeepsReportsExact(t *testing.T) {
	c := startCluster(t, 9, 3, 3)
	c.applyFloors(2, 2, 2)
	tenants := listTenantsByShard(c.waitForStatus(isHealthy))
	cells, err := c.admin.ListCells(t.Context())
	require.NoError(t, err)
	require.Len(t, cells, 3)
	require.Equal(t, []string{"gateway-1"}, cells[0].Gateways)
	for _, cell := range cells {
		require.Subset(t, cell.Tenants, tenants[cell.ID])
		require.Len(t, cell.KeyHashes, len(cell.Tenants))
	}

	// Shard 2 gets no request, so the gateway has no session with it.
	start := time.Now().Truncate(time.Second)
	stop := c.offerLoad(shortTokens, slices.Concat(tenants[0], tenants[1])...)
	for _, guard := range cells[0].Guards {
		require.NoError(t, c.KillNode(guard))
	}
	require.Eventually(t, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.unavailable[tenants[0][0]] > 0
	}, waitTimeout, pollInterval)
	for _, guard := range cells[0].Guards {
		require.NoError(t, c.RestartNode(guard))
	}
	c.waitForStatus(func(status *admin.Status) bool { return status.Shards[0].Leader != "" })
	stop()
	c.assertExactFloors(tenants[1]...)
	c.waitForReport(audit.Query{From: start, To: time.Now().Truncate(time.Second)},
		func(collect *assert.CollectT, contract audit.ContractReport) {
			for _, row := range contract.Windows { // An attempt that the lost leader may have decided is unconfirmed.
				assert.Equal(collect, row.Unconfirmed > 0, row.Incomplete, "%s: %+v", contract.Tenant, row)
			}
			assert.Equal(collect, contract.Tenant == tenants[0][0], contract.FloorMissed+contract.FloorUnknown > 0,
				contract.Tenant)
		})

	// The log cannot tell a dead gateway from one that refuses the tenants of any cell.
	require.NoError(t, c.KillNode("gateway-1"))
	killedAt := time.Now().Truncate(time.Second)
	c.waitForReport(audit.Query{From: killedAt.Add(time.Second), To: killedAt.Add(2 * time.Second)},
		func(collect *assert.CollectT, contract audit.ContractReport) {
			assert.True(collect, contract.Incomplete, contract.Tenant)
		})
}
