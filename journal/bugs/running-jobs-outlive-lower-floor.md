# Running jobs kept their priority after their floor was lowered

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** After an `apply` that moved floor from a contract with 30 s requests to another, that one had 403 of 468 requests late.
- **Cause:** Nothing could change a running job's priority.
- **Fix:** The scheduler demotes the newest long-running jobs beyond the share, and the leader tells their workers with `Stop.IsDemoted`. Then two runs had 0 of 468 late, and two had 1: see `preemption-delay-trusts-prediction.md`.
- **Cost:** The demoted jobs can be preempted. Each causes a Stop every 300 ms until it ends. A job that was expected to meet its deadline keeps its priority until then, because P7 may cover it.
- **Test:** `TestLowerFloorDemotesTheNewestLongRunningJobs`, `TestWorkerIsToldOfAJobThatLosesItsSlotShare`, `TestStopWithIsDemotedOnlyMakesAJobPreemptible`.
