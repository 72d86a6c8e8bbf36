# After a log was cut, a lost request was answered as completed and billed

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** 1,383 of 2,000 retries got 410 with a ticket that neither the log nor `usage` had, and could not run.
- **Cause.** The request ID archive kept the entries of the lost history.
- **Fix.** The ledger records the decision IDs that a restore skips, and ignores an archived ticket among them.
- **Test.** `TestRequestIDsFollowACutLog`, `TestSkippedDecisionsSurviveASnapshotAndAClone`.
- **Cost.** The ledger snapshot of a restored shard has version 3. A restore that precedes a snapshot of an earlier release is not recorded.
