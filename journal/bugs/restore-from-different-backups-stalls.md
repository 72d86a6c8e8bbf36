# A shard does not resume if the guard with the earlier backup leads

- **Found by** a developer (a model), when `TestMovedReplicaRestoresFromABackupBeforeItsAddition` failed once.
- **Symptom.** After a replica's move from guard-1 to guard-4, guard-4 restores the shard from before the move, and the others from after it. With eight copies of the test at once, 3 of 24 runs had no shard leader for 60 s.
  `cb51ec5f` passed 24 of 24 a minute later, so a change in the timing of the first election is not excluded. The code below is older than that.
- **Cause,** from one run's logs and the code. guard-4 won the first election, and committed its own amendment, which returns the replica to guard-1. guard-1 has no copy, and guard-4 no longer runs its own, so neither set of voters is complete.
  The test's comment had named that condition, but the test did not check it.
- **State.** Open, and no fix was built. An amendment must depend on which log the shard resumes from, which one guard does not know. No data is lost.
- **Test.** That test is now **skipped in a run in which guard-4 leads first**, and is otherwise unchanged. `TestShardResumesWhicheverGuardLeadsAfterARestoreFromDifferentBackups` is the same without the skip, and is expected to fail.
