package remote_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

func TestReportAfterTwoPrunesMarksOnlyASilentGateway(t *testing.T) {
	const start, segmentBytes = audittest.Start, 50_000
	for _, test := range []struct{ isRegistered, isFinal bool }{{true, false}, {true, true}, {false, false}} {
		isRegistered, isFinal := test.isRegistered, test.isFinal
		history, directory, prefix, archive := audittest.NewHistory(1, 1, 1, 5), t.TempDir(), t.TempDir(), t.TempDir()
		appendCounts := func(gateway protocol.Incarnation, window protocol.Window, isFinal bool) {
			history.Shards[0].AppendEntry((window + 1).Start(), &record.Gateway{Incarnation: gateway},
				&record.Counts{Counts: protocol.Counts{From: window, Through: window, Final: isFinal}})
		}
		registration := protocol.GatewayRegistration{
			Incarnation: protocol.Incarnation(2).WithNameTag("cut-off"), Windows: protocol.WindowSpan{First: start},
		}
		if isFinal {
			registration.Windows.Last = start
		}
		change := &catalog.Change{Time: history.Catalog.Time}
		if isRegistered {
			change.GatewayRegistryStart, change.Gateways = change.Time, []protocol.GatewayRegistration{registration}
		}
		history.AppendChange(change)
		appendCounts(protocol.Incarnation(2).WithNameTag("cut-off"), start, isFinal)
		for offset := range protocol.Window(500) {
			appendCounts(1, start+offset, false)
			if offset == 5 || offset == 10 {
				padding := &record.LearnerMode{Reason: string(make([]byte, segmentBytes))}
				history.Shards[0].AppendEntry((start + offset + 1).Start(), padding)
			}
			if offset == 6 {
				history.Write(t, prefix, segmentBytes)
			}
		}
		appendCounts(protocol.Incarnation(3).WithNameTag("cut-off"), start+499, false)
		history.Write(t, directory, segmentBytes)
		for _, source := range []string{prefix, directory} {
			_, err := audit.Archive(t.Context(), source, archive)
			require.NoError(t, err)
			removedCount, err := audit.Prune(t.Context(), directory, archive)
			require.NoError(t, err)
			require.Equal(t, 1, removedCount)
		}

		log, err := audit.Open(t.Context(), newSource(t, newGuard(t, directory, true)))
		require.NoError(t, err)
		isIncomplete := func(offset protocol.Window) bool {
			query := audit.Query{From: (start + offset).Start().UTC(), To: (start + offset + 1).Start().UTC()}
			report, err := log.ComputeReport(t.Context(), query)
			require.NoError(t, err)
			return report.Contracts[0].Incomplete
		}
		require.Equal(t, []bool{!isFinal, !isFinal}, []bool{isIncomplete(20), isIncomplete(400)})
	}
}

func TestTrimmedArchiveMarksOnlyItsFirstFiveMinutes(t *testing.T) {
	t.Parallel()
	const start, segmentBytes = audittest.Start, 50_000
	const firstRetained = start + 11
	history, directory, archive := audittest.NewHistory(1, 1, 1, 5), t.TempDir(), t.TempDir()
	for window := start + 1; window <= start+700; window++ {
		history.Shards[0].AppendEntry(window.Start(), &record.Gateway{Incarnation: 1},
			&record.Counts{Counts: protocol.Counts{From: window - 1, Through: window - 1}})
		if window == firstRetained-1 || window == start+700 { // The padding ends a segment.
			history.Shards[0].AppendEntry(window.Start(), &record.LearnerMode{Reason: string(make([]byte, segmentBytes))})
		}
	}
	history.Write(t, directory, segmentBytes)
	archiveAndPrune(t, directory, archive)
	require.NoError(t, os.Remove(listSegmentFiles(t, archive)[0]))
	log, err := audit.Open(t.Context(), audit.Directories{archive})
	require.NoError(t, err)

	for _, first := range []protocol.Window{start + 20, firstRetained + 301, start + 500} {
		query := audit.Query{From: first.Start().UTC(), To: (start + 600).Start().UTC()}
		report, err := log.ComputeReport(t.Context(), query)
		require.NoError(t, err)
		var expected, marked []protocol.Window
		for window := first; window <= firstRetained+300; window++ {
			expected = append(expected, window)
		}
		for _, row := range report.Contracts[0].Windows {
			if row.Incomplete {
				marked = append(marked, row.Window)
			}
		}
		require.Equal(t, expected, marked)
		require.Equal(t, expected != nil, report.Contracts[0].Incomplete)
	}
}
