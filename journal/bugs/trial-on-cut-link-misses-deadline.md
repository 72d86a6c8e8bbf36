# Trials on a cut link missed their deadlines

- **Found by:** an independent tester (a model) of the gateway and the scheduler, in the fix of `healed-link-stays-avoided.md`.
- **Symptom:** While a link between a gateway and a worker was cut, 5 to 7 of 480 conforming requests were late, although the reachable workers could have served them in time. A second script had 5 of 590 late.
- **Cause:** The gateway replaced the silent connection every 2 s, and treated each new dial as a first one, for which an assignment waits up to 500 ms. The earlier fix sent two conforming trials a second into that wait.
- **Fix:** After a timeout, or a dial that fails slowly, the gateway dials again at once, and returns each assignment as undelivered until that dial succeeds. The second script then had 0 of 590 late, and 0 of 1,030 after the link had healed.
- **Rejected:** Using only jobs that are late anyway as trials. A healed link would then stay avoided until requests are late.
- **Cost:** A failed trial takes one more assignment, with its commit. A gateway dials an unreachable worker every 2 s while it counts as capacity, also in a fleet that is too large to be dialed in advance. Requests that are sent as the link fails can still be late.
- **Test:** `TestAssignmentDoesNotWaitForTheRedialOfAnUnreachableWorker`, `TestRedialEndsAfterARefusalOrTheWorkersLoss`.
