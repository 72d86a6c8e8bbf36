package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// Limits of a scenario.
const (
	maxTenants      = 50_000
	maxGenerators   = 256
	maxRateRPS      = 10_000_000
	maxPaddingBytes = 8 << 20
	maxTimeout      = 30 * time.Minute
	maxDuration     = 24 * time.Hour
)

// validator keeps the first error, located at a field below path.
type validator struct {
	document *config.Document
	path     []any
	err      *error
}

func (v validator) enter(steps ...any) validator {
	v.path = slices.Concat(v.path, steps)
	return v
}

func (v validator) require(valid bool, field, format string, arguments ...any) {
	if !valid && *v.err == nil {
		*v.err = v.document.Errorf(v.enter(field).path, "%s %s", field, fmt.Sprintf(format, arguments...))
	}
}

func requireRange[T int | float64 | time.Duration](v validator, field string, value, minimum, maximum T) {
	v.require(value >= minimum && value <= maximum, field, "must be from %v to %v, got %v", minimum, maximum, value)
}

func requireOneOf[T ~string](v validator, field string, value T, allowed ...T) {
	v.require(slices.Contains(allowed, value), field, "must be one of %v, got %q", allowed, value)
}

func (s *Scenario) validate(document *config.Document) (err error) {
	v := validator{document: document, err: &err}
	client, limits := v.enter("client"), v.enter("limits")
	requireOneOf(client, "protocol", s.Client.Protocol, ProtocolHTTP1, ProtocolHTTP2)
	requireOneOf(client, "balancer", s.Client.Balancer, BalancerNone, BalancerHAProxy, BalancerHAProxyUnweighted)
	requireRange(client, "generators", s.Client.Generators, 1, maxGenerators)
	requireRange(client, "connections", s.Client.Connections, 0, 10_000)
	requireRange(client, "timeout", s.Client.Timeout, time.Millisecond, maxTimeout)
	requireRange(client, "drain", s.Client.Drain, 0, maxTimeout)
	requireRange(limits, "request_timeout", s.Limits.RequestTimeout, time.Millisecond, maxDuration)
	requireRange(limits, "learner_budget", s.Limits.LearnerBudget, 0, time.Minute)
	requireRange(limits, "decision_timeout", s.Limits.DecisionTimeout, time.Millisecond, time.Minute)
	requireRange(limits, "clock_tolerance", s.Limits.ClockTolerance, 0, time.Minute)
	requireRange(limits, "max_lag", s.Limits.MaxLag, time.Millisecond, time.Minute)
	_, weightsErr := s.TokenWeights.Scale()
	v.require(weightsErr == nil, "token_weights", "are invalid: %v", weightsErr)
	v.require(len(s.Groups) > 0, "tenants", "must list at least one group")
	v.require(len(s.Phases) > 0, "phases", "must list at least one phase")
	groupNames, tenantNames := map[string]bool{AllGroups: true}, make(map[string]bool)
	for index := range s.Groups {
		group, at := &s.Groups[index], v.enter("tenants", index)
		at.require(
			group.Name != "" && !groupNames[group.Name],
			"name",
			"must be set, unique and not %q, got %q",
			AllGroups,
			group.Name,
		)
		groupNames[group.Name] = true
		requireRange(at, "count", group.Count, 1, maxTenants-len(tenantNames))
		requireRange(at, "generator", group.Generator, 0, s.Client.Generators)
		if group.LastGenerator != 0 {
			at.require(group.Generator != 0, "last_generator", "needs generator")
			requireRange(at, "last_generator", group.LastGenerator, group.Generator, s.Client.Generators)
		}
		group.validate(at)
		if err != nil {
			return err
		}
		for _, tenant := range group.listTenants() {
			at.require(!tenantNames[tenant.Name], "name", "yields tenant %q, which another group has too", tenant.Name)
			tenantNames[tenant.Name] = true
		}
	}
	for index, phase := range s.Phases {
		at := v.enter("phases", index)
		at.require(phase.Name != "", "name", "must be set")
		requireRange(at, "duration", phase.Duration, time.Second, maxDuration)
		at.require(phase.Duration%time.Second == 0, "duration", "must be whole seconds, got %s", phase.Duration)
		for _, name := range slices.Sorted(maps.Keys(phase.Load)) {
			at.enter("load").require(groupNames[name], name, "is not the name of a group of tenants")
			requireRange(at.enter("load"), name, phase.Load[name], 0, 1000)
		}
		for index, fault := range phase.Faults {
			fault.validate(at.enter("faults", index), phase.Duration)
			at.enter("faults", index).require(fault.Action != ActionMove || tenantNames[fault.Target],
				"target", "must name a tenant of the scenario, got %q", fault.Target)
		}
	}
	return err
}

func (g *Group) validate(v validator) {
	requireRange(v, "zipf", g.Zipf, 0, 10)
	requireRange(v, "floor_rps", g.FloorRPS, 0, maxRateRPS)
	v.require(
		g.FloorRPS == 0 || g.FloorRPS >= g.Count,
		"floor_rps",
		"is the sum over the group and must be at least count %d, got %d",
		g.Count,
		g.FloorRPS,
	)
	requireRange(v, "deadline_ms", g.DeadlineMs, 0, int(maxTimeout.Milliseconds()))
	if g.FloorTokens == 0 {
		requireRange(v, "burst", g.Burst, 0, g.FloorRPS)
	} else {
		v.require(g.FloorRPS == 0, "floor_tokens_per_second", "excludes floor_rps")
		requireRange(v, "floor_tokens_per_second", g.FloorTokens, g.Count, control.MaxFloor)
		requireRange(v, "burst", cmp.Or(g.Burst, g.FloorTokens), g.FloorTokens, math.MaxInt32)
	}
	requireRange(v, "max_concurrency", g.MaxConcurrency, 0, maxRateRPS)
	requireRange(v, "min_output_tokens_per_second", g.MinOutputTokensPerSecond, 0, maxRateRPS)
	requireOneOf(v, "overflow", cmp.Or(g.Overflow, config.OverflowSpill), config.OverflowSpill, config.OverflowReject)
	requireRange(v, "rate_rps", g.RateRPS, 0.001, maxRateRPS)
	requireRange(v, "gateways", g.Gateways, 0, 65_535)
	requireRange(v, "gateway_zipf", g.GatewayZipf, 0, 10)
	requireRange(v, "padding_bytes", g.PaddingBytes, 0, maxPaddingBytes)
	requireRange(v, "retries", g.Retries, 0, 100)
	requireOneOf(v, "ids", g.IDs, "uuidv4", "uuidv7")

	arrivals := v.enter("arrivals")
	requireOneOf(arrivals, "process", g.Arrivals.Process, ProcessPoisson, ProcessUniform, ProcessGamma, ProcessTrace)
	arrivals.require(
		g.Arrivals.Process != ProcessTrace || g.Trace != nil,
		"process",
		"trace needs a trace in the same group",
	)
	if g.Arrivals.Process == ProcessGamma {
		requireRange(arrivals, "cv", g.Arrivals.CV, 0.1, 10)
	} else {
		arrivals.require(g.Arrivals.CV == 0, "cv", "applies only to process gamma")
	}
	requireRange(arrivals, "burst_width", g.Arrivals.BurstWidth, 0, time.Second)
	requireRange(arrivals, "burst_offset", g.Arrivals.BurstOffset, 0, time.Second-g.Arrivals.BurstWidth)
	g.PromptTokens.validate(v.enter("prompt_tokens"))
	g.OutputTokens.validate(v.enter("output_tokens"))
	if trace := v.enter("trace"); g.Trace != nil {
		trace.require(
			g.Trace.File != "",
			"file",
			"is not set: pass --trace FILE, a trace in the Azure, BurstGPT or Mooncake format",
		)
		requireRange(trace, "prompt_scale", g.Trace.PromptScale, 1e-6, 1000)
		if g.Trace.Prefixes {
			// A scaled block must hold its ID and one block of a cache.
			requireRange(trace, "prompt_scale", g.Trace.PromptScale, 1.0/32, 1000)
		}
		requireRange(trace, "output_scale", g.Trace.OutputScale, 1e-6, 1000)
	}

	// Each range ends where the shares that exclude each other would sum to more than 1.
	const one = 1 + 1e-9
	shares, s := v.enter("shares"), g.Shares
	requireRange(shares, "stream", s.Stream, 0, 1)
	requireRange(shares, "async", s.Async, 0, one-s.Stream)
	requireRange(shares, "cancel", s.Cancel, 0, one-s.Stream-s.Async)
	requireRange(shares, "duplicate", s.Duplicate, 0, 1)
	requireRange(shares, "disconnect", s.Disconnect, 0, one-s.Duplicate)
	requireRange(shares, "lookup", s.Lookup, 0, 1)
	requireRange(shares, "replay", s.Replay, 0, one-s.Lookup)
	requireRange(shares, "conflict", s.Conflict, 0, one-s.Lookup-s.Replay)
	requireRange(shares, "probe", s.Probe, 0, 1)
	requireRange(shares, "keyless", s.Keyless, 0, 1)
}

func (d Distribution) validate(v validator) {
	requireRange(v, "max", d.Max, 1, maxTokens)
	requireRange(v, "median", d.Median, 1, float64(d.Max))
	requireRange(v, "sigma", d.Sigma, 0, 5)
}

func (f *Fault) validate(v validator, phaseDuration time.Duration) {
	requireRange(v, "at", f.At, 0, phaseDuration-time.Millisecond)
	requireOneOf(v, "action", f.Action, Actions...)
	v.require(f.Target != "", "target", "must be set")
	requireRange(v, "shard", f.Shard, 0, 65_535)
	requireRange(v, "fraction", f.Fraction, 0, 1)
	requireRange(v, "count", f.Count, 0, 1_000_000)
	v.require(f.Fraction == 0 || f.Count == 0, "count", "and fraction exclude each other")
	requireRange(v, "duration", f.Duration, 0, maxDuration)
	switch f.Action {
	case ActionSet:
		v.require(f.Value != "", "value", "must name a fault, such as mislabel=0.3")
	case ActionStarve:
		share := f.GetStarvedShare()
		v.require(share > 0 && share < 1, "value", "must be a share between 0 and 1, such as 0.5, got %q", f.Value)
	case ActionExternal:
		requireOneOf(
			v,
			"value",
			history.Effect(f.Value),
			history.EffectCrash,
			history.EffectUnreachable,
			history.EffectStalled,
		)
	case ActionDamage, ActionDamageLive:
		requireOneOf(v, "value", f.Value, DamageFlip, DamageTruncate, DamageTear, DamageZeroTail, DamageRemove)
		v.require(
			filepath.IsLocal(f.Files),
			"files",
			"must be a pattern within the data directory, such as shard-0/hot/*.wal, got %q",
			f.Files,
		)
	case ActionReplace:
		requireOneOf(v, "value", f.Value, ReplaceDrain, ReplaceStop)
	case ActionRollback:
		requireOneOf(v, "value", f.Value, RollbackData, RollbackMachine)
	case ActionPartition:
		requireOneOf(v, "value", f.Value, DirectionBoth, DirectionInbound, DirectionOutbound)
	default:
		v.require(f.Value == "", "value", "does not apply to action %s", f.Action)
	}
	v.require(
		f.Files == "" || f.Action == ActionDamage || f.Action == ActionDamageLive,
		"files",
		"does not apply to action %s",
		f.Action,
	)
	v.require(len(f.From) == 0 || f.Action == ActionPartition, "from", "does not apply to action %s", f.Action)
	v.require(
		f.Duration == 0 || !slices.Contains([]Action{ActionRestart, ActionResume, ActionMove, ActionAddCell}, f.Action),
		"duration",
		"does not apply to action %s",
		f.Action,
	)
}
