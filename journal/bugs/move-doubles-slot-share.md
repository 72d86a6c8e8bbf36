# A move doubled a slot share

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** After one `shard move` of a contract with 30 s requests, another contract had 186 of 216 requests late.
- **Cause:** The target counted from 0, while the source's jobs kept their priority.
- **Fix:** A former shard reports the slots of the tenant's long-running conforming jobs, the control leader publishes them in the catalog, and the target counts them toward the share. It demotes what it assigned beyond that meanwhile. Then 0 of 216 were late.
- **Rejected:** Demoting all of the source's jobs. That preempts streams of a tenant within its share.
- **Cost:** Catalog changes with these counts have format 6, and shard reports have a new field. The count of a shard that is silent for 1 s is dropped.
- **Test:** `TestJobsOnAFormerShardCountTowardTheShare`, `TestHeldSlotsArePublishedUntilTheirShardIsSilent`.
