# A worker behind TCP resets made its results expired

- **Found by:** independent testers (models) of clients and of request histories.
- **Symptom:** 20 of 20 billed results got the final 410, and were served after the partition.
- **Cause:** A reset, missed heartbeats and a refused dial counted as proof of a crash.
- **Fix:** That heuristic is removed. Only the worker's answer or the end of its retention gives `result_expired`.
- **Test:** `TestOutputIsExpiredOnlyWithProof`.
- **Cost:** After a real crash, clients get `result_unavailable` until the worker returns or the retention ends.
