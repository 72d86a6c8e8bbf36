# A shard does not resume if the guard with the earlier backup leads

- **Found by** a developer (a model), when `TestMovedReplicaRestoresFromABackupBeforeItsAddition` failed once.
- **Symptom.** After a replica's move from guard-1 to guard-4, guard-4 restores the shard from before the move, and the others from after it. With eight copies of the test at once, 3 of 24 runs had no shard leader for 60 s.
  `cb51ec5f` passed 24 of 24 a minute later, so a change in the timing of the first election is not excluded. The code below is older than that.
- **Cause,** from one run's logs and the code. guard-4 won the first election, and committed its own amendment, which returns the replica to guard-1. guard-1 has no copy, and guard-4 no longer runs its own, so neither set of voters is complete.
  The test's comment had named that condition, but the test did not check it.
- **State.** Open; a fix was undone (below). An amendment must depend on which log the shard resumes from, which one guard does not know. No data is lost.
- **Test.** That test is now **skipped in a run in which guard-4 leads first**, and is otherwise unchanged. `TestShardResumesWhicheverGuardLeadsAfterARestoreFromDifferentBackups` is the same without the skip, and is expected to fail.

## A fix that was undone

`experiments/restore-without-an-amendment.patch` omits a shard from the amendment if the catalog's replicas include a quorum of its log's voters. All those replicas then wait, and the best log among them wins.
Its deterministic reproduction failed 4 of 4 runs before and passed after, and the test above passed 24 of 24 without its skip.

An independent tester (a model) of the change found four regressions, with a shard's log from before a move and a control log from after it. Three need only the documented procedure, with the same backups on all guards:

| Case | With the patch | Without |
|---|---|---|
| One guard is killed just after the resumption | No leader in 3 of 3 | 0 of 2 |
| Pruned logs at cluster version 0 | `usage --data-dir` fails on the old host in 2 of 2 | 0 of 2 |
| The new host is absent | No service, and `status` understates the lost period | It serves |
| Only the old host has a later backup | 25 more bills are lost, within the reported period | 0 of 1 |

The old host votes again, but gets no copy. A first version gave it one, and in 1 of 6 runs the earlier log's voters then resumed without the later log.
The bug needs different backups, which the procedure forbids, and loses nothing, so the regressions are worse. An amendment to the union of both sets could let two quorums resume.
A full fix would let the replica with the best log ask the control leader for its voters, which needs a new frame.
