package control_test

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// applyContracts gives each of contracts to a tenant of its own.
func (c *cluster) applyContracts(contracts ...control.ContractSpec) error {
	var specs []control.TenantSpec
	for index, contract := range contracts {
		contract.Model, contract.Deadline = "sim", time.Second
		specs = append(
			specs,
			control.TenantSpec{Name: "t" + strconv.Itoa(index), Contracts: []control.ContractSpec{contract}},
		)
	}
	for {
		if err := c.step(control.ApplyTenants(specs, true)); !errors.Is(err, control.ErrDeferred) {
			return err
		}
	}
}

func (c *cluster) listReservedRates(window protocol.Window) (rates []uint32) {
	for _, contract := range c.catalog.Plans.FindPlan(window).Contracts {
		rates = append(rates, contract.GetReservedRate())
	}
	return rates
}

func TestRequestAndTokenFloorsShareOnePool(t *testing.T) {
	for _, shardCount := range []int{1, 3} {
		c := newCluster(t, shardCount, 4)
		requests, tokens := control.ContractSpec{FloorRPS: 100}, control.ContractSpec{FloorTokens: 10_000}
		require.ErrorContains(t, c.applyContracts(requests, tokens, control.ContractSpec{FloorTokens: 5001}),
			"would sum to 100 requests/s and 15001 tokens/s, above its live capacity of either 400 requests/s or 20000 tokens/s")
		require.NoError(t, c.applyContracts(requests, tokens, control.ContractSpec{FloorTokens: 5000}))
		c.run(3 * time.Second)
		require.Equal(t, []uint32{100, 10_000, 5000}, c.listReservedRates(c.now.Window()))
		require.Zero(t, c.catalog.Models[0].GetShortfallRPS())

		c.alive[0] = false
		c.run(2 * time.Second)
		require.Equal(t, []uint32{75, 7500, 3750}, c.listReservedRates(c.now.Window()))
		require.EqualValues(t, 100, c.catalog.Models[0].GetShortfallRPS())
		c.alive[0] = true
		c.run(3 * time.Second)
		require.Equal(t, []uint32{100, 10_000, 5000}, c.listReservedRates(c.now.Window()))
	}
}

func TestChangeOfUnitOnOneShardWaitsForNoAcknowledgement(t *testing.T) {
	for _, shardCount := range []int{1, 2} {
		c := newCluster(t, shardCount, 4)
		require.NoError(t, c.applyContracts(control.ContractSpec{FloorRPS: 400}))
		c.run(3 * time.Second)
		require.NoError(t, c.applyContracts(control.ContractSpec{FloorTokens: 20_000}))
		require.Equal(t, []uint32{20_000}, c.listReservedRates(c.catalog.Plans.GetLatest().From))
	}
}

func TestDefaultsOfATokenFloor(t *testing.T) {
	c := newCluster(t, 1, 4)
	require.NoError(t, c.applyContracts(control.ContractSpec{FloorTokens: 10_000}))
	contract := c.catalog.Plans.GetLatest().Contracts[0]
	require.EqualValues(t, 100_000, contract.BurstTokens)
	require.EqualValues(t, 16+8, contract.MaxConcurrency, "half of the slots, and two standard deviations")
	require.Equal(t, catalog.DefaultTokenWeights, contract.Weights)
	require.NoError(t, c.applyContracts(control.ContractSpec{FloorTokens: 10_000}, control.ContractSpec{FloorRPS: 200}))
	require.EqualValues(t, 16, c.catalog.Plans.GetLatest().Contracts[0].MaxConcurrency, "no slot is left for a margin")
}

func TestContractPassesItsCapacityOnAtItsEnd(t *testing.T) {
	for _, shardCount := range []int{1, 2} {
		c := newCluster(t, shardCount, 4)
		boundary := c.now.Window() + 20
		first := control.ContractSpec{FloorRPS: 400, EndsAt: boundary}
		second := control.ContractSpec{FloorTokens: 20_000, StartsAt: boundary, EndsAt: boundary + 10}
		early, late := second, first
		early.StartsAt--
		late.EndsAt++
		require.ErrorContains(t, c.applyContracts(first, early), "from "+early.StartsAt.ToBound().Format(time.RFC3339))
		require.NoError(t, c.applyContracts(first, second))
		require.ErrorContains(t, c.applyContracts(late, second), "above its live capacity")
		c.run(3 * time.Second)
		for c.now.Window() < boundary+15 {
			c.elect()
			c.run(control.StepInterval)
			// A shard may use this catalog for every window that starts within its lease.
			for window := c.now.Window(); window <= c.now.Add(catalog.ReservationLease).Window()+1; window++ {
				contracts := c.catalog.Plans.FindPlan(window).Contracts
				if window >= second.EndsAt {
					require.Empty(t, contracts)
				} else {
					require.Len(t, contracts, 1)
					require.Equal(t, window >= boundary, contracts[0].IsTokenFloor())
				}
			}
			for _, contract := range c.catalog.Plans.FindPlan(c.now.Add(time.Second).Window()).Contracts {
				require.Equal(t, contract.GetFloor(), contract.GetReservation())
			}
		}
		version := c.catalog.PlansVersion
		require.NoError(t, c.applyContracts(first, second))
		require.Equal(t, version, c.catalog.PlansVersion, "contracts that have ended change nothing")
	}
}

func TestChangeJustBeforeAStartTakesEffectWithinTwoSeconds(t *testing.T) {
	c := newCluster(t, 1, 4)
	later := control.ContractSpec{FloorRPS: 10, StartsAt: c.now.Window() + 10}
	require.NoError(t, c.applyContracts(control.ContractSpec{FloorRPS: 1}, later))
	c.run(later.StartsAt.Start().Sub(c.now) - 3500*time.Millisecond)
	require.NoError(t, c.applyContracts(control.ContractSpec{FloorRPS: 2}, later))
	require.Equal(t, []uint32{1}, c.listReservedRates(c.now.Window()))
	require.Equal(t, []uint32{2}, c.listReservedRates(c.now.Add(2*time.Second).Window()))
	require.Equal(t, []uint32{2}, c.listReservedRates(later.StartsAt-1))
	require.Equal(t, []uint32{2, 10}, c.listReservedRates(later.StartsAt))
}
