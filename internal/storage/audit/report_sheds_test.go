package audit_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

func newUnavailableShed(window protocol.Window, count uint32) protocol.Shed {
	return protocol.Shed{Window: window, Tenant: 1, Model: 1, Cause: protocol.CodeGuardUnavailable, Count: count}
}

func TestReportCountsEachRequestAtMostOnce(t *testing.T) {
	duplicates, oversized := newUnavailableShed(audittest.Start, 7), newUnavailableShed(audittest.Start, 7)
	duplicates.MayBeDuplicate, oversized.IsOversized = true, true
	for shed, expected := range map[protocol.Shed]audit.Counts{
		duplicates: {Unconfirmed: 7, FloorUnknown: 5, Incomplete: true},
		oversized:  {Offered: 7, Shed: 7},
	} {
		history := audittest.NewHistory(1, 2, 1, 5)
		counts := protocol.Counts{From: audittest.Start, Through: audittest.Start, Shed: []protocol.Shed{shed}}
		history.Shards[0].AppendEntry(getTime(1.5), gatewayRecord, &record.Counts{Counts: counts})
		require.Equal(t, expected, computeTotals(t, history), "%+v", shed)
	}
}

// partitionWindow is more than coverage.MaxSilentWindows after the start of a partition.
const partitionWindow = audittest.Start + 400

// computePartitionTotals reports on partitionWindow. One gateway counts every window. The other is cut off after
// the first, and delivers delayed in window deliveryOffset.
func computePartitionTotals(t *testing.T, deliveryOffset int, delayed ...protocol.Counts) audit.Counts {
	return computePartitionReport(t, partitionWindow, deliveryOffset, delayed...).Counts
}

// computePartitionReport is computePartitionTotals for the range from first through partitionWindow.
func computePartitionReport(
	t *testing.T,
	first protocol.Window,
	deliveryOffset int,
	delayed ...protocol.Counts,
) audit.ContractReport {
	history := audittest.NewHistory(1, 1, 1, 5)
	shard, cutOff := history.Shards[0], &record.Gateway{Incarnation: protocol.Incarnation(2).WithNameTag("cut-off")}
	shard.AppendEntry(getTime(1), cutOff,
		&record.Counts{Counts: protocol.Counts{From: audittest.Start, Through: audittest.Start}})
	padding := &record.LearnerMode{Reason: string(make([]byte, 1000))} // A scan can end only between chunks.
	for offset := range deliveryOffset {
		window := audittest.Start + protocol.Window(offset)
		shard.AppendEntry(getTime(float64(offset+1)), gatewayRecord,
			&record.Counts{Counts: protocol.Counts{From: window, Through: window}}, padding)
	}
	for _, counts := range delayed {
		counts.From, counts.Through = max(counts.From, audittest.Start+1), audittest.Start+protocol.Window(deliveryOffset-1)
		shard.AppendEntry(getTime(float64(deliveryOffset)), cutOff, &record.Counts{Counts: counts})
	}
	query := audit.Query{From: first.Start().UTC(), To: (partitionWindow + 1).Start().UTC()}
	report, err := openHistory(t, history).ComputeReport(t.Context(), query)
	require.NoError(t, err)
	return report.Contracts[0]
}

func TestReportWithAnEndHasTheCountsOfALongPartition(t *testing.T) {
	delayed := protocol.Counts{Shed: []protocol.Shed{newUnavailableShed(partitionWindow, 3)}}
	require.Equal(t, audit.Counts{Offered: 3, Shed: 3, FloorMissed: 3}, computePartitionTotals(t, 3500, delayed))
}

func TestReportMarksUncountedWindows(t *testing.T) {
	require.False(t, computePartitionTotals(t, 410, protocol.Counts{}).Incomplete)
	delayed := protocol.Counts{Uncounted: protocol.WindowSpan{First: partitionWindow, Last: partitionWindow}}
	require.True(t, computePartitionTotals(t, 410, delayed).Incomplete)
}

func TestReportCountsALateResponseOfATimelyOutcome(t *testing.T) {
	for _, test := range []struct {
		late         protocol.LateResponses
		expectedLate uint64
	}{
		{protocol.LateResponses{Count: 1}, 1},
		{protocol.LateResponses{Count: 1, IsUnconfirmed: true}, 0},
		{protocol.LateResponses{Count: 2}, 0},
	} {
		history, arrival := audittest.NewHistory(1, 2, 1, 5), getTime(0.5)
		shard := history.Shards[0]
		shard.AppendEntry(arrival, gatewayRecord, newDecision(1, 1, protocol.Assured, "a", arrival), newAssign(1))
		shard.AppendEntry(arrival, newCompletion(1))
		test.late.Window, test.late.Tenant, test.late.Model = audittest.Start, 1, 1
		shard.AppendEntry(getTime(1.5), gatewayRecord, &record.Counts{Counts: protocol.Counts{
			From: audittest.Start, Through: audittest.Start, LateResponses: []protocol.LateResponses{test.late},
		}})
		totals := computeTotals(t, history)
		require.Equal(t, []any{test.expectedLate, 1 - test.expectedLate, test.expectedLate == 0},
			[]any{totals.Late, totals.OnTime, totals.Incomplete}, "%+v", test.late)
	}
}

func TestLateResponseBeyondTheSlotShareIsNoMissWithinIt(t *testing.T) {
	for _, test := range []struct {
		withinCount, outsideCount, lateCount int
		expectedOutsideMissed                uint64
		isIncomplete                         bool
	}{
		{2, 0, 1, 0, false},
		{0, 2, 1, 1, false},
		{1, 2, 3, 2, false},
		{1, 1, 1, 0, true},
		{1, 2, 2, 1, true},
	} {
		history, arrival := audittest.NewHistory(1, 2, 1, 5), getTime(0.5)
		shard := history.Shards[0]
		for index := range test.withinCount + test.outsideCount {
			id := protocol.DecisionID(index + 1)
			decision := newDecision(id, 1, protocol.Assured, string(rune('a'+index)), arrival)
			decision.OutsideShare = index >= test.withinCount
			shard.AppendEntry(arrival, gatewayRecord, decision, newAssign(id))
			shard.AppendEntry(arrival, newCompletion(id))
		}
		shard.AppendEntry(getTime(1.5), gatewayRecord, &record.Counts{Counts: protocol.Counts{
			From: audittest.Start, Through: audittest.Start, LateResponses: []protocol.LateResponses{
				{Window: audittest.Start, Tenant: 1, Model: 1, Count: uint32(test.lateCount), Conforming: true},
			},
		}})
		totals := computeTotals(t, history)
		require.Equal(t, []any{uint64(test.lateCount), test.expectedOutsideMissed, test.isIncomplete},
			[]any{totals.ConformingMissed, totals.OutsideShareMissed, totals.Incomplete}, "%+v", test)
	}
}

// lateDeliveryOffset is well over coverage.MaxDelayWindows after partitionWindow.
const lateDeliveryOffset = 8000

var uncountedPartition = protocol.Counts{Uncounted: protocol.WindowSpan{First: partitionWindow, Last: partitionWindow}}

func TestReportWithAnEndAwaitsASilentGateway(t *testing.T) {
	rows := computePartitionReport(t, audittest.Start, lateDeliveryOffset, uncountedPartition).Windows
	require.Equal(t, partitionWindow, rows[len(rows)-1].Window)
	require.True(t, rows[len(rows)-1].Incomplete)
}

// The scan begins after the gateway's last record, and ends before its return.
func TestReportWithAnEndMarksAPartitionThatSpansItsScan(t *testing.T) {
	require.True(t, computePartitionTotals(t, lateDeliveryOffset, uncountedPartition).Incomplete)
}

// writeGatewaySuccession writes a log in which one gateway counts every window. Another one counts the first, and its
// successor starts at successorOffset.
func writeGatewaySuccession(t *testing.T, isFinal bool, successorOffset int) (directory string) {
	history, directory := audittest.NewHistory(1, 1, 1, 5), t.TempDir()
	for offset := range successorOffset + 20 {
		window := audittest.Start + protocol.Window(offset)
		counts := protocol.Counts{From: window, Through: window}
		records := []record.Record{
			gatewayRecord, &record.Counts{Counts: counts}, &record.LearnerMode{Reason: string(make([]byte, 1000))},
		}
		if counts.Final = offset == 0 && isFinal; offset == 0 || offset >= successorOffset {
			incarnation := protocol.Incarnation(2 + min(offset, 1)).WithNameTag("cut-off")
			records = append(records, &record.Gateway{Incarnation: incarnation}, &record.Counts{Counts: counts})
		}
		history.Shards[0].AppendEntry(getTime(float64(offset+1)), records...)
	}
	history.Write(t, directory, 100_000)
	return directory
}

func computeWindowReport(t *testing.T, directory string, offset int) (*audit.Report, error) {
	query := audit.Query{From: getTime(float64(offset)).UTC(), To: getTime(float64(offset + 1)).UTC()}
	return openDirectories(t, directory).ComputeReport(t.Context(), query)
}

func TestSilenceOfAGatewayIsMarkedUntilItsSuccessorStarts(t *testing.T) {
	const successorOffset = 5000
	for _, isFinal := range []bool{false, true} {
		directory := writeGatewaySuccession(t, isFinal, successorOffset)
		for _, offset := range []int{10, 400, 3000, successorOffset - 1, successorOffset + 5} {
			report, err := computeWindowReport(t, directory, offset)
			require.NoError(t, err)
			require.Equal(t, !isFinal && offset < successorOffset, report.Contracts[0].Incomplete, "offset %d", offset)
		}
	}
}

func TestReportIgnoresDamageOutsideItsScan(t *testing.T) {
	directory := writeGatewaySuccession(t, false, 6000)
	reader, err := wal.OpenReader(filepath.Join(directory, "shard-0"))
	require.NoError(t, err)
	path := reader.Segments[len(reader.Segments)-4].Path
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-20] ^= 0xff
	require.NoError(t, os.WriteFile(path, content, 0o600))

	report, err := computeWindowReport(t, directory, 400)
	require.NoError(t, err)
	require.True(t, report.Contracts[0].Incomplete)
	_, err = computeWindowReport(t, directory, 5000)
	require.ErrorIs(t, err, wal.ErrCorrupt)
}

func TestShardAddedDuringAGatewaysSilenceMarksItsRows(t *testing.T) {
	const addOffset = 5
	for _, isFinal := range []bool{false, true} {
		history := audittest.NewHistory(1, 1, 1, 5)
		history.Shards[0].AppendEntry(getTime(1), &record.Gateway{Incarnation: protocol.Incarnation(2).WithNameTag("b")},
			&record.Counts{Counts: protocol.Counts{From: audittest.Start, Through: audittest.Start, Final: isFinal}})
		history.AppendChange(&catalog.Change{
			Time: getTime(addOffset), Shards: []catalog.Shard{{ID: 1}},
			Tenants: []catalog.Tenant{{ID: 1, Name: "tenant-1", Shard: 1}},
		})
		history.Shards = append(history.Shards, audittest.NewHistory(1, 0, 0).Shards[0])
		for index, shard := range history.Shards {
			counts := protocol.Counts{From: audittest.Start + protocol.Window(index*addOffset), Through: audittest.Start + 19}
			shard.AppendEntry(getTime(20), gatewayRecord, &record.Counts{Counts: counts})
		}
		log := openHistory(t, history)
		for _, tenant := range []string{"", "tenant-1"} { // The tenant does not select shard 0.
			query := audit.Query{From: getTime(10).UTC(), To: getTime(11).UTC(), Tenant: tenant}
			report, err := log.ComputeReport(t.Context(), query)
			require.NoError(t, err)
			require.Equal(t, !isFinal, report.Contracts[0].Incomplete, "tenant %q", tenant)
		}
	}
}

func TestTenantReportOfAnAddedShardMarksALongSilence(t *testing.T) {
	const addOffset, restartOffset = 5, 420
	for name, test := range map[string]struct {
		successorName         string
		isFinal, isIncomplete bool
	}{
		"restart after a partition": {successorName: "b", isIncomplete: true},
		"restart after a shutdown":  {successorName: "b", isFinal: true},
		"start of another gateway":  {successorName: "c"},
	} {
		history := audittest.NewHistory(1, 1, 1, 5)
		history.Shards[0].AppendEntry(getTime(1), &record.Gateway{Incarnation: protocol.Incarnation(2).WithNameTag("b")},
			&record.Counts{Counts: protocol.Counts{From: audittest.Start, Through: audittest.Start, Final: test.isFinal}})
		history.AppendChange(&catalog.Change{
			Time: getTime(addOffset), Shards: []catalog.Shard{{ID: 1}},
			Tenants: []catalog.Tenant{{ID: 1, Name: "tenant-1", Shard: 1}},
		})
		history.Shards = append(history.Shards, audittest.NewHistory(1, 0, 0).Shards[0])
		successor := &record.Gateway{Incarnation: protocol.Incarnation(3).WithNameTag(test.successorName)}
		for _, shard := range history.Shards {
			for window := audittest.Start + addOffset; window < audittest.Start+restartOffset+10; window++ {
				counts := &record.Counts{Counts: protocol.Counts{From: window, Through: window}}
				shard.AppendEntry((window + 1).Start(), gatewayRecord, counts)
				if window >= audittest.Start+restartOffset {
					shard.AppendEntry((window + 1).Start(), successor, counts)
				}
			}
		}
		log := openHistory(t, history)
		for _, tenant := range []string{"", "tenant-1"} {
			query := audit.Query{From: getTime(400).UTC(), To: getTime(401).UTC(), Tenant: tenant}
			report, err := log.ComputeReport(t.Context(), query)
			require.NoError(t, err)
			require.Equal(t, test.isIncomplete, report.Contracts[0].Incomplete, "%s, tenant %q", name, tenant)
		}
	}
}

func TestGatewayThatReachedOnlyAnotherShardMarksItsRows(t *testing.T) {
	for name, test := range map[string]struct {
		reachedShards []int
		isFinal       bool
		// expected has the incomplete seconds of tenant-1 on shard 0, and of tenant-2 on shard 1.
		expected [2][]float64
	}{
		"shutdown":    {[]int{0}, true, [2][]float64{{4}, {4, 5, 6, 7}}},
		"crash":       {[]int{1}, false, [2][]float64{{4, 5, 6, 7, 8, 9}, {4, 8, 9}}},
		"both shards": {[]int{0, 1}, true, [2][]float64{{4}, {4}}},
	} {
		history := audittest.NewHistory(2, 2, 1, 5, 5)
		for _, shard := range test.reachedShards {
			history.Shards[shard].AppendEntry(getTime(7), &record.Gateway{Incarnation: protocol.Incarnation(2).WithNameTag("b")},
				&record.Counts{Counts: protocol.Counts{
					From: audittest.Start + 5, Through: audittest.Start + 7, Final: test.isFinal,
					Uncounted: protocol.WindowSpan{First: audittest.Start + 4, Last: audittest.Start + 4},
				}})
		}
		for _, shard := range history.Shards {
			shard.AppendEntry(getTime(20), gatewayRecord,
				&record.Counts{Counts: protocol.Counts{From: audittest.Start, Through: audittest.Start + 19}})
		}
		log := openHistory(t, history)
		for _, tenants := range [][]string{{""}, {"tenant-1", "tenant-2"}} {
			var actual [2][]float64
			for second := 1.0; second < 10; second++ {
				for first, tenant := range tenants {
					query := audit.Query{From: getTime(second).UTC(), To: getTime(second + 1).UTC(), Tenant: tenant}
					report, err := log.ComputeReport(t.Context(), query)
					require.NoError(t, err)
					for index, contract := range report.Contracts {
						if contract.Incomplete {
							actual[first+index] = append(actual[first+index], second)
						}
					}
				}
			}
			require.Equal(t, test.expected, actual, "%s, tenants %q", name, tenants)
		}
	}
}
