# The check of a guard's capacity ran too early, too late, and with another guard's rate

- **Found by:** an independent tester (a model) of the fix in `guard-leads-more-than-it-can-decide.md`, on processes.
- **Symptoms:**
  1. After a rolling upgrade from 0.4.0 and before `upgrade finalize`, `status --check` failed and increases of floors were refused.
  2. `shard remove` moved some tenants and then refused the next move.
  3. `apply` accepted floors beyond a guard with one thread whose peers had four.
- **Causes:** The check took the second highest known rate among a shard's replicas. Before cluster version 1 that was the answering guard's own, the only known one (1); later it ignored the slowest guard (3).
  The client planned a removal with the shards' capacities alone (2).
- **Fix:** `listGuardCapacities` lists each guard's own rate with the shards that it can lead at once, and is empty before cluster version 1. `apply`, `shard move`, `status` and the plan of `shard remove` all check that list.
- **Cost:** The full status has a new field, `guard_capacities`. One slow guard now bounds the floors of the shards that it can lead together.
- **Limits:** [Scheduled floors](shard-remove-ignores-scheduled-floors.md) needed another fix. With an estimate that falls meanwhile, a later move can still be refused; a repetition continues the removal.
  `shard rebalance` plans without either capacity.
- **Tests:** `TestGuardCapacityIsNotCheckedBeforeClusterVersion1`, `TestEvacuationIsPlannedOnlyIfEveryMoveFitsTheGuards`, `TestSlowGuardIsCheckedWithItsOwnCapacity`.
