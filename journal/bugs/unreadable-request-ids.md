# An unreadable request ID file was never repaired

- **Found by** an independent tester (a model) of the operator's tools. The [retry of I/O errors](io-error-taken-for-damage.md) caused it.
- **Symptom.** With `EIO` on one file, its replica counted as complete, and stalled the shard for 0.2 s each time that it led.
- **Cause.** `EIO` was retried however long it lasted, and the group was not told.
- **Fix.** After a failed read the replica is incomplete until it has read all its request ID files. After three failed attempts it replaces them from its peers, but only while all other voters, at least two, are complete. With `EIO` on all three guards for 20 s, no archive was discarded and none of 2,500 retries ran again.
- **Test.** `TestFailedReadMakesTheArchiveUnreadableUntilARecheckSucceeds`, `TestUnreadableArchiveIsReplacedOnlyFromTwoCompleteVoters`.
- **Cost.** One failed read makes the replica read its whole archive. Two replicas with lasting errors stay incomplete until one disk is replaced.
