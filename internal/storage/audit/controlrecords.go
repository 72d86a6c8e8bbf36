package audit

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// field is a name and a value that encoding/json can encode.
type field struct {
	name  string
	value any
}

// rareRecord is an exported record of a type that is too rare to need its own encoder.
type rareRecord struct {
	recordType string
	tenant     protocol.TenantID // 0 if it has none
	model      protocol.ModelID  // 0 if it has none
	fields     []field
}

// listRecords returns the exported records of each of h.changes.
func (h *controlHistory) listRecords() [][]rareRecord {
	records, before := make([][]rareRecord, len(h.changes)), &catalog.Catalog{}
	for index, change := range h.changes {
		if change.isCheckpoint {
			before = new(catalog.Catalog).Apply(change.Change)
			continue
		}
		after, resolved := before.Apply(change.Change), *change.Change
		resolved.Plans = after.Plans
		records[index] = slices.Concat(describeEntities(before, change.Change), describeContracts(before.Plans, &resolved))
		before = after
	}
	return records
}

func getActorField(change *catalog.Change) field {
	if change.Actor == 0 {
		return field{"actor_key_id", nil}
	}
	return field{"actor_key_id", change.Actor}
}

func describeEntities(before *catalog.Catalog, change *catalog.Change) (records []rareRecord) {
	actor := getActorField(change)
	if change.Restore.Epoch != 0 {
		records = append(records, describeRestore(change.Restore, actor))
	}
	for _, tenant := range change.Tenants {
		records = append(
			records,
			rareRecord{"tenant", tenant.ID, 0, []field{{"shard", tenant.Shard}, {"weight", tenant.Weight},
				{"require_idempotency_key", tenant.RequireIdempotencyKey},
				{"opaque_idempotency_keys", tenant.OpaqueIdempotencyKeys}, {"deleted", tenant.Deleted},
				{"suspended", tenant.Suspended}, {"requests_per_second", tenant.Limits.RequestsPerSecond},
				{"tokens_per_minute", tenant.Limits.TokensPerMinute}, {"max_concurrency", tenant.Limits.MaxConcurrency}, actor}},
		)
	}
	if moving := change.Ownerships.FindMoving(); moving != nil {
		if source, target := moving.GetMove(); source.State == catalog.OwnerActive {
			fields := []field{{"from_shard", source.Shard}, {"to_shard", target.Shard}, actor}
			records = append(records, rareRecord{"move", moving.Tenant, 0, fields})
		}
	}
	for _, model := range change.ListedModels {
		records = append(records, rareRecord{"model", 0, model.ID, listModelFields(before, change, &model, actor)})
	}
	for _, key := range change.Keys {
		expires := field{"expires", nil}
		if key.Expires != 0 {
			expires.value = formatTime(key.Expires)
		}
		records = append(records, rareRecord{"key", key.Tenant, 0, []field{{"key_id", key.ID}, {"label", key.Label},
			{"admin", key.Tenant == 0}, {"read_only", key.ReadOnly}, {"revoked", key.Revoked}, expires, actor}})
	}
	for _, worker := range change.Workers {
		if old := before.GetWorker(worker.ID); old == nil || getWorkerState(old) != getWorkerState(&worker) {
			records = append(records, rareRecord{"worker", 0, worker.ModelID, []field{{"worker", worker.Name},
				{"state", getWorkerState(&worker)}, {"slots", worker.Slots}, {"capacity_rps", worker.CapacityRPS},
				{"capacity_tokens_per_second", worker.CapacityTokens}}})
		}
	}
	for _, model := range change.Models {
		if old := before.GetModel(model.ID); old == nil || *old != model {
			records = append(records, rareRecord{"capacity", 0, model.ID, []field{{"live_workers", model.LiveWorkers},
				{"live_capacity_rps", model.LiveCapacityRPS}, {"floor_sum_rps", model.GetFloorSumRPS()},
				{"reserved_rps", model.GetReservedSumRPS()}, {"shortfall_rps", model.GetShortfallRPS()},
				{"live_capacity_tokens_per_second", model.LiveCapacityTokens},
				{"floor_sum_tokens_per_second", model.FloorSumTokens}, {"reserved_tokens_per_second", model.ReservedTokens}}})
		}
	}
	return records
}

// listModelFields gives tenants as null for a public model.
func listModelFields(before *catalog.Catalog, change *catalog.Change, model *catalog.ListedModel, actor field) []field {
	var tenants []string
	if model.IsPrivate {
		tenants = []string{}
	}
	for _, id := range model.Tenants {
		tenant := before.GetTenant(id)
		if index := slices.IndexFunc(change.Tenants, func(added catalog.Tenant) bool { return added.ID == id }); index >= 0 {
			tenant = &change.Tenants[index]
		}
		if tenant != nil {
			tenants = append(tenants, tenant.Name)
		}
	}
	routes := map[string]uint32{}
	for _, route := range model.Routes {
		routes[route.Model] = route.Weight
	}
	return []field{{"pool", model.Pool}, {"backend_name", model.BackendName}, {"routes", routes}, {"tenants", tenants},
		{"deleted", model.Deleted}, actor}
}

func describeRestore(restore catalog.Restore, actor field) rareRecord {
	lostAfter := field{"lost_after", nil}
	if restore.LostAfter != 0 {
		lostAfter.value = formatTime(restore.LostAfter)
	}
	return rareRecord{
		"restore",
		0,
		0,
		[]field{
			{"epoch", restore.Epoch},
			lostAfter,
			{
				"lost_data",
				restore.Loss != catalog.NoLossKnown,
			},
			{"acknowledged", restore.Loss == catalog.LossAcknowledged},
			actor,
		},
	}
}

func getWorkerState(worker *catalog.Worker) string {
	switch {
	case worker.CountsAsCapacity():
		return "live"
	case worker.Liveness == catalog.Lost:
		return "lost"
	case worker.Liveness == catalog.Expired:
		return "expired"
	case worker.Drained:
		return "drained"
	case worker.Health == protocol.WorkerStopping:
		return "stopping"
	default:
		return "unhealthy"
	}
}

type contractKey struct {
	tenant protocol.TenantID
	model  protocol.ModelID
}

// listPlanWindows returns, in order, the current and later windows in which a plan of before or of change starts.
func listPlanWindows(before catalog.Plans, change *catalog.Change) []protocol.Window {
	if len(change.Plans) == 0 {
		return nil
	}
	first := max(change.Plans[0].From, change.Time.Window())
	var windows []protocol.Window
	for _, plan := range slices.Concat(before, change.Plans) {
		windows = append(windows, max(plan.From, first))
	}
	slices.Sort(windows)
	return slices.Compact(windows)
}

// getContractOrEmpty returns the contract of key in plan, or one without terms.
func getContractOrEmpty(plan *catalog.Plan, key contractKey) catalog.Contract {
	if found := plan.FindContract(key.tenant, key.model); found != nil {
		return *found
	}
	return catalog.Contract{Tenant: key.tenant, Model: key.model}
}

// hasSameTerms reports whether a and b differ at most in their reservations.
func hasSameTerms(a, b catalog.Contract) bool {
	a.ReservedRPS, a.ReservedTokens = b.ReservedRPS, b.ReservedTokens
	return a == b
}

// appendOptionalTerms appends the terms that contract sets.
func appendOptionalTerms(fields []field, contract *catalog.Contract) []field {
	for _, term := range []struct {
		field
		isSet bool
	}{
		{field{"token_weights", contract.Weights.ToMap()}, contract.IsTokenFloor()},
		{field{"max_concurrency", contract.MaxConcurrency}, contract.MaxConcurrency != 0},
		{field{"min_output_tokens_per_second", contract.MinOutputTokensPerSecond}, contract.MinOutputTokensPerSecond != 0},
		{field{"overflow", contract.GetOverflowName()}, contract.RejectsOverflow},
		{field{"starts_at", contract.StartsAt.ToBound()}, contract.StartsAt != 0},
		{field{"ends_at", contract.EndsAt.ToBound()}, contract.EndsAt != 0},
	} {
		if term.isSet {
			fields = append(fields, term.field)
		}
	}
	return fields
}

// describeContracts lists how change alters the contracts of the current and later windows. A record supersedes
// earlier ones from its window on, so each later difference from it needs a record too, even if before has it.
func describeContracts(before catalog.Plans, change *catalog.Change) (records []rareRecord) {
	if change.PlansVersion == 0 {
		return nil
	}
	described, hasContractRecord := map[contractKey]catalog.Contract{}, map[contractKey]bool{}
	var changed []catalog.Contract // in this window or an earlier one
	windows := listPlanWindows(before, change)
	for _, window := range windows {
		plan, oldPlan := change.Plans.FindPlan(window), before.FindPlan(window)
		for earlier, later := range plan.Changes(oldPlan) {
			changed = append(changed, *cmp.Or(earlier, later))
		}
		slices.SortFunc(changed, catalog.CompareContracts)
		changed = slices.CompactFunc(changed, func(a, b catalog.Contract) bool { return catalog.CompareContracts(a, b) == 0 })
		for _, listed := range changed {
			key := contractKey{listed.Tenant, listed.Model}
			contract, old := getContractOrEmpty(plan, key), getContractOrEmpty(oldPlan, key)
			announced, isDescribed := described[key]
			if !isDescribed {
				announced = old
			} else if hasContractRecord[key] {
				old = announced
			}
			hasNewTerms := !hasSameTerms(contract, old)
			if contract == announced && !hasNewTerms {
				continue
			}
			described[key] = contract
			next := rareRecord{"reservation", key.tenant, key.model,
				[]field{{"window", window}, {"floor_rps", contract.FloorRPS}, {"reserved_rps", contract.ReservedRPS}}}
			if contract.IsTokenFloor() {
				next.fields = append(next.fields, field{"floor_tokens_per_second", contract.FloorTokens},
					field{"reserved_tokens_per_second", contract.ReservedTokens})
			}
			if hasNewTerms {
				hasContractRecord[key] = true
				next.recordType = "contract"
				next.fields = append(
					next.fields,
					field{"deadline_ms", contract.Deadline.Milliseconds()},
					field{"burst", contract.Burst + contract.BurstTokens},
					field{"max_request_bytes", contract.MaxRequestBytes},
					field{"max_request_tokens", contract.MaxRequestTokens},
					field{"floor_bytes_per_second", contract.FloorBytesPerSecond},
					field{"deleted", plan.FindContract(key.tenant, key.model) == nil},
					getActorField(change),
				)
				next.fields = appendOptionalTerms(next.fields, &contract)
			}
			records = append(records, next)
		}
	}
	return records
}
