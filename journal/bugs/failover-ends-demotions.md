# A failover ended demotions for a whole deadline

- **Found by:** an independent tester (a model) of the scheduler, before a release.
- **Symptom:** After a floor had moved away from a contract with long requests, the leader was killed. Then 1,807 of the other contract's 1,980 requests were late.
- **Cause:** Workers dropped a demotion after 2 s. The new leader took all the time since the latest open ticket for an outage, and so waited another deadline before it demoted the jobs.
- **Fix:** The leader discounts that time only for its first second, in which delayed outcomes arrive, and a demotion lasts 10 s. Then 0 of 1,980 were late.
- **Cost:** If a promotion is lost, or falls into an election, the job stays preemptible for up to 10 s. In its first second, a new leader can still count demoted jobs as conforming; after an outage of over 9 s, so do the workers (`restarted-leader-lacks-demotions.md`).
- **Test:** `TestNewLeaderDemotesOldJobsWithoutWaitingForAnotherDeadline`.
