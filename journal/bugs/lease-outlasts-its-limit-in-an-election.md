# A worker that cannot receive counts for over 2 s if the control leader fails too (open)

- **Found by** a developer (a model), in seed 68 of `TestTokenBalancesThroughFailoversAndMoves` with `experiments/copied-request-ids.patch`. That patch only shifts the timing. Without it, 1,500 seeds pass. The check is right.
- **Cause,** from the trace:

| Time, s | Event |
|---|---|
| 4.425 | The worker gets its last answer |
| 4.514 | It stops receiving |
| 4.623 | Its heartbeat has a `SentAt` of 197 ms after that answer |
| 4.823 | The next has the limit of 200 ms. Those 3 ms count as an advance, which keeps its silence out of the log for 300 ms |
| 5.131 | The control leader is paused before it has logged the silence. The lease clock loses 93 ms |
| 5.515 | The new leader has had no heartbeat of the worker, and counts 1.3 s from the last renewal in the log, at 5.117 |
| 6.536 | The lease expires, 2.022 s after the fault |

- **Test.** `TestWorkerThatReceivesNoAnswersExpiresInTimeAcrossAnElection` tries each time of the election, and is expected to fail. The longest delay is 2.122 s. It was not shown on processes.
- **Attempt** (`experiments/lease-clock-without-a-last-advance.patch`): the worker omits a last advance of under 100 ms. The test's longest delay is then 1.797 s, and seed 68 passes. 750 simulated minutes of five guard faults a second (`-stress`) have no violation, with or without it.
  It was not kept. A healthy worker whose answers are late gets its silence logged 200 ms earlier, from a time that is up to 100 ms older. Late answers already cost leases in large fleets, and that case was not measured.
  By reading, it also leaves the bug if the last answer took over 100 ms.
