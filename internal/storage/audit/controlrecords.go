package audit

import (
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
		records[index] = slices.Concat(
			describeEntities(before, change.Change),
			describeContracts(before.Plans, change.Change),
		)
		before = before.Apply(change.Change)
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
				{"require_idempotency_key", tenant.RequireIdempotencyKey}, {"deleted", tenant.Deleted}, actor}},
		)
	}
	if moving := change.Ownerships.FindMoving(); moving != nil {
		if source, target := moving.GetMove(); source.State == catalog.OwnerActive {
			fields := []field{{"from_shard", source.Shard}, {"to_shard", target.Shard}, actor}
			records = append(records, rareRecord{"move", moving.Tenant, 0, fields})
		}
	}
	for _, key := range change.Keys {
		records = append(records, rareRecord{"key", key.Tenant, 0, []field{{"key_id", key.ID}, {"label", key.Label},
			{"admin", key.Tenant == 0}, {"read_only", key.ReadOnly}, {"revoked", key.Revoked}, actor}})
	}
	for _, worker := range change.Workers {
		if old := before.GetWorker(worker.ID); old == nil || getWorkerState(old) != getWorkerState(&worker) {
			records = append(records, rareRecord{"worker", 0, worker.ModelID, []field{{"worker", worker.Name},
				{"state", getWorkerState(&worker)}, {"slots", worker.Slots}, {"capacity_rps", worker.CapacityRPS}}})
		}
	}
	for _, model := range change.Models {
		if old := before.GetModel(model.ID); old == nil || *old != model {
			records = append(records, rareRecord{"capacity", 0, model.ID, []field{{"live_workers", model.LiveWorkers},
				{"live_capacity_rps", model.LiveCapacityRPS}, {"floor_sum_rps", model.FloorSumRPS},
				{"reserved_rps", model.ReservedRPS}, {"shortfall_rps", model.GetShortfallRPS()}}})
		}
	}
	return records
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

// describeContracts lists how change alters the contracts of the current and later windows.
func describeContracts(before catalog.Plans, change *catalog.Change) (records []rareRecord) {
	if change.PlansVersion == 0 {
		return nil
	}
	described := map[contractKey]catalog.Contract{}
	for _, plan := range change.Plans[max(change.Plans.FindIndex(change.Time.Window()), 0):] {
		window := max(plan.From, change.Time.Window())
		oldPlan := before.FindPlan(window)
		contracts := slices.Clone(plan.Contracts)
		for _, old := range oldPlan.Contracts {
			if plan.FindContract(old.Tenant, old.Model) == nil {
				contracts = append(contracts, catalog.Contract{Tenant: old.Tenant, Model: old.Model})
			}
		}
		for _, contract := range contracts {
			key := contractKey{contract.Tenant, contract.Model}
			var old catalog.Contract
			if found := oldPlan.FindContract(key.tenant, key.model); found != nil {
				old = *found
			}
			if contract == old || contract == described[key] {
				continue
			}
			described[key] = contract
			next := rareRecord{"reservation", key.tenant, key.model,
				[]field{{"window", window}, {"floor_rps", contract.FloorRPS}, {"reserved_rps", contract.ReservedRPS}}}
			old.ReservedRPS = contract.ReservedRPS
			if old != contract {
				next.recordType = "contract"
				next.fields = append(
					next.fields,
					field{"deadline_ms", contract.Deadline.Milliseconds()},
					field{"burst", contract.Burst},
					field{"max_request_bytes", contract.MaxRequestBytes},
					field{"max_request_tokens", contract.MaxRequestTokens},
					field{"floor_bytes_per_second", contract.FloorBytesPerSecond},
					field{"deleted", plan.FindContract(key.tenant, key.model) == nil},
					getActorField(change),
				)
			}
			records = append(records, next)
		}
	}
	return records
}
