package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

// summaryQuery leaves the lists that grow with the cluster out of a status or a node report.
const summaryQuery = "?summary=true"

func (r *request) isSummary() bool { return r.URL.Query().Get("summary") == "true" }

func (s *server) getStatus(ctx context.Context, r *request) (any, error) {
	shared := s.fullStatus
	if r.isSummary() {
		shared = s.summaryStatus
	}
	status, err := shared.getStatus(ctx, r.token, func() *Status { return s.gatherStatus(ctx, r) })
	if err != nil || !r.URL.Query().Has("page") {
		return status, err
	}
	return selectPage(status, r.URL.Query())
}

func (s *server) gatherStatus(ctx context.Context, r *request) *Status {
	reports := s.gatherReports(ctx, s.node.GetCatalog(), r.token, r.isSummary())
	var newestVersion uint64
	for _, report := range reports[protocol.ControlGroup] {
		newestVersion = max(newestVersion, report.CatalogVersion)
	}
	// A status that is not marked stale includes every change that the leader had confirmed.
	isFresh := s.waitForCatalog(func(current *catalog.Catalog) bool { return current.Version >= newestVersion }) &&
		s.node.IsCatalogFresh()
	status := buildStatus(s.node.GetCatalog(), s.node.GetMemberID(), isFresh, r.isSummary(), reports,
		s.node.GetDecisionCapacity)
	status.Warnings = append(status.Warnings, listClockWarnings(status.ReportedBy, s.node.GetWallOffset())...)
	return status
}

func buildStatus(
	current *catalog.Catalog,
	self protocol.MemberID,
	isFresh, isSummary bool,
	reports map[uint32][]replicaReport,
	getCapacity capacityGetter,
) *Status {
	status := &Status{
		Time:       current.Time.UTC(),
		ReportedBy: getMemberName(current, self),
		Learner:    LearnerStatus{Mode: LearnerActive},
		Shards:     []ShardStatus{},
	}
	status.Control, _ = buildGroupStatus(current, protocol.ControlGroup, reports[protocol.ControlGroup])
	status.Stale = !isFresh || status.Control.Leader == ""
	var shardReports []replicaReport
	for _, shard := range current.Shards {
		group, report := buildGroupStatus(current, shard.ID.Group(), reports[shard.ID.Group()])
		if report.Learner.Mode == "" {
			report.Learner = LearnerStatus{Mode: LearnerFallback, Reason: "no replica of the shard answers"}
		}
		if report.Learner.Mode == LearnerFallback && !shard.Removed {
			status.Learner = report.Learner
		}
		var pendingReplicas []string
		if len(shard.Pending) > 0 {
			for _, id := range shard.Replicas {
				pendingReplicas = append(pendingReplicas, getMemberName(current, id))
			}
		}
		status.Shards = append(
			status.Shards,
			ShardStatus{
				int(shard.ID),
				group,
				report.HasCounts,
				report.OpenTickets,
				report.Learner,
				report.Load,
				pendingReplicas,
				shard.Removed,
			},
		)
		shardReports = append(shardReports, report)
	}
	for _, member := range listMembers(current) {
		status.Members = append(status.Members, convertMember(current, member))
	}
	status.Models = listModels(current, isSummary)
	silentGateways := listSilentGateways(current, shardReports)
	status.Gateways = addSilentGateways(listGateways(reports[protocol.ControlGroup]), silentGateways)
	status.Learners = listLearners(shardReports)
	status.Contracts = listContracts(current, shardReports)
	addMemoryProblems(status.Contracts, current, reports[protocol.ControlGroup])
	addRoundTripProblems(status.Contracts, reports[protocol.ControlGroup])
	status.Restore = newRestoreStatus(current.Restore)
	status.ClusterProblems = append([]string{}, slices.Concat(listStalledGroups(current, reports), listProblems(status),
		listDiskProblems(current, reports[protocol.ControlGroup]))...)
	status.ClusterProblems = appendStoreProblem(status.ClusterProblems, current, reports[protocol.ControlGroup])
	status.ClusterProblems = append(status.ClusterProblems, addDecisionCapacity(status.Shards, current, getCapacity)...)
	status.ZoneReport = buildZoneReport(current, reports, false)
	zoneProblems, zoneWarnings := listZoneMessages(status.ZoneReport)
	status.ClusterProblems = append(status.ClusterProblems, zoneProblems...)
	status.Problems = append(slices.Clone(status.ClusterProblems), listContractProblems(status.Contracts)...)
	status.Warnings = append([]string{}, slices.Concat(
		listLoadWarnings(current, status.Shards),
		listGroupWarnings(current, reports),
		zoneWarnings,
		listUnmergedShardWarnings(current),
		listGatewayWarnings(silentGateways),
		listLearnerWarnings(status.Learners),
		listContractWarnings(status.Contracts),
	)...)
	if isSummary {
		status.Gateways = []NodeHealth{}
		status.Contracts = nil
	} else {
		status.Tenants = listTenantNames(current)
		status.Placements = listPlacements(current, shardReports)
		status.GuardCapacities = listGuardCapacities(current, getCapacity)
		status.Workers = listWorkers(current, reports[protocol.ControlGroup], shardReports)
		status.Warnings = append(status.Warnings, listUnconfirmedCapacity(status.Workers)...)
		status.Warnings = append(status.Warnings, listRefusableContracts(current)...)
	}
	return status
}

func listModels(current *catalog.Catalog, isSummary bool) []ModelStatus {
	lendings := map[protocol.ModelID]string{}
	if !isSummary { // The cost grows with the count of workers.
		for _, lending := range dispatch.GetLending(current) {
			lendings[lending.Model] = lending.Explain()
		}
	}
	models, desiredWorkers := []ModelStatus{}, control.ComputeDesiredWorkers(current)
	for _, model := range current.Models {
		status := convertModel(&model)
		status.Lending, status.DesiredWorkers = lendings[model.ID], desiredWorkers[model.ID]
		models = append(models, status)
	}
	return models
}

func convertModel(model *catalog.Model) ModelStatus {
	return ModelStatus{
		Name:            model.Name,
		LiveWorkers:     model.LiveWorkers,
		LiveCapacityRPS: model.LiveCapacityRPS,
		FloorSumRPS:     model.GetFloorSumRPS(),
		ReservedRPS:     model.GetReservedSumRPS(),
		ShortfallRPS:    model.GetShortfallRPS(),
		HeadroomRPS:     model.LiveCapacityRPS - min(model.LiveCapacityRPS, model.GetFloorSumRPS()),

		LiveCapacityTokens: model.LiveCapacityTokens,
		FloorSumTokens:     model.FloorSumTokens,
		ReservedTokens:     model.ReservedTokens,
	}
}

func listDiskProblems(current *catalog.Catalog, controlReports []replicaReport) (problems []string) {
	for _, member := range listMembers(current) {
		isDiskLow := func(report replicaReport) bool { return report.Member == member.ID && report.IsDiskLow }
		if slices.ContainsFunc(controlReports, isDiskLow) {
			problems = append(problems,
				member.Name+" has less disk space than --min-disk-free-bytes; the shards that it leads refuse best-effort requests")
		}
	}
	return problems
}

func mergeWorkerProblems(controlReports []replicaReport) map[protocol.WorkerID]control.WorkerProblems {
	problems := map[protocol.WorkerID]control.WorkerProblems{}
	for _, report := range controlReports {
		maps.Copy(problems, report.WorkerProblems)
	}
	return problems
}

// appendStoreProblem names one worker, because a shared store fails for all.
func appendStoreProblem(problems []string, current *catalog.Catalog, controlReports []replicaReport) []string {
	var errorMessages []string
	for id, reported := range mergeWorkerProblems(controlReports) {
		if worker := current.GetWorker(id); reported.Store != "" && worker != nil && worker.Liveness < catalog.Expired {
			errorMessages = append(errorMessages, fmt.Sprintf("%q reports %q", worker.Name, reported.Store))
		}
	}
	if len(errorMessages) == 0 {
		return problems
	}
	effect := "so their asynchronous requests do not complete"
	if pending := current.GetPendingResultStore(); strings.HasPrefix(pending, "file:") ||
		pending != "" && current.GetActiveResultStore() != catalog.LocalResultStore {
		effect = fmt.Sprintf("so the former result_store %s stays in use", current.GetActiveResultStore())
	}
	return append(problems, fmt.Sprintf("workers cannot write to the result store, %s (workers: %d); %s",
		effect, len(errorMessages), slices.Min(errorMessages)))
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
		reason := ""
		if state != replication.StateDown && state != replication.StateRecovering && !view.IsComplete() {
			state, reason = replication.StateRecovering, view.DescribeDeficit()
		} else if shouldVote := isVoter(current, member, group); state == replication.StateNonVoter && shouldVote {
			state = replication.StateRecovering
		} else if state == replication.StateVoter && !shouldVote && !view.Voter {
			state = replication.StateNonVoter
		}
		status.Replicas = append(
			status.Replicas,
			ReplicaStatus{member.Name, string(state), best.Commit - min(best.Commit, view.Match), reason},
		)
	}
	return status, best
}

func listWorkers(current *catalog.Catalog, controlReports, shardReports []replicaReport) []WorkerStatus {
	problems := mergeWorkerProblems(controlReports)
	assigned, avoidance := map[protocol.WorkerID]uint32{}, map[protocol.WorkerID]string{}
	for _, report := range shardReports {
		for _, state := range report.Workers {
			assigned[state.Worker] += state.Assigned
			avoidance[state.Worker] = cmp.Or(avoidance[state.Worker], state.Reason)
		}
	}
	workers := []WorkerStatus{}
	for worker := range current.Workers.All() {
		if worker.IsRetired(current.Elapsed) {
			continue
		}
		status := WorkerStatus{Name: worker.Name, Model: worker.Model, Address: worker.Address, Slots: worker.Slots,
			Zone: worker.Zone, CapacityRPS: worker.CapacityRPS, CapacityTokens: worker.CapacityTokens,
			Assigned: assigned[worker.ID]}
		status.AssignedIncomplete = slices.ContainsFunc(shardReports, func(report replicaReport) bool {
			_, isDrainKnown := slices.BinarySearch(report.DrainedWorkers, worker.ID)
			return !report.HasCounts || worker.Drained && !isDrainKnown
		})
		problem := problems[worker.ID].Backend
		if problem == "" && worker.Health == protocol.WorkerUnhealthy && problems[worker.ID].Store != "" {
			problem = "it cannot write to the result store: " + problems[worker.ID].Store
		}
		status.State, status.Reason = describeWorker(worker, problem, avoidance[worker.ID])
		if status.Reason == "" && problems[worker.ID].AwaitsStop {
			status.Reason = "waits to stop until the floors no longer need it"
		}
		workers = append(workers, status)
	}
	slices.SortStableFunc(workers, func(a, b WorkerStatus) int {
		return cmp.Or(cmp.Compare(a.Model, b.Model), compareNames(a.Name, b.Name))
	})
	return workers
}

// workerUnconfirmed is the state of a worker whose silent server may be busy or hung.
const workerUnconfirmed = "unconfirmed"

// listUnconfirmedCapacity returns a warning for each model whose live capacity includes unconfirmed workers.
func listUnconfirmedCapacity(workers []WorkerStatus) (warnings []string) {
	capacities := map[string]uint64{}
	for _, worker := range workers {
		if worker.State == workerUnconfirmed {
			capacities[worker.Model] += uint64(worker.CapacityRPS)
		}
	}
	for _, model := range slices.Sorted(maps.Keys(capacities)) {
		warnings = append(warnings, fmt.Sprintf(
			"%d requests/s of the live capacity of model %q are unconfirmed: model servers show no progress",
			capacities[model], model))
	}
	return warnings
}

func describeWorker(worker *catalog.Worker, problem, avoidance string) (state, reason string) {
	switch {
	case worker.Liveness >= catalog.Expired && worker.Drained:
		return "offline", "no heartbeats since it was drained"
	case worker.Liveness >= catalog.Expired && worker.Health == protocol.WorkerStopping:
		return "offline", "no heartbeats since it began to stop"
	case worker.Liveness == catalog.Lost:
		return "lost", "no heartbeats; its tickets have failed"
	case worker.Liveness == catalog.Expired:
		return "expired", "no heartbeats; its lease has ended"
	case worker.Drained:
		return "drained", "withdrawn by an administrator"
	case worker.Health == protocol.WorkerStopping:
		return "stopping", "finishing its tickets before it exits"
	case worker.Health == protocol.WorkerUnhealthy:
		return "unhealthy", cmp.Or(problem, "its backend fails health checks or makes no progress")
	case worker.Liveness == catalog.Silent:
		return "avoided", "silent"
	case problem != "":
		return workerUnconfirmed, problem
	case avoidance != "":
		return "avoided", avoidance
	default:
		return "live", ""
	}
}

func listProblems(status *Status) []string {
	problems := appendRestoreProblem([]string{}, status.Restore)
	if status.Stale {
		problems = append(problems, fmt.Sprintf("%s has no contact with a majority of guards; this status is as of %s",
			status.ReportedBy, status.Time.Format(time.RFC3339)))
	}
	problems = appendGroupProblems(problems, protocol.ControlGroup, status.Control, status.Members)
	for _, shard := range status.Shards {
		problems = appendGroupProblems(problems, protocol.ShardID(shard.ID).Group(), shard.GroupStatus, status.Members)
		if shard.Leader != "" && !shard.LeaderReported {
			problems = append(
				problems,
				fmt.Sprintf("the leader of shard-%d does not answer, so its counts are unknown", shard.ID),
			)
		}
	}
	if !slices.ContainsFunc(status.Gateways, func(gateway NodeHealth) bool { return gateway.State == NodeLive }) {
		problems = append(problems, "no gateway is live, so no request is served")
	}
	for _, model := range status.Models {
		if model.ShortfallRPS > 0 {
			problems = append(problems, fmt.Sprintf("model %q has a shortfall of %d requests/s: live capacity %d, floors %d",
				model.Name, model.ShortfallRPS, model.LiveCapacityRPS, model.FloorSumRPS))
		}
	}
	return problems
}

// minRedundantVoters is the least count of voters with which a group tolerates a failure.
const minRedundantVoters = 3

func appendGroupProblems(problems []string, group uint32, status GroupStatus, members []Member) []string {
	name, voterCount := protocol.GetGroupName(group), 0
	hasAnswer := slices.ContainsFunc(status.Replicas, func(replica ReplicaStatus) bool {
		return replica.State != string(replication.StateDown)
	})
	if status.Leader == "" && !hasAnswer {
		problems = append(problems, name+": no replica answers this guard, so its leader is unknown")
	} else if status.Leader == "" {
		problems = append(problems, name+" has no leader")
	}
	for _, replica := range status.Replicas {
		state := replication.ReplicaState(replica.State)
		if replica.Reason != "" {
			problems = append(problems, fmt.Sprintf("%s: replica %s is %s: it %s", name, replica.Name, state, replica.Reason))
		} else if state == replication.StateDown || state == replication.StateRecovering {
			problems = append(problems, fmt.Sprintf("%s: replica %s is %s", name, replica.Name, state))
		}
	}
	for _, member := range members {
		if slices.Contains(member.Groups, name) {
			voterCount++
		}
	}
	if voterCount == 2 {
		problems = append(problems, name+" has 2 voters and tolerates no failure")
	} else if voterCount == 1 && len(members) >= minRedundantVoters {
		problems = append(problems, describeSoleVoter(group))
	}
	return problems
}

func describeSoleVoter(group uint32) string {
	return protocol.GetGroupName(group) + " has 1 voter, so the loss of one disk loses its data"
}

func listGroupWarnings(current *catalog.Catalog, reports map[uint32][]replicaReport) (warnings []string) {
	for _, group := range listGroupNumbers(current) {
		if countVoters(current, group) == 1 && len(listMembers(current)) < minRedundantVoters {
			warnings = append(warnings, describeSoleVoter(group))
		}
		_, report := buildGroupStatus(current, group, reports[group])
		if lost := report.LostHistory; len(lost) > 0 {
			warnings = append(warnings, fmt.Sprintf(
				"%s: no live replica has the audit history from entry %d to %d (gaps: %d); "+
					"only a guard that is down, an archive or a backup can have it",
				protocol.GetGroupName(group), lost[0].FirstIndex, lost[0].LastIndex, len(lost)))
		}
	}
	return warnings
}
