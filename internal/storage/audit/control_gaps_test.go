package audit_test

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/wal/waltest"
)

// controlLog describes a control log with a segment for each of the seconds 0, 10, ... 100.
type controlLog struct {
	// changes has the first change of a segment by its second. Empty ones follow it.
	changes map[int]catalog.Change
	// firstCheckpointSecond is the first segment that a release with checkpoints wrote.
	firstCheckpointSecond int
	term                  uint64
	lostSeconds           []int
}

// write returns writeSegmentPerTicket with this control log. Each checkpoint has several parts.
func (c controlLog) write(t *testing.T) string {
	const changesPerSegment, maxEntryBytes = 12, 128
	data, current := writeSegmentPerTicket(t), audittest.NewHistory(1, 1, 1).Catalog
	segments := [][][]byte{{codec.Append(nil, current.Snapshot())}}
	for second := 10; second <= 100; second += 10 {
		var writer catalog.CheckpointWriter
		var entries [][]byte
		for change := c.changes[second]; len(entries) < changesPerSegment; change = (catalog.Change{}) {
			change.Time = getTime(float64(second))
			entry := codec.Append(nil, &change)
			if second >= c.firstCheckpointSecond {
				entry = writer.EncodeChange(current, &change, 0, max(maxEntryBytes, len(entry)+64))
			}
			entries, current = append(entries, entry), current.Apply(&change)
		}
		segments = append(segments, entries)
	}
	require.NoError(t, os.RemoveAll(filepath.Join(data, "control")))
	waltest.WriteLogInTerm(t, filepath.Join(data, "control"), 0, max(c.term, 1), segments, nil)
	for _, second := range slices.Backward(c.lostSeconds) {
		loseSegment(t, data, protocol.ControlGroup, second/10)
	}
	return data
}

func newRangeQuery(fromSecond, toSecond float64) audit.Query {
	return audit.Query{From: getTime(fromSecond).UTC(), To: getTime(toSecond).UTC()}
}

func TestPeriodsAfterALostControlSegmentStayReadable(t *testing.T) {
	description := controlLog{changes: map[int]catalog.Change{
		50: {Tenants: []catalog.Tenant{{ID: 1, Name: "renamed-in-gap"}}},
		60: {Tenants: []catalog.Tenant{{ID: 2, Name: "with-first-part"}}},
		80: {Tenants: []catalog.Tenant{{ID: 3, Name: "created-later"}}},
	}}
	intact := openDirectories(t, description.write(t))
	allLines := exportLines(t, intact, audit.Query{})
	for _, description.lostSeconds = range [][]int{{50}, {0}, {40, 50}, {20, 50}} {
		data, archive := description.write(t), t.TempDir()
		_, err := audit.Archive(t.Context(), data, archive)
		require.NoError(t, err)
		for _, directories := range [][]string{{data}, {archive}, {archive, data}} {
			log := openDirectories(t, directories...)
			for _, query := range []audit.Query{{}, newRangeQuery(45, 65), newRangeQuery(65, 81)} {
				expected, err := intact.ComputeUsage(t.Context(), query)
				require.NoError(t, err)
				actual, err := log.ComputeUsage(t.Context(), query)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
			expected, err := intact.ComputeReport(t.Context(), newRangeQuery(65, 81))
			require.NoError(t, err)
			actual, err := log.ComputeReport(t.Context(), newRangeQuery(65, 81))
			require.NoError(t, err)
			require.Equal(t, expected, actual)

			lateCursor := gjson.Get(allLines[len(allLines)-8], "cursor").Str
			for _, query := range []audit.Query{newRangeQuery(65, 81), {After: lateCursor}} {
				require.NotEmpty(t, exportLines(t, log, query))
				require.Equal(t, exportLines(t, intact, query), exportLines(t, log, query))
			}
			for _, query := range []audit.Query{newRangeQuery(0, 65), {After: gjson.Get(allLines[0], "cursor").Str}} {
				require.ErrorContains(t, log.Export(t.Context(), query, io.Discard), "of the control log are lost")
			}
			_, err = log.Replay(t.Context())
			require.ErrorContains(t, err, "of the control log are lost")
		}
	}
}

func TestLaterCheckpointSuppliesTheBillsAfterALostControlSegment(t *testing.T) {
	for _, hasRestore := range []bool{false, true} {
		lost := catalog.Change{Tenants: []catalog.Tenant{{ID: 1, Name: "created-in-gap"}}}
		if hasRestore {
			lost.Restore = catalog.Restore{Epoch: 1, ResumedAt: getTime(10), Loss: catalog.LossAcknowledged}
		}
		log := openDirectories(t, controlLog{
			changes: map[int]catalog.Change{
				10:  lost,
				100: {Tenants: []catalog.Tenant{{ID: 2, Name: "created-later"}}},
			},
			firstCheckpointSecond: 60,
			lostSeconds:           []int{10},
		}.write(t))
		for from, expectedCount := range map[float64]int64{65: 2, 1: 8} {
			usage, err := log.ComputeUsage(t.Context(), newRangeQuery(from, 81))
			if hasRestore && from < 60 {
				require.True(t, err != nil || usage.LostData && !usage.Final, "%+v", usage)
				continue
			}
			require.NoError(t, err)
			require.True(t, usage.Final)
			require.EqualValues(t, expectedCount, usage.Tenants[0].BilledRequests)
			require.Equal(t, []string{"created-in-gap", "created-later"}, []string{usage.Tenants[0].Name, usage.Tenants[1].Name})
		}
		_, err := log.ComputeReport(t.Context(), newRangeQuery(35, 81))
		require.ErrorContains(t, err, "of the control log are lost")
	}
}

// The queried range precedes the gap. A restore at second 60 is in the gap, and one at second 80 follows it.
func TestLostControlSegmentHidesNoRestoreFromAnEarlierPeriod(t *testing.T) {
	const epoch = protocol.ClusterEpoch(3)
	for _, restoreSecond := range []int{10, 60, 80} {
		for _, hasCheckpoints := range []bool{false, true} {
			description := controlLog{term: epoch.GetBase(), lostSeconds: []int{60}, changes: map[int]catalog.Change{
				restoreSecond: {Restore: catalog.Restore{
					Epoch: epoch, LostAfter: getTime(1), ResumedAt: getTime(float64(restoreSecond)), Loss: catalog.LossAcknowledged,
				}},
			}}
			if !hasCheckpoints {
				description.firstCheckpointSecond = 1000
			}
			log, query := openDirectories(t, description.write(t)), newRangeQuery(15, 35)
			usage, usageError := log.ComputeUsage(t.Context(), query)
			report, reportError := log.ComputeReport(t.Context(), query)
			hasLostData, exportError := log.HasLostData(query)
			for _, err := range []error{usageError, reportError, exportError} {
				if hasCheckpoints {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, "may hide a restore")
				}
			}
			if hasCheckpoints {
				isAffected := restoreSecond > 10
				require.Equal(t, []bool{isAffected, isAffected, isAffected, !isAffected},
					[]bool{usage.LostData, report.LostData, hasLostData, usage.Final}, "second %d", restoreSecond)
				require.EqualValues(t, 2, usage.Tenants[0].BilledRequests)
			}
		}
	}
}

// The checkpoint has only the second restore, which lost nothing of the range.
func TestLaterRestoreInAGapHidesNoEarlierOne(t *testing.T) {
	newRestore := func(epoch protocol.ClusterEpoch, lostAfter float64) catalog.Change {
		return catalog.Change{
			Restore: catalog.Restore{Epoch: epoch, LostAfter: getTime(lostAfter), Loss: catalog.LossAcknowledged},
		}
	}
	log := openDirectories(t, controlLog{
		changes: map[int]catalog.Change{50: newRestore(3, 1), 60: newRestore(5, 55)}, lostSeconds: []int{50, 60},
	}.write(t))
	_, err := log.ComputeUsage(t.Context(), newRangeQuery(15, 25))
	require.ErrorContains(t, err, "may hide a restore")
	_, err = log.HasLostData(newRangeQuery(15, 25))
	require.ErrorContains(t, err, "may hide a restore")
}
