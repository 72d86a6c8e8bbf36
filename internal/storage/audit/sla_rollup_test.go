package audit_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal/waltest"
)

// slaBounds are the bounds of queries, in seconds from audittest.Start. The first three start a day.
var slaBounds = []float64{firstMidnight, firstMidnight + 86400, firstMidnight + 2*86400, 30000.5, 100000, 200000.25}

// newRegisteredHistory is audittest.NewHistory for a cluster whose gateways have always registered.
func newRegisteredHistory(shardCount, tenantCount int, floors ...uint32) *audittest.History {
	history := audittest.NewHistory(shardCount, tenantCount, 1, floors...)
	history.AppendChange(&catalog.Change{Time: history.Catalog.Time, GatewayRegistryStart: history.Catalog.Time})
	return history
}

// slaGenerator writes 3 days of bursts of 4 tenants on 2 shards. Contracts change, tenants move within a window,
// tickets stay open for hours or forever, and gateways' counts come late, to a former shard or never.
type slaGenerator struct {
	*audittest.History
	random  *rand.Rand
	now     protocol.Time
	lastIDs [2]protocol.DecisionID
	open    [2][]*record.Decision
	// recent has the latest decisions of both shards, whose windows get gateways' counts.
	recent         []*record.Decision
	countedThrough [2]protocol.Window
}

func newSLAHistory(random *rand.Rand) *audittest.History {
	g := &slaGenerator{History: newRegisteredHistory(2, 4, 2, 3, 1), random: random, now: getTime(1),
		countedThrough: [2]protocol.Window{audittest.Start - 2, audittest.Start - 2}}
	g.ControlSegmentBytes = 3000
	for g.now < getTime(3*86400) {
		seconds := 0.1 * random.Float64()
		if random.IntN(30) == 0 {
			seconds = []float64{3, 500, 4000}[random.IntN(3)] * random.Float64()
		}
		previous := g.now
		g.now += protocol.Time(seconds * 1e6)
		for _, bound := range slaBounds { // A burst spans each bound.
			if start := getTime(bound - 0.5); previous < start && g.now > start {
				g.now = start
			}
		}
		g.changeCatalog()
		g.appendEntry()
	}
	g.AppendChange(&catalog.Change{Time: g.now.Add(time.Minute)})
	return g.History
}

func (g *slaGenerator) changeCatalog() {
	change := &catalog.Change{Time: g.now}
	switch tenant := *g.Catalog.GetTenant(protocol.TenantID(1 + g.random.IntN(3))); g.random.IntN(150) {
	case 0:
		tenant.Shard = 1 - tenant.Shard
		change.Tenants = []catalog.Tenant{tenant}
	case 1:
		plan := catalog.Plan{From: g.now.Window() + 1}
		for id := range protocol.TenantID(3) {
			contract := catalog.Contract{Tenant: id + 1, Model: 1, FloorRPS: 1 + g.random.Uint32N(4), MaxRequestBytes: 100,
				Deadline: time.Duration(100+g.random.IntN(400)) * time.Millisecond, MinOutputTokensPerSecond: 50}
			if g.random.IntN(4) == 0 {
				contract.FloorRPS, contract.FloorTokens, contract.MaxConcurrency = 0, 100, 2
				contract.Weights = catalog.TokenWeights{Input: 333, CachedInput: 17, Output: 1001}
			}
			if g.random.IntN(8) > 0 {
				plan.Contracts = append(plan.Contracts, contract)
			}
		}
		change.PlansVersion = g.Catalog.PlansVersion + 1
		change.Plans = catalog.Plans{*g.Catalog.Plans.FindPlan(g.now.Window()), plan}
	default:
		if g.random.IntN(10) > 0 {
			return
		}
	}
	g.AppendChange(change)
}

func (g *slaGenerator) appendEntry() {
	random, tenant := g.random, g.Catalog.GetTenant(protocol.TenantID(1+g.random.IntN(4)))
	shard := tenant.Shard
	g.lastIDs[shard]++
	decision := newDecision(g.lastIDs[shard], tenant.ID, protocol.Class(random.IntN(2)), "",
		g.now-protocol.Time(random.IntN(300_000)))
	decision.Attempt.Size.BodyBytes, decision.Attempt.Stream = random.Uint32N(110), random.IntN(3) == 0
	decision.Attempt.Adapter = protocol.ModelID(7 * random.IntN(2))
	decision.Conforming = decision.Class == protocol.Assured && random.IntN(5) > 0
	decision.OutsideShare = decision.Conforming && random.IntN(5) == 0
	if random.IntN(5) == 0 {
		decision.Class, decision.Conforming, decision.OutsideShare = protocol.BestEffort, false, false
		decision.Cause = protocol.CodeCapacityShortfall
	} else {
		g.open[shard] = append(g.open[shard], decision)
	}
	g.recent = append(g.recent[max(len(g.recent)-60, 0):], decision)
	records := []record.Record{gatewayRecord, decision}
	counts := &record.Counts{Counts: protocol.Counts{From: g.countedThrough[shard] + 1, Through: g.now.Window() - 1}}
	if open := g.open[shard]; len(open) > random.IntN(4) {
		index := random.IntN(len(open))
		closed := open[index]
		g.open[shard] = slices.Delete(open, index, index+1)
		if closed.Attempt.Stream && random.IntN(5) == 0 {
			counts.LateStreams = []protocol.DecisionID{closed.ID}
		}
		if random.IntN(100) > 0 {
			records = append(records, &record.Outcome{Ticket: closed.ID, Outcome: protocol.Outcome{Billed: true,
				Cause:        []protocol.Code{0, 0, 0, protocol.CodeWorkerLost, protocol.CodeCancelled}[random.IntN(5)],
				PromptTokens: 50 + random.Uint32N(99), CachedTokens: random.Uint32N(50), CompletionTokens: random.Uint32N(9),
				FirstToken: time.Duration(random.IntN(2)) * time.Millisecond, Execution: 90 * time.Millisecond}})
		}
		if window := closed.Attempt.Arrival.Window(); random.IntN(40) == 0 && g.isCountable(window) && closed.Conforming {
			counts.LateResponses = []protocol.LateResponses{
				{Window: window, Tenant: closed.Attempt.Tenant, Model: 1, Count: 1, Conforming: true}}
		}
	}
	g.addSheds(&counts.Counts)
	counts.Partial = counts.Through < counts.From
	counts.Through = max(counts.Through, counts.From)
	if !counts.Partial {
		g.countedThrough[shard] = counts.Through
	}
	g.Shards[shard].AppendUnchecked(g.now, decision.ID-1, append(records, counts)...)
}

func (g *slaGenerator) addSheds(counts *protocol.Counts) {
	attempt := &g.recent[g.random.IntN(len(g.recent))].Attempt
	if window := attempt.Arrival.Window(); g.random.IntN(30) == 0 && g.isCountable(window) {
		counts.Shed = []protocol.Shed{{Window: window, Tenant: attempt.Tenant,
			Model: protocol.ModelID(min(g.random.IntN(30), 1)),
			Count: 1 + g.random.Uint32N(3), Cause: protocol.CodeGuardUnavailable, MayBeDuplicate: g.random.IntN(30) == 0}}
	}
	if g.random.IntN(3000) == 0 {
		counts.Uncounted = protocol.WindowSpan{First: counts.From - 5, Last: counts.From - 1}
	}
}

// isCountable excludes the windows just before a bound once they are old, which only a bounded scan counts exactly.
func (g *slaGenerator) isCountable(window protocol.Window) bool {
	return g.now.Window()-window < 600 || !slices.ContainsFunc(slaBounds, func(bound float64) bool {
		distance := getTime(bound).Window() - window
		return distance >= 0 && distance <= 600
	})
}

func drawSLAQuery(random *rand.Rand, boundCount int) audit.Query {
	query := audit.Query{
		Tenant: []string{"", "", "tenant-1", "tenant-2"}[random.IntN(4)], Model: []string{"", "sim"}[random.IntN(2)],
	}
	for _, bound := range []*time.Time{&query.From, &query.To} {
		if random.IntN(4) > 0 {
			*bound = getTime(slaBounds[random.IntN(boundCount)]).UTC()
		}
	}
	if !query.To.IsZero() && query.To.Before(query.From) {
		query.From, query.To = query.To, query.From
	}
	return query
}

func requireSLAOfScan(t *testing.T, scanned, summed *audit.Log, query audit.Query) *audit.SLAReport {
	actual, err := summed.ComputeSLAReport(t.Context(), query)
	require.NoError(t, err, "query %+v", query)
	query.Interval = 24 * time.Hour
	expected, err := scanned.ComputeReport(t.Context(), query)
	require.NoError(t, err)
	require.Equal(t, expected.SumMonths(), actual, "query %+v", query)
	return actual
}

func buildAllSummaries(t testing.TB, directory string, shardCount uint32) (paths []string) {
	contracts := audit.NewTimelineCache(directory)
	for group := range shardCount + 1 {
		require.NoError(t, contracts.BuildSummaries(t.Context(), group, runAtOnce))
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*", "summaries", "*.rollup"))
	require.NoError(t, err)
	return paths
}

func verifyDirectories(t *testing.T, directories ...string) error {
	results, err := audit.Verify(t.Context(), audit.Directories(directories))
	require.NoError(t, err)
	return results.Err()
}

func TestSLARollupsGiveTheResultOfAScan(t *testing.T) {
	var completeCount, incompleteCount, floorMissed uint64
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		history, plain, summarized := newSLAHistory(random), t.TempDir(), t.TempDir()
		history.Write(t, plain, 1<<20)
		history.Write(t, summarized, 8000)
		paths := buildAllSummaries(t, summarized, 2)
		require.Greater(t, len(paths), 60)
		for range 2 { // The second pass has damaged summaries.
			require.NoError(t, verifyDirectories(t, summarized))
			scanned, summed := openDirectories(t, plain), openDirectories(t, summarized)
			for range 25 {
				for _, month := range requireSLAOfScan(t, scanned, summed, drawSLAQuery(random, len(slaBounds))).Months {
					if floorMissed += month.FloorMissed; month.Incomplete {
						incompleteCount++
					} else {
						completeCount++
					}
				}
			}
			damageFiles(t, random, paths)
			paths = nil
		}
	}
	require.NotContains(t, []uint64{completeCount, incompleteCount, floorMissed}, uint64(0))
}

func TestSLAOfWholeDaysSurvivesPruning(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 0))
	history, intact, data, earlier, archive := newSLAHistory(random), t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	history.Write(t, intact, 8000)
	history.Write(t, data, 8000)
	for _, shard := range history.Shards {
		shard.Entries = shard.Entries[:len(shard.Entries)/2]
	}
	history.Write(t, earlier, 8000)
	for _, source := range []string{earlier, data} {
		_, err := audit.Archive(t.Context(), source, archive)
		require.NoError(t, err)
		removedCount, err := audit.Prune(t.Context(), data, archive)
		require.NoError(t, err)
		require.NotZero(t, removedCount)
		scanned, summed := openDirectories(t, intact), openDirectories(t, data)
		for range 15 {
			requireSLAOfScan(t, scanned, summed, drawSLAQuery(random, 3))
		}
		require.NoError(t, verifyDirectories(t, archive, data))
	}
	_, err := openDirectories(t, data).ComputeSLAReport(t.Context(), audit.Query{From: getTime(slaBounds[4]).UTC()})
	require.ErrorContains(t, err, "pass its --archive")
}

func TestRollupsThatLackedContractsAreNotUsed(t *testing.T) {
	history, damaged, intact := newSLAHistory(rand.New(rand.NewPCG(8, 0))), t.TempDir(), t.TempDir()
	history.Write(t, damaged, 8000)
	history.Write(t, intact, 8000)
	waltest.LoseSegment(t, filepath.Join(damaged, "control"), protocol.ControlGroup, 2)
	paths := buildAllSummaries(t, damaged, 2)
	require.Less(t, len(paths), len(buildAllSummaries(t, intact, 2)))
	require.NoError(t, os.RemoveAll(filepath.Join(damaged, "control")))
	require.NoError(t, os.CopyFS(filepath.Join(damaged, "control"), os.DirFS(filepath.Join(intact, "control"))))
	requireSLAOfScan(t, openDirectories(t, intact), openDirectories(t, damaged), audit.Query{})
	require.NoError(t, verifyDirectories(t, damaged))
}

func TestVerifyFindsWrongContractCountsAndDigests(t *testing.T) {
	for group, modify := range map[string]func(*audit.EntryRange){
		"shard-0": func(content *audit.EntryRange) { content.Entries[1].Data[0] ^= 2 }, // in the first window
		"control": func(content *audit.EntryRange) { content.Entries = content.Entries[1:] },
	} {
		directory := t.TempDir()
		newSLAHistory(rand.New(rand.NewPCG(9, 0))).Write(t, directory, 32000)
		buildAllSummaries(t, directory, 2)
		paths, err := filepath.Glob(filepath.Join(directory, group, "summaries", "*.rollup"))
		require.NoError(t, err)
		data, err := os.ReadFile(paths[1])
		require.NoError(t, err)
		content, err := audit.DecodeEntryRange(data)
		require.NoError(t, err)
		modify(&content)
		require.NoError(t, os.WriteFile(paths[1], content.Encode(), 0o600))
		require.ErrorContains(t, verifyDirectories(t, directory), "differs from the summary of its segments", group)
	}
}
