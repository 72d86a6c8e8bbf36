# `shard remove` stopped halfway with scheduled floors

- **Found by:** a developer (a model), while fixing [the same symptom with the guards' capacities](guard-capacity-check-is-early-and-incomplete.md).
- **Symptom:** The command moved some tenants, and a later move was refused. It could also refuse a removal that fit, if the floors of the two shards were for different times.
- **Cause:** The plan added a tenant's current floor to a shard's highest floor to come. Each move is checked in every period.
- **Fix:** The full status has each tenant's scheduled changes (`floor_changes`). The plan sums them for each shard, and checks the peak.
- **Cost:** One status entry for each scheduled start or end. A guard of 0.4.0 sends none, so through it the plan sees only current floors.
- **Remains:** A capacity estimate that falls, or an `apply`, during the removal can refuse a later move. That refusal is right, and a repetition continues the removal.
- **Test:** `TestEvacuationIsPlannedWithScheduledFloors`.
