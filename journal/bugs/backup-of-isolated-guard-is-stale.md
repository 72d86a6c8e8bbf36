# The backup of a cut-off or removed guard was stale, and succeeded

- **Found by** a developer (a model), from a tester's lead.
- **Symptom.** On processes, a running guard was cut off, or was removed while it was down. Its `backup` exited with status 0 and had 10 of 20 bills.
  It printed the true end time of each log, and `usage` of the backup was not final.
- **Cause.** `backup` read only the directory, and checked only that its groups agree with each other.
- **Fix.** If a process has locked the control log, `backup` waits up to 5 s for the commit of a new control entry. That needs no help from the guard, so it covers a paused one.
  It cannot serve for shards, because an idle shard logs nothing. A guard therefore locks `lag.lock` while a replica has no leader or lacks committed entries,
  and `backup` waits up to 5 s more for that lock's release.
- **Cost.** A backup waits for a control commit or two, 100 ms apart. While one of its groups has no majority, a guard must be stopped for a backup.
- **Limits.** A stopped guard is copied as it is: its directory cannot show what followed. So is one whose locks the file system does not show to `backup`.
  A guard of 0.3.0 or earlier has no `lag.lock`, so only its control log is checked.
- **Tests.** `TestBackupOfARunningIsolatedGuardFails`, `TestBackupOfAGuardThatIsCutOffFromItsShardFails`.
  `TestShardFromBeforeARemovalRestoresWithTheRemovedGuardsBackup` now stops its removed guard before the backup.
