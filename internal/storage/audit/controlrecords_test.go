package audit_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestExportDescribesTheEndOfAReducedReservation(t *testing.T) {
	history := audittest.NewHistory(1, 1, 1, 40)
	full := history.Catalog.Plans[0].Contracts[0]
	reduced := full
	reduced.ReservedRPS = 25
	for index, current := range []catalog.Contract{full, reduced} {
		history.AppendChange(&catalog.Change{Time: getTime(5), PlansVersion: history.Catalog.PlansVersion + 1,
			Plans: catalog.Plans{
				{From: audittest.Start, Contracts: []catalog.Contract{current}},
				{From: audittest.Start + 7, Contracts: []catalog.Contract{full}},
			}})
		var summaries []string
		for _, line := range exportLines(t, openHistory(t, history), audit.Query{From: getTime(1).UTC()}) {
			summaries = append(summaries, gjson.Get(line, "[type,window,reserved_rps]").Raw)
		}
		expected := [][]string{nil, {`["reservation",1800000005,25]`, `["reservation",1800000007,40]`}}
		require.Equal(t, expected[index], summaries)
	}
}

// Each change replaces the current and the pending plans with random ones, which may lack the contract.
func TestExportedContractRecordsReconstructEveryPlan(t *testing.T) {
	const changeCount, horizon = 500, 4
	history, random := audittest.NewHistory(1, 1, 1, 40), rand.New(rand.NewPCG(1, 2))
	initial, expected := history.Catalog.Plans[0].Contracts[0], map[protocol.Window][3]int64{}
	for index := range protocol.Window(changeCount) {
		now := audittest.Start + index
		var plans catalog.Plans
		for window := now; window < now+horizon; window++ {
			if window == now || random.IntN(2) == 0 {
				plan, contract := catalog.Plan{From: window}, initial
				contract.ReservedRPS -= random.Uint32N(2)
				contract.Deadline += time.Duration(random.IntN(2)) * time.Second
				if random.IntN(4) > 0 {
					plan.Contracts = []catalog.Contract{contract}
				}
				plans = append(plans, plan)
			}
			expected[window] = [3]int64{}
			for _, contract := range plans[len(plans)-1].Contracts {
				expected[window] = [3]int64{int64(contract.FloorRPS), int64(contract.ReservedRPS), contract.Deadline.Milliseconds()}
			}
		}
		history.AppendChange(&catalog.Change{Time: now.Start(), PlansVersion: history.Catalog.PlansVersion + 1, Plans: plans})
	}
	actual := map[protocol.Window][3]int64{}
	for _, line := range exportLines(t, openHistory(t, history), audit.Query{}) {
		first := gjson.Get(line, "window")
		fields := gjson.GetMany(line, "floor_rps", "reserved_rps", "deadline_ms")
		for window := protocol.Window(first.Int()); first.Exists() && window < audittest.Start+changeCount+horizon; window++ {
			values := actual[window]
			for index, field := range fields {
				if field.Exists() {
					values[index] = field.Int()
				}
			}
			actual[window] = values
		}
	}
	for window, values := range expected {
		require.Equal(t, values, actual[window], "floor_rps, reserved_rps and deadline_ms of window %d", window)
	}
}
