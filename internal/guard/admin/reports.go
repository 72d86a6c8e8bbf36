package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/guard/dispatch"
	learnerclient "github.com/floorguard/floorguard/internal/learner/client"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// reportTimeout bounds the wait for other guards' reports.
const reportTimeout = 500 * time.Millisecond

// replicaReport is one replica's view of its group. GET /v1/node returns a guard's reports to its peers.
type replicaReport struct {
	Group        uint32
	Member       protocol.MemberID
	Leader       protocol.MemberID
	Term, Commit uint64
	Recovering   bool
	IsDiskLow    bool
	CommitStall  time.Duration
	Replicas     []replication.Replica
	LostHistory  []wal.Gap
	// CatalogVersion is the version of the member's catalog.
	CatalogVersion uint64
	// Gateways is set in the control group's report.
	Gateways []guard.GatewayContact
	// WorkerProblems is set by the control group's leader.
	WorkerProblems map[protocol.WorkerID]control.WorkerProblems

	// The remaining fields describe a shard. Only its leader sets those from Learners on.
	ClusterVersion          codec.ClusterVersion
	OpenTickets             int
	Learner                 LearnerStatus
	Learners                []learnerclient.LinkState
	Workers                 []dispatch.WorkerState
	HasCounts, IsIncomplete bool
	CountedWindow           protocol.Window
	SilentGateways          []protocol.Incarnation
	CountedThrough          map[protocol.Incarnation]protocol.Window
	// DrainedWorkers, in ascending order, are those that the leader knows to be drained.
	DrainedWorkers []protocol.WorkerID
	// Contracts omits those without a request and, in a summary, those without a miss.
	Contracts []contractReport
	Load      ShardLoad
	// DecisionRates is omitted from a summary.
	DecisionRates map[protocol.TenantID]float64
}

// minCommitStall is the CommitStall from which a group counts as stopped. It is the default of decision_timeout.
const minCommitStall = time.Second

func (r *replicaReport) isStalled() bool { return r.CommitStall >= minCommitStall }

// listStalledGroups describes each group whose leader commits nothing.
func listStalledGroups(current *catalog.Catalog, reports map[uint32][]replicaReport) (problems []string) {
	for _, group := range listGroupNumbers(current) {
		if _, report := buildGroupStatus(current, group, reports[group]); report.isStalled() {
			problems = append(problems, fmt.Sprintf("%s has committed nothing for %s, so it serves no request: "+
				"a majority of its guards cannot write to their data or watermark disks",
				protocol.GetGroupName(group), report.CommitStall.Round(time.Second)))
		}
	}
	return problems
}

// listGroupNumbers returns the control group and every shard's group.
func listGroupNumbers(current *catalog.Catalog) []uint32 {
	numbers := []uint32{protocol.ControlGroup}
	for _, shard := range current.Shards {
		numbers = append(numbers, shard.ID.Group())
	}
	return numbers
}

// getShard returns the shard of a group, or nil for the control group.
func getShard(current *catalog.Catalog, group uint32) *catalog.Shard {
	if group == protocol.ControlGroup || group > uint32(len(current.Shards)) {
		return nil
	}
	return current.GetShard(protocol.ShardID(group - 1))
}

func (s *server) getNodeReport(ctx context.Context, r *request) (any, error) {
	return s.buildLocalReports(ctx, r.isSummary()), nil
}

func (s *server) buildLocalReports(ctx context.Context, isSummary bool) []replicaReport {
	current, reports := s.node.GetCatalog(), []replicaReport{}
	for _, number := range listGroupNumbers(current) {
		group := s.node.GetGroup(number)
		if group == nil {
			continue
		}
		status := group.GetStatus()
		report := replicaReport{
			Group:          number,
			Member:         s.node.GetMemberID(),
			Leader:         status.Leader,
			Term:           status.Term,
			Commit:         status.Commit,
			Recovering:     status.Recovering,
			IsDiskLow:      s.node.IsDiskLow(status),
			CommitStall:    status.CommitStall,
			Replicas:       status.Replicas,
			LostHistory:    status.LostHistory,
			CatalogVersion: current.Version,
		}
		if shard := getShard(current, number); shard != nil {
			s.addShardCounts(ctx, shard.ID, isSummary, &report)
		} else {
			report.Gateways = s.node.ListGateways()
			report.WorkerProblems = s.node.ListWorkerProblems()
		}
		reports = append(reports, report)
	}
	return reports
}

func (s *server) addShardCounts(
	ctx context.Context,
	shard protocol.ShardID,
	isSummary bool,
	report *replicaReport,
) {
	isLeading := s.node.IsLeading(shard) // A leader that still applies its log has old counts.
	counts := s.node.GetShardStats(shard)
	if counts == nil {
		return
	}
	report.OpenTickets, report.Learner = counts.OpenTickets, LearnerStatus{Mode: LearnerActive}
	report.ClusterVersion = counts.ClusterVersion
	if counts.LearnerFallback {
		report.Learner = LearnerStatus{Mode: LearnerFallback, Reason: s.node.GetFallbackReason(shard)}
	}
	if report.Leader != report.Member || !isLeading {
		return
	}
	report.Learners = s.node.ListLearners(shard)
	report.HasCounts = true
	report.Load = newShardLoad(counts.DecisionRates, s.node.GetShardUtilization(shard))
	report.IsIncomplete, report.CountedWindow = counts.IsIncomplete, counts.CountedWindow
	report.SilentGateways, report.CountedThrough = counts.SilentGateways, counts.CountedThrough
	for index := range counts.Contracts {
		contract := buildContractReport(&counts.Contracts[index])
		if !isSummary || len(contract.Misses) > 0 || contract.IdleMiss != "" {
			report.Contracts = append(report.Contracts, contract)
		}
	}
	if isSummary {
		return
	}
	report.DecisionRates = counts.DecisionRates
	for worker := range s.node.GetCatalog().Workers.All() {
		if worker.Drained {
			report.DrainedWorkers = append(report.DrainedWorkers, worker.ID)
		}
	}
	report.Workers, report.HasCounts = s.node.GetWorkerStates(ctx, shard)
}

// gatherReports returns the replicas' reports by group. It asks every member, and stops waiting as soon
// as each group's known leader has confirmed its leadership, and each member that is not down has answered.
func (s *server) gatherReports(
	ctx context.Context,
	current *catalog.Catalog,
	token string,
	isSummary bool,
) map[uint32][]replicaReport {
	members, path := listMembers(current), "/v1/node"
	if isSummary {
		path += summaryQuery
	}
	answers := make(chan []replicaReport, len(members))
	for _, member := range members {
		go func() {
			// A request that outlives the caller completes, which keeps its connection reusable.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
			defer cancel()
			var reports []replicaReport
			if member.ID == s.node.GetMemberID() {
				reports = s.buildLocalReports(ctx, isSummary)
			} else if s.peers.send(ctx, "https://"+member.AdminAddress, token, apiCall{
				method: http.MethodGet, path: path, result: &reports,
			}) != nil {
				reports = nil // The status shows an unreachable member as down.
			}
			answers <- reports
		}()
	}
	byGroup, confirmed := map[uint32][]replicaReport{}, map[uint32]bool{}
	for range members {
		for _, report := range <-answers {
			byGroup[report.Group] = append(byGroup[report.Group], report)
			if report.Leader == report.Member && report.Leader == s.node.GetLeader(report.Group) {
				confirmed[report.Group] = true
			}
		}
		if len(confirmed) > len(current.Shards) && hasAllLiveMembers(byGroup[protocol.ControlGroup]) {
			break
		}
	}
	return byGroup
}

// hasAllLiveMembers reports whether reports has an element for every replica that a leader in it considers live.
func hasAllLiveMembers(reports []replicaReport) bool {
	for _, leader := range reports {
		if leader.Leader == leader.Member && slices.ContainsFunc(leader.Replicas, func(replica replication.Replica) bool {
			return replica.State != replication.StateDown &&
				!slices.ContainsFunc(reports, func(report replicaReport) bool { return report.Member == replica.ID })
		}) {
			return false
		}
	}
	return true
}
