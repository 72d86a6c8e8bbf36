# Another process's lock keeps expired results unavailable (open for a standby)

- **Found by** an independent tester (a model) of results and reports, by reading the code; not shown on real processes.
- **Symptom.** Expired results of earlier registrations are `result_unavailable`, not `result_expired`. No result is lost.
- **Cause.** A lock that is held or unreadable counts as a process with results. A crashed process of another user left an unreadable one. A standby holds its lock until a guard answers it.
- **Fix.** The lock file, which is empty, is readable by all users.
- **Test.** `TestProcessOfAnotherUserCanProbeTheLock`.
- **Open.** A standby that reaches no guard keeps its lock even if it loaded nothing. No fix was attempted. `TestStandbyWithoutAGuardDelaysNoExpiry` is expected to fail.
