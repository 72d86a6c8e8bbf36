// Package simulation runs a whole cluster on one goroutine, in virtual time, from a seed.
//
// The Raft core, the control and shard leaders, the ledger, the scheduler, the
// gateway's lifecycle and the worker's core are the production state machines,
// and exchange the production encodings. The package replaces what drives them:
// goroutines, sockets, disks, clocks, the learner, executors and clients. A run
// injects faults under load, heals them, requires progress, and checks the record
// against P1 to P6. The product never imports this package.
package simulation

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/testing/eventqueue"
)

const (
	startupTimeout = 5 * time.Second
	// healingTimeout covers a failover, the longest queue_timeout and the longest execution.
	healingTimeout = 10 * time.Second
	// smallUnfetchedBytes is a worker's storage with HasSmallOutputLimits. An assured request may be refused
	// only if its tenant's results exceed that over assuredStorageDivisor.
	smallUnfetchedBytes, assuredStorageDivisor = maxOutputBytes / 2, 32
	// maxWallOffset bounds the error of a wall clock that has no fault.
	maxWallOffset = 20 * time.Millisecond
)

// Result describes a run.
type Result struct {
	// Violation is nil if every promise was kept.
	Violation *Violation
	// TraceHash covers the time, receiver and bytes of every message.
	TraceHash uint64
	Simulated time.Duration

	Faults, Elections, SnapshotInstalls, SchedulerPanics int
	Requests, Executions                                 int
	// PartialSteps counts the steps that left a backlog, and MutedPings the pings of gateways in the
	// relay mode for many gateways.
	PartialSteps, MutedPings int
	// LargeResponses counts the whole responses of over half of maxOutputBytes that clients received.
	LargeResponses int
	// Moves counts the moves of tenants, and Redirects the requests that one shard sent on to another.
	Moves, Redirects int
	// ReplicaRedirects counts the redirects that replicas sent outside a session.
	ReplicaRedirects int
	// FloorAttempts counts the attempts to which P1 applied.
	FloorAttempts int
	// ExactTokenDecisions counts the decisions under token floors whose balance the reference knew exactly.
	ExactTokenDecisions int
	// Refusals, Outcomes and Credits count those of the log by cause.
	Refusals, Outcomes, Credits [protocol.CodeCount]int
	// Traffic has, for guards, gateways and workers, each node's counts during Scenario.Duration.
	Traffic [3][]Traffic
	// AddedLatencies has, in ascending order, those of the completions from the second half of Scenario.Duration.
	AddedLatencies []time.Duration
	// Periods has what clients saw before, during and after Scenario.Overload.
	Periods Periods
}

type simulation struct {
	commonWallOffset time.Duration // Scenario.ClockStep, once it has happened
	Scenario
	random                *rand.Rand
	now, faultsEnd        time.Duration
	events                eventqueue.Queue[time.Duration, event]
	eventCount, traceHash uint64
	buffer                []byte
	partitions            []partition
	history               *history
	result                Result

	machines       [3][]*machine // by role
	machinesByName map[string]*machine
	directories    [][]*directory // by guard, then group; nil where it hosts no replica
	// The latest process of each machine, which may be dead.
	guards   []*guard
	gateways []*gateway
	workers  []*worker

	requestCounts    map[protocol.TenantID]uint64
	openAttemptCount int
}

// Run simulates a scenario. The same scenario always gives the same result.
func Run(scenario Scenario) (result Result) {
	s := &simulation{
		Scenario:       scenario,
		random:         rand.New(rand.NewPCG(scenario.Seed, 2)),
		machinesByName: map[string]*machine{},
		guards:         make([]*guard, scenario.GuardCount),
		gateways:       make([]*gateway, scenario.GatewayCount),
		workers:        make([]*worker, scenario.WorkerCount),
		requestCounts:  map[protocol.TenantID]uint64{},
	}
	s.history = newHistory(&s.Scenario, &s.now)
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case *Violation:
			s.result.Violation = failure
		default:
			s.result.Violation = &Violation{Panic, fmt.Sprintf("at %v: %v\n%s", s.now, failure, debug.Stack())}
		}
		result = s.summarizeRun()
	}()
	s.startCluster()
	s.runLoad()
	healedAt := s.checkLiveness()
	s.result.FloorAttempts = s.history.checkRun(s.machines[roleWorker], healedAt)
	return result
}

func (s *simulation) summarizeRun() Result {
	result := s.result
	result.AddedLatencies = s.listAddedLatencies()
	result.Periods = s.summarizePeriods()
	result.TraceHash, result.Simulated = s.traceHash, s.now
	result.ExactTokenDecisions = s.history.exactTokenDecisionCount
	result.Moves = s.history.countMoves()
	result.Requests, result.Executions = len(s.history.requests), len(s.history.executions)
	for _, log := range s.history.audits {
		for _, logged := range log.decisions {
			if logged.cause != protocol.CodeNone {
				result.Refusals[logged.cause]++
			} else if logged.closedIndex != 0 {
				result.Outcomes[logged.outcome.Cause]++
			}
			if logged.creditedAt != 0 {
				result.Credits[logged.creditCause]++
			}
		}
	}
	return result
}

func (s *simulation) addMachines(kind role, prefix string, count int, boot func(*process)) {
	for index := range count {
		added := &machine{simulation: s, role: kind, index: index, name: prefix + strconv.Itoa(index+1), boot: boot,
			wallOffset: s.drawDuration(-maxWallOffset, maxWallOffset)}
		s.machines[kind], s.machinesByName[added.name] = append(s.machines[kind], added), added
	}
}

func (s *simulation) listGuardNames() (names []string) {
	for _, listed := range s.machines[roleGuard] {
		names = append(names, listed.name)
	}
	return names
}

func (s *simulation) startMachines(kind role) {
	for _, started := range s.machines[kind] {
		started.start()
	}
}

// bootstrapGuards writes every replica's first entries. Shards start on the guards after the control group's voters.
func (s *simulation) bootstrapGuards() {
	genesis := catalog.Change{Version: 1, ClusterVersion: s.ClusterVersion, Settings: []catalog.Settings{s.Settings}}
	var ids []protocol.MemberID
	for index, member := range s.machines[roleGuard] {
		ids, s.directories = append(ids, uint64(index+1)), append(s.directories, make([]*directory, s.ShardCount+1))
		genesis.Members = append(
			genesis.Members,
			catalog.Member{ID: ids[index], Name: member.name, Address: member.name, ControlVoter: index < s.VoterCount},
		)
	}
	bootstrap := func(group uint32, voters, nonVoters []protocol.MemberID, firstEntry []byte) {
		batch, err := core.BuildBootstrapBatch(voters, nonVoters, firstEntry)
		mustSucceed(err)
		for _, id := range slices.Concat(voters, nonVoters) {
			stored := new(directory)
			stored.applyBatch(batch)
			stored.backup, s.directories[id-1][group] = stored.clone(), stored
		}
	}
	for id := range protocol.ShardID(s.ShardCount) {
		placement := catalog.Shard{ID: id}
		first := s.VoterCount + int(id)*max(s.ShardStride, 1)
		for position := range s.VoterCount {
			placement.Replicas = append(placement.Replicas, ids[(first+position)%len(ids)])
		}
		genesis.Shards = append(genesis.Shards, placement)
		bootstrap(id.Group(), placement.Replicas, nil, nil)
	}
	bootstrap(protocol.ControlGroup, ids[:s.VoterCount], ids[s.VoterCount:], codec.Append(nil, &genesis))
}

// findLeader returns the running replica that leads the group in the highest tenure, or nil.
func (s *simulation) findLeader(group uint32) (leader *replica) {
	var highest uint64
	for _, g := range s.guards {
		if r := g.replicas[group]; r != nil && !g.dead && r.node.GetStatus().Tenure > highest {
			leader, highest = r, r.node.GetStatus().Tenure
		}
	}
	return leader
}

// submitCommand gives the command to the control leader. Without one it is lost.
func (s *simulation) submitCommand(command control.Command) {
	if leader := s.findLeader(protocol.ControlGroup); leader != nil && leader.control.leadership != nil {
		leadership := leader.control.leadership
		leadership.commands = append(leadership.commands, command)
		leadership.scheduleStep()
	}
}

func (s *simulation) buildTenantSpecs(floors []uint32) []control.TenantSpec {
	specs := make([]control.TenantSpec, s.TenantCount)
	for index := range specs {
		specs[index].Name = "tenant-" + strconv.Itoa(index+1)
		if s.Limits != nil {
			specs[index].Limits = s.Limits[index]
		}
		if index < len(floors) {
			specs[index].Contracts = []control.ContractSpec{
				{Model: modelName, FloorRPS: floors[index], Deadline: 3 * s.ServiceTime, MaxRequestBytes: maxRequestBytes},
			}
			s.convertToTokenFloor(index, &specs[index].Contracts[0])
		}
	}
	return specs
}

func (s *simulation) startCluster() {
	s.addMachines(roleGuard, "guard-", s.GuardCount, s.bootGuard)
	s.addMachines(roleGateway, "gateway-", s.GatewayCount, s.bootGateway)
	s.addMachines(roleWorker, "worker-", s.WorkerCount, s.bootWorker)
	s.bootstrapGuards()
	s.runFor(s.drawDuration(time.Millisecond, time.Second)) // Varies the position within a window.
	s.startMachines(roleGuard)
	s.startMachines(roleWorker)
	s.waitUntil(startupTimeout, s.findMissingCapacity)
	keys := make([]catalog.Key, s.TenantCount)
	for index := range keys {
		keys[index] = catalog.Key{Tenant: protocol.TenantID(index + 1), Hash: catalog.HashSecret([]byte(strconv.Itoa(index)))}
	}
	if s.HasTokenFloors {
		weights := catalog.TokenWeights{Input: 1000, CachedInput: 500, Output: 4000}
		pool := control.ModelSpec{ListedModel: catalog.ListedModel{Name: modelName, Pool: modelName, TokenWeights: weights}}
		s.submitCommand(control.ApplyModels([]control.ModelSpec{pool}, false,
			func(*catalog.Catalog, *catalog.Change) error { return nil }))
	}
	s.submitCommand(control.ApplyTenants(s.buildTenantSpecs(s.Floors), false))
	s.submitCommand(control.CreateKeys(keys))
	s.startMachines(roleGateway)
	s.waitUntil(startupTimeout, func() string {
		for _, g := range s.gateways {
			if !g.lifecycle.Guards.HasStarted() || g.lifecycle.GetCatalog().Keys.Len() == 0 {
				return g.name + " is not ready"
			}
		}
		return ""
	})
}

func (s *simulation) runLoad() {
	if s.Mode == NoFaults { // The measured interval has only windows with contracts.
		s.runFor(s.history.getCatalog().Plans.GetLatest().From.Start().Sub(origin) - s.now)
	}
	for _, counted := range slices.Concat(s.machines[:]...) {
		counted.traffic = Traffic{Connections: counted.traffic.Connections}
	}
	s.faultsEnd = s.now + s.Duration
	for index := range s.TenantCount {
		s.offerLoad(protocol.TenantID(index + 1))
	}
	s.startProcessors()
	s.startOverload()
	s.rotateCells()
	s.startFaults()
	s.changeAlias()
	s.toggleSuspension()
	s.runFor(s.Duration + s.GatewayOutage)
	if s.ReadFault != NoReadFault {
		s.runReadFault()
	}
	s.runSettlementFault()
	for kind, machines := range s.machines {
		for _, healed := range machines {
			s.result.Traffic[kind], healed.wallOffset = append(s.result.Traffic[kind], healed.traffic), 0
		}
	}
	s.logf("all faults have ended")
}

// checkLiveness requires that the healed cluster resolves every ticket, then admits and
// completes the full floors. It also replays old requests and reads the bills. It
// returns the time at which the floors were offered.
func (s *simulation) checkLiveness() (healedAt time.Duration) {
	s.waitUntil(healingTimeout, s.findUnfinishedWork)
	if s.Mode == NoFaults {
		return s.now
	}
	oldRequests := s.history.requests
	// Packets that a fault delayed arrive within 2 s, and a contract change takes effect.
	s.runFor(max(s.faultsEnd+s.GatewayOutage+2*time.Second-s.now, 0))
	s.waitUntil(healingTimeout, s.findUnfinishedWork)
	if s.ClockStep != 0 { // A control leader steps cluster time once it has seen the wall clocks ahead for 1 s.
		s.runFor(max(s.findLeader(protocol.ControlGroup).electedAt+1200*time.Millisecond-s.now, 0))
	}
	if s.drawPercent(30) { // The floors are then offered while cluster time steps forward.
		s.stepAllWallClocks()
	}
	clusterTime := s.findLeader(protocol.ControlGroup).readClusterTime()
	if s.ClockStep != 0 && clusterTime.Sub(origin) < s.ClockStep/2 {
		s.history.fail(P1, "cluster time has not followed the wall clocks' step of %v", s.ClockStep)
	}
	window, margin := clusterTime.Window()+1, 100*time.Millisecond
	s.runFor(window.Start().Sub(clusterTime) + margin)
	healedAt, s.AdversarialClients = s.now, false
	plan := s.history.getCatalog().Plans.FindPlan(window)
	oldExecutions := s.history.executions
	var recoveryRequests []*attempt
	for _, contract := range plan.Contracts {
		if contract.IsTokenFloor() { // It may be in debt, so only checkFloor applies.
			s.submitAttempt(s.newRequest(contract.Tenant), lifecycle.KindExecute, 0)
		}
		for position := range contract.FloorRPS {
			s.scheduleExternal((time.Second-2*margin)*time.Duration(position)/time.Duration(contract.FloorRPS), func() {
				recoveryRequest := s.newRequest(contract.Tenant)
				recoveryRequest.body.serviceTime = min(recoveryRequest.body.serviceTime, 10*time.Millisecond)
				recoveryRequests = append(recoveryRequests, s.submitAttempt(recoveryRequest, lifecycle.KindExecute, 0))
			})
		}
	}
	s.runFor(time.Second - margin)
	s.waitUntil(healingTimeout, s.findUnfinishedWork)
	// P7 covers these requests if capacity is at least 1.25 times the floors, because they are all
	// within their slot shares.
	isHeadroomThin := 4*uint64(s.WorkerCount)*uint64(s.WorkerCapacityRPS) < 5*sumFloors(plan)
	for _, recoveryRequest := range recoveryRequests {
		isReclaimed := isHeadroomThin && recoveryRequest.Status.Outcome.Cause == protocol.CodePreempted &&
			s.history.exceedsSlotShare(recoveryRequest.request.tenant, oldExecutions)
		isStorageFull := s.HasSmallOutputLimits && recoveryRequest.Status.Outcome.Cause == protocol.CodeResultStorageFull &&
			s.history.sumResultBytes(recoveryRequest.request.tenant, s.HasResultStore) >
				smallUnfetchedBytes/assuredStorageDivisor
		if !recoveryRequest.isCompleted() && !isReclaimed && !isStorageFull ||
			recoveryRequest.ticket.Class != protocol.Assured {
			s.history.fail(
				Liveness,
				"after healing, %v ends with reason %d and %+v",
				recoveryRequest,
				recoveryRequest.EndReason,
				recoveryRequest.Status,
			)
		}
	}
	s.waitUntil(deliveryLimit, s.history.findMissingCredit)
	if s.SettlementFault != NoSettlementFault {
		s.waitUntil(settlementLimit, s.history.findMissingSettlement)
	}
	s.fetchUndeliveredResults()
	for range min(len(oldRequests), 20) {
		if replayed := drawElement(s, oldRequests...); replayed.body.serviceTime <= s.ServiceTime {
			s.submitAttempt(replayed, drawElement(s, lifecycle.KindExecute, lifecycle.KindLookup), 0)
		}
	}
	s.waitUntil(healingTimeout, s.findUnfinishedWork)
	for index := range s.TenantCount {
		s.submitAttempt(s.newRequest(protocol.TenantID(index+1)), lifecycle.KindUsage, 0)
	}
	s.waitUntil(healingTimeout, s.findUnfinishedWork)
	return healedAt
}

func (s *simulation) findMissingCapacity() string {
	model := s.history.getCatalog().
		GetModel(1)
	if model == nil || model.LiveWorkers != uint64(s.WorkerCount) ||
		model.ReservedRPS != model.FloorSumRPS || model.ReservedTokens != model.FloorSumTokens {
		return fmt.Sprintf("capacity or reservations are missing: %+v", model)
	}
	return ""
}

// findUnfinishedWork describes something that an idle, healthy cluster does not have.
func (s *simulation) findUnfinishedWork() string {
	for _, log := range s.history.audits {
		if log.openCount > 0 {
			index := slices.IndexFunc(
				log.decisions,
				func(logged decision) bool { return logged.cause == protocol.CodeNone && logged.closedIndex == 0 },
			)
			return fmt.Sprintf("ticket %d-%d is open", log.shard, index+1)
		}
		leader := s.findLeader(log.shard.Group())
		if leader == nil || leader.shards[log.shard].leadership == nil ||
			leader.shards[log.shard].leadership.Leadership.GetLeader().GetScheduler() == nil {
			return fmt.Sprintf("shard %d has no leader%s", log.shard, s.describeReplicas(log.shard.Group()))
		}
		for _, state := range leader.shards[log.shard].leadership.Leadership.GetLeader().GetScheduler().GetWorkerStates() {
			if state.Assigned > 0 {
				return fmt.Sprintf("shard %d strands a slot: %+v", log.shard, state)
			}
		}
	}
	if s.openAttemptCount > 0 {
		return fmt.Sprintf("%d attempts have no answer", s.openAttemptCount)
	}
	for _, w := range s.workers {
		if w.hosted.GetUsedSlots()+w.host.GetOpenJobCount() > 0 {
			return w.name + " has an open job"
		}
	}
	for index, directories := range s.directories {
		for group, stored := range directories {
			const maxLag = 5
			if r := s.guards[index].replicas[group]; stored != nil &&
				(r == nil || r.applied+maxLag < uint64(len(s.history.entries[group]))) {
				return fmt.Sprintf("%s lags in group %d", s.guards[index].name, group)
			}
		}
	}
	if s.findLeader(protocol.ControlGroup) == nil {
		return "the control group has no leader"
	}
	if moving := s.history.getCatalog().Ownerships.FindMoving(); moving != nil {
		return fmt.Sprintf("a move has not ended: %+v", *moving)
	}
	return s.findRecoveringDisk() + s.findMissingCapacity()
}

func (s *simulation) describeReplicas(group uint32) (description string) {
	for _, g := range s.guards {
		if r := g.replicas[group]; r != nil {
			description += fmt.Sprintf(
				"\n%s: last index %d, %+v, %+v",
				g.name,
				r.directory.log.GetLastIndex(),
				r.node.GetStatus(),
				r.directory.state,
			)
		}
	}
	return description
}
