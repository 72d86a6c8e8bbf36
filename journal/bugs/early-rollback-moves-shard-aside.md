# A rollback to too old a copy moved an intact shard aside

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** After a second rollback, to the right copy, the shard had three empty replicas.
- **Cause.** A guard moved a replica to `superseded/` as soon as its catalog lacked the shard.
- **Fix.** It waits until the restore is acknowledged, or another shard has the ID.
- **Test.** `TestSecondRollbackFindsAShardThatTheFirstLacked`.
- **Cost.** Until then, the lost shard's directory stays in the data directory.
