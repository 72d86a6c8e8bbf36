# Guards that shared a `--watermark-dir` took themselves for rolled back

- **Found by** an independent tester (a model) of the operator's tools, as a lead from a trial of power loss.
- **Symptom.** Three guards had the same `--watermark-dir`. After a kill of all, their replicas reported `rolled back`, and the cluster was not healthy within 60 s.
- **Cause.** Only the default directory had the cluster's and the guard's name. In an explicit one, all guards wrote `GROUP.watermark`, and another replica's ID in it counts as a replaced disk.
- **Fix.** The first guard creates the file `owner` with its cluster and name, and keeps the directory. Each other guard uses a subdirectory.
- **Options.** A subdirectory for every guard would hide the existing watermarks at the upgrade and at a rollback. Refusing a shared directory would stop a guard in the rolling upgrade, and a replacement with a new name on the same volume.
- **Cost.** One small file. In a directory that is already shared, guards of 0.4.0 overwrite the first upgraded guard's watermarks until they are upgraded too.
- **Test.** `TestGuardsThatShareAWatermarkDirectoryResumeAfterAKill`.
- **A regression,** found by an independent tester (a model) of the change: an empty `owner` sent the guard to a new subdirectory, which hid a rollback. The file now appears whole, by a hard link, and a guard refuses an empty one (`TestEmptyOwnerFileHidesNoWatermarks`).
- **A regression of that,** found by an independent tester (a model) of the upgrade: on a file system without hard links, such as exFAT, a guard that ran on 0.4.0 no longer started. The file is now written by a rename, under a lock.
  Only the tester's script, which makes `linkat` fail, shows the bug; `TestOneOfConcurrentGuardsOwnsTheWatermarkDirectory` covers the lock, and passed before too.
