package audit_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

func TestArchiveAndPruneKeepTheHistory(t *testing.T) {
	data, archive := t.TempDir(), filepath.Join(t.TempDir(), "archive")
	newLoadedHistory(t).Write(t, data, segmentBytes)
	expected := exportLines(t, openDirectories(t, data), audit.Query{})

	_, err := audit.Prune(t.Context(), data, archive)
	require.Error(t, err)
	copiedCount, err := audit.Archive(t.Context(), data, archive)
	require.NoError(t, err)
	removedCount, err := audit.Prune(t.Context(), data, archive)
	require.NoError(t, err)
	require.Greater(t, copiedCount, 10)
	require.Equal(t, copiedCount, removedCount)

	require.Equal(t, expected, exportLines(t, openDirectories(t, archive, data), audit.Query{}))
	early := audit.Query{To: getTime(10).UTC()}
	archived := exportLines(t, openDirectories(t, archive), early)
	require.Equal(t, expected[:len(archived)], archived)
	require.Greater(t, len(archived), len(expected)/3)

	pruned := openDirectories(t, data)
	_, err = pruned.ComputeUsage(t.Context(), early)
	require.ErrorContains(t, err, "pass its --archive")
	_, err = pruned.Replay(t.Context())
	require.ErrorContains(t, err, "pass its --archive")
}

// pruneAdmission leaves in data only the outcome, at second 30, of a ticket of tenant-1.
func pruneAdmission(t *testing.T) (data, archive string) {
	history := audittest.NewHistory(1, 2, 1)
	data, archive = t.TempDir(), t.TempDir()
	history.Shards[0].AppendEntry(
		getTime(10),
		gatewayRecord,
		newDecision(1, 1, protocol.BestEffort, "a", getTime(10)),
		newAssign(1),
	)
	history.Shards[0].AppendEntry(getTime(11), &record.LearnerMode{Reason: string(make([]byte, segmentBytes))})
	history.Shards[0].AppendEntry(getTime(12), &record.LearnerMode{})
	history.Shards[0].AppendEntry(getTime(30), newCompletion(1))
	history.Write(t, data, segmentBytes)
	_, err := audit.Archive(t.Context(), data, archive)
	require.NoError(t, err)
	_, err = audit.Prune(t.Context(), data, archive)
	require.NoError(t, err)
	return data, archive
}

func TestExportOfATenantIgnoresAnothersPrunedAdmission(t *testing.T) {
	data, _ := pruneAdmission(t)
	require.Empty(t, exportLines(t, openDirectories(t, data), audit.Query{From: getTime(20).UTC(), Tenant: "tenant-2"}))
}

func TestExportFailsIfATicketsAdmissionWasPruned(t *testing.T) {
	data, archive := pruneAdmission(t)
	for _, query := range []audit.Query{{}, {RequestID: "a"}, {Tenant: "tenant-1"}} {
		query.From = getTime(20).UTC()
		require.ErrorContains(
			t,
			openDirectories(t, data).Export(t.Context(), query, io.Discard),
			"ticket 0-1: pass its --archive",
		)
		require.Len(t, exportLines(t, openDirectories(t, archive, data), query), 1)
	}
}

func TestUsagePastTheEndOfAnArchiveIsNotFinal(t *testing.T) {
	history := audittest.NewHistory(1, 1, 1)
	data := t.TempDir()
	archive := t.TempDir()
	history.Shards[0].AppendEntry(getTime(20), &record.LearnerMode{Reason: string(make([]byte, segmentBytes))})
	history.Shards[0].AppendEntry(
		getTime(30),
		gatewayRecord,
		newDecision(1, 1, protocol.BestEffort, "a", getTime(30)),
		newAssign(1),
		newCompletion(1),
	)
	history.RenewLeases()
	history.Write(t, data, segmentBytes)
	_, err := audit.Archive(t.Context(), data, archive)
	require.NoError(t, err)
	isFinal := func(toSeconds float64, directories ...string) bool {
		usage, err := openDirectories(t, directories...).ComputeUsage(t.Context(), audit.Query{To: getTime(toSeconds).UTC()})
		require.NoError(t, err)
		return usage.Final
	}
	require.True(t, isFinal(10, archive))
	require.False(t, isFinal(40, archive))
	require.False(t, isFinal(20, archive))
	require.True(t, isFinal(20, archive, data))
}

// A disk cannot know what the other replicas have logged since its guard stopped or its replica moved away.
func TestUsagePastTheEndOfADataDirectoryIsNotFinal(t *testing.T) {
	writeHistory := func(endSeconds ...float64) string {
		history, data := audittest.NewHistory(2, 2, 1), t.TempDir()
		for index, shard := range history.Shards {
			shard.AppendEntry(getTime(endSeconds[index]), &record.LearnerMode{})
		}
		history.RenewLeases()
		history.Write(t, data, segmentBytes)
		return data
	}
	isFinal := func(data string, query audit.Query) bool {
		usage, err := openDirectories(t, data).ComputeUsage(t.Context(), query)
		require.NoError(t, err)
		return usage.Final
	}
	data, to := writeHistory(60, 30), getTime(40).UTC()
	require.True(t, isFinal(data, audit.Query{To: getTime(20).UTC()}))
	require.False(t, isFinal(data, audit.Query{To: to}))
	require.False(t, isFinal(data, audit.Query{}))
	require.True(t, isFinal(data, audit.Query{To: to, Tenant: "tenant-1"}))

	control := filepath.Join(data, "control")
	require.NoError(t, os.RemoveAll(control))
	require.NoError(t, os.Rename(filepath.Join(writeHistory(30, 30), "control"), control))
	require.False(t, isFinal(data, audit.Query{To: to, Tenant: "tenant-1"}), "the control log ends in the range")
}

func TestDamageIsNeverAShortResult(t *testing.T) {
	data := t.TempDir()
	newLoadedHistory(t).Write(t, data, segmentBytes)
	results, err := audit.Verify(t.Context(), audit.Directories{data})
	require.NoError(t, err)
	require.NoError(t, results.Err())
	require.Len(t, results, 3)

	reader, err := wal.OpenReader(filepath.Join(data, "shard-1"))
	require.NoError(t, err)
	path := reader.Segments[3].Path
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.ErrorIs(t, openDirectories(t, data).Export(t.Context(), audit.Query{}, io.Discard), wal.ErrCorrupt)
	for range 2 { // altered, then missing
		results, err = audit.Verify(t.Context(), audit.Directories{data})
		require.NoError(t, err)
		require.ErrorContains(t, results.Err(), "shard-1 at")
		require.NoError(t, os.RemoveAll(path))
	}

	require.NoError(t, os.RemoveAll(filepath.Join(data, "shard-1")))
	_, err = openDirectories(t, data).ComputeUsage(t.Context(), audit.Query{})
	require.ErrorContains(t, err, "no directory holds shard-1")
	_, err = audit.Open(t.Context(), audit.Directories{t.TempDir()})
	require.ErrorContains(t, err, "is not a guard's data directory")
}

func TestPeriodsAfterAMissingSegmentStayReadable(t *testing.T) {
	data := t.TempDir()
	newLoadedHistory(t).Write(t, data, segmentBytes)
	intact, later := openDirectories(t, data), audit.Query{From: getTime(16).UTC()}
	expectedLines, allLines := exportLines(t, intact, later), exportLines(t, intact, audit.Query{})
	expectedUsage, err := intact.ComputeUsage(t.Context(), later)
	require.NoError(t, err)
	reader, err := wal.OpenReader(filepath.Join(data, "shard-1"))
	require.NoError(t, err)
	for _, index := range []int{0, 2} {
		require.NoError(t, os.Remove(reader.Segments[index].Path))
	}

	log := openDirectories(t, data)
	require.Equal(t, expectedLines, exportLines(t, log, later))
	usage, err := log.ComputeUsage(t.Context(), later)
	require.NoError(t, err)
	require.Equal(t, expectedUsage, usage)

	const expectedError = "shard-1 was lost or pruned before"
	for _, query := range []audit.Query{{}, {From: getTime(1).UTC()}, {After: gjson.Get(allLines[100], "cursor").Str}} {
		require.ErrorContains(t, log.Export(t.Context(), query, io.Discard), expectedError)
	}
	_, err = log.ComputeUsage(t.Context(), audit.Query{})
	require.ErrorContains(t, err, expectedError)
	_, err = log.Replay(t.Context())
	require.ErrorContains(t, err, expectedError)
	results, err := audit.Verify(t.Context(), audit.Directories{data})
	require.NoError(t, err)
	require.ErrorContains(t, results.Err(), "are missing before")
}

func TestArchivePrunedResumesAnInterruptedCopy(t *testing.T) {
	data, oldArchive, newArchive := t.TempDir(), t.TempDir(), t.TempDir()
	newLoadedHistory(t).Write(t, data, segmentBytes)
	_, err := audit.Archive(t.Context(), data, oldArchive)
	require.NoError(t, err)
	removedCount, err := audit.Prune(t.Context(), data, oldArchive)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(oldArchive, "shard-0", "sealed", "*.seg"))
	require.NoError(t, err)
	segment, err := os.ReadFile(paths[2])
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[2]))
	require.NoError(t, os.WriteFile(paths[2], segment[:len(segment)-1], 0o600))
	_, err = audit.ArchivePruned(t.Context(), data, oldArchive, newArchive)
	require.ErrorIs(t, err, wal.ErrCorrupt)

	require.NoError(t, os.WriteFile(paths[2], segment, 0o600))
	copiedCount, err := audit.ArchivePruned(t.Context(), data, oldArchive, newArchive)
	require.NoError(t, err)
	require.Equal(t, removedCount-2, copiedCount)
}
