# A stalled leader preempted conforming requests

- **Found by:** [`bench`'s rule for preemptions](checkers-missed-preemptions-and-late-decisions.md).
- **Symptom:** With the guards starved, three conforming requests of 20 ms were preempted after 3 to 6 ms.
- **Cause:** The audit log shows 189 open jobs of a contract whose concurrency is about 34. Most had not reached a worker, or had ended. They raised its debt to the maximum within one stall, so rule 5 took them for an excess, and the workers preempted its youngest jobs.
- **Fix:** A job that rule 3 granted counts toward the excess only after 2 s. A lowered contract's other jobs count at once, as before.
  For longer stalls and for a new leader's restored jobs, the worker also preempts only a job that has run for two thirds of the waiting one's deadline. No message changed.

| Preempted in the test's simulated stalls | With `max_tokens` | Without |
|---|---|---|
| Before | 68 | 3 |
| Only the worker's rule | 18 | 2 |
| Only the leader's rule, or both | 0 | 0 |

Three runs of `contract-flood-long-timeout.yaml` had no preemption. That proves little, since the old code failed only in some.

- **Cost:** A real excess is reclaimed up to 2 s later if rule 3 granted it. A stall of over 2 s, or an election, can still preempt a request that is longer than the worker's limit; that was not run.
- **Tests:** `TestStalledLogPreemptsNoConformingRequest`, `TestJobOfAnExcessTenantKeepsItsSlotForTwoThirdsOfTheDeadline`. `TestFloodAboveAFloorBuildsNoBacklogAtASlowLeader` now allows no such preemption, and nor do the process tests whose run is void.
