# Tickets aged too fast while cluster time caught up

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** With most clocks 20 minutes ahead, running tickets failed with `timeout` at 80% of `request_timeout`, and their delivered tokens were unbilled. `report` called timely requests late.
  With clocks that were behind, it called late requests timely.
- **Cause:** A correction runs cluster time 25% or 5% fast, or 5% slow. Ages excluded only logged steps.
- **Fix:** From cluster version 1, the control leader logs the running total of its corrections, as a piecewise linear function of cluster time with at most 32 points. A full list loses the point
  whose removal changes an age by the smallest ratio, so recent times stay exact. Timeouts, retentions, logged latencies, overdue tickets and the gateways' late counts exclude the corrections.
- **Not chosen:** One span with a mean rate, which calls late requests timely after a stall. Stepping from one minute on, which makes a wrong step of minutes permanent at once.

One run each on processes, with 77 requests near a deadline of 1 s, and 3 that outlast a `request_timeout` of 10 s:

| Guards' clocks | Build | Timeout after | Logged latency minus the client's: median (range) | Late: clients, `report` |
|---|---|---|---|---|
| Right | After | 10.0 s | -4 ms (-8 to -3) | 20, 20 |
| 20 minutes ahead | Before | 8.1 s | 218 ms (125 to 329) | 25, 61 |
| | After | 10.0 s | 0 ms (-11 to 17) | 24, 24 |
| 20 minutes behind | Before | 10.0 s | -66 ms (-102 to -43) | 24, 17 |
| | After | 10.0 s | -30 ms (-88 to -12) | 25, 23 |
| | After, on idle cores | 10.0 s | -10 ms (-18 to -1) | 20, 19 |

The first and the last run had three cores almost to themselves. The others shared them with a simulation, which lengthens the way from the log to the client.

- **Cost:** During a correction, each control change has the clocks' history, about 0.5 KB (computed), and outcomes lose their short encoding. With agreeing clocks, a change has one more byte, and an age one more comparison.
- **Remains:** A node learns of each correction of up to 10 ms at its own time, so a latency can be wrong by about two of them. Schedulers still plan in cluster time, so during a catch-up they see 20% less time to a deadline or to `queue_timeout`.
- **Tests:** `TestTicketsDoNotAgeFasterWhileClusterTimeCatchesUp`, `TestAgesStayAccurateThroughManyCorrections`, `TestCorrectionsOfClusterTimeAgeNoTicketOrLatency`.
