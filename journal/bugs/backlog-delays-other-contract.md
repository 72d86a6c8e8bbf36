# A paused gateway's backlog made another contract's requests late

- **Found by:** an independent tester (a model) of the scheduler, in the fix of `in-floor-requests-lose-priority.md`.
- **Symptom:** After pauses of 1.1 s, 7 of 1,200 conforming requests of a contract on another gateway were late, with capacity at 1.26 times the floors. Release 1f7e783 had none late.
- **Cause:** Small conforming jobs kept their priority at any excess over the slot share, on the assumption that delayed outcomes caused it. A backlog that starts at once really takes those slots.
- **Fix:** The scheduler assumes that only while it has assigned the contract less than two bursts beyond its floor's rate. The same run then had none late.
- **Cost:** The rest of a backlog runs as `borrowed` again; 3 and 5 of the paused gateway's 3,640 requests were preempted in two runs.
- **Test:** `TestBacklogOfAPausedGatewayGetsOnlyTheBurstAllowance`.
