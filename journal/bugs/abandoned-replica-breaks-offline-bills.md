# A pruned range between two replicas is no damage

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** With an abandoned replica in one `--data-dir` and the pruned current one in another, `usage` and `audit verify` reported a corrupt log.
- **Cause:** The merged history started at the earliest replica, so the pruned range was a gap.
- **Fix:** The reader omits a replica that ends before a pruned range that no directory has. That also covers a guard that has been stopped for long. `audit verify` checks such replicas separately. A gap after an archive is still an error.
- **Cost:** None.
- **Test:** `TestPrunedRangeAfterAnAbandonedReplicaIsNoDamage`.
