# A shard that was lost for good blocked expiry, moves, `shard add` and new models

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** In a new epoch, a tenant that had left the shard got 503 for new keys after the retention, and the other changes failed for ever.
- **Cause.** They all waited for every shard's report, because a merge could replace any ownership.
- **Fix.** A merge now only adds an owner (late-merge-runs-requests-twice.md), so expiry, moves and `shard add` wait for nothing. A new model waits for 5 s, or until a restore is acknowledged.
- **Test.** `TestLostShardBlocksNoExpiryMoveShardOrModel`.
- **Cost.** A model ID could be reused again, until a later fix (skipped-shard-ids.md).
