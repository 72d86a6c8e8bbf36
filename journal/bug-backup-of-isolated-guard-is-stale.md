# The backup of a cut-off or removed guard is stale, and succeeds (open)

- **Found by** a developer (a model), from a tester's lead.
- **Symptom.** On processes, a running guard was cut off, or was removed while it was down. Its `backup` exited with status 0 and had 10 of 20 bills.
  It printed the true end time of each log, and `usage` of the backup was not final.
- **Cause.** `backup` reads only the directory, and checks only that its groups agree with each other.
- **Fix.** None was built. To try: detect that the guard runs, and then require each log to advance.
- **Test.** `TestBackupOfARunningIsolatedGuardFails`, which is expected to fail.
