package audit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// outageWindowCount is the length of the histories below.
const outageWindowCount = 60

// computeOutageRows logs the Counts of two gateways in each window, and returns the rows of the first contract.
// The rollups of a replica, which has a timeline of its own, must give the same totals.
func computeOutageRows(
	t *testing.T,
	history *audittest.History,
	fillCounts func(gateway, offset int, counts *protocol.Counts),
) (rows map[int]*audit.ReportRow) {
	shard, directory := history.Shards[0], t.TempDir()
	shard.ClusterVersion = 1
	for offset := range outageWindowCount + 20 {
		records := []record.Record{&record.LearnerMode{Reason: string(make([]byte, 200))}}
		for gateway := range 2 {
			window := audittest.Start + protocol.Window(offset)
			counts := protocol.Counts{From: window, Through: window}
			fillCounts(gateway, offset, &counts)
			records = append(records,
				&record.Gateway{Incarnation: protocol.Incarnation(gateway + 1)}, &record.Counts{Counts: counts})
		}
		shard.AppendEntry(getTime(float64(offset+1)), records...)
	}
	history.RenewLeases()
	history.Write(t, directory, 2000)
	require.NoError(t, audit.NewTimelineCache(directory).BuildSummaries(t.Context(), protocol.ShardID(0).Group(),
		func(step func() error) error { return step() }))
	log := openDirectories(t, directory)
	query := audit.Query{From: getTime(0).UTC(), To: getTime(outageWindowCount).UTC()}
	report, err := log.ComputeReport(t.Context(), query)
	require.NoError(t, err)
	sla, err := log.ComputeSLAReport(t.Context(), query)
	require.NoError(t, err)
	require.Equal(t, report.SumMonths().Months, sla.Months)
	require.NoError(t, verifyDirectories(t, directory))
	require.NotEmpty(t, report.Contracts)
	rows = map[int]*audit.ReportRow{}
	for _, row := range report.Contracts[0].Windows {
		rows[int(row.Window-audittest.Start)] = row
	}
	return rows
}

func TestWindowIsIncompleteWhileNoGatewayIsReady(t *testing.T) {
	history := audittest.NewHistory(1, 1, 1, 5)
	history.AppendChange(&catalog.Change{Time: getTime(-1), GatewayRegistryStart: getTime(-1)})
	rows := computeOutageRows(t, history, func(gateway, offset int, counts *protocol.Counts) {
		if first := 10 + 10*gateway; offset >= first && offset < first+25 {
			counts.Unready = protocol.WindowSpan{First: counts.From, Last: counts.From}
		}
	})
	for offset := range outageWindowCount {
		assert.Equal(t, offset >= 20 && offset < 35, rows[offset] != nil && rows[offset].Incomplete, "window %d", offset)
	}
}

func TestRestartOfTheOnlyGatewayAndAnEarlyRetirementLeaveGaps(t *testing.T) {
	tracker, bounds := coverage.NewTracker(), coverage.Range{First: 5, Last: 25}
	countWindows := func(id protocol.Incarnation, first, last protocol.Window, isFinal bool) {
		tracker.ObserveGateway(id, last)
		tracker.AddCounts(id, &protocol.Counts{From: first, Through: last, Final: isFinal})
	}
	countWindows(1, 1, 10, true)
	countWindows(2, 11, 30, false)
	registrations := []protocol.GatewayRegistration{
		{Incarnation: 1, Windows: protocol.WindowSpan{First: 1, Last: 10}, IsFinal: true},
		{Incarnation: 2, Windows: protocol.WindowSpan{First: 11}},
	}
	assert.Equal(t, []coverage.Range{{First: 10, Last: 11}}, tracker.ListGaps(bounds, registrations))

	countWindows(3, 1, 20, false)
	retired := protocol.GatewayRegistration{Incarnation: 3, Windows: protocol.WindowSpan{First: 1, Last: 15}}
	assert.Equal(t, []coverage.Range{{First: 21, Last: 21}}, tracker.ListGaps(bounds, append(registrations, retired)))
}

// The control group logs nothing from second 5 to second 40.
func TestContractCountsBetweenItsOwnTimesThroughAnOutage(t *testing.T) {
	for _, bounds := range [][2]int{{20, 1000}, {0, 20}, {15, 25}} {
		history := audittest.NewHistory(1, 1, 1)
		contract := catalog.Contract{Tenant: 1, Model: 1, FloorRPS: 5, Deadline: audittest.Deadline,
			StartsAt: audittest.Start + protocol.Window(bounds[0]), EndsAt: audittest.Start + protocol.Window(bounds[1])}
		appendPlan := func(offset int) {
			change := &catalog.Change{Time: getTime(float64(offset)), PlansVersion: history.Catalog.PlansVersion + 1,
				Plans:          catalog.Plans{{From: audittest.Start + protocol.Window(offset)}},
				ClusterVersion: 1, ReplacesFutureContracts: true, GatewayRegistryStart: getTime(-1)}
			if offset < bounds[0] {
				change.FutureContracts = []catalog.Contract{contract}
			} else if offset < bounds[1] {
				change.Plans[0].Contracts = []catalog.Contract{contract}
			}
			history.AppendEdits(change)
		}
		appendPlan(0)
		appendPlan(40)
		rows := computeOutageRows(t, history, func(gateway, offset int, counts *protocol.Counts) {
			if gateway == 0 && offset >= 5 && offset < 40 {
				counts.Shed = []protocol.Shed{
					{Window: counts.From, Tenant: 1, Model: 1, Cause: protocol.CodeGuardUnavailable, Count: 1},
				}
			}
		})
		for offset := 5; offset < 40; offset++ {
			isMissed := rows[offset] != nil && rows[offset].FloorMissed == 1
			assert.Equal(t, offset >= bounds[0] && offset < bounds[1], isMissed, "window %d of %v", offset, bounds)
		}
	}
}
