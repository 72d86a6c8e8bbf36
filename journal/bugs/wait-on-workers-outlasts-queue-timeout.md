# Rejected tickets outlasted `queue_timeout`

- **Found by:** an independent tester (a model), once; reproduced by a fixer (a model).
- **Symptom:** On two shards whose slots were full, with a deadline of 3 s and a `queue_timeout` of 10 s, in-floor requests got `timeout` after up to 11.0, 11.7 and 12.5 s in three runs.
- **Cause:** The wait on a worker, which includes up to a deadline before a preemption, ignored the time left. A ticket past its timeout was assigned again until its fourth rejection.
  An assignment that a new leader had restored had no limit on that wait at all (from reading the code).
- **Fix:** The wait and the preemption delay end at the timeout, except that each attempt gets 250 ms and the cancel delay. A ticket whose wait has reached the timeout is not assigned again.
  A restored assignment waits 250 ms, plus the cancel delay if it preempts. The same runs then ended by 10.3 s.
- **Cost:** A ticket that is first dispatched after an election can cost one more rejection.
- **Test:** `TestWaitOnWorkersEndsAtQueueTimeout`, `TestRestoredAssignmentLimitsTheWaitOnItsWorker`, `TestJobWhoseRejectionAnOutageDelayedIsAssignedAgain`.
