# A retry after a lost response reverted a later move or removal

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `shard move acme 1` took effect, and its retry moved the tenant back after `shard move acme 2`. A retried `member add` registered a removed guard again.
- **Cause.** A superseded change of several steps took a new fencing token, whatever had superseded it.
- **Fix.** The catalog keeps the latest token of each guard and moved tenant. A change that has begun keeps its token, and stops for good after a later change of the same subject.
- **Test.** `TestRetriedMoveDoesNotRevertALaterOne`, `TestRetriedAdditionDoesNotRevertALaterRemoval`.
- **Cost.** Of two concurrent commands for one guard or tenant, the earlier can fail. The catalog has one more record for each name of a guard or moved tenant.
