package audit_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// firstMidnight is the first start of a UTC day in a history, in seconds from audittest.Start.
const firstMidnight = float64(86400 - audittest.Start%86400)

// newRandomHistory returns 4 days of tickets of 3 tenants, each on both shards as after a move. They have adapters,
// cached and estimated tokens, refusals, credits and 50 request IDs. Some stay open for many segments, or forever.
func newRandomHistory(random *rand.Rand) *audittest.History {
	history := audittest.NewHistory(2, 3, 1)
	for _, shard := range history.Shards {
		var open, closed []*record.Decision
		var lastID protocol.DecisionID
		for seconds := 1.0; seconds < 4*86400; seconds += []float64{0.3, 2, 4000}[random.IntN(3)] * random.Float64() {
			lastID++
			decision := newDecision(lastID, protocol.TenantID(1+random.IntN(3)), protocol.Class(random.IntN(2)),
				fmt.Sprint("request-", random.IntN(50)), getTime(max(seconds-2*random.Float64(), 0)))
			decision.Attempt.Key, decision.Attempt.Adapter = protocol.KeyID(1+random.IntN(3)), protocol.ModelID(7*random.IntN(2))
			records := []record.Record{gatewayRecord, decision}
			if random.IntN(10) == 0 {
				decision.Cause = protocol.CodeOverloaded
			} else if random.IntN(300) > 0 {
				open = append(open, decision)
			}
			if len(open) > random.IntN(8) {
				index := random.IntN(len(open))
				records = append(records, newAssign(open[index].ID), &record.Outcome{Ticket: open[index].ID,
					Outcome: protocol.Outcome{Billed: random.IntN(8) > 0, Estimated: random.IntN(5) == 0,
						PromptTokens: 50 + random.Uint32N(99), CachedTokens: random.Uint32N(50), CompletionTokens: random.Uint32N(99)}})
				closed = append(closed, open[index])
				open = append(open[:index], open[index+1:]...)
			}
			if len(closed) > 0 && random.IntN(10) == 0 {
				lost := closed[random.IntN(len(closed))]
				records = append(records, &record.Credit{Ticket: lost.ID, Model: 1, Class: lost.Class, PromptTokens: 60,
					Key: protocol.NewRequestKey(lost.Attempt.Tenant, lost.Attempt.RequestID), CachedTokens: 5,
					Cause: protocol.CodeWorkerLost})
			}
			shard.AppendUnchecked(getTime(seconds), lastID-1, records...)
		}
	}
	if random.IntN(2) == 0 {
		lostAfter := getTime(4 * 86400 * random.Float64())
		history.AppendChange(&catalog.Change{
			Time: lostAfter.Add(time.Minute),
			Restore: catalog.Restore{
				Epoch:     1,
				LostAfter: lostAfter,
				ResumedAt: lostAfter.Add(time.Minute),
				Loss:      catalog.LossAcknowledged,
			},
		})
	}
	history.AppendChange(&catalog.Change{Time: getTime(5 * 86400)})
	return history
}

func drawQuery(random *rand.Rand) audit.Query {
	drawBound := func() time.Time {
		return []time.Time{{}, getTime(firstMidnight + 86400*float64(random.IntN(4))).UTC(),
			getTime(4 * 86400 * random.Float64()).UTC()}[random.IntN(3)]
	}
	query := audit.Query{From: drawBound(), To: drawBound(),
		Tenant: []string{"", "", "tenant-1", "tenant-2"}[random.IntN(4)], Model: []string{"", "sim"}[random.IntN(2)]}
	if !query.To.IsZero() && query.To.Before(query.From) {
		query.From, query.To = query.To, query.From
	}
	return query
}

func runAtOnce(step func() error) error { return step() }

func writeSummarizedHistory(t *testing.T, random *rand.Rand) (directory string, summaryPaths []string) {
	directory = t.TempDir()
	newRandomHistory(random).Write(t, directory, 2000)
	for group := range uint32(2) {
		require.NoError(t, audit.NewTimelineCache(directory).BuildSummaries(t.Context(), group+1, runAtOnce))
	}
	summaryPaths, err := filepath.Glob(filepath.Join(directory, "*", "summaries", "*"))
	require.NoError(t, err)
	require.Greater(t, len(summaryPaths), 40)
	return directory, summaryPaths
}

func damageFiles(t *testing.T, random *rand.Rand, paths []string) {
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		switch random.IntN(6) {
		case 0:
			require.NoError(t, os.Remove(path))
		case 1:
			require.NoError(t, os.WriteFile(path, data[:random.IntN(len(data))], 0o600))
		case 2:
			clear(data[random.IntN(len(data)):])
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	}
}

func TestSummariesGiveTheResultsOfAScan(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		directory, paths := writeSummarizedHistory(t, random)
		log := openDirectories(t, directory)
		for range 2 { // The second pass has damaged summaries.
			for range 25 {
				query := drawQuery(random)
				expected, err := log.ScanUsage(t.Context(), query)
				require.NoError(t, err)
				actual, err := log.ComputeUsage(t.Context(), query)
				require.NoError(t, err)
				require.Equal(t, expected, actual, "seed %d, query %+v", seed, query)

				query.From, query.RequestID = time.Time{}, fmt.Sprint("request-", random.IntN(55))
				lines := exportLines(t, log, query)
				query.From = getTime(-5).UTC() // An export with From reads no request filter.
				if query.To.IsZero() || query.To.After(query.From) {
					require.Equal(t, removeCursors(exportLines(t, log, query)), removeCursors(lines), "seed %d, %+v", seed, query)
				}
			}
			results, err := audit.Verify(t.Context(), audit.Directories{directory})
			require.NoError(t, err)
			require.NoError(t, results.Err())
			damageFiles(t, random, paths)
			paths = nil
		}
	}
}

func TestUsageByKeyDividesEachBill(t *testing.T) {
	directory, _ := writeSummarizedHistory(t, rand.New(rand.NewPCG(1, 0)))
	log := openDirectories(t, directory)
	expected, err := log.ScanUsage(t.Context(), audit.Query{})
	require.NoError(t, err)
	actual, err := log.ComputeUsage(t.Context(), audit.Query{ByKey: true})
	require.NoError(t, err)
	for index, tenant := range actual.Tenants {
		require.Equal(t, expected.Tenants[index].Totals, tenant.Totals)
		require.Len(t, tenant.Rows, 2*2*3+2) // models, classes and keys; and the credits of each class
		for _, row := range tenant.Rows {
			require.Equal(t, row.KeyID == 0, row.CreditedRequests > 0)
		}
	}
}

func TestBillsOfWholeDaysSurvivePruning(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	history, intact, data, archive := newRandomHistory(random), t.TempDir(), t.TempDir(), t.TempDir()
	history.Write(t, intact, 2000)
	history.Write(t, data, 2000)
	_, err := audit.Archive(t.Context(), data, archive)
	require.NoError(t, err)
	_, err = audit.Prune(t.Context(), data, archive)
	require.NoError(t, err)
	intactLog, prunedLog := openDirectories(t, intact), openDirectories(t, data)
	for range 60 {
		query := drawQuery(random)
		expected, err := intactLog.ScanUsage(t.Context(), query)
		require.NoError(t, err)
		actual, err := prunedLog.ComputeUsage(t.Context(), query)
		if err != nil && query.From.Unix()%86400+query.To.Unix()%86400 != 0 {
			require.ErrorContains(t, err, "pass its --archive")
			continue
		}
		require.NoError(t, err)
		require.Equal(t, expected, actual, "query %+v", query)
	}
	results, err := audit.Verify(t.Context(), audit.Directories{archive, data})
	require.NoError(t, err)
	require.NoError(t, results.Err())

	require.NoError(t, os.RemoveAll(filepath.Join(data, "shard-0", "summaries")))
	_, err = prunedLog.ComputeUsage(t.Context(), audit.Query{})
	require.ErrorContains(t, err, "pass its --archive")

	_, err = audit.Prune(t.Context(), data, archive)
	require.NoError(t, err)
	requireSameUsage(t, intactLog, openDirectories(t, data))
}

func requireSameUsage(t *testing.T, scanned, summed *audit.Log) {
	expected, err := scanned.ScanUsage(t.Context(), audit.Query{})
	require.NoError(t, err)
	actual, err := summed.ComputeUsage(t.Context(), audit.Query{})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestSecondPruneNeedsNoEarlierSegmentOfTheArchive(t *testing.T) {
	history := newRandomHistory(rand.New(rand.NewPCG(4, 0)))
	intact, data, earlier, archive := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	history.Write(t, intact, 2000)
	history.Write(t, data, 2000)
	for _, shard := range history.Shards {
		shard.Entries = shard.Entries[:len(shard.Entries)/2]
	}
	history.Write(t, earlier, 2000)
	for _, source := range []string{earlier, data} {
		_, err := audit.Archive(t.Context(), source, archive)
		require.NoError(t, err)
		removedCount, err := audit.Prune(t.Context(), data, archive)
		require.NoError(t, err)
		require.NotZero(t, removedCount)
		requireSameUsage(t, openDirectories(t, intact), openDirectories(t, data))
		paths, err := filepath.Glob(filepath.Join(archive, "shard-0", "sealed", "0*-*"))
		require.NoError(t, err)
		require.NoError(t, os.Remove(paths[0]))
	}
}

func TestShardsSumToATenantsBill(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 0))
	directory, _ := writeSummarizedHistory(t, random)
	log := openDirectories(t, directory)
	for range 30 {
		query := drawQuery(random)
		query.Tenant, query.Model = "", ""
		expected, err := log.ScanUsage(t.Context(), query)
		require.NoError(t, err)
		var openCount int64
		for index, tenant := range expected.Tenants {
			var sum protocol.Usage
			for shard := range protocol.ShardID(2) {
				segments, err := audit.Directories{directory}.ListSegments(t.Context(), shard.Group())
				require.NoError(t, err)
				id := protocol.TenantID(index + 1)
				usages, err := audit.SumShardUsage(t.Context(), shard, segments, audit.NewTenantRange(id, query))
				require.NoError(t, err)
				usage := usages[id]
				usages, err = audit.SumShardUsage(t.Context(), shard, segments, audit.NewTenantRange(0, query))
				require.NoError(t, err)
				require.ElementsMatch(t, usage.Rows, usages[id].Rows)
				require.Equal(t, usage.OpenTickets, usages[id].OpenTickets)
				for _, row := range usage.Rows {
					sum.Merge(row.Usage)
				}
				openCount += usage.OpenTickets
			}
			require.Equal(t, tenant.Totals, audit.Totals{
				BilledRequests: int64(sum.Requests), CreditedRequests: int64(sum.CreditedRequests),
				PromptTokens: int64(sum.PromptTokens), CompletionTokens: int64(sum.CompletionTokens),
				EstimatedRequests: int64(sum.EstimatedRequests), CachedTokens: int64(sum.CachedTokens),
			}, "query %+v", query)
		}
		require.Equal(t, expected.OpenTickets, openCount)
	}
}

func TestVerifyFindsAWrongSummaryWithAValidChecksum(t *testing.T) {
	directory, paths := writeSummarizedHistory(t, rand.New(rand.NewPCG(3, 0)))
	require.True(t, strings.HasSuffix(paths[1], ".rollup"))
	data, err := os.ReadFile(paths[1])
	require.NoError(t, err)
	content, err := audit.DecodeEntryRange(data)
	require.NoError(t, err)
	content.Entries[0].Data[1] ^= 2 // in the time of the last entry
	require.NoError(t, os.WriteFile(paths[1], content.Encode(), 0o600))
	results, err := audit.Verify(t.Context(), audit.Directories{directory})
	require.NoError(t, err)
	require.ErrorContains(t, results.Err(), "differs from the summary of its segments")
}
