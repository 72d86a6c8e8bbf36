# An interrupted `shard add` left a shard that never elected

- **Found by** an independent tester (a model) of storage.
- **Symptom.** After a kill or a full disk during the creation, all replicas stayed `recovering`, and new tenants were put on the shard. A full disk also ended every guard.
- **Cause.** An existing directory counted as a created replica, although the log is written after it. Any error stopped the process.
- **Fix.** A replica is created once its log is durable. The creation can be repeated, and is retried after an I/O error.
- **Test.** `TestShardAdditionSurvivesAnInterruptedCreation`, `TestCreateCanBeRepeatedAfterACrashAtEachOperation`.
- **Cost.** Two more directory syncs when a replica opens.
