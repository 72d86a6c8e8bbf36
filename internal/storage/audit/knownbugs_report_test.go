package audit_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// The contract has no open ticket, so all three requests were in-floor.
func TestRefusalsUnderAMaxConcurrencyAreMissedFloors(t *testing.T) {
	const reason = "the missed floors are only unknown"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		history := audittest.NewHistory(1, 1, 1, 5)
		contract := history.Catalog.Plans[0].Contracts[0]
		contract.MaxConcurrency = 4
		history.AppendChange(&catalog.Change{Time: history.Catalog.Time, PlansVersion: history.Catalog.PlansVersion + 1,
			Plans: catalog.Plans{{From: audittest.Start, Contracts: []catalog.Contract{contract}}}})
		history.Shards[0].AppendEntry(getTime(1.5), gatewayRecord, &record.Counts{Counts: protocol.Counts{
			From: audittest.Start, Through: audittest.Start, Shed: []protocol.Shed{newUnavailableShed(audittest.Start, 3)},
		}})
		totals := computeTotals(t, history)
		require.EqualValues(t, 3, totals.FloorMissed+totals.FloorUnknown)
		require.Zero(t, totals.FloorUnknown, reason)
	})
}

// One of two gateways is killed, and restarts in place two windows later. The other counts every window.
func TestGatewaysCrashLeavesAnAttainmentForTheMonth(t *testing.T) {
	const reason = "the month's attainment is unknown"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		log := openDirectories(t, writeGatewaySuccession(t, false, 3))
		report, err := log.ComputeReport(t.Context(), audit.Query{From: getTime(0).UTC(), To: getTime(20).UTC()})
		require.NoError(t, err)
		var output strings.Builder
		require.NoError(t, report.SumMonths().GetTable().WriteCSV(&output))
		_, row, _ := strings.Cut(output.String(), "\n")
		require.NotContains(t, row, "unknown", reason)
	})
}
