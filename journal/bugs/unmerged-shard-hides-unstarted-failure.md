# An unmerged shard hid the outcome of a ticket that failed before it started

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** The control voters moved while an empty shard was down. Asynchronous requests without a key then timed out in the queue, and their lookups got 503.
- **Cause.** Such a failure frees its request ID, and the fix of retry-precedes-merge.md refused the lookup of every free ID.
- **Fix.** A ticket of the current epoch is answered, because an unmerged shard has no later one.
- **Test.** `TestUnmergedShardHidesNoUnstartedFailureOfTheCurrentEpoch`.
- **Cost.** None. Until the merge, the lookup of such a ticket still gets 503 if it is of an earlier epoch, or if its tenant has moved since.
