# A restore of the control group hid that a shard was finalized

- **Found by:** an independent tester (a model) of the rolling upgrade.
- **Symptom:** The control group was restored to before `upgrade finalize`, while a shard kept its disks. `upgrade status` said that any node can roll back. A gateway of 0.4.0 then answered that shard's tenants with 503.
- **Cause:** A ledger never lowers its version, and the catalog did not learn of it.
- **Fix:** `restore acknowledge`, which every such restore needs, asks the shards' leaders, and raises the catalog's version to theirs.
- **Rejected:** A field in the shard's report of its resumption. That frame is written in the catalog's version, which is the one that is wrong.
- **Cost:** The command gathers the guards' reports once. A shard that has no leader then, after `--force`, needs a repetition.
- **Test:** `TestRestoredControlGroupTakesTheVersionOfAFinalizedShard`.
