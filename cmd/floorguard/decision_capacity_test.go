package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

// One guard with one thread leads four shards. The floors of each take half of what that thread can decide.
func TestApplyRefusesFloorsBeyondAGuardThatLeadsSeveralShards(t *testing.T) {
	const shardCount = 4
	t.Setenv("GOMAXPROCS", "1")
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1", "--shards", "4",
		"--slots", "1000", "--capacity-rps", "10000000", "--tenants", writeFile(t, "tenants: [{name: hobby}]"))
	status := c.waitForStatus(func(status admin.Status) bool { return status.Shards[0].CapacityRPS > 0 })
	tenants := []byte("tenants:\n")
	for index := range shardCount {
		tenants = fmt.Appendf(tenants, "- {name: t%d, contracts: [{model: sim, floor_rps: %d, deadline_ms: 1000}]}\n",
			index, status.Shards[0].CapacityRPS/2)
	}
	_, err := c.runCommand("apply", "-f", writeFile(t, string(tenants)))
	require.ErrorContains(t, err, "can decide about")
}
