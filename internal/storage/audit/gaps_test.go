package audit_test

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal/waltest"
)

// writeSegmentPerTicket returns a data directory with a ticket at each of the seconds 10, 20, ... 90. In both
// groups, segment n has only second 10 * n. Like that of 0.3.1, the control log has no checkpoint.
func writeSegmentPerTicket(t *testing.T) string {
	history, data := audittest.NewHistory(1, 1, 1), t.TempDir()
	shard := history.Shards[0]
	shardSegments := [][][]byte{shard.Entries}
	controlSegments := [][][]byte{{codec.Append(nil, history.Catalog.Snapshot())}}
	for id := protocol.DecisionID(1); id < 10; id++ {
		now := getTime(10 * float64(id))
		records := []record.Record{gatewayRecord, newDecision(id, 1, protocol.BestEffort, "", now), newAssign(id)}
		shard.AppendEntry(now, append(records, newCompletion(id))...)
		shardSegments = append(shardSegments, [][]byte{shard.Entries[len(shard.Entries)-1]})
		change := &catalog.Change{Version: uint64(id) + 1, Time: now}
		controlSegments = append(controlSegments, [][]byte{codec.Append(nil, change)})
	}
	waltest.WriteLog(t, filepath.Join(data, "control"), 0, controlSegments, nil)
	waltest.WriteLog(t, filepath.Join(data, "shard-0"), 1, shardSegments, nil)
	return data
}

func loseSegment(t *testing.T, data string, group uint32, position int) {
	waltest.LoseSegment(t, filepath.Join(data, protocol.GetGroupName(group)), group, position)
}

func TestLostRangeIsNeverAnEmptyPeriod(t *testing.T) {
	for group := range uint32(2) {
		t.Run(protocol.GetGroupName(group), func(t *testing.T) {
			data, archive := writeSegmentPerTicket(t), t.TempDir()
			loseSegment(t, data, group, 5)
			checkQueries := func(directories ...string) {
				log := openDirectories(t, directories...)
				for from := 5; from < 80; from += 10 {
					for to := from + 7; to < 85; to += 10 {
						query := audit.Query{From: getTime(float64(from)).UTC(), To: getTime(float64(to)).UTC()}
						usage, err := log.ComputeUsage(t.Context(), query)
						exportError := log.Export(t.Context(), query, io.Discard)
						if isReadable := to < 40 || from > 60 && group != protocol.ControlGroup; !isReadable {
							require.ErrorContains(t, err, "lost", "seconds %d to %d", from, to)
							require.ErrorContains(t, exportError, "lost", "seconds %d to %d", from, to)
							continue
						}
						require.NoError(t, err, "seconds %d to %d", from, to)
						require.NoError(t, exportError)
						require.True(t, usage.Final)
						require.EqualValues(t, to/10-from/10, usage.Tenants[0].BilledRequests)
					}
				}
				require.ErrorContains(t, log.Export(t.Context(), audit.Query{}, io.Discard), "lost")
				_, err := log.Replay(t.Context())
				require.ErrorContains(t, err, "lost")
				results, err := audit.Verify(t.Context(), audit.Directories(directories))
				require.NoError(t, err)
				require.ErrorContains(t, results.Err(), "are missing")
			}
			checkQueries(data)
			for range 2 {
				_, err := audit.Archive(t.Context(), data, archive)
				require.NoError(t, err)
			}
			removedCount, err := audit.Prune(t.Context(), data, archive)
			require.NoError(t, err)
			require.EqualValues(t, 10-group, removedCount)
			checkQueries(archive)
			checkQueries(archive, data)
		})
	}
}

func TestTicketThatIsOpenAtALostRangeFailsItsQueries(t *testing.T) {
	history, data := audittest.NewHistory(1, 2, 1), t.TempDir()
	shard, arrival := history.Shards[0], getTime(1)
	shard.AppendEntry(arrival, gatewayRecord, newDecision(1, 1, protocol.BestEffort, "", arrival), newAssign(1))
	shard.AppendEntry(getTime(30), gatewayRecord)
	count := len(shard.Entries)
	shard.AppendEntry(getTime(40), gatewayRecord)
	shard.AppendEntry(getTime(50), newCompletion(1))
	waltest.WriteLog(t, filepath.Join(data, "control"), 0, nil, [][]byte{codec.Append(nil, history.Catalog.Snapshot())})
	waltest.WriteLog(t, filepath.Join(data, "shard-0"), 1,
		[][][]byte{shard.Entries[:count], shard.Entries[count : count+1], shard.Entries[count+1:]}, nil)
	loseSegment(t, data, 1, 1)

	log, query := openDirectories(t, data), audit.Query{To: getTime(2).UTC()}
	_, err := log.ComputeUsage(t.Context(), query)
	require.ErrorContains(t, err, "of shard-0 are lost")
	_, err = log.ComputeReport(t.Context(), query)
	require.ErrorContains(t, err, "of shard-0 are lost")
	for _, unaffected := range []audit.Query{{To: query.To, Tenant: "tenant-2"}, {To: arrival.UTC()}} {
		_, err = log.ComputeUsage(t.Context(), unaffected)
		require.NoError(t, err)
	}
}

func TestNewArchiveCopiesALostSegmentFromTheOldOne(t *testing.T) {
	for group := range uint32(2) {
		for _, position := range []int{0, 5, 9} {
			data, oldArchive, newArchive := writeSegmentPerTicket(t), t.TempDir(), t.TempDir()
			_, err := audit.Archive(t.Context(), data, oldArchive)
			require.NoError(t, err)
			loseSegment(t, data, group, position)
			for range 2 {
				_, err = audit.ArchivePruned(t.Context(), data, oldArchive, newArchive)
				require.NoError(t, err)
				_, err = audit.Archive(t.Context(), data, newArchive)
				require.NoError(t, err)
				usage, err := openDirectories(t, newArchive, data).ComputeUsage(t.Context(), audit.Query{})
				require.NoError(t, err, "group %d, segment %d", group, position)
				require.EqualValues(t, 9, usage.Tenants[0].BilledRequests)
			}
		}
	}
}
