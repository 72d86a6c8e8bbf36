# The preemption delay trusts the predicted time (open)

- **Found by:** the fixer (a model) of `bug-running-jobs-outlive-lower-floor.md`, in reruns of its script.
- **Symptom:** In two of four runs, 1 of 468 requests missed a deadline of 2 s, by 12 and 24 ms. The one that was examined waited 0.82 s for a slot, and ran for 1.16 s instead of the usual 0.5 s. P7 covers up to 1.33 s.
- **Cause:** `getPreemptionDelay` extends the wait by what the job's predicted tail leaves of two thirds of the deadline.
- **Tried:** Removing that extension. `TestFloodLeavesFloorsAndLightTenantsServed` then fails: in one case 13% of the slot time is wasted, and light tenants complete as little as 89% of their requests.
- **Test:** `TestPreemptionDelayLeavesTwoThirdsOfTheDeadline` is expected to fail.
