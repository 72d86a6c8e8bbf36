package audit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// isTenantRangeFinal takes the steps of GET /v1/usage, long after the range.
func isTenantRangeFinal(t *testing.T, directory string, latest catalog.Restore, query audit.Query) bool {
	segments, err := audit.Directories{directory}.ListSegments(t.Context(), protocol.ShardID(0).Group())
	require.NoError(t, err)
	selected := audit.NewTenantRange(1, query)
	usages, err := audit.SumShardUsage(t.Context(), 0, segments, selected)
	require.NoError(t, err)
	usage := usages[1]
	audit.NewTimelineCache(directory).AddRestores(t.Context(), latest, selected, &usage)
	require.False(t, selected.IsFinal(usage, getTime(5000), latest.Epoch+1), "a replica that lacks a restore")
	return selected.IsFinal(usage, getTime(5000), latest.Epoch)
}

func TestPeriodThatARestoreLostIsNotFinal(t *testing.T) {
	history, data := audittest.NewHistory(1, 1, 1), t.TempDir()
	appendRestore := func(now float64, epoch protocol.ClusterEpoch, lostAfter, resumedAt float64, loss catalog.LossState) {
		restore := catalog.Restore{Epoch: epoch, ResumedAt: getTime(resumedAt), Loss: loss}
		if lostAfter != 0 {
			restore.LostAfter = getTime(lostAfter)
		}
		history.AppendChange(&catalog.Change{Time: getTime(now), Restore: restore})
	}
	// The control group resumes, then a shard with an older backup, in a later epoch.
	appendRestore(200, 1, 120, 200, catalog.LossUnacknowledged)
	appendRestore(230, 3, 100, 200, catalog.LossUnacknowledged)
	appendRestore(300, 3, 100, 200, catalog.LossAcknowledged)
	// A move of all directories loses nothing.
	appendRestore(450, 4, 400, 450, catalog.NoLossKnown)
	// Two shards are restored. The end of their logs is known only after both epochs.
	appendRestore(650, 5, 0, 650, catalog.LossUnacknowledged)
	appendRestore(651, 7, 0, 650, catalog.LossUnacknowledged)
	appendRestore(652, 7, 600, 650, catalog.LossUnacknowledged)
	shard := history.Shards[0]
	shard.AppendEntry(getTime(50), gatewayRecord, newDecision(1, 1, protocol.BestEffort, "a", getTime(50)), newAssign(1))
	shard.AppendEntry(getTime(231), newCompletion(1))
	shard.AppendEntry(getTime(5000), &record.LearnerMode{})
	history.RenewLeases()
	history.Write(t, data, segmentBytes)

	log := openDirectories(t, data)
	for _, test := range []struct {
		name     string
		from, to float64
		isLost   bool
	}{
		{"before the backup", 10, 40, false},
		{"a ticket was open at the backup", 45, 55, true},
		{"no ticket was open at the backup", 60, 70, false},
		{"lost by the shard only", 105, 110, true},
		{"before the shard resumed", 215, 220, true},
		{"before the acknowledgement", 250, 260, false},
		{"during the move", 410, 420, false},
		{"lost by the second restore", 610, 620, true},
		{"after all restores", 700, 710, false},
	} {
		query := audit.Query{From: getTime(test.from).UTC(), To: getTime(test.to).UTC()}
		usage, err := log.ComputeUsage(t.Context(), query)
		require.NoError(t, err)
		assert.Equal(t, !test.isLost, usage.Final, test.name)
		assert.Equal(t, test.isLost, usage.LostData, test.name)
		assert.Equal(t, usage.Final, isTenantRangeFinal(t, data, history.Catalog.Restore, query), test.name)
		hasLostRecords, err := log.HasLostData(query)
		require.NoError(t, err)
		assert.Equal(t, test.isLost && test.to > 100, hasLostRecords, test.name)
		report, err := log.ComputeReport(t.Context(), query)
		require.NoError(t, err)
		assert.Equal(t, usage.Period, report.Period, test.name)
	}
}
