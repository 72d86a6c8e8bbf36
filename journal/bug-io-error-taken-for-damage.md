# Three seconds without descriptors destroyed a shard

- **Found by** an independent tester (a model) of storage.
- **Symptom.** Every guard quarantined its intact request IDs, snapshot and log. The shard never returned, and 5,000 bills were only in `damaged/`.
- **Cause.** The request ID archive took every error but `ENOSPC` for damage. All replicas write a generation at the same entry, so one cause hit all.
- **Fix.** Only corrupt, truncated or missing content is damage. Writes and lookups are retried after any other error, and merges are postponed.
- **Test.** `TestIOErrorAtEachOperationIsNoDamage`. `TestIOErrorAtEachOperationLosesNothing` injects four kinds of error at each file operation of the log.
- **Cost.** A replica with a lasting `EIO` no longer repairs itself from a peer. It logs the error and waits for a new disk.
