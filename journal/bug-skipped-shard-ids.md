# The tenant and model IDs of a shard that stays down are unknown (open)

- **Found by** a developer (a model) of the restore fixes.
- **Symptom.** In a new epoch, no tenant can be created until the shard returns. A new model can be, and may get the ID of a lost model, whose bills on that shard then have the new name.
- **Cause.** IDs are consecutive, and only the shard's log has those of the lost history.
- **Fix.** None was tried. IDs would have to jump in each epoch, as key IDs do, but they index the catalog's lists. Tenants wait because a reused ID discloses responses.
  Models waited too, which blocked them for ever (bug-lost-shard-blocks-changes.md).
- **Test.** `TestLostShardBlocksNoNewTenant` and `TestNewModelHasNoBillsOfASkippedShard`, which are expected to fail.
- **Cost.** None.
