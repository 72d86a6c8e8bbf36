# Overloads that sustained themselves

Figures are measured. Small runs used 8 cores of a shared guest, and full-size runs an idle 32-vCPU guest. "Taken" is the share of each core that `bin/cpusteal` takes.
The generator's pools and the checker are unchanged, so every gain is the product's.

## The problem

Under steal, `corvane.yaml` collapsed and did not recover. Samples of the kernel's TCP counters and of each process's run and wait time showed two independent loops, and one plain lack of CPU time.

| Cause | Sign | State |
|---|---|---|
| Closes at the connection limit | A gateway stays at its limit, its clients open 5,500 connections a second, and its accept queue overflows 20,000 times a second | Removed |
| Decisions after their timeouts | The leader's round trip stays at 550 to 600 ms. It admits 35,000 of 90,000 in-floor requests a second, while the workers use 0.3 to 0.5 cores instead of 2.4 | Removed |
| The largest tenant's gateways need 0.65 of a core for one thread, and get about 0.5 | They run 45 to 55% of the time, and wait for a core in the rest | **Remains** |

**Wrong guess: that best-effort requests hold the connections.** Nearly all are already refused from their heads. The backlog is in-floor, and P1 forbids shedding it.

## Closes at the connection limit

Above the limit, every response closed its connection. During a backlog the client has no idle one, so it opens another. Close and accept were 11% each of such a gateway's profile, and `connect`'s port search 14% of a generator's.

The reproduction is one one-thread gateway with 12,000 in-floor and about 2,000 other requests a second, with 40% taken. It needs 41% of a core. The action `starve` stops it for 90% of 3 s. Variants were alternated; a cell has three runs.

| Variant | Missed floors | Resets | On time 7 to 12 s later, % | Added p50 then, ms |
|---|---|---|---|---|
| Before | 5, 2, 5 | 517, 29, 799 | 3, 4, 4 | 1,696, 1,427, 1,709 |
| One response in 8 closes, while the excess is below the loop's backlog; SYN packets are dropped before the main queue overflows | 0, 0, 0 | 0 | 92, 26, 25 | 34, 626, 625 |
| **The same, below 8 times the backlog** | 0, 0, 0 | 0 | 68, 99.998, 99.998 | 105, 62, 34 |

The second row holds the backlog at the excess, which is 300 ms of requests. These variants ran once each, at 13,000 requests a second:

| Variant | Result |
|---|---|
| The first rule for closes alone | Recovered, where the former code did not. 375 resets and one missed floor remained, so the resets are what the dropped SYN packets remove |
| One in 8 whenever there is any backlog | Recovered, with 607 resets. Not kept: nothing then bounds the idle connections when the load ends |
| 128 or 256 accepts between yields, instead of 32 | 1 to 1,097 resets, and up to 1,875 `guard_unavailable`. No clear gain |

**Recovery takes 7 to 12 s, not 1 s.** About 30,000 requests wait, most of them in `connect`, and the gateway can serve about 5,000 a second more than arrive.
Serving new requests before late ones would hide that from P7, but would move the late ones toward their timeouts, and so toward missed floors. It was not built.

A bounded pool in the generator would also end this loop. It was not built: the benchmark's clients would then wait where the product should.

## Decisions after their timeouts

A gate's limit follows the round trip up to half of the decision timeout, and it released the oldest request first. So a slow leader got each attempt just before its timeout. Attempts that timed out also left their gate while they still waited at the leader.
The leader admitted requests whose clients had already got `guard_unavailable`, and their retries tripled the load.

`lifecycle/congestion.go` now limits a session's unacknowledged attempts to what the leader decides in an eighth of the timeout beyond the path's delay, and releases the newest first. It starts only after a request that may be in-floor has timed out.

The reproduction has three guards on one core with 30% taken, and 85% for 3 s, at 16,500 in-floor requests a second with two retries. That is near their capacity, and in most runs the start already overloaded them. Runs were alternated.

| Variant | Completed a second, 0 to 2 s later | Missed floors, 4 to 8 s later | On time then, % |
|---|---|---|---|
| Before | 707, 2,272, 7,551 | 36, 36, 24 | 25, 7, 7 |
| The limit, reset with each session | 12,191, 3,232, 2,495 | 12, 28, 55 | 12, 20, 16 |
| Before, in the second series | 5,599, 12,947, 11,777 | 36, 24, 12 | 11, 2, 0 |
| **The limit, kept through changes of leader** | 13,115, 12,333, 13,247 | 0, 0, 0 | 99.998, 65, 99.94 |

A run of the second row had 15 handovers. In the model of `congestion_test.go`, a leader with half of the needed capacity answered no request in time before, and now over 90% of those that it decides.

| What failed | Result |
|---|---|
| Newest first alone, or with a stop while the oldest batch is over 0.5 s old | The leader's inbox still took 400 to 900 ms, and neither recovered (one run each) |
| Start at any round trip over 0.5 s | A route of 0.5 s without a queue then lost requests |
| Leave the released but unsent attempts out of the room | On a silent route the session sent empty batches without end, until a simulation ran out of memory |

## Full size

The runs are single, and most are void because the generators lagged. Short runs have 22 s at the peak, with a leader kill and a loss of nodes. The new build still reset its limit with each session.

| Load | Before | After |
|---|---|---|
| Short, 35% taken: admitted a second at the leader kill, thousands | 35 (4% steal), 69 (4%) | 92, 91 (no steal) |
| The same: missed floors | 875, 816 | 828, 351 |
| Short, 20% taken: missed floors; on time in the worst phase | 0; 92% (2% steal) | 0; 99.7% (1%) |
| 20 cores: missed floors | 6, 17, 0 | 405 (4% steal), 0, 290 |
| `corvane.yaml`, 20% taken | Not run | Failed twice. No missed floor and 98.1 to 99.999% on time (1% steal); one missed floor and 79 to 99.999% (2%) |

**No gain is shown at full size.** The steal differed between the builds at 35%. On 20 cores the new build's bad runs missed more floors than the old one's. Only the last two runs of each were alternated on one host, and the cause was not isolated.
With the closes deferred, connections that are not yet accepted wait longer, which may be that cause when an overload does not end.

The 20-core scenario was then alternated four times on one host, with the frozen code. It shows no regression, and no clear gain. Every run failed P7.

| Build | Steal, % | Missed floors | On time at the peak, % | Added p99, ms |
|---|---|---|---|---|
| `663c033e` | 3.4, 2.9, 0, 0 | 343, 132, 0, 0 | 48, 60, 98.3, 90.1 | 11,448, 4,231, 341, 3,385 |
| `53bf2105` | 1.9, 0, 0, 0 | 201, 0, 0, 0 | 47, 94.9, 92.9, 94.3 | 5,689, 577, 652, 499 |

The generators lagged in the three runs with steal.

## Other overloads

| Load, on 8 cores | Result of three runs |
|---|---|
| 4,000 best-effort requests a second on one gateway | No in-floor request late; 4,004 to 4,020 best-effort completions a second |
| Streams at twice and five times a gateway's load | No in-floor request late and no stream cut; at least 47 tokens/s |
| 48,000 requests a second above the floors, to three guards on one busy core | No missed floor. 100% on time with the first build, and 98.1 and 97.9% with the final one, for an unknown reason |

## What stands in the way

With 20% taken, the machine has 4 to 5 idle cores, spread over all 32. Each of the largest tenant's gateways runs 60 to 66% of the time and waits for its core in the rest, so it has no reserve.
A step in load or the loss of four gateways then leaves a backlog. One such gateway had 60% of the late requests of the worst phase in both full runs. On 20 cores, 5 to 17 cores have no idle time, and those gateways get about 50%.
Best-effort admissions are then 10,000 to 25,000 of 90,000 a second, so little is left to shed. Such a gateway needs a second thread, or its tenant more gateways.

Changes to `bench`'s placement were tried once each, and none was kept:

| Variant | Result |
|---|---|
| Count a process's wait for its core as load, and let `connect` use odd ports too (`experiments/core-demand.patch`) | 211 missed floors on 20 cores, against 6. The wait inflates every load |
| Also give the generators the gateways' priority | 99.5% on time in a quarter-size flood instead of 26%, but void: the generators lagged by 1.1 s instead |
| Count a busy gateway's load twice (`experiments/hot-gateway-core.patch`) | 99.78 to 99.98% on time with 20% taken, against 99.73 to 99.97%. On 20 cores the workers starved instead, and 272 floors were missed |
| Also raise its priority | 57 missed floors, at 3% steal |

## The false shortfall

It did not recur: none of the 20 full-size runs broke P2 or P4, nor did the small ones with starved guards. It was seen only with generators at nice -10. With that setting, the two worker processes of a quarter-size run together got 2% of a core for one second.
A worker that does not run for 1.3 s is the same as a paused one, which must stop counting. That is the likely cause, but it is not proven, and the lease logic is unchanged.
