package audit_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal"
	"github.com/floorguard/floorguard/internal/storage/wal/waltest"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// writeSegmentPerTicket returns a data directory with a ticket at each of the seconds 10, 20, ... 90. In both
// groups, segment n has only second 10 * n.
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
	path := filepath.Join(data, protocol.GetGroupName(group))
	reader, err := wal.OpenReader(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(reader.Segments[position].Path))
	store, _, err := wal.Open(t.Context(), wal.Options{Directory: path, Group: group, Member: 1})
	require.NoError(t, err)
	gaps, err := store.ListGaps()
	require.NoError(t, err)
	require.NoError(t, store.RecordLostRanges(t.Context(), gaps))
	require.NoError(t, store.Close())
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

func TestPeriodsAfterALostControlSegmentStayReadable(t *testing.T) {
	knownbug.ExpectFailure(t, "of the control log are lost", func(t *testing.T) {
		data := writeSegmentPerTicket(t)
		loseSegment(t, data, protocol.ControlGroup, 5)
		_, err := openDirectories(t, data).ComputeUsage(t.Context(), audit.Query{From: getTime(75).UTC()})
		require.NoError(t, err)
	})
}
