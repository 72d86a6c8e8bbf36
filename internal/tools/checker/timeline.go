package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// Bounds that the promises state, and allowances for what they leave open.
const (
	// leaseBound is the time within which a dead, paused or cut-off worker stops counting.
	leaseBound = 2 * history.Second
	// reportBound is the time within which a shortfall is reported.
	reportBound = 2 * history.Second
	// resolutionBound is the time within which a ticket resolves after its gateway or worker died.
	resolutionBound = 5 * history.Second
	// resultRetention is the default time for which a worker keeps a result that no client has fetched.
	resultRetention = 600 * history.Second
	// creditAllowance is the time in which a credit that is due passes its barrier.
	creditAllowance = 60 * history.Second
	// recoveryAllowance is the time that a returning worker has to count again, and a returning
	// majority to elect leaders.
	recoveryAllowance = 2 * history.Second
	// flushAllowance is how much of its execution log a crashing worker may lose: four flush intervals.
	flushAllowance = history.Second / 5
	// never is later than any time of a run, and leaves room for arithmetic.
	never = math.MaxInt64 / 4
)

// outage is certain from start to reverted. From then to end, the node may or may not be back.
type outage struct {
	start, reverted, end int64
	effect               history.Effect
	// isGraceful marks a crash that SIGTERM began.
	isGraceful  bool
	isPause     bool
	isPartition bool
}

// outages are the faults of one node by start time, or the periods without a majority.
type outages []outage

func (o outages) overlaps(start, end int64) bool {
	return slices.ContainsFunc(o, func(outage outage) bool { return outage.start <= end && start <= outage.end })
}

// findCrash returns the time of the first crash that a process running at the time did not survive, or never.
func (o outages) findCrash(after int64) int64 {
	for _, outage := range o {
		if outage.effect == history.EffectCrash && outage.reverted >= after {
			return max(outage.start, after)
		}
	}
	return never
}

func (o outages) countCrashes() (count int) {
	for _, outage := range o {
		if outage.effect == history.EffectCrash {
			count++
		}
	}
	return count
}

// timeline answers what the injected faults imply at a given time. It does not depend on anything
// that the cluster reports, so a cluster cannot excuse itself by declaring a shortfall.
type timeline struct {
	run               *history.Run
	gateways, workers []outages
	// nodes holds every outage of a guard, gateway or worker.
	nodes, learners outages
	// noControl, noMajority and noShard are the periods without a majority: in the control group, in any
	// group, and in the control group or each shard.
	noControl, noMajority outages
	noShard               []outages
	// floorSum includes the token floors, as the requests that take the same part of the workers, rounded up.
	floorSum, capacity, slots int
	// exactFloorSum is not rounded.
	exactFloorSum                 float64
	capacityTokens, tokenFloorSum int
}

func newTimeline(run *history.Run, faults []history.Fault) *timeline {
	t := &timeline{run: run}
	byNode := make(map[string]outages)
	guards := make(map[string]outages)
	for _, fault := range faults {
		if fault.Effect == history.EffectNone {
			continue
		}
		span := outage{
			start:       fault.Start,
			reverted:    cmp.Or(fault.Reverted, fault.End, never),
			end:         cmp.Or(fault.End, never),
			effect:      fault.Effect,
			isGraceful:  fault.Action == "stop",
			isPause:     fault.Action == "pause",
			isPartition: strings.HasPrefix(fault.Action, "partition"),
		}
		byNode[fault.Node] = append(byNode[fault.Node], span)
		if fault.Role == "learner" {
			t.learners = append(t.learners, span)
		} else {
			t.nodes = append(t.nodes, span)
		}
		if fault.Role == "guard" {
			guards[fault.Node] = byNode[fault.Node]
		}
	}
	for _, name := range run.Gateways {
		t.gateways = append(t.gateways, byNode[name])
	}
	for _, node := range run.Workers {
		t.workers = append(t.workers, byNode[node.Name])
		t.capacity += node.CapacityRPS
		t.capacityTokens += node.CapacityTokens
		t.slots += node.Slots
	}
	for _, tenant := range run.Tenants {
		t.floorSum += tenant.FloorRPS
		t.tokenFloorSum += tenant.FloorTokens
	}
	t.exactFloorSum = float64(t.floorSum) + float64(t.tokenFloorSum*t.capacity)/float64(max(t.capacityTokens, 1))
	t.floorSum = int(math.Ceil(t.exactFloorSum))
	if len(run.ShardVoters) == 0 {
		t.noControl = findMajorityLosses(guards, slices.Collect(maps.Keys(guards)), run.Voters)
	} else {
		t.noControl = findMajorityLosses(guards, run.ControlVoters, len(run.ControlVoters))
	}
	t.noMajority = slices.Clone(t.noControl)
	for _, voters := range run.ShardVoters {
		losses := findMajorityLosses(guards, voters, len(voters))
		t.noShard = append(t.noShard, slices.Concat(t.noControl, losses))
		t.noMajority = append(t.noMajority, losses...)
	}
	return t
}

func newModelTimelines(run *history.Run, faults []history.Fault) map[string]*timeline {
	timelines := make(map[string]*timeline)
	for _, model := range run.ListModels() {
		own := *run
		own.Tenants = slices.DeleteFunc(slices.Clone(run.Tenants), func(t history.Tenant) bool { return t.Model != model })
		own.Workers = slices.DeleteFunc(
			slices.Clone(run.Workers),
			func(w history.WorkerNode) bool { return w.Model != model },
		)
		timelines[model] = newTimeline(&own, faults)
	}
	return timelines
}

// findMajorityLosses returns the periods in which too many of the named guards are down for a group of
// voterCount. One can only begin with an outage, and lasts until enough of those in progress have ended.
func findMajorityLosses(guards map[string]outages, names []string, voterCount int) (losses outages) {
	for _, name := range names {
		for _, candidate := range guards[name] {
			var ends []int64
			for _, other := range names {
				spans := guards[other]
				if index := slices.IndexFunc(
					spans,
					func(o outage) bool { return o.start <= candidate.start && candidate.start <= o.end },
				); index >= 0 {
					ends = append(ends, spans[index].end)
				}
			}
			if excess := len(ends) - (voterCount-1)/2; excess > 0 {
				slices.Sort(ends)
				losses = append(losses, outage{start: candidate.start, end: ends[excess-1] + recoveryAllowance})
			}
		}
	}
	return losses
}

// lacksMajority reports whether the control group or the tenant's shard had no majority at some time from
// start to end. The shard of a tenant without a contract is unknown, so any shard's outage counts.
func (t *timeline) lacksMajority(tenant *history.Tenant, start, end int64) bool {
	if tenant.HasContract() && tenant.Shard < len(t.noShard) {
		return t.noShard[tenant.Shard].overlaps(start, end)
	}
	return t.noMajority.overlaps(start, end)
}

// getCapacityBounds returns bounds on the live declared capacity at every moment from start to end.
// They differ while a lease may or may not have expired, and while a worker is stalled.
func (t *timeline) getCapacityBounds(start, end int64) (lower, upper int) {
	lower, upper = t.capacity, t.capacity
	// Without a majority nothing can remove a worker.
	canExpire := !t.noControl.overlaps(start-leaseBound, end)
	for node, spans := range t.workers {
		upper += t.run.Workers[node].SurgeRPS
		if spans.overlaps(start-recoveryAllowance, end) {
			lower -= t.run.Workers[node].CapacityRPS
		}
		if canExpire && slices.ContainsFunc(spans, func(o outage) bool {
			return o.effect != history.EffectStalled && o.start+leaseBound <= start && end <= o.reverted
		}) {
			upper -= t.run.Workers[node].CapacityRPS
		}
	}
	return lower, upper
}

// getReservation returns a floor's pro rata share of a capacity, rounded down and up.
func (t *timeline) getReservation(floor, capacity int) (roundedDown, roundedUp int) {
	if capacity >= t.floorSum {
		return floor, floor
	} else if t.tokenFloorSum > 0 { // The backed part of each unit is rounded down before it is divided.
		share := float64(floor) * float64(capacity) / t.exactFloorSum
		return max(int(share)-1, 0), int(math.Ceil(share))
	}
	return floor * capacity / t.floorSum, (floor*capacity + t.floorSum - 1) / t.floorSum
}

// getSlotShare returns the part of the slots that a contract's floor takes.
func (t *timeline) getSlotShare(tenant *history.Tenant) float64 {
	if tenant.FloorTokens != 0 {
		return float64(tenant.FloorTokens) * float64(t.slots) / float64(t.capacityTokens)
	}
	return float64(tenant.FloorRPS) * float64(t.slots) / float64(t.capacity)
}

// fitsConcurrency reports whether the slots cover each contract's max_concurrency, or else its slot share, at once.
func (t *timeline) fitsConcurrency() bool {
	var sum float64
	for index := range t.run.Tenants {
		tenant := &t.run.Tenants[index]
		sum += cmp.Or(float64(tenant.MaxConcurrency), t.getSlotShare(tenant))
	}
	return sum <= float64(t.slots)
}
