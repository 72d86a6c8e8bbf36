package audit_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// A report with an end skips later segments, but must have every count that a report of the whole log has.
func TestReportWithAnEndEqualsTheRowsOfTheWholeReport(t *testing.T) {
	history, random := audittest.NewHistory(1, 1, 1, 5), rand.New(rand.NewPCG(1, 0))
	history.AppendChange(&catalog.Change{Time: history.Catalog.Time, GatewayRegistryStart: history.Catalog.Time})
	padding := &record.LearnerMode{Reason: string(make([]byte, 4000))} // A scan can end only between chunks.
	for offset := range 500 {
		window, id, arrival := audittest.Start+protocol.Window(
			offset,
		), protocol.DecisionID(
			offset+1,
		), getTime(
			float64(offset),
		)
		counts := protocol.Counts{From: window, Through: window}
		switch earlier := audittest.Start + protocol.Window(offset%100); {
		case offset < 100 || random.IntN(8) > 0:
		case offset < 250:
			counts.Shed = []protocol.Shed{newUnavailableShed(earlier, 3)}
		case offset < 400:
			counts.LateResponses = []protocol.LateResponses{{Window: earlier, Tenant: 1, Model: 1, Count: 1}}
		default:
			counts.Uncounted = protocol.WindowSpan{First: earlier, Last: earlier}
		}
		history.Shards[0].AppendUnchecked(arrival, id-1, gatewayRecord,
			newDecision(id, 1, protocol.Assured, "a", arrival), newAssign(id), newCompletion(id))
		history.Shards[0].AppendUnchecked(
			getTime(float64(offset+1)),
			id,
			gatewayRecord,
			&record.Counts{Counts: counts},
			padding,
		)
	}
	directory := t.TempDir()
	history.Write(t, directory, 20000)
	require.NoError(t, audit.NewTimelineCache(directory).BuildSummaries(t.Context(), 1, runAtOnce))
	log := openDirectories(t, directory)
	whole, err := log.ComputeReport(t.Context(), audit.Query{})
	require.NoError(t, err)
	require.NotZero(t, whole.Contracts[0].Shed*whole.Contracts[0].Late)
	for first := 0; first < 100; first += 5 {
		report, err := log.ComputeReport(t.Context(), newRangeQuery(float64(first), float64(first+5)))
		require.NoError(t, err)
		require.Equal(t, slices.Clip(whole.Contracts[0].Windows[first:first+5]), report.Contracts[0].Windows)
	}
}
