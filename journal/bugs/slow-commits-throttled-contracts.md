# Slow commits throttled conforming requests beside idle workers

- **Found by:** an independent tester (a model) of the limits.
- **Symptom:** With 8 ms more for each `fdatasync`, 6 ms requests and a floor of 73% of capacity, nearly every conforming request missed 300 ms. With 100 ms and 50 ms requests, the queue grew without bound.
- **Cause:** The leader counts a job's slot from its assignment, which reaches the worker a commit later. The budgets allowed for at most one job in transit for each running one.
  Late and non-conforming jobs also needed a worker with fewer assigned jobs than slots, and there was none.
- **Fix:** The allowance can reach the commit's time over the *declared* execution time. Tenants control the measured mean, so it still counts only up to 1. Late and non-conforming jobs that are not long may queue on a worker, as timely ones do.

| Real cluster on 4 cores, one run each | Before | After |
|---|---|---|
| 8 ms, under 1% steal: failed and late of 21,600; p99 | 1,652 and 18,932; 9.8 s | 0 and 0; 68 ms |
| 100 ms: p50 after 12 s, deadline 2 s | 1,382 ms and rising, at 8.5% steal | 513 ms, at 0.5% |

Simulated, one seed: 64 slots, 72 ms requests, a best-effort flood, and a deadline of ten commits.

| Design | Floors of 78%, 200 ms commit: late of 7,217 | After a stall of 3 s: late | A whole floor at once: unserved | A turn to long requests, 100 ms commit: late of 4,645; preempted |
|---|---|---|---|---|
| Before | 4,103 | 5,215 | 1,199 | 0; 15 |
| The measured overlap without a cap | 0 | 1,255 | 808 | 15; 19 |
| No cap only on the allowance that outcomes confirm | 0 | 1,396 | 1,092 | 0; 43 |
| The declared time | 0 | 1,195 | 796 | 2; 22 |
| **That, and queues for other assured jobs** | not run alone | 1,195 | 0 | not run alone |
| That, and the allowance for late jobs | 0 | 1,195 | 0 | 2; 22 |

Every row has the worker's rule of [the stalled leader's fix](stalled-leader-preempted-conforming-requests.md).

- **Cost:** With commits of 3 and 25 ms, 34 simulated loads had the same late counts, and at most 0.4 points less useful work (the last row's design). Three turns at once with a 100 ms commit: 36 late instead of 15.
- **Open:** The jobs in transit cannot be recalled. If they turn out long, they take most slots: with a 200 ms commit, 31% of the other contracts' requests are late (before: 64%), until rule 5 preempts the excess.
  A smaller allowance for requests without `max_tokens` would throttle every such contract instead. See `TestTurnToLongRequestsWithACommitLongerThanAnExecutionDelaysNoOther`.
- **Tests:** `TestCommitLongerThanAnExecutionThrottlesNoContract`, `TestNonConformingRequestsRunWithACommitLongerThanAnExecution`.
