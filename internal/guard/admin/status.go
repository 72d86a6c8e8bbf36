package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

// summaryQuery leaves the lists that grow with the cluster out of a status or a node report.
const summaryQuery = "?summary=true"

func (r *request) isSummary() bool { return r.URL.Query().Get("summary") == "true" }

func (s *server) getStatus(ctx context.Context, r *request) (any, error) {
	if !r.isSummary() {
		if err := s.fullStatus.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.fullStatus.Release(1)
	}
	reports := s.gatherReports(ctx, s.node.GetCatalog(), r.token, r.isSummary())
	var newestVersion uint64
	for _, report := range reports[protocol.ControlGroup] {
		newestVersion = max(newestVersion, report.CatalogVersion)
	}
	// A status that is not marked stale includes every change that the leader had confirmed.
	isFresh := s.waitForCatalog(func(current *catalog.Catalog) bool { return current.Version >= newestVersion }) &&
		s.node.IsCatalogFresh()
	return buildStatus(s.node.GetCatalog(), s.node.GetMemberID(), isFresh, r.isSummary(), reports), nil
}

func buildStatus(
	current *catalog.Catalog,
	self protocol.MemberID,
	isFresh, isSummary bool,
	reports map[uint32][]replicaReport,
) *Status {
	status := &Status{
		Time:       current.Time.UTC(),
		ReportedBy: getMemberName(current, self),
		Learner:    LearnerStatus{Mode: LearnerActive},
		Shards:     []ShardStatus{},
		Models:     []ModelStatus{},
	}
	status.Control, _ = buildGroupStatus(current, protocol.ControlGroup, reports[protocol.ControlGroup])
	status.Stale = !isFresh || status.Control.Leader == ""
	var shardReports []replicaReport
	for _, shard := range current.Shards {
		group, report := buildGroupStatus(current, shard.ID.Group(), reports[shard.ID.Group()])
		if report.Learner.Mode == "" {
			report.Learner = LearnerStatus{Mode: LearnerFallback, Reason: "no replica of the shard answers"}
		}
		if report.Learner.Mode == LearnerFallback {
			status.Learner = report.Learner
		}
		status.Shards = append(
			status.Shards,
			ShardStatus{
				int(shard.ID),
				group,
				report.Leader != 0 && report.Leader == report.Member,
				report.OpenTickets,
				report.Learner,
			},
		)
		shardReports = append(shardReports, report)
	}
	for _, member := range listMembers(current) {
		status.Members = append(status.Members, convertMember(current, member))
	}
	for _, model := range current.Models {
		status.Models = append(
			status.Models,
			ModelStatus{model.Name, model.LiveWorkers, model.LiveCapacityRPS, model.FloorSumRPS,
				model.ReservedRPS, model.GetShortfallRPS(), model.LiveCapacityRPS - min(model.LiveCapacityRPS, model.FloorSumRPS)},
		)
	}
	if !isSummary {
		status.Tenants, status.Workers, status.Contracts = listTenantNames(
			current,
		), listWorkers(
			current,
			shardReports,
		), listContracts(
			current,
			shardReports,
		)
	}
	status.Gateways, status.Learners = listGateways(reports[protocol.ControlGroup]), listLearners(shardReports)
	status.Problems = listProblems(status)
	for _, member := range listMembers(current) {
		if slices.ContainsFunc(
			reports[protocol.ControlGroup],
			func(report replicaReport) bool { return report.Member == member.ID && report.IsDiskLow },
		) {
			status.Problems = append(
				status.Problems,
				member.Name+" has less disk space than --min-disk-free-bytes; the shards that it leads refuse best-effort requests",
			)
		}
	}
	return status
}

func getMemberName(current *catalog.Catalog, id protocol.MemberID) string {
	if member := current.GetMember(id); member != nil {
		return member.Name
	}
	return fmt.Sprintf("member-%d", id)
}

// buildGroupStatus also returns the most authoritative report: that of the highest term with a
// leader, from the leader itself if it answered.
func buildGroupStatus(current *catalog.Catalog, group uint32, reports []replicaReport) (GroupStatus, replicaReport) {
	var best replicaReport
	for _, report := range reports {
		if best.Member == 0 ||
			report.Leader != 0 &&
				(best.Leader == 0 || report.Term > best.Term || report.Term == best.Term && report.Leader == report.Member) {
			best = report
		}
	}
	status := GroupStatus{Term: best.Term, Commit: best.Commit, Replicas: []ReplicaStatus{}}
	views := map[protocol.MemberID]replication.Replica{}
	if best.Leader != 0 {
		status.Leader = getMemberName(current, best.Leader)
		for _, replica := range best.Replicas {
			views[replica.ID] = replica
		}
	} else {
		// Without a leader, each replica that answers speaks for itself.
		for _, report := range reports {
			view := replication.Replica{State: replication.StateVoter, Match: report.Commit}
			if report.Recovering {
				view.State = replication.StateRecovering
			}
			views[report.Member] = view
		}
	}
	shard := getShard(current, group)
	for _, member := range listMembers(current) {
		if shard != nil && !slices.Contains(shard.Replicas, member.ID) {
			continue
		}
		view := views[member.ID]
		state := cmp.Or(view.State, replication.StateDown)
		if shouldVote := isVoter(current, member, group); state == replication.StateNonVoter && shouldVote {
			state = replication.StateRecovering
		} else if state == replication.StateVoter && !shouldVote && !view.Voter {
			state = replication.StateNonVoter
		}
		status.Replicas = append(
			status.Replicas,
			ReplicaStatus{member.Name, string(state), best.Commit - min(best.Commit, view.Match)},
		)
	}
	return status, best
}

func listWorkers(current *catalog.Catalog, shardReports []replicaReport) []WorkerStatus {
	assigned, avoidance := map[protocol.WorkerID]uint32{}, map[protocol.WorkerID]string{}
	for _, report := range shardReports {
		for _, state := range report.Workers {
			assigned[state.Worker] += state.Assigned
			avoidance[state.Worker] = cmp.Or(avoidance[state.Worker], state.Reason)
		}
	}
	workers := []WorkerStatus{}
	for _, worker := range current.Workers {
		status := WorkerStatus{Name: worker.Name, Model: worker.Model, Address: worker.Address, Slots: worker.Slots,
			CapacityRPS: worker.CapacityRPS, Assigned: assigned[worker.ID]}
		status.State, status.Reason = describeWorker(&worker, avoidance[worker.ID])
		workers = append(workers, status)
	}
	slices.SortStableFunc(workers, func(a, b WorkerStatus) int {
		return cmp.Or(cmp.Compare(a.Model, b.Model), compareNames(a.Name, b.Name))
	})
	return workers
}

func describeWorker(worker *catalog.Worker, avoidance string) (state, reason string) {
	switch {
	case worker.Liveness == catalog.Lost:
		return "lost", "no heartbeats; its tickets have failed"
	case worker.Liveness == catalog.Expired:
		return "expired", "no heartbeats; its lease has ended"
	case worker.Drained:
		return "drained", "withdrawn by an administrator"
	case worker.Health == protocol.WorkerStopping:
		return "stopping", "finishing its tickets before it exits"
	case worker.Health == protocol.WorkerUnhealthy:
		return "unhealthy", "its backend fails health checks or makes no progress"
	case worker.Liveness == catalog.Silent:
		return "avoided", "silent"
	case avoidance != "":
		return "avoided", avoidance
	default:
		return "live", ""
	}
}

// listContracts returns the contracts in force, followed by the new ones of the newest plan.
func listContracts(current *catalog.Catalog, shardReports []replicaReport) []ContractStatus {
	counts := map[accountReport]WindowCounts{}
	for _, report := range shardReports {
		for _, account := range report.Accounts {
			counts[accountReport{Tenant: account.Tenant, Model: account.Model}] = account.Counts
		}
	}
	convert := func(contract catalog.Contract, state, reason string) ContractStatus {
		tenant := current.GetTenant(contract.Tenant)
		return ContractStatus{
			tenant.Name,
			current.GetModel(contract.Model).Name,
			int(tenant.Shard),
			contract.FloorRPS,
			contract.ReservedRPS,
			contract.Deadline.Milliseconds(),
			state,
			reason,
			counts[accountReport{Tenant: contract.Tenant, Model: contract.Model}],
		}
	}
	contracts := []ContractStatus{}
	inForce := current.Plans.At(current.Time.Window())
	latest := current.Plans.GetLatest()
	for _, contract := range inForce.Contracts {
		switch model := current.GetModel(contract.Model); {
		case contract.ReservedRPS >= contract.FloorRPS:
			contracts = append(contracts, convert(contract, "reserved", ""))
		case model.GetShortfallRPS() > 0:
			contracts = append(contracts, convert(contract, "shortfall",
				fmt.Sprintf("live capacity of %d requests/s is below the floors of %d", model.LiveCapacityRPS, model.FloorSumRPS)))
		default:
			contracts = append(
				contracts,
				convert(contract, "scheduled", "the increase waits for other shards to release capacity"),
			)
		}
	}
	for _, contract := range latest.Contracts {
		if inForce.FindContract(contract.Tenant, contract.Model) == nil {
			contracts = append(
				contracts,
				convert(contract, "scheduled", "takes effect at "+latest.From.Start().UTC().Format(time.RFC3339)),
			)
		}
	}
	return contracts
}

func listProblems(status *Status) []string {
	problems := []string{}
	if status.Stale {
		problems = append(problems, fmt.Sprintf("%s has no contact with a majority of guards; this status is as of %s",
			status.ReportedBy, status.Time.Format(time.RFC3339)))
	}
	problems = appendGroupProblems(problems, protocol.ControlGroup, status.Control)
	for _, shard := range status.Shards {
		problems = appendGroupProblems(problems, protocol.ShardID(shard.ID).Group(), shard.GroupStatus)
	}
	for _, model := range status.Models {
		if model.ShortfallRPS > 0 {
			problems = append(problems, fmt.Sprintf("model %q has a shortfall of %d requests/s: live capacity %d, floors %d",
				model.Name, model.ShortfallRPS, model.LiveCapacityRPS, model.FloorSumRPS))
		}
	}
	return problems
}

func appendGroupProblems(problems []string, group uint32, status GroupStatus) []string {
	name, voterCount := protocol.GetGroupName(group), 0
	if status.Leader == "" {
		problems = append(problems, name+" has no leader")
	}
	for _, replica := range status.Replicas {
		state := replication.ReplicaState(replica.State)
		if state == replication.StateDown || state == replication.StateRecovering {
			problems = append(problems, fmt.Sprintf("%s: replica %s is %s", name, replica.Name, state))
		}
		if state != replication.StateNonVoter {
			voterCount++
		}
	}
	if voterCount == 2 {
		problems = append(problems, name+" has 2 voters and tolerates no failure")
	}
	return problems
}
