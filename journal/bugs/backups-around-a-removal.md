# Backups from both sides of a membership change did not combine

- **Found by** a review (by a model) of the restore. The stall and the non-voter were leads, and were reproduced on separate processes.
- **Symptom.** `restore` refused a shard's log from before a guard's removal together with a control log from after it. If guards restored a shard from different
  sides of a replica's move, it never had a leader. A backup from during `member add` left a non-voter in the shard's log that no guard hosted.
- **Cause.** Every voter of a restored log had to take part in its resumption, but only the catalog decides which guards run a replica.
- **Fix.** A restored shard resumes once all of the catalog's replicas wait, if they include a quorum of the best log's voters. No replica can have a leader then.
  The catalog then takes that log's voters, and the shard's leader removes the members that have left the cluster, and non-voters that no guard hosts.
- **Cost.** The shard may resume with two voters, which `status` reports. `restore` still refuses if no majority of a shard's voters is left; the earlier backup then
  restores with `--replace`. A shard still waits if one of its replicas was restored from backups of which neither the control log nor the shard's lists it; the procedure asks for the same backups everywhere.
- **Test.** `TestShardFromBeforeARemovalRestoresWithALaterControlLog`, `TestGuardsRestoreAShardFromBothSidesOfAMove`, `TestBackupFromDuringAnAdditionLeavesNoReplicaDown`,
  `TestRestoredGroupResumesWithoutAVoterOnlyIfAllHostsWait`.
