# A late merge of a lost move ran requests from after the restore twice

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** The source of a lost move served 10 UUIDv7 keys after `restore acknowledge --force`. After the target returned, their retries made 20 bills. The upgrade of a cluster that 0.3.0 had rolled back did the same.
- **Cause.** The merge replaced the catalog's owners with those of the lost history, whose seal of the source preceded the new requests.
- **Fix.** A shard merges only its own ownership, as a sealed owner whose bounds are those of its ledger. The tenant stays where the catalog has it. No other owner changes, so the order and the time of the merges do not matter.
  Sealing the source again was rejected on paper: several tenants would move at once, and moves of the new epoch would still be overwritten.
- **Test.** `TestRestoredCatalogKeepsEveryShardThatOwnedATenant`, `TestRestoreOfALaterCatalogKeepsRequestsSinceAnEarlierRestore`.
- **Cost.** The operator must repeat a lost move. The source's log no longer stands in for a target that is down (retry-precedes-merge.md).
