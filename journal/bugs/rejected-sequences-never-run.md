# After one rejection, a request of several sequences timed out on an idle pool

- **Found by:** an independent tester (a model) of the scheduler, in the fix of `reserve-is-one-count.md`.
- **Symptom:** With 2 shards and workers that cannot cancel, 4 to 6 of 9 in-floor requests with `n=6` failed with `timeout`, after 7 s in which every slot was idle.
- **Cause:** After a rejection, the scheduler assumed for good that other shards pin all that they may. A job wider than every worker's reserve then fitted nowhere.
- **Fix:** It assumes that only if some worker's reserve fits the job, and only until the job's deadline. In three runs all 9 completed, within 526 ms.
- **Cost:** Such a job can be rejected several times.
- **Test:** `TestRejectedJobOfSeveralSequencesRunsOnAnIdlePool`, `TestRejectedJobWaitsForAnUnreachableReserveOnlyUntilItsDeadline`.
