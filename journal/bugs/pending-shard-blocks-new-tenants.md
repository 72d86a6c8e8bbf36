# A pending shard blocked new tenants after a move of the directories

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** `apply` failed until the guard that had died during `shard add` returned.
- **Cause.** New tenants waited for the report of a shard that had never run.
- **Fix.** After 5 s, a pending shard is skipped unless a loss is known. After a loss it still blocks, because it may have run in the lost history.
- **Test.** `TestPendingShardBlocksNewTenantsOnlyAfterALoss`.
- **Cost.** An undeclared rollback into a `shard add` is not covered (undeclared-rollback.md).
