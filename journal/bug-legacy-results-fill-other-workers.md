# Legacy results fill other workers

- **Found by:** an independent reviewer (a model) of results, on real processes.
- **Symptom:** Workers that share a `--data-dir` each load the results that 0.3.0 saved. Until they expire, the copies can cause `result_storage_full` and delay a drained worker's exit. 38 and 30 of 60 in-floor asynchronous requests failed with 200 kB of storage. A regression of 69484d7.
- **Cause:** The file names no owner, so `readLegacyResults` gives it to every worker, and no Ack reaches the copies.
- **Fix:** open. None was attempted, for lack of time.
- **Test:** `TestLegacyResultsUseNoStorageOfAnotherWorker`, expected to fail.
