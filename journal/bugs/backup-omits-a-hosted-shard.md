# A backup of a recovering guard succeeded without its shards

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** In 7 of 32 successful backups of a guard that had lost its disk, the backup had only the control group. `restore` refused it.
- **Cause.** `backup` copied the shards that the directory had, and did not compare them with those that the catalog gives the guard.
- **Fix.** It waits up to 5 s for every hosted shard, and then fails.
- **Cost.** A guard cannot be backed up while a replica is being added to it.
- **Test.** `TestGuardWithoutAHostedShardIsNotBackedUp`.
