# After a restore, `shard add` reopened a shard that the restore had lost

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A new tenant read 20 of 20 responses of another, and was billed for them. If only one replica had the old log, the new shard had no leader.
- **Cause.** A shard's only identity was its ID, which a restored catalog assigns again. The old directory counted as the new shard's. Nothing kept the old
  shard's Raft messages, announced leaders and reports from the new one either.
- **Fix.** The catalog records the epoch in which a shard is added. Its directory, Raft messages, announced leaders and resumptions carry that epoch, and a guard
  uses none with another. Once the restore is acknowledged or the ID is assigned again, it moves a lost shard to `superseded/`. The control leader ignores reports of other epochs.
  Moving the shards aside together with the control log was rejected on paper: a guard that returns late runs its old replica before it learns of the restore.
- **The same cause** applied to model IDs, which an intact shard's bills use. They are now reserved as tenant IDs are.
- **Test.** `TestShardAddedAfterARestoreHasNoDataOfALostShard`, `TestRestoreNeverReusesAModelIDOfAShard`, `TestFormat7HasNoShardCreations`.
- **Cost.** Catalog format 8 once a shard is added after a restore, and 1 to 4 bytes in each Raft message. In a new epoch, the workers of a new model
  wait for the shards' reports (lost-shard-blocks-changes.md).
