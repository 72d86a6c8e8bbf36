# A shard did not resume if a guard with the earlier backup led

- **Found by** a developer (a model), when `TestMovedReplicaRestoresFromABackupBeforeItsAddition` failed once. With eight copies at once, 3 of 24 runs failed.
- **Symptom.** After a replica's move from guard-1 to guard-4, guards restored the shard from both sides of the move. It had no leader for 60 s if the first control leader had the earlier log.
- **Cause.** That leader committed its amendment, which returned the replica to guard-1, without knowing which log the others had. guard-4 closed its replica, and guard-1 had no copy, so neither set of voters was complete.
  If only guard-4 had the later log, the amendment closed that log's only replica. Giving one guard the longest control log, and keeping guard-4's replica closed until the control group resumed, failed 4 of 4 runs.
- **Fix.** `restore` omits a shard from the amendment if the catalog's replicas include a quorum of its log's voters. The shard then resumes by the existing rule: all those replicas wait, and the best log among them wins.
  Its leader, which knows that log, updates the catalog. No frame, stored format or rule of resumption changed.
  A replica that is no voter in its own backup now gets an empty log that is marked as restored. A copy could be the longest log, and a non-voter cannot resume from it.
- **A first version** still gave the old host a copy. In 1 of 6 runs it opened that while it replayed its control log, and the earlier log's voters resumed without guard-4's later log. The old host now gets none, and catches up from its peers.
- **Rejected on paper.** An amendment to the union of both sets: the earlier log's voters and the later log's could resume at once, with disjoint quorums.
- **Cost.** With a control log from after a move and a shard's log from before it, the new host must start, as the procedure already says.
  The old host copies the shard from its peers. It is not asked, so if it alone restored a later log from before the move, the shard resumes without those entries, which then belong to the reported lost period.
- **Test.** `TestShardResumesFromTheLaterBackupIfTheControlLeaderHasTheEarlier`, `TestShardResumesFromDifferentBackupsBeforeAMove`. `TestMovedReplicaRestoresFromABackupBeforeItsAddition` has no skip any more, and passed 24 of 24, eight at once on 3 cores.
- **Open.** If the catalog's replicas include no quorum of the earlier log's voters, as after two moves or the move of a single replica, or if one of them is leaving the cluster, the amendment is still needed, and is still one guard's guess.
  `TestShardResumesFromDifferentBackupsAfterMostReplicasMoved` is expected to fail. The backups are unchanged, so a restore of all guards from the same ones resumes.
  A fix would let the replica with the best log ask the control leader for its voters, which needs a new frame. It was not built.
