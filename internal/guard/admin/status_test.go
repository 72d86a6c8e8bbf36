package admin

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

// newTestCatalog has three guards that vote in the control group, one shard on replicas, and one drained worker.
func newTestCatalog(replicas ...protocol.MemberID) *catalog.Catalog {
	return &catalog.Catalog{
		Members: []catalog.Member{
			{
				ID:           1,
				Name:         "a",
				ControlVoter: true,
			},
			{ID: 2, Name: "b", ControlVoter: true},
			{ID: 3, Name: "c", ControlVoter: true},
		},
		Shards:  []catalog.Shard{{Replicas: replicas}},
		Workers: []catalog.Worker{{ID: 1, Drained: true}},
	}
}

// buildTestStatus returns the status if member 1 leads both groups, after edit has changed its report of the shard.
func buildTestStatus(current *catalog.Catalog, edit func(*replicaReport)) *Status {
	reports := map[uint32][]replicaReport{}
	for group, ids := range [][]protocol.MemberID{{1, 2, 3}, current.Shards[0].Replicas} {
		report := replicaReport{
			Group:          uint32(group),
			Member:         1,
			Leader:         1,
			HasCounts:      true,
			DrainedWorkers: []protocol.WorkerID{1},
		}
		for _, id := range ids {
			report.Replicas = append(report.Replicas, replication.Replica{ID: id, State: replication.StateVoter, Voter: true})
		}
		reports[report.Group] = []replicaReport{report}
	}
	edit(&reports[1][0])
	return buildStatus(current, 1, true, false, reports)
}

func TestIncompleteReplicaIsAProblem(t *testing.T) {
	status := buildTestStatus(newTestCatalog(1, 2, 3), func(report *replicaReport) {
		report.Replicas[1].Deficit = core.DeficitLog
	})
	assert.Contains(t, status.ClusterProblems, "shard-0: replica b is recovering: it lacks committed entries")
}

func TestSoleVoterAmongThreeGuardsIsAProblem(t *testing.T) {
	status := buildTestStatus(newTestCatalog(1), func(*replicaReport) {})
	assert.Contains(t, status.ClusterProblems, "shard-0 has 1 voter, so the loss of one disk loses its data")
}

func TestUnreportedAssignmentsAreNotZero(t *testing.T) {
	current := newTestCatalog(1, 2, 3)
	assert.False(t, buildTestStatus(current, func(*replicaReport) {}).Workers[0].AssignedIncomplete)

	newLeader := buildTestStatus(current, func(report *replicaReport) { report.HasCounts = false })
	assert.False(t, newLeader.Shards[0].LeaderReported)
	assert.True(t, newLeader.Workers[0].AssignedIncomplete)

	oldCatalog := buildTestStatus(current, func(report *replicaReport) { report.DrainedWorkers = nil })
	assert.True(t, oldCatalog.Workers[0].AssignedIncomplete, "a leader that lacks the drain may still assign")
}

func TestNewShardLacksTheCountsOfASilentGateway(t *testing.T) {
	firstShard := stats.Silences{FirstWindow: 1, Gaps: []coverage.Range{{First: 100, Last: 297}}}
	newShard := stats.Silences{FirstWindow: 110}
	current, tenant := &catalog.Catalog{Time: protocol.Window(300).Start()}, &catalog.Tenant{ID: 1, Shard: 1}
	reports := []replicaReport{{HasCounts: true}, {HasCounts: true, Silences: newShard}}
	assert.False(t, lacksCounts(current, tenant, reports))
	reports[0].Silences = firstShard
	assert.True(t, lacksCounts(current, tenant, reports))

	activity := Activity{FirstWindow: 200, Shards: []ShardActivity{{ID: 1, Silences: newShard}, {Silences: firstShard}}}
	activity.addInheritedGaps()
	assert.Equal(t, []ShardActivity{{ID: 1, Gaps: [][2]protocol.Window{{200, 297}}}, {}}, activity.Shards)
}

func TestShardLacksTheCountsOfAGatewayThatReachedOnlyAnother(t *testing.T) {
	common := coverage.Range{First: 1, Last: 297}
	first := stats.Silences{FirstWindow: 1, Lifetimes: coverage.Lifetimes{1: common}}
	second := stats.Silences{FirstWindow: 1, Lifetimes: coverage.Lifetimes{1: common, 2: {First: 190, Last: 250}}}
	reports := []replicaReport{{HasCounts: true, Silences: first}, {HasCounts: true, Silences: second}}
	isIncomplete := func(shard protocol.ShardID, now protocol.Window) bool {
		return lacksCounts(&catalog.Catalog{Time: now.Start()}, &catalog.Tenant{ID: 1, Shard: shard}, reports)
	}
	assert.True(t, isIncomplete(0, 300))
	assert.False(t, isIncomplete(1, 300))
	assert.False(t, isIncomplete(0, 310), "the gateway stopped over a minute ago")

	activity := Activity{FirstWindow: 200, Shards: []ShardActivity{{ID: 1, Silences: second}, {Silences: first}}}
	activity.addInheritedGaps()
	assert.Equal(t, []ShardActivity{{ID: 1}, {Gaps: [][2]protocol.Window{{200, 250}}}}, activity.Shards)
}

func TestNewShardIsIncompleteWithoutTheCountsOfShard0(t *testing.T) {
	const now protocol.Window = 10_000
	current, tenant := &catalog.Catalog{Time: now.Start()}, &catalog.Tenant{ID: 1, Shard: 1}
	for firstWindow, isIncomplete := range map[protocol.Window]bool{
		math.MaxInt64: true, now - 70: true, now - 400: true, now - 700: false,
	} {
		silences := stats.Silences{FirstWindow: firstWindow}
		reports := []replicaReport{{}, {HasCounts: true, Silences: silences}}
		assert.Equal(t, isIncomplete, lacksCounts(current, tenant, reports), firstWindow)

		activity := Activity{FirstWindow: now - 59, LastWindow: now, Shards: []ShardActivity{{ID: 1, Silences: silences}}}
		activity.addInheritedGaps()
		var expected [][2]protocol.Window
		if isIncomplete {
			expected = [][2]protocol.Window{{now - 59, now}}
		}
		assert.Equal(t, expected, activity.Shards[0].Gaps, firstWindow)
	}
}
