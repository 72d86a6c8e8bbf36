# A shard without entries has no last entry

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** After the restore of a backup taken during `shard add`, the lost period started in 1970.
- **Cause:** The period starts at the earliest last entry of any group, and an empty log counted as time 0.
- **Fix:** For such a shard it starts at the first API key of its tenants. Without one, the shard does not extend it.
- **Cost:** None.
- **Test:** `TestLostPeriodOfAShardWithoutEntries`.
