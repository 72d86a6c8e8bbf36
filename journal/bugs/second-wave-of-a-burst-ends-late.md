# `apply` accepts a second wave of a burst that cannot end in time (open)

- **Found by:** an independent tester (a model) of the scheduler.
- **Symptom:** 64 slots declare 178 ms, every request takes 170 ms, and the deadline is 300 ms. `apply` accepted ten bursts of 9, and 29% of their requests were late. In simulation 35% are, and 3% with requests of 140 ms.
- **Cause:** [The check](bursts-counted-by-their-starts.md) always allows a wait of a third of the deadline, and counts slots as if they became free at an even rate. Equal requests that start together free no slot before they end.
- **Attempt:** Allow no wait if twice the declared time reaches the deadline (`experiments/single-wave-bursts.patch`). The 170 ms case then passes, but the 140 ms case is unchanged, and of 124 scenario files it refuses two:

| Scenario | Declared time | Median request | Sum of bursts | Slots |
|---|---|---|---|---|
| `faults/capacity.yaml` | 160 ms | 30 ms | 39 | 24 |
| `faults/clock-step.yaml` | 160 ms | 100 ms | 57 | 48 |

- **Why it was not kept:** `apply` knows only the declared time. With requests of 160 ms those two files would be late in the same way, so no rule over declared values both accepts them and prevents this.
  Lower bursts would change what those fault tests cover, and every cluster that declares less capacity than it has would get the same refusal. A fix needs measured execution times.
- **Tests:** `TestSimultaneousBurstsOfLongRequestsMeetTheirDeadlines` is expected to fail. `TestSimultaneousBurstsMeetTheirDeadlines` now also covers 107 ms.
  `TestSimultaneousBurstsOnARealClusterMeetTheirDeadlines` restores the former scenario with the 13 contracts that `apply` accepts, as an intermittent failure: it passed 4 of 4 runs on 4 cores, and had late requests in 2 of 3 earlier runs with steal.
