# A delay does not make a backup consistent

- **Found by:** an independent tester (a model) of recovery.
- **Symptom:** After the restore of a guard whose control replica lagged, a new tenant had another's 51 bills and read its response.
  A backup taken during `member remove` restored a shard that never resumed.
- **Cause:** `backup` slept 200 ms between the shards and the control group, and compared nothing.
- **Fix:** It captures again until the control log is as recent as each shard's lease and lists each shard's voters, and fails after 5 s.
  After any restore, the control group reserves the tenant IDs that only a shard knows, and publishes plans above a shard's version.
  Without that, such a shard never got a lease. `restore` lists a shard's earlier voters in the catalog again.
- **Cost:** A guard whose control replica lags has no backup. After a restore, a new tenant waits until every shard has reported to the current control leader,
  so a shard without a leader can block it, however old the restore is.
- **Test:** `TestInconsistentDirectoryIsNotBackedUp`, `TestGroupsFromDifferentTimesResume`, `TestRestoreNeverReusesATenantIDOfAShard`, `TestResumedShardGetsPlansWithAHigherVersion`.
