# Three seconds without descriptors destroyed a shard

- **Found by** an independent tester (a model) of storage.
- **Symptom.** Every guard quarantined its intact request IDs, snapshot and log. The shard never returned, and 5,000 bills were only in `damaged/`.
- **Cause.** The request ID archive took every error but `ENOSPC` for damage. All replicas write a generation at the same entry, so one cause hit all.
- **Fix.** Only corrupt, truncated or missing content is damage. Writes and lookups are retried after any other error, and merges are postponed.
- **Test.** `TestIOErrorAtEachOperationIsNoDamage`. `TestIOErrorAtEachOperationLosesNothing` injects four kinds of error at each file operation of the log.
- **Cost.** A lasting `EIO` is [repaired](unreadable-request-ids.md) after about 3 s, and only while the other voters are complete.
