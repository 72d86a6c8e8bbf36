package audit_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

func TestUsageEqualsExportedOutcomesByTicketWindow(t *testing.T) {
	history := newLoadedHistory(t)
	history.RenewLeases()
	log := openHistory(t, history)
	all := exportLines(t, log, audit.Query{})
	for _, bounds := range [][2]int64{{0, 5}, {5, 6}, {6, 60}} {
		expected := map[string]audit.Totals{}
		for _, line := range all {
			if window := gjson.Get(line, "window").
				Int() -
				int64(
					audittest.Start,
				); gjson.Get(line, "billed").Bool() && window >= bounds[0] &&
				window < bounds[1] {
				sum := expected[gjson.Get(line, "tenant").Str]
				expected[gjson.Get(line, "tenant").Str] = audit.Totals{
					BilledRequests:   sum.BilledRequests + 1,
					PromptTokens:     sum.PromptTokens + gjson.Get(line, "prompt_tokens").Int(),
					CompletionTokens: sum.CompletionTokens + gjson.Get(line, "completion_tokens").Int(),
				}
			}
		}
		usage, err := log.ComputeUsage(
			t.Context(),
			audit.Query{From: getTime(float64(bounds[0])).UTC(), To: getTime(float64(bounds[1])).UTC()},
		)
		require.NoError(t, err)
		require.Equal(t, bounds[1] < 20, usage.Final)
		require.Len(t, usage.Tenants, 6)
		for _, tenant := range usage.Tenants {
			require.Equal(t, expected[tenant.Name], tenant.Totals, "%s in %v", tenant.Name, bounds)
		}
	}
}

func TestUsageFollowsALongTicketPastTheRange(t *testing.T) {
	history := audittest.NewHistory(1, 1, 1)
	history.Shards[0].AppendEntry(
		getTime(1),
		gatewayRecord,
		newDecision(1, 1, protocol.BestEffort, "long", getTime(0.9)),
		newAssign(1),
	)
	for second := range 500 {
		history.Shards[0].AppendEntry(getTime(float64(2+second)), &record.LearnerMode{Reason: string(make([]byte, 1000))})
	}
	history.Shards[0].AppendEntry(getTime(550), newCompletion(1))
	history.RenewLeases()
	log := openHistory(t, history)
	usage, err := log.ComputeUsage(t.Context(), audit.Query{To: getTime(1).UTC()})
	require.NoError(t, err)
	require.True(t, usage.Final)
	require.EqualValues(t, 1, usage.Tenants[0].BilledRequests)
	require.Equal(t, "long", gjson.Get(exportLines(t, log, audit.Query{From: getTime(540).UTC()})[0], "request_id").Str)
}

func TestReportCountsOneWindow(t *testing.T) {
	history := audittest.NewHistory(1, 2, 1, 5)
	shard, arrival := history.Shards[0], getTime(0.5)
	for id := range protocol.DecisionID(4) {
		decision := newDecision(id+1, 1, protocol.Assured, string(rune('a'+id)), arrival)
		decision.Attempt.Stream = id == 1
		shard.AppendEntry(arrival, gatewayRecord, decision, newAssign(id+1))
	}
	conflict, stream := newDecision(5, 1, protocol.BestEffort, "a", arrival), newCompletion(2)
	conflict.Cause = protocol.CodeRequestIDConflict
	stream.Outcome.FirstToken, stream.Outcome.Execution = 100*time.Millisecond, 900*time.Millisecond
	shard.AppendEntry(getTime(0.8), gatewayRecord, conflict, newCompletion(1))
	shard.AppendEntry(
		getTime(1.5),
		stream,
		newCompletion(3),
		gatewayRecord,
		&record.Counts{Counts: protocol.Counts{
			From:    audittest.Start,
			Through: audittest.Start,
			Shed: []protocol.Shed{
				{Window: audittest.Start, Tenant: 1, Model: 1, Cause: protocol.CodeGuardUnavailable, Count: 3},
			},
		}},
	)

	report, err := openHistory(t, history).ComputeReport(t.Context(), audit.Query{To: getTime(1).UTC()})
	require.NoError(t, err)
	expected := audit.Counts{
		Offered:          7,
		Admitted:         4,
		Shed:             3,
		Assured:          4,
		FloorMissed:      1,
		OnTime:           2,
		Late:             1,
		Open:             1,
		Conforming:       4,
		ConformingOnTime: 2,
		ConformingMissed: 2,
		TokenCounts:      catalog.TokenCounts{PromptTokens: 9, CompletionTokens: 15},
	}
	require.Equal(t, []audit.ContractReport{
		{
			Tenant: "tenant-1",
			Model:  "sim",
			Counts: expected,
			Windows: []*audit.ReportRow{
				{Window: audittest.Start, FloorRPS: 5, ReservedRPS: 5, Counts: expected},
			},
		},
	}, report.Contracts)
	require.False(t, report.Final)
}

func TestReportIntervalsSumWindows(t *testing.T) {
	log := openHistory(t, newLoadedHistory(t))
	byWindow, err := log.ComputeReport(t.Context(), audit.Query{})
	require.NoError(t, err)
	byInterval, err := log.ComputeReport(t.Context(), audit.Query{Interval: 10 * time.Second})
	require.NoError(t, err)
	for index, contract := range byWindow.Contracts {
		require.Equal(t, contract.Counts, byInterval.Contracts[index].Counts)
		require.Len(t, byInterval.Contracts[index].Windows, 3)
		for _, row := range contract.Windows {
			require.Equal(t, min(row.Offered, uint64(row.FloorRPS)), row.Assured)
			require.Equal(t, row.Window == audittest.Start+20, row.Incomplete)
		}
	}
	_, err = log.ComputeReport(t.Context(), audit.Query{Interval: time.Millisecond})
	require.ErrorContains(t, err, "--interval")
}

func TestReportMarksMissingGatewayCounts(t *testing.T) {
	// A gateway counts the windows first to last, and delivers none before window silentUntil.
	type gateway struct {
		first, last, silentUntil int
		final                    bool
		name                     string
	}
	steady := gateway{first: 0, last: 400}
	for name, test := range map[string]struct {
		gateways []gateway
		expected [2]int // the half-open range of incomplete windows
	}{
		"orderly stop":                   {[]gateway{steady, {last: 9, final: true}}, [2]int{}},
		"late delivery":                  {[]gateway{steady, {last: 400, silentUntil: 100}}, [2]int{}},
		"killed":                         {[]gateway{steady, {last: 9}}, [2]int{10, 311}},
		"killed, restart":                {[]gateway{steady, {last: 9}, {first: 15, last: 400}}, [2]int{10, 16}},
		"silent, another gateway starts": {[]gateway{steady, {last: 9, name: "a"}, {first: 15, last: 400, name: "b"}}, [2]int{10, 311}},
		"no gateway":                     {[]gateway{{last: 9, final: true}, {first: 20, last: 400}}, [2]int{10, 20}},
	} {
		history := audittest.NewHistory(1, 1, 1, 5)
		for window := range 400 {
			for index, g := range test.gateways {
				counts := protocol.Counts{
					From:    audittest.Start + protocol.Window(window),
					Through: audittest.Start + protocol.Window(window),
					Final:   g.final && window == g.last,
				}
				if window == g.silentUntil {
					counts.From = audittest.Start
				}
				if window >= max(g.first, g.silentUntil) && window <= g.last {
					history.Shards[0].AppendEntry(
						getTime(float64(window+1)),
						&record.Gateway{Incarnation: protocol.Incarnation(index + 1).WithNameTag(g.name)},
						&record.Counts{Counts: counts},
					)
				}
			}
		}
		log := openHistory(t, history)
		for _, from := range []int{0, 12, 200} {
			report, err := log.ComputeReport(
				t.Context(),
				audit.Query{From: getTime(float64(from)).UTC(), To: getTime(390).UTC()},
			)
			require.NoError(t, err)
			var expected, actual []int
			for window := max(from, test.expected[0]); window < test.expected[1]; window++ {
				expected = append(expected, window)
			}
			for _, row := range report.Contracts[0].Windows {
				require.True(t, row.Incomplete)
				actual = append(actual, int(row.Window-audittest.Start))
			}
			require.Equal(t, expected, actual, "%s, from %d", name, from)
		}
	}
}

func TestTablesEscapeControlCharacters(t *testing.T) {
	table := audit.Table{
		Columns: []string{"name", "count"},
		Rows:    slices.Values([][]any{{"=1+1", 1}, {"\t@x", 2}, {"a,\x1b[2J", 3}, {"é-1", 4}}),
	}
	var csv, text bytes.Buffer
	require.NoError(t, table.WriteCSV(&csv))
	require.Equal(t, "name,count\n'=1+1,1\n'\t@x,2\n\"a,\x1b[2J\",3\né-1,4\n", csv.String())
	require.NoError(t, table.WriteText(&text))
	require.NotContains(t, text.String(), "\x1b")
}

func computeTotals(t *testing.T, history *audittest.History) audit.Counts {
	report, err := openHistory(t, history).ComputeReport(t.Context(), audit.Query{To: getTime(1).UTC()})
	require.NoError(t, err)
	require.Len(t, report.Contracts, 1)
	return report.Contracts[0].Counts
}

func TestReportOfATokenFloor(t *testing.T) {
	history := audittest.NewHistory(1, 1, 1, 5)
	contract := history.Catalog.Plans[0].Contracts[0]
	contract.FloorRPS, contract.ReservedRPS, contract.FloorTokens, contract.MaxConcurrency = 0, 0, 100, 4
	contract.MinOutputTokensPerSecond, contract.Weights = 10, catalog.TokenWeights{
		Input:       1000,
		CachedInput: 100,
		Output:      4000,
	}
	history.AppendChange(&catalog.Change{Time: history.Catalog.Time, PlansVersion: history.Catalog.PlansVersion + 1,
		Plans: catalog.Plans{{From: audittest.Start, Contracts: []catalog.Contract{contract}}}})
	shard, arrival := history.Shards[0], getTime(0.5)
	for id := protocol.DecisionID(1); id <= 2; id++ {
		stream := newCompletion(id)
		stream.Outcome.CachedTokens, stream.Outcome.FirstToken = 1, 100*time.Millisecond
		stream.Outcome.Execution = 499*time.Millisecond + time.Duration(id)*time.Millisecond // 4 tokens in 400 or 401 ms
		shard.AppendEntry(
			arrival,
			gatewayRecord,
			newDecision(id, 1, protocol.Assured, fmt.Sprint(id), arrival),
			newAssign(id),
			stream,
		)
	}
	for index, cause := range []protocol.Code{protocol.CodeOverloaded, protocol.CodeCapacityShortfall} {
		refusal := newDecision(protocol.DecisionID(3+index), 1, protocol.BestEffort, "refused", arrival)
		refusal.Cause = cause
		shard.AppendEntry(arrival, gatewayRecord, refusal)
	}
	shard.AppendEntry(getTime(1.5), gatewayRecord, &record.Counts{Counts: protocol.Counts{
		From: audittest.Start, Through: audittest.Start, Shed: []protocol.Shed{
			{Window: audittest.Start, Tenant: 1, Model: 1, Cause: protocol.CodeGuardUnavailable, Count: 3},
			{Window: audittest.Start, Tenant: 1, Model: 1, Cause: protocol.CodeOverloaded, Count: 50},
		},
	}})
	totals := computeTotals(t, history)
	require.Equal(
		t,
		[]uint64{57, 2, 1, 3},
		[]uint64{totals.Offered, totals.Assured, totals.FloorMissed, totals.FloorUnknown},
	)
	require.Equal(t, catalog.TokenCounts{
		PromptTokens: 6, CachedTokens: 2, CompletionTokens: 10, WeightedTokens: 44.2, RatedStreams: 2, SlowStreams: 1,
	}, totals.TokenCounts)
}

func TestReportCountsShedsAgainstTheFloor(t *testing.T) {
	for _, test := range []struct {
		model    protocol.ModelID
		cause    protocol.Code
		expected audit.Counts
	}{
		{1, protocol.CodeOverloaded, audit.Counts{Offered: 7, Shed: 7}},
		{1, protocol.CodeGuardUnavailable, audit.Counts{Offered: 7, Shed: 7, FloorMissed: 5}},
		{0, protocol.CodeOverloaded, audit.Counts{Offered: 7, Shed: 7, Incomplete: true}},
		{0, protocol.CodeGuardUnavailable, audit.Counts{Offered: 7, Shed: 7, FloorMissed: 5, Incomplete: true}},
	} {
		history := audittest.NewHistory(1, 2, 1, 5)
		shed := protocol.Shed{Window: audittest.Start, Tenant: 1, Model: test.model, Cause: test.cause, Count: 7}
		counts := protocol.Counts{From: audittest.Start, Through: audittest.Start, Shed: []protocol.Shed{shed}}
		history.Shards[0].AppendEntry(getTime(1.5), gatewayRecord, &record.Counts{Counts: counts})
		require.Equal(t, test.expected, computeTotals(t, history), "%+v", shed)
	}
}

func TestReportSeparatesTicketsOutsideTheSlotShare(t *testing.T) {
	history := audittest.NewHistory(1, 2, 1, 5)
	shard, arrival := history.Shards[0], getTime(0.5)
	admit := func(id protocol.DecisionID) *record.Decision {
		return newDecision(id, 1, protocol.Assured, string(rune('a'+id)), arrival)
	}
	assignBorrowed := func(ticket protocol.DecisionID, assignment protocol.AssignmentID) *record.Assign {
		return &record.Assign{Ticket: ticket, Assignment: assignment, Worker: 1, Priority: protocol.PriorityBorrowed}
	}
	neverAssigned := admit(3)
	neverAssigned.OutsideShare = true
	shard.AppendEntry(arrival, gatewayRecord, admit(1), newAssign(1), admit(2), assignBorrowed(2, 2), neverAssigned)
	shard.AppendEntry(getTime(0.6), newCompletion(2))
	// Ticket 4 has borrowed priority only because its decision is late.
	shard.AppendEntry(getTime(4), gatewayRecord, admit(4), assignBorrowed(4, 3))
	shard.AppendEntry(getTime(30), newCompletion(4),
		&record.Outcome{Ticket: 1, Outcome: protocol.Outcome{Cause: protocol.CodeCancelled}},
		&record.Outcome{Ticket: 3, Outcome: protocol.Outcome{Cause: protocol.CodeTimeout, NeverStarted: true}})
	expected := audit.Counts{
		Offered: 4, Admitted: 4, Assured: 4, OnTime: 1, Late: 2, Failed: 1, Incomplete: true,
		Conforming: 4, ConformingOnTime: 1, ConformingMissed: 3, OutsideShare: 1, OutsideShareMissed: 1,
		TokenCounts: catalog.TokenCounts{PromptTokens: 6, CompletionTokens: 10},
	}
	require.Equal(t, expected, computeTotals(t, history), "only a prediction may have made ticket 2 borrowed")
	setEntryVersions(shard, 6)
	expected.OutsideShare++
	require.Equal(t, expected, computeTotals(t, history))
}

// setEntryVersions requires entries whose records are encoded alike in both versions.
func setEntryVersions(shard *audittest.Shard, version byte) {
	for _, entry := range shard.Entries[1:] {
		entry[0] = version
	}
}

func TestReportKeepsATicketThatWaitedPastItsDeadlineWithinTheSlotShare(t *testing.T) {
	history := audittest.NewHistory(1, 2, 1, 5)
	shard, arrival := history.Shards[0], getTime(0.5)
	shard.AppendEntry(arrival, gatewayRecord, newDecision(1, 1, protocol.Assured, "a", arrival))
	shard.AppendEntry(getTime(4), &record.Assign{Ticket: 1, Assignment: 1, Worker: 1, Priority: protocol.PriorityBorrowed})
	shard.AppendEntry(getTime(5), newCompletion(1))
	setEntryVersions(shard, 6)
	totals := computeTotals(t, history)
	require.Equal(t, []uint64{1, 0}, []uint64{totals.ConformingMissed, totals.OutsideShareMissed})
}

func TestReportCountsAnOpenStreamWithoutAFirstToken(t *testing.T) {
	history := audittest.NewHistory(1, 2, 1, 5)
	shard, arrival := history.Shards[0], getTime(0.5)
	for id := protocol.DecisionID(1); id <= 3; id++ {
		decision := newDecision(id, 1, protocol.Assured, string(rune('a'+id)), arrival)
		decision.Attempt.Stream = true
		shard.AppendEntry(arrival, gatewayRecord, decision, newAssign(id))
	}
	counts := protocol.Counts{From: audittest.Start, Through: audittest.Start, LateStreams: []protocol.DecisionID{2, 3}}
	shard.AppendEntry(getTime(5), gatewayRecord, &record.Counts{Counts: counts})
	shard.AppendEntry(getTime(6), newCompletion(3))
	totals := computeTotals(t, history)
	require.EqualValues(t, 2, totals.Open)
	require.EqualValues(t, 2, totals.ConformingMissed)
}
