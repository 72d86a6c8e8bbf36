package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/guard/capacity"
	"github.com/floorguard/floorguard/internal/guard/stats"
	learnerclient "github.com/floorguard/floorguard/internal/learner/client"
	"github.com/floorguard/floorguard/internal/net/protocol"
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
		Workers: catalog.NewList(catalog.Worker{ID: 1, Drained: true}),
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
	return buildStatus(current, 1, true, false, reports, func(*catalog.Shard) capacity.Rates { return capacity.Rates{} })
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

func TestSilentGatewayIsListedWithItsRemedy(t *testing.T) {
	current := newTestCatalog(1, 2, 3)
	current.Gateways = catalog.Gateways{{Incarnation: 1, Name: "live"}, {Incarnation: 2, Name: "killed"}}
	assert.Empty(t, buildTestStatus(current, func(*replicaReport) {}).Warnings)
	status := buildTestStatus(current, func(report *replicaReport) { report.SilentGateways = []protocol.Incarnation{2} })
	assert.Regexp(t, "no counts: killed; .*floorguard gateway retire", status.Warnings[0])
	assert.Equal(t, []string{"killed", NodeDown}, []string{status.Gateways[0].Name, status.Gateways[0].State})
}

func TestOnlyAGatewayThatIsSilentOnAllShardsIsRetired(t *testing.T) {
	current := &catalog.Catalog{Gateways: catalog.Gateways{
		{Incarnation: 1, Name: "shared"},
		{Incarnation: 2, Name: "shared"},
		{Incarnation: 3, Name: "partitioned"},
		{Incarnation: 4, Name: "stopped", Windows: protocol.WindowSpan{First: 1, Last: 2}},
	}}
	reports := []replicaReport{
		{HasCounts: true, SilentGateways: []protocol.Incarnation{2, 3}},
		{HasCounts: true, SilentGateways: []protocol.Incarnation{2}},
		{},
	}
	selectNames := func(names ...string) (catalog.Gateways, error) {
		return selectGateways(current, listSilentGateways(current, reports), &RetireRequest{Names: names, All: names == nil})
	}
	for _, names := range [][]string{nil, {"shared", "stopped"}} {
		selected, err := selectNames(names...)
		assert.NoError(t, err)
		assert.Equal(t, current.Gateways[1:2], selected)
	}
	_, err := selectNames("shared", "partitioned")
	assert.ErrorContains(t, err, `"partitioned" has sent counts`)
	_, err = selectNames("unknown")
	assert.ErrorContains(t, err, "not registered")
}

func TestGatewayIsNotRetiredBeforeItsLastCounts(t *testing.T) {
	gateways := catalog.Gateways{{Incarnation: 7, Name: "killed"}}
	reports := []replicaReport{{}, {CountedThrough: map[protocol.Incarnation]protocol.Window{7: 59}}}
	assert.NoError(t, checkStoppedAt(0, gateways, reports))
	assert.NoError(t, checkStoppedAt(protocol.Window(60).Start(), gateways, reports))
	assert.ErrorContains(t, checkStoppedAt(protocol.Window(60).Start()-1, gateways, reports),
		`gateway "killed" still ran at 1970-01-01T00:01:00Z`)
}

func TestLeaderThatCommitsNothingIsAProblemAndBlamesNoGateway(t *testing.T) {
	current := newTestCatalog(1, 2, 3).Apply(&catalog.Change{
		Gateways: []protocol.GatewayRegistration{{Incarnation: 7, Name: "live", Windows: protocol.WindowSpan{First: 1}}},
	})
	status := buildTestStatus(current, func(report *replicaReport) {
		if report.Group != protocol.ControlGroup {
			report.CommitStall, report.SilentGateways = time.Minute, []protocol.Incarnation{7}
		}
	})
	assert.Contains(t, status.ClusterProblems[0], "shard-0 has committed nothing for 1m0s, so it serves no request")
	assert.Empty(t, status.Warnings)
}

func TestIdleContractWithAMissIsAWarning(t *testing.T) {
	current := newTestCatalog(1, 2, 3).Apply(&catalog.Change{
		Tenants: []catalog.Tenant{{ID: 1, Name: "acme"}}, Models: []catalog.Model{{ID: 1, Name: "sim"}},
		PlansVersion: 1, Plans: catalog.Plans{{Contracts: []catalog.Contract{{Tenant: 1, Model: 1}}}},
	})
	status := buildTestStatus(current, func(report *replicaReport) {
		report.Contracts = []contractReport{buildContractReport(&stats.Contract{
			Tenant: 1, Model: 1, LatestEndedWindow: 60, LatestEnded: stats.ContractTotals{Conforming: 2, DeadlineMissed: 1},
		})}
	})
	assert.Empty(t, status.Contracts[0].Problem)
	assert.Equal(t, []string{`contract "acme/sim": 1 of its last 2 conforming requests, at 1970-01-01T00:01:00Z, ` +
		"were late or failed, and none has ended since"}, status.Warnings)
}

func TestDeadLearnerIsAWarning(t *testing.T) {
	status := buildTestStatus(newTestCatalog(1, 2, 3), func(report *replicaReport) {
		report.Learners = []learnerclient.LinkState{{Address: "a:1"}, {Address: "b:1", IsConnected: true}}
	})
	assert.Equal(t, []string{"learner a:1 is down: unreachable from shard-0"}, status.Warnings)
}
