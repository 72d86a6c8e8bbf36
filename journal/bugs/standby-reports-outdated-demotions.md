# A standby reported outdated demotions

- **Found by:** the fixer (a model) of `failover-ends-demotions.md`, from reading the code.
- **Symptom:** In a unit test, the scheduler reported a finished job as demoted, and demoted jobs as promoted. A ticket that reused the finished job would have become preemptible. This was not run on a cluster.
- **Cause:** A standby's scheduler collects both lists until the replica leads.
- **Fix:** Each list is filtered by its jobs' current state when it is taken.
- **Cost:** None known.
- **Test:** `TestTakenDemotionsAndPromotionsAreCurrent`.
