# An empty replica kept a restored shard from resuming

- **Found by** a developer (a model) who ran `TestGuardsRestoreAShardFromBothSidesOfAMove` six at a time on 3 cores. About 5 of 15 runs failed.
- **Symptom.** Guards restored a shard from both sides of a replica's move, and it never had a leader.
- **Cause.** The new host's backup of the shard preceded the move, so `restore` gave it no copy, and expected the catalog to return to the old replicas. A control leader that had
  restored the later backup kept the new ones. The new host then ran an empty replica, and a group does not resume while a voter is empty.
- **Fix.** `restore` also writes a shard for a guard that only the backup's own catalog lists as a host. That replica reports its true log, and the rule of resumption is unchanged.
  Accepting an empty voter was rejected without building it: its real disk may only be unmounted, and hold later commits.
- **Cost.** If the catalog does return to the old replicas, that guard keeps an unused copy of the shard, as after a removal.
- **Test.** `TestMovedReplicaRestoresFromABackupBeforeItsAddition`, `TestGuardsRestoreAShardFromBothSidesOfAMove`.
