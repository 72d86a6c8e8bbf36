# A restart after a resumption let old disks elect a leader

- **Found by** an independent tester (a model) of recovery.
- **Symptom.** 2,743 of 2,744 bills vanished, and two guards panicked when the intact one returned.
- **Cause.** The log that the resumption chose was known only in memory, while the end of the recovery was on disk.
- **Fix.** The file `minimum-log` records it before the recovery ends, until the replica has a later entry.
- **Test.** `TestCrashDuringResumeKeepsTheBestLog`, `TestMinimumLogSurvivesARestartUntilItIsCleared`.
- **Cost.** One more synced file for a resumption. Earlier releases ignore it.
