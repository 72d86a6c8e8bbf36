# After a restart of all guards, the leader lacks the demotions for 1 s (open)

- **Found by:** an independent tester (a model) of the latest fixes.
- **Symptom:** A floor had moved away from a contract with long requests, and all guards were down for 11 s. Then 174 of the other contract's 1,980 requests missed a deadline of 300 ms, all in the first second.
- **Cause:** Demotions are not in the log, and those on the workers expire after 10 s. For `restoredOutcomeTimeout`, the leader does not count the outage toward a restored job's age, because the job may have ended.
- **Tried:** With that timeout at 0, none of 1,980 was late in one run. But jobs that ended during any outage then count as long-running until their outcomes arrive:
  in `TestNewLeaderGivesNoBurstAllowanceBesideLongRunningJobs`, 1 of a burst's 8 requests stayed conforming after an outage of 2 s. That needs no lower floor, so the change was not kept.
- **Not tried:** Logging the demotions, which needs a new entry format.
- **Test:** expected to fail: `TestRestartedLeaderDemotesOldJobsWithinAnotherContractsDeadline`.
