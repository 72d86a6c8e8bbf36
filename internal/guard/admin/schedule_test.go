package admin

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/capacity"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	untilHandover = ", ends_at: 2030-01-01T00:00:00Z"
	fromHandover  = ", starts_at: 2030-01-01T00:00:00Z"
)

// newCatalogWithZones has 3 workers in 3 zones, each with 16 slots, 300 requests/s and 3,000 tokens/s.
func newCatalogWithZones() *catalog.Catalog {
	change := &catalog.Change{
		Version: 1, Shards: []catalog.Shard{{}}, Settings: []catalog.Settings{catalog.DefaultSettings},
		Models: []catalog.Model{
			{ID: 1, Name: "sim", LiveWorkers: 3, LiveSlots: 48, LiveCapacityRPS: 900, LiveCapacityTokens: 9000},
		},
	}
	for index, zone := range []string{"a", "b", "c"} {
		change.Workers = append(change.Workers, catalog.Worker{
			ID: protocol.WorkerID(index + 1), ModelID: 1, Health: protocol.WorkerHealthy,
			Registration: protocol.Registration{Zone: zone, Slots: 16, CapacityRPS: 300, CapacityTokens: 3000},
		})
	}
	return new(catalog.Catalog).Apply(change)
}

// formatContracts returns a file with a tenant for each of terms.
func formatContracts(terms ...string) string {
	var tenants []string
	for index, text := range terms {
		tenants = append(tenants, fmt.Sprintf("{name: t%d, contracts: [{model: sim, %s}]}", index, text))
	}
	return "tenants: [" + strings.Join(tenants, ", ") + "]"
}

func TestLargerContractOfAnotherPeriodDisablesNoCheck(t *testing.T) {
	const larger = "floor_rps: 700, deadline_ms: 5000"
	for terms, message := range map[string]string{
		"floor_rps: 10, deadline_ms: 500, max_concurrency: 64": "max_concurrency is 64",
		"floor_rps: 600, deadline_ms: 10, burst: 600":          "if all contracts burst at once",
	} {
		_, err := applyFile(t, newCatalogWithZones(), formatContracts(terms+untilHandover, larger+fromHandover), false)
		require.ErrorContains(t, err, message)
		_, err = applyFile(t, newCatalogWithZones(), formatContracts(terms+fromHandover, larger+untilHandover), false)
		require.ErrorContains(t, err, message)
		require.ErrorContains(t, err, "from 2030-01-01T00:00:00Z")
	}
}

func TestZoneSurvivalIsCheckedInEveryPeriod(t *testing.T) {
	formatFile := func(floorRPS int) string {
		return "settings: {survive: zone}\n" + formatContracts(
			fmt.Sprintf("floor_rps: %d, deadline_ms: 500", floorRPS)+untilHandover,
			"floor_rps: 600, deadline_ms: 500"+fromHandover)
	}
	current := mustApplyFile(t, newCatalogWithZones(), formatFile(100), false)
	current = current.Apply(&catalog.Change{Version: 3, RemovedWorkers: []protocol.WorkerID{3}})
	require.NoError(t, control.CheckFloorSurvival(current, mustApplyFile(t, current, formatFile(300), false)))
	require.ErrorContains(t, control.CheckFloorSurvival(current, mustApplyFile(t, current, formatFile(301), false)),
		"300 requests/s for floors of 301 requests/s")
}

func TestDefaultConcurrencyIsThatOfTheTightestPeriod(t *testing.T) {
	const floor = "floor_tokens_per_second: 4000, deadline_ms: 500"
	getDefault := func(terms ...string) uint32 {
		return mustApplyFile(t, newCatalogWithZones(), formatContracts(terms...), false).ListContracts()[0].MaxConcurrency
	}
	require.Less(t, getDefault(floor, floor), getDefault(floor))
	require.Equal(t, getDefault(floor), getDefault(floor+untilHandover, floor+fromHandover))
	require.Equal(t, getDefault(floor, floor), getDefault(floor, floor+untilHandover, floor+fromHandover))
	require.Equal(t, getDefault(floor, floor), getDefault(floor, floor+fromHandover))
}

func TestTenantLimitsCountOnlySimultaneousFloors(t *testing.T) {
	current := newCatalogWithZones()
	current = current.Apply(&catalog.Change{Models: []catalog.Model{{ID: 2, Name: "next", LiveCapacityRPS: 900}}})
	formatFile := func(end string) string {
		return "tenants: [{name: acme, limits: {requests_per_second: 60}, contracts: [" +
			"{model: sim, floor_rps: 50, deadline_ms: 500" + end + "}, " +
			"{model: next, floor_rps: 50, deadline_ms: 500" + fromHandover + "}]}]"
	}
	mustApplyFile(t, current, formatFile(untilHandover), false)
	_, err := applyFile(t, current, formatFile(""), false)
	require.ErrorContains(t, err, `from 2030-01-01T00:00:00Z, tenant "acme": the limit requests_per_second is 60`)
}

func TestScheduleIsAcceptedExactlyIfEachPeriodIs(t *testing.T) {
	const firstStart, periodCount = protocol.Window(1_900_000_000), 6
	isAccepted := func(tenants []config.Tenant) bool {
		command, err := buildApplyCommand(ApplyRequest{TenantsFile: config.TenantsFile{Tenants: tenants}}, nil)
		require.NoError(t, err)
		_, err = control.Preview(newCatalogWithZones(), 1_799_364_000e6, command)
		return err == nil
	}
	counts := map[bool]int{}
	for seed := range uint64(500) {
		random, periods := rand.New(rand.NewPCG(seed, 0)), make([][]config.Tenant, periodCount)
		var schedule []config.Tenant
		for index := range 2 + random.IntN(6) {
			floor, first := 1+random.Uint32N(300), random.IntN(periodCount)
			end := first + 1 + random.IntN(periodCount-first)
			tenant := config.Tenant{Name: fmt.Sprint("t", index), Contracts: []config.Contract{{
				Model: "sim", FloorRPS: floor, Burst: 1 + random.Uint32N(floor), DeadlineMS: 50 + random.Uint32N(500),
				MaxConcurrency: random.Uint32N(2) * random.Uint32N(40),
			}}}
			for period := first; period < end; period++ {
				periods[period] = append(periods[period], tenant)
			}
			tenant.Contracts = slices.Clone(tenant.Contracts)
			tenant.Contracts[0].StartsAt = (firstStart + protocol.Window(first)).ToBound()
			tenant.Contracts[0].EndsAt = (firstStart + protocol.Window(end)).ToBound()
			schedule = append(schedule, tenant)
		}
		expected := !slices.ContainsFunc(periods, func(tenants []config.Tenant) bool { return !isAccepted(tenants) })
		require.Equal(t, expected, isAccepted(schedule), "seed %d", seed)
		counts[expected]++
	}
	require.Greater(t, min(counts[true], counts[false]), 100)
}

func TestStatusNamesStoredContractsThatApplyWouldRefuse(t *testing.T) {
	current := mustApplyFile(t, newCatalogWithZones(), formatContracts(
		"floor_rps: 10, deadline_ms: 500, max_concurrency: 4"+fromHandover), false)
	require.Empty(t, listRefusableContracts(current))
	current.FutureContracts[0].MaxConcurrency = 64
	warnings := listRefusableContracts(current)
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], `from 2030-01-01T00:00:00Z, tenant "t0", model "sim": max_concurrency is 64`)
}

// newCatalogAtTheContractLimit has contracts whose starts and ends all differ if isStaggered is set.
func newCatalogAtTheContractLimit(isStaggered bool) *catalog.Catalog {
	change := &catalog.Change{
		Version: 1, Shards: []catalog.Shard{{}}, Settings: []catalog.Settings{catalog.DefaultSettings},
		Models:       []catalog.Model{{ID: 1, Name: "sim", LiveWorkers: 1, LiveSlots: 100_000, LiveCapacityRPS: 100_000}},
		PlansVersion: 1, Plans: catalog.Plans{{From: 1}}, ReplacesFutureContracts: true, ClusterVersion: 1,
	}
	for id := protocol.TenantID(1); id < control.MaxContracts; id++ {
		change.Tenants = append(change.Tenants, catalog.Tenant{ID: id, Name: fmt.Sprint("stored", id)})
		contract := catalog.Contract{Tenant: id, Model: 1, FloorRPS: 1, Burst: 1, Deadline: time.Second}
		if !isStaggered {
			change.Plans[0].Contracts = append(change.Plans[0].Contracts, contract)
			continue
		}
		contract.StartsAt = 1_900_000_000 + protocol.Window(id)
		contract.EndsAt = contract.StartsAt + 10_000
		change.FutureContracts = append(change.FutureContracts, contract)
	}
	change.Plans[0].CacheSums()
	return new(catalog.Catalog).Apply(change)
}

func BenchmarkChecksAtTheContractLimit(b *testing.B) {
	file, err := config.DecodeTenants("file", strings.NewReader(formatContracts("floor_rps: 1, deadline_ms: 500")))
	require.NoError(b, err)
	command, err := buildApplyCommand(ApplyRequest{TenantsFile: *file}, nil)
	require.NoError(b, err)
	command = enforceDecisionCapacity(command, func(*catalog.Shard) capacity.Rates { return capacity.Rates{} })
	for _, isStaggered := range []bool{false, true} {
		current := newCatalogAtTheContractLimit(isStaggered)
		b.Run(fmt.Sprint("apply/staggered=", isStaggered), func(b *testing.B) {
			for b.Loop() {
				_, err := control.Preview(current, 1_799_364_000e6, command)
				require.NoError(b, err)
			}
		})
		b.Run(fmt.Sprint("status/staggered=", isStaggered), func(b *testing.B) {
			for b.Loop() {
				require.Empty(b, listRefusableContracts(current))
				sumShardFloors(current)
			}
		})
	}
}

const standingCount, bookingCount, firstStart = 10_000, 150, protocol.Window(1_900_000_000)

// newCatalogWithBookings has bookingCount consecutive periods of one second near the limits.
func newCatalogWithBookings() *catalog.Catalog {
	change := &catalog.Change{
		Version: 1, Shards: []catalog.Shard{{}}, Settings: []catalog.Settings{catalog.DefaultSettings},
		Models:       []catalog.Model{{ID: 1, Name: "sim", LiveWorkers: 1, LiveSlots: 1_000_000, LiveCapacityRPS: 20_000}},
		PlansVersion: 1, Plans: catalog.Plans{{From: 1}}, ReplacesFutureContracts: true,
	}
	for index := range standingCount + bookingCount {
		id := protocol.TenantID(index + 1)
		change.Tenants = append(change.Tenants, catalog.Tenant{ID: id, Name: fmt.Sprint("t", index)})
		contract := catalog.Contract{Tenant: id, Model: 1, FloorRPS: 1, Burst: 1, Deadline: 5 * time.Second}
		if index < standingCount {
			change.Plans[0].Contracts = append(change.Plans[0].Contracts, contract)
			continue
		}
		contract.FloorRPS, contract.StartsAt = 5500, firstStart+protocol.Window(index)
		if contract.EndsAt = contract.StartsAt + 1; index == standingCount+bookingCount-1 {
			contract.FloorRPS = 9900 // It leaves the fewest slots.
		}
		change.FutureContracts = append(change.FutureContracts, contract)
	}
	return new(catalog.Catalog).Apply(change)
}

func TestManyPeriodsNearTheLimitsBlockNoChange(t *testing.T) {
	current := newCatalogWithBookings()
	require.Empty(t, listRefusableContracts(current))
	mustApplyFile(t, current, formatContracts("floor_rps: 2, deadline_ms: 5000"), false)
	_, err := applyFile(t, current, formatContracts("floor_rps: 2, deadline_ms: 5000, max_concurrency: 200"), false)
	require.ErrorContains(t, err, "max_concurrency is 200")
	require.ErrorContains(t, err, (firstStart + standingCount + bookingCount - 1).ToBound().Format(time.RFC3339))
}

func TestEffectiveWindowIsThatOfTheChangeAndNotOfALaterStart(t *testing.T) {
	const now = protocol.Window(1_799_364_000) // as in applyFile
	before := newCatalogWithZones()
	after := mustApplyFile(t, before, formatContracts("floor_rps: 1, deadline_ms: 500",
		"floor_rps: 1, deadline_ms: 500, starts_at: "+(now+2).ToBound().Format(time.RFC3339)), false)
	require.Equal(t, now+2, after.Plans.GetLatest().From)
	require.Equal(t, now+1, findEffectiveWindow(before, after))
	require.Equal(t, now+2, findEffectiveWindow(after, after), "a repeated apply waits for the newest contracts")
}
