# Silent former shard pauses retention

- **Found by:** an independent reviewer (a model) of results, on real processes.
- **Symptom:** While a moved tenant's former shard lacks its majority, no tenant's unfetched results on its new shard expire, so in-floor asynchronous requests can get `result_storage_full`. 163 of 400 requests of another tenant failed, with a retention of 3 s and 400 kB of storage. A regression of 69484d7.
- **Cause:** `listAvailableShards` omits the whole shard, because an `Availability` cannot exclude one tenant. Listing the shard would let the moved tenant's billed results expire.
- **Fix:** `Availability` lists the live shard, and names the moved tenant on it in `Exclusions`. The worker pauses only that tenant's retention.
- **Cost:** A field in node protocol 6. During the outage, an answer has an entry for each affected tenant and live shard.
- **Test:** `TestMovedTenantsSilentShardPausesNoOtherTenantsRetention`, `TestRetentionPausesOnlyForAnExcludedTenant`.
