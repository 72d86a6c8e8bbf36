# A mistyped store turns final answers into 503

- **Found by:** two independent testers (models), of result stores and of operations.
- **Symptom:** A `result_store` that was wrong for 2 s made 10 of 10 retries `result_unavailable` instead of `result_expired`, for a whole `request_id_retention`.
- **Cause:** Gateways read every former store, and cannot tell one that never existed from an unmounted one with results.
- **Fix:** From cluster version 1, a new store is *pending* in the catalog. Workers write only its marker, and report that in a heartbeat; the leader then logs its activation, and only then do results go there. Gateways do not read a pending store, and the next `apply` drops it.
- **Tried:** at first any former store stayed in use until the activation, also `--data-dir` or none. A test that kills the worker soon after the change then lost a result on a busy machine, probably because the first write to S3 was slow. Only a former shared store stays in use now.
- **Cost:** at a change from `data-dir`, completions without a waiting client wait for one more write and two heartbeats.
- **Test:** `TestMistypedStoreDelaysNoResultAndBlocksNoFinalAnswer`, `TestPendingResultStoreIsNeitherUsedNorKept`.
