# Pacing only while cores are scarce, and what limits the peak

All figures are measured unless stated. `a / b` is the added p50 / p99 in ms.

## Problem

Two commits in four round trips need 3.6 ms on loopback (computed), and the target with idle cores is 1.5 times that. Gateways and workers never had rounds under 1 ms, guards
always had 2 ms, and gateways flushed every 1 ms, whatever the load.

## Design

Every interval is scaled by one share: 0 up to a utilization of 30%, and 1 from 60%. The utilization is the higher of the process's cores and the loop's own thread, so a single busy
gateway on a large machine is paced too. A rise counts at once, and a fall by a quarter every 200 ms. The leader's packet budget and the backoff for a slow round trip are not scaled.

| 4 cores for the whole cluster, one run each | 1,000/s | 4,000/s | 12,000/s |
|---|---|---|---|
| Always paced | 4.6 / 9 | 7.7 / 22 | 10.2 / 21 |
| **Scaled** | 3.3 / 21 | 5.5 / 14 | 9.1 / 22 |
| CPU µs a request of the guards, paced and scaled | 873, 1,481 | 263, 344 | 96, 101 |
| The same for a gateway | 202, 254 | 81, 87 | 48, 48 |

With the standing proposals too, against `7300bbd`, in three alternated runs without steal:

| | `7300bbd` | This version | Guards' CPU µs |
|---|---|---|---|
| 1,000/s, cores half idle | 6.9 / 11, 5.7 / 9, 6.4 / 13 | 3.5 / 10, 3.0 / 7, 3.9 / 8 | 982 to 1,147; 1,557 to 1,611 |
| 4,000/s, partly paced | 8.0 / 20, 7.6 / 31, 8.5 / 21 | 5.8 / 19, 5.7 / 11, 6.1 / 22 | 269 to 296; 331 to 339 |

**The cost** is idle CPU time: a step takes 0.9 ms of it over three guards, mostly in syncs and packets, and a light load now has a step for nearly every request and outcome.
With all pacing off, the p50 was lower even on saturated cores (10.1 against 12.0 ms), because rounds and commits batch by themselves. That does not hold with 64 gateway processes, as the next table shows.

## Against the release on 32 cores

`corvane.yaml` without faults, at three loads, in three alternated runs. This version includes its overload controllers, so no figure isolates the pacing.

| Offered | `7300bbd` | This version | Gateway's CPU µs |
|---|---|---|---|
| 9,000/s | 10.0 / 21, 8.4 / 15, 8.7 / 17 | 5.0 / 12, 5.1 / 13, 5.3 / 13 | 271 to 322; 363 to 378 |
| 90,000/s | 21 / 75, 16 / 27, 16 / 29 | 18 / 35, 17 / 33, 17 / 34 | 84 to 85; 94 to 96 |
| 180,000/s | 76 / 2,042 (void), 33 / 71, 35 / 82 | 35 / 127, 30 / 77, 46 / 156 | 58; 59 |
| Completed at 180,000/s | 171,000, 180,000, 180,000 | 146,000, 151,000, 128,000 | |
| Steal then, and the verdict | 3% failed, 1% passed, 2% passed | 1% failed, 0% passed, 8% failed | |

The target with idle cores is met. At the peak nothing is gained, and best-effort requests are shed. The higher cost at 90,000/s is not isolated: rounds now reach their full interval at 60% instead of 50%,
and gateways also check quiet links and stamp arrivals.

## Variants at the peak

`corvane.yaml` on 32 virtual cores. The variants alternated every 2 s within a run; a figure is the median of six seconds. The host withheld 1 to 11% of the CPU, which moves the p50 by more than any variant.

| Variant | Added | Admission's trip | Gateway CPU µs |
|---|---|---|---|
| Default | 52 / 157 | 22.5 | 56 |
| Rounds that never lengthen | 52 / 148 | 25.2 | 60 |
| Guards' rounds of 1 ms; of 0.25 ms | 43 / 122; 51 / 122 | 18.0; 22.0 | 56 |
| No flush interval | 50 / 135 | 22.1 | 56 |
| Every round at most 1 ms, and no flush interval | 58 / 227 | 29.0 | 66 |
| Another run: default; steps of 400 items with 16 in flight | 50 / 128; 42 / 149 | 21.5; 21.5 | 56 |
| A third, void run: default; the deciding thread on a core of its own | 40 / 163; 38 / 147 | 15.9; 13.8 | 60 |

None was adopted. **Wrong guess: this version had made deciding slower, by a factor.** `7300bbd` had 54 / 118 on the same host, and `BenchmarkStages` differs by under 15%.

The deciding goroutine was on a core for 60% of the time, at 3.3 µs a request, but a step took 5.5 µs a request. The leader's threads waited in the run queue for 0.6 of the time that they ran, while a fifth
of the cores were idle: this kernel packs threads onto few virtual cores. [experiments/pinned-deciding-thread.patch](../experiments/pinned-deciding-thread.patch) takes 1 ms off a step, which is not worth a flag.

The roofline at the peak is the machine. A request takes 130 µs, so 23 of 32 cores are busy. Of a p50 of 40 ms, 18 are the gateway's socket and the trip to the worker, which are waits
for a core among 72 pinned processes. The profile of all cores is flat: after the kernel's wake-ups at 4%, no function has 2%. Halving the latency there needs fewer processes or more cores.

## One shard's rate

The target of 450,000 decisions/s needs 2.2 µs a request on the deciding goroutine, which takes about 3. Its profile is flat too: prefetch instructions have 8%, and no other line has 3%. The scheduler is 40%,
so only a second core would reach the target ([deciding-stage.md](deciding-stage.md)). Three small changes were made, and not timed alone: the feed reuses its buffers, whose clearing was a tenth of
one profile, and unsettled tickets and the proposed worker's entry are prefetched.

With 300,000/s offered to `bin/decisions` on 32 cores, `7300bbd` decided all at a p99 of 49 ms, and this version 237,000/s at 410 ms (one run each). After the leader's credit was retuned,
three alternated runs had 279,000 to 300,000/s at 34 to 3,211 ms, and 283,000 to 300,000/s at 53 to 369 ms. The rate has not risen.
