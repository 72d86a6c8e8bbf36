# The tenant and model IDs of a shard that stayed down were unknown

- **Found by** a developer (a model) of the restore fixes.
- **Symptom.** In a new epoch, no tenant could be created until the shard returned. A new model could be, and got the ID of a lost model, whose bills on that shard then had the new name.
- **Cause.** IDs were consecutive, and only the shard's log has those of the lost history.
- **Fix.** IDs jump in each epoch to a clock of 2 IDs a second, and may lead it by less than 2^20. An epoch that lacks a shard's report starts 2^20 ahead, above every earlier history.
  Model IDs have 32 bits, and nothing is indexed by an ID any more. Shards report the IDs that the catalog lacks, instead of their highest.
  Tenants now wait as models do: for 5 s, or until a restore is acknowledged. They are not placed on an unmerged shard.
- **Test.** `TestLostShardBlocksNoNewTenant`, `TestNewModelHasNoBillsOfASkippedShard`, `TestHistoriesWithoutAShardsReportShareNoTenantID`, `TestNewTenantAvoidsAnUnmergedShard`, `TestWorkersNewModelHasNoIDOfASkippedShard`.
  The second now runs real processes, because its unit test chose the model's ID itself.
- **Cost.** Catalog change 9 and shard entry 6. A tenant or model that is created after a restore or a move takes 3 more bytes in a record, and a search instead of an index for each lookup.
  While a shard's report is missing, and for up to 6 days after a creation in that state, only 2 tenant IDs and 2 model IDs accrue each second. Like key IDs, they rely on cluster time not going back across a restore.
- **Later.** The lead of 2^20 was removed, which changed that cost (tenant-ids-lead-the-clock.md).
