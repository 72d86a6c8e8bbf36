# A restore from around a replica's move left a running guard down

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** With a shard's backup from before the move and a control backup from after it, `status --check` never passed.
- **Cause.** The restored catalog listed a replica that was no voter in the shard's log, and nothing continued the move.
- **Fix.** The restored catalog lists exactly the voters of each shard's log.
- **Test.** `TestShardFromBeforeAReplicaMoveRestoresHealthy`.
- **Cost.** The operator repeats the move.
