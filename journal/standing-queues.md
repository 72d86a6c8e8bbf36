# Shedding on standing queues, not on ordinary delay

Figures are measured unless they say "simulated". The host's steal and the speed of the shared cores varied by more than most effects, so the simulation chose between designs.

## The problem

At Corvane's ordinary peak, the controllers shed 2 to 20% of a load that 0.3.1 serves, with no lower latency (`peak-runs.md`). Both controllers' inputs were logged on 20 and 32 cores.

| Input | Finding |
|---|---|
| The leader's round trip, target 18.75 ms | With the contracts alone and P7 kept, its median was 10 to 12 ms and its p90 16 to 22. Each sample above the target cut the credit, which then took 300 ms to double. So the tail set the credit, not the mean |
| The path delay's estimate | Under 2 ms with best-effort load, since it rose only at the least credit. Beside a 15 ms disk, an idle leader shed over 80% in the first second, and some for 3 s more (simulated) |
| A host's pressure, target 9.4 ms | It was the highest of 64 gateways' waits. With the contracts alone and P7 kept, the median gateway had 2.7 ms, and the highest was above the target half of the time |
| The deciding stage | 75% busy with the contracts alone: 6.5 to 8 µs of wall time a request. So the peak is near one shard's limit on these cores, and 10% of steal exceeds it |

## The leader's credit

Every 5 ms: limit = mean use + rate × target × (1 − mean delay / target), with means over 100 ms. The second term is what the leader can decide in the rest of the target, so there is no slow start and no growth limit.
The delay excludes the shortest ping. The target is 1.75 times as high while the credit suffices, and rises in inverse proportion below 50% utilization, which replaces the path delay's estimate.

| Option | Result |
|---|---|
| Bound the outstanding work: utilization × round trip | Good in the simulation. **Wrong guess** that a saturated leader is 100% busy: three guards on two cores saturated at 55 to 70%, and the round trip stood at 27 ms. Now 50% counts as saturated |
| That, divided by the utilization again | A flood's onset added 15 ms to the p99 (simulated) |
| That with its square, up to twice the usual use | On those two cores, an added p99 of 295 and 377 ms against 152 and 180 before. Removed |
| Subtract the session's shortest round trip | A leader that starts under a backlog keeps that as its path. The ping does not pass the leader's queue |
| A higher target only while the credit suffices | Kept. A flood removes the allowance within 0.2 s |

Added p99.9 of the other contracts under a flood above two floors, on one processor, with 1, 4 and 12 gateways (simulated). Each row includes those above it.

| Change | ms |
|---|---|
| Before | 115, 152, 175 |
| The new credit, as the bound on outstanding work | 104, 154, 165 |
| The allowance; a gate's burst is the gateway's share, not three times that | 143, 121, 129 |
| A bursting contract's attempts use credit, though they need none | 111, 112, 105 |
| A contract that flooded starts a window with a third of its burst | 97, 112, 105 |
| The idle credit shrinks as the leader gets busy | 93, 86, 96 |

All 30 overload simulations now have a p99.9 under 100 ms, where 15 ms, 40 ms and a 10 ms network shed nothing at any time, and an 80 ms disk only in a new leader's first second.

## The gateway's headroom

Until its pressure has exceeded 1 for 0.1 s, a gateway keeps twice its usual work, and tells its neighbors nothing. A flood is still capped at once.

| Option | On time on 5 cores with 52% taken, % |
|---|---|
| The contracts alone | 100 |
| Before | 99.7, 99.1 |
| Standing after 0.15 s, and for 0.3 s more | 93.4, 87.7. **The limit jumped back between episodes** |
| That, but standing at once | 99.5, 98.3 |
| Standing after 0.1 s, and for 2 s more | Kept: an overload then has the former controller. Its runs were void, as were those of a stricter target in that state |

## On 32 cores

One run of each setting, with logging, in phases of 5 to 7 s. Two other attempts were void, at 10 to 70% steal. "Before" is in `peak-runs.md`, on other hosts, and also lacks a cheaper generator and the scheduler's second core.

| Load | Steal | Completed, thousands/s | On time, % | Added p99, ms | Missed floors |
|---|---|---|---|---|---|
| The peak | 3% | 178.9, 170.8 | 100, 100 | 79, 80 | 0 |
| The peak | 16 to 17% | 107, 99 | 99.998, 99.996 | 114, 144 | 0 |
| The peak, with a leader kill | 12% | 109 | 99.75 | 166 | 0 |
| The contracts alone, with `cpusteal` | 10% | 90 | 99.998 | 113 | 0 |
| The peak, with `cpusteal` | 8 to 9% | 93, 92 | 99.94, 99.1 | 183, 247 | 0 |
| The contracts alone, on 20 cores | 1% | 90 | 99.95; one contract 99.84 | 115 | 0 |
| The peak on 20 cores (void: the generators lagged) | 0 to 1% | 96, 98 | 62, 72 | Seconds | 78, 53 |

The final build, without logging, ran `corvane.yaml` with phases of 10 s once, at 3 to 7% steal. It missed no floor, but **failed P7 for 8 contracts and completed only 149,000 to 161,000 requests/s**, with an added p99 of 103 to 138 ms.
The former controllers passed three such runs at 1 to 6% steal, on other hosts, so the higher tolerance may cost deadlines. They were not alternated.
`decisions --rate 1500000` was exact for the first time, in one run: 226,000 decisions/s, and no `guard_unavailable`.

**The goal of 99% at the peak is missed.** The deciding stage is 92% busy there, and the median delay of 16 ms is just under a flood's target of 17.6. So a backlog, once it has removed the allowance, ends slowly.
P7 held on real cores up to about 22 ms, but a higher target would break it in the simulation, whose p99.9 is up to 94 ms. A second shard, or a faster leader, is the remedy.

With `cpusteal` and on 20 cores, nearly all best-effort requests are already refused from their heads, so no controller can do more. On 20 cores, generators (33 µs an attempt), gateways and workers then leave no idle time on their cores, and the largest contract's gateways starve.

Three guards on one busy core (`overload-at-the-leader.md`) first missed 1 to 3 floors in 4 of 10 runs, some beside other load. Two causes: the utilization excluded the wait for a core, and a guard that had not measured itself counted as idle and issued 11,000 credits.
After both fixes, 1 of 14 runs missed 3 floors, beside other load and for an unknown reason; the first design missed none in 6. A cap on the spare credit from the present delay was tried instead, and shed beside a 40 ms disk (simulated).

## Key lookups

Their limit followed the present credit, which is 8 at a new leader, so a burst after a fault shed retries at an idle leader. It now applies only once lookups have waited for 0.2 s, and is at least 128.

Of the first `guard_unavailable` answers of one `decisions --rate 1500000`, 8 of 12 were retries whose lookups had found a ticket. They then waited for an attempt's credit, behind the held requests of flooding contracts, until their timeout. They now use the lookups' credit.
More occur whenever a round trip exceeds 0.2 s, or the generator stalls: a keyed attempt that times out may be a retry, and is not answered as shed.

A starved shard's 429 answers were suspected to be in-floor. Its Poisson arrivals exceed the floor in half of the windows. In 24 runs, all 42 such answers were within their windows' excess, which the checker now counts.

## Cost

- A busy leader with a slow disk sheds, though that shortens little: from 50% utilization, the commit counts as a queue.
- A link that is narrow for all gateways has no controller of its own. The credit bounds its queue to what the leader decides in about half a target.
- Under a flood, best-effort work gets 0 to 5 points less of the room (simulated).
- A conforming burst beyond a gateway's usual share needs spare credit, or more round trips.
- When cores are withheld suddenly, shedding starts up to 0.1 s later.

## Beside 0.3.1

`corvane.yaml` with phases of 12 s and `--generator-nice -10` on one 32-core machine, alternated. Ranges cover the four phases at full load.

| Build | Steal | Completed, thousands/s | On time, % | Added p50; p99, ms | Missed floors | Verdict |
|---|---|---|---|---|---|---|
| 0.3.1 | 0-2% | 178-179 | 99.71-99.98 | 30-39; 103-185 | 0 | P7 failed for 9 contracts |
| `8bbdf8a5` | 1-3% | 136-145 | 99.51-99.99 | 42-47; 106-191 | 0 | P7 failed for 1 |
| 0.3.1 | 12-14% | 27-46 | Under 1 | Seconds | 2,129 | Void |
| `8bbdf8a5` | 4-10% | 11-60 | 0-10 | Seconds | 1,757 | Void; 21 late resolutions |
| 0.3.1 | 8-9% | 34-83 | 0-8 | Seconds | 1,962 | Void |
| `8bbdf8a5` | 8-12% | 0-48 | 0-13 | Seconds | 1,929 | Void; 95 late resolutions, 9 false shortfalls |

In the four void runs the generators ran out of ports. The new build does not leave that state either, and completes less in it.

## Beside the former controllers

The same scenario with default flags, alternated. No run missed a floor or collapsed, so the generators' priority probably caused the collapses above; that was not tested on one host.

| Build | Steal | Completed, thousands/s | On time, % | Added p50; p99, ms | Verdict |
|---|---|---|---|---|---|
| `a90b6a8e` | 3-9% | 121-132 | 97.57-99.98 | 37-46; 143-474 | P7 failed for 37 contracts |
| `d1e06777` | 1-2% | 170-179 | 99.95-100 | 33-42; 65-97 | Passed |
| `a90b6a8e` | 1-2% | 150-154 | 99.91-100 | 31-39; 87-156 | P7 failed for 3 |
| `d1e06777` | 6-19% | 104-155 | 93.69-100 | 43-79; 92-540 | Void |
| `a90b6a8e` | 5-13% | 124-139 | 99.52-100 | 36-50; 119-203 | P7 failed for 4 |
| `d1e06777` | 0-1% | 177-180 | 100 | 30-37; 61-81 | Passed |
