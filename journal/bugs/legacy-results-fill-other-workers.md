# Legacy results fill other workers

- **Found by:** an independent reviewer (a model) of results, on real processes.
- **Symptom:** Workers that share a `--data-dir` each load the results that 0.3.0 saved. Until they expire, the copies can cause `result_storage_full` and delay a drained worker's exit. 38 and 30 of 60 in-floor asynchronous requests failed with 200 kB of storage. A regression of 69484d7.
- **Cause:** The file names no owner, so `readLegacyResults` gives it to every worker, and no Ack reaches the copies.
- **Fix:** Results of 0.3.0 are charged to no tenant, also after another restart. The worker that delivers one appends its key to a file in the shared directory, and the others remove their copies.
- **Cost:** They use memory beside `--max-unfetched-bytes`, at most what one worker saved. A drained worker still waits for those that no client has fetched, because they may be its own. A saved result has a new gob field, `IsLegacy`, which is false in older files.
- **Test:** `TestLegacyResultsUseNoStorageOfAnotherWorker`, `TestDrainedWorkerWaitsOnlyForLegacyResultsThatNoClientHasFetched`, `TestWorkerWithOnlyLegacyResultsRequestsAvailability`, `TestRunningWorkerRemovesALegacyResultThatAnotherHasDelivered`.
- **A regression,** found by an independent tester (a model) of this fix: `floorguard_worker_unfetched_result_bytes` omitted these results. It counts them again (`TestUnfetchedBytesMetricCountsLegacyResults`).
