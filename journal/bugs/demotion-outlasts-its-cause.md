# A demotion outlasted its cause

- **Found by:** an independent tester (a model) of the fix of `running-jobs-outlive-lower-floor.md`.
- **Symptom:** After a floor was lowered and restored, 9 of 11 streams within the share were preempted.
- **Cause:** Neither the scheduler nor the worker ever withdrew a demotion, and a new leader did not know of it.
- **Fix:** The scheduler promotes demoted jobs, oldest first, once they fit the share of a floor that is in effect. A `Stop` without `IsDemoted` ends the demotion on the worker, and so do 10 s
  without a renewal, so a new leader's decisions replace the former one's. Then all 11 streams completed, also with an election in between. With the floor left low, 9 were preempted as before, also after an election.
- **Cost:** A job is not preemptible while no `Stop` reaches its worker for 10 s (2 s in the runs above; see `failover-ends-demotions.md`). No message or format changed.
- **Unchanged:** A job that started beyond the share keeps its own `DemoteAfter`, which a new leader does not know. While the contract exceeds its share, that leader may demote newer jobs as well.
- **Test:** `TestDemotionEndsWhenTheFloorReturns`, `TestOnlyTheOldestDemotedJobsThatFitTheShareArePromoted`, `TestDemotionLastsOnlyWhileStopsRenewIt`, `TestWorkerIsToldOfAJobThatLosesItsSlotShare`.
