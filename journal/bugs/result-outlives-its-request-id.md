# A short `request_id_retention` hides a billed result

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** With `request_timeout` and `request_id_retention` of 20 s, 4 of 4 results of 17 s requests were not found 12 s after their completion, and stayed billed.
- **Cause:** The retention runs from the arrival, and the prune watermark ignored unfetched results.
- **Fix:** The leader keeps the watermark below each unsettled ticket that is within its worker's `--result-retention`.
- **Tried:** nothing else was built. Refusing such settings would have broken documented values.
- **Cost:** each eviction scans the unsettled tickets, and with such a setting the shard's other IDs stay as long. The stored copy is still swept at the sum of both settings, so the worker's loss after that gives a credit. For a tenant's former shard, see [move-hides-unfetched-result.md](move-hides-unfetched-result.md).
- **Test:** `TestUnfetchedResultOutlastsAShortRequestIDRetention`.
