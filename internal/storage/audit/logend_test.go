package audit_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

func TestRangeEndNeedsEverySelectedLog(t *testing.T) {
	history := audittest.NewHistory(2, 2, 1)
	history.Shards[0].AppendEntry(getTime(60), &record.LearnerMode{})
	history.Shards[1].AppendEntry(getTime(30), &record.LearnerMode{})
	history.AppendChange(&catalog.Change{Time: getTime(50), Shards: []catalog.Shard{
		{ID: 0, Replicas: []protocol.MemberID{1, 2}}, {ID: 1, Replicas: []protocol.MemberID{2}},
	}})
	writeDataDirectory := func(member int) string {
		directory := t.TempDir()
		history.Write(t, directory, segmentBytes)
		identity := fmt.Appendf(nil, `{"member_id":%d}`, member)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "identity.json"), identity, 0o600))
		return directory
	}
	abandoned, hosting := writeDataDirectory(1), writeDataDirectory(2)
	checkRange := func(query audit.Query, directories ...string) error {
		return openDirectories(t, directories...).CheckRangeEnd(t.Context(), query)
	}
	require.NoError(t, checkRange(audit.Query{To: getTime(30).UTC()}, abandoned))
	require.ErrorContains(t, checkRange(audit.Query{To: getTime(31).UTC()}, hosting), "shard-1 ends at")
	require.ErrorContains(t, checkRange(audit.Query{From: getTime(31).UTC()}, hosting), "before --from")
	require.NoError(t, checkRange(audit.Query{To: getTime(50).UTC(), Tenant: "tenant-1"}, abandoned))
	pastControlEnd := audit.Query{To: getTime(51).UTC(), Tenant: "tenant-1"}
	require.ErrorContains(t, checkRange(pastControlEnd, hosting), "control ends at")

	require.ErrorContains(t, checkRange(audit.Query{}, abandoned), "current replica of shard-1")
	require.NoError(t, checkRange(audit.Query{Tenant: "tenant-1"}, abandoned))
	require.NoError(t, checkRange(audit.Query{}, abandoned, hosting))
}

func TestRangeEndNeedsNoShardThatWasAddedLater(t *testing.T) {
	history := audittest.NewHistory(1, 1, 1)
	history.Shards[0].AppendEntry(getTime(60), &record.LearnerMode{})
	history.AppendChange(&catalog.Change{Time: getTime(50), Shards: []catalog.Shard{{ID: 1}}})
	history.Shards = append(history.Shards, &audittest.Shard{})
	directory := t.TempDir()
	history.Write(t, directory, segmentBytes)
	log := openDirectories(t, directory)
	require.NoError(t, log.CheckRangeEnd(t.Context(), audit.Query{To: getTime(30).UTC()}))
	require.ErrorContains(t, log.CheckRangeEnd(t.Context(), audit.Query{To: getTime(50).UTC()}), "shard-1 has no entry")
}

// emptySource is the directory of a guard that has lost its disk and has not yet received an entry.
type emptySource struct{ audit.Directories }

func (emptySource) ListSegments(context.Context, uint32) ([]audit.Segment, error) {
	return []audit.Segment{{FirstIndex: 1, MayContinue: true}}, nil
}

func TestEmptyControlLogGivesNoBillOrReport(t *testing.T) {
	log, err := audit.Open(t.Context(), emptySource{})
	require.NoError(t, err)
	query := audit.Query{To: getTime(30).UTC()}
	_, err = log.ComputeUsage(t.Context(), query)
	require.ErrorContains(t, err, "has no shard yet")
	_, err = log.ComputeReport(t.Context(), query)
	require.ErrorContains(t, err, "has no shard yet")
	require.ErrorContains(t, log.CheckRangeEnd(t.Context(), query), "has no shard yet")
	require.ErrorContains(t, log.CheckRangeEnd(t.Context(), audit.Query{}), "has no shard yet")
}
