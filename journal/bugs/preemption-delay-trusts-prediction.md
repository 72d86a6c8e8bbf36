# The preemption delay trusts the predicted time (partly open)

- **Found by:** the fixer (a model) of `running-jobs-outlive-lower-floor.md`, in reruns of its script.
- **Symptom:** In two of four runs, 1 of 468 requests missed a deadline of 2 s, by 12 and 24 ms. The one that was examined waited 0.82 s for a slot, and ran for 1.16 s instead of the usual 0.5 s. P7 covers up to 1.33 s.
- **Cause:** `getPreemptionDelay` extends the wait by what the job's predicted tail leaves of two thirds of the deadline.
- **Tried:** Removing that extension. `TestFloodLeavesFloorsAndLightTenantsServed` then fails: in one case 13% of the slot time is wasted, and light tenants complete as little as 89% of their requests.
  Four combinations of more headroom did not repair that: a long limit lower by half or all of the root of the conforming peak, three times the free headroom, and shorter worker queues. Each left useful work below 90% in some case.
- **Fix:** The request's age, its preemption delay and the cancel delay sum to at most a third of the deadline, whatever the prediction.
- **Cost:** Preemptions come earlier. The flood tests keep their limits.
- **Still open:** That third does not include the two commits. A request that is predicted to be short, and needs nearly two thirds, can be late by their time.
- **Test:** `TestPreemptionDelayLeavesTwoThirdsOfTheDeadline`; expected to fail: `TestPreemptionDelayLeavesTimeForTheCommits`.
