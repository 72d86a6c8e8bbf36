# A gateway avoided a worker long after their link had healed

- **Found by:** an independent tester (a model) of the scheduler, in the fix of `one-link-withdraws-a-worker.md`.
- **Symptom:** 3 s after a cut of 22 s had healed, 136 to 168 of 1,001 conforming requests were late, with capacity at 1.36 times the floor. Release 1f7e783 had none late.
- **Cause:** Only a trial's completion ends the avoidance, and the trials' backoff let a conforming job wait up to 80 s to be one, however full the other workers were. A worker that no gateway had reached had the same backoff.
- **Fix:** Once conforming jobs fill the slots that their gateway can reach, the link or worker gets a trial every 500 ms. The same runs then had 0 of 1,001 late, and 0 of 2,501 after a cut of 45 s.
- **Cost:** While a link is still cut and the other workers are full, two requests a second lose the time of a failed delivery. The worker returns to full use only when a trial completes.
- **Test:** `TestUnreachableWorkerIsTriedOnceConformingJobsFillTheOthers`.
