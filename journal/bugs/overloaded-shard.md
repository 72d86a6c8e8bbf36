# An overloaded shard misses floors that it has the capacity for

- **Found by:** runs of `bin/decisions` (`../peak-runs.md`). A developer (a model) found the third cause while scaling those down.
- **Symptom:** Delays of seconds, `guard_unavailable` and missed floors, sometimes after the overload has ended.

All figures are measured, on 8 cores of a shared 32-vCPU guest. Runs differ widely.

## Causes and changes

The bug is open. Three of the five changes broke promises under ordinary faults, and were undone.

| Cause | Change | State |
|---|---|---|
| A saturated leader's timer is late behind its own goroutines, so every follower looks faster. Leadership rotated up to 8 times in 10 s, and each time all open requests were restated | The process's own CPU time is not lost time | Kept. `TestOwnLoadIsNoLostTime` |
| An idle follower does not measure what its core can sustain | Suppressed handover: a guard that became slow within 1 s of leading kept the leadership for up to 30 s | Undone |
| The leader's grant of 64 attempts and 512 key lookups for each gateway does not depend on the delay. With little spare capacity that is a queue of seconds | Shrinking grant: both shrank with the square of the round trip | Undone |
| Every request of a contract is sent without credit until the leader has stated that the window's floor is full. A tenant far above its floor delays that statement past the end of each window. 05e2e58 collapses too | Surplus queue: if a contract had exceeded a floor in the last 5 s, its attempts beyond `floor_rps` undecided ones needed credit. Unsent attempts became best-effort when the statement arrived | Undone |
| Keeping the heap's headroom resident took 22% of a one-core guard during 5 s of overload (one profile) | No headroom below 4 cores. Such a guard takes the page faults when it needs the pages | Kept, without a test |

## Why three were undone

An independent tester (a model) who reviewed them showed these regressions on real processes. No release had them.

| Change | Trigger and cause | With it | Undone, three runs | Test |
|---|---|---|---|---|
| Surplus queue | A floor of 10, 15 new requests/s, 500 duplicates/s and a round trip of about 120 ms. Duplicates use no floor but counted toward `floor_rps`, so in-floor requests timed out behind them, as did another tenant's retries | Three windows with 0 to 8 of 10, in both runs | 10 in every window | `TestAttemptsNeedNoCreditUntilTheirOwnWindowIsFull` |
| Shrinking grant | 600 keyed requests/s and a round trip of about 280 ms, on an almost idle gateway. The lookup quota shrank, though the delay was no queue | Of 240 retries of completed keys, 26 and 23 got 429, and 52 and 47 got 503 | No 429; 4 to 9 got 503 | `TestSlowDecisionsShedNoKeyedRequestBeforeItsLookup` |
| Suppressed handover | A leader is stopped for over 95% of the time from 0.2 s after its election. The onset does not tell a fault from load | 4.9% late in one of two runs; in the other it lost the leadership without a handover. The tester's: 1.9 to 7.7% | One handover; 0.1 to 0.4% late | `TestLeaderThatSlowsJustAfterItsElectionHandsOver` |

No repair was built. Only the leader knows which attempts are duplicates, and a round trip alone does not tell a slow link from a queue.
The cost is that most of the gain below is lost.

## Measurements

"After" has all five changes. These runs were not repeated with only the two that were kept.

`bin/decisions --duration 6s`, with each guard on one core. A cell has wrong tenant-seconds; requests that timed out; handovers.

| Rate | Before | After |
|---|---|---|
| 150,000/s | 0; 53,897; 2 | 0; 0; 0 |
| 170,000/s, two runs | 0; 112,343; 2 and 240; 527,959; 3 | 0; 0; 0 and 0; 124,743; 1 |

05e2e58 was exact at 170,000/s in two runs, and failed at 200,000/s. Its benchmark does not use the gateway's state machine, so the two do not measure the same thing.
What the present one calls unanswered is `guard_unavailable` at the timeout, also for a keyed best-effort request that only waited for credit.

`bench` with 4 gateways, 2,700 in-floor requests/s and a flood of 24,000/s. For 6 s all guards share one core, of which a real-time thread takes a part in slices of 1 to 5 ms.
A cell has the missed floors of each run.

| Flood | Part taken | 05e2e58 | Before | After |
|---|---|---|---|---|
| Best-effort | 70% | | 0 | 0 |
| Best-effort | 80% | 0, 3 | 18 | 18, 2, 12, 6, 9, 0, 0 |
| None | 80% | | | 16 |
| Four contracts of 100/s | 70% | | 35, of them 13 after the overload | 0, 0 |
| The same | 80% | 21 | 25 | |
| One contract of 1,000/s, on 12 gateways | 70% | | | 18 |

With the guards stopped for 90% of the time instead, the shrinking grant alone changed 6 and 9 missed floors to none in two runs.

## Built and not kept

| Change | Result |
|---|---|
| The leader refuses best-effort requests while its backlog is 50 ms old | No gain in two runs: those that reach it are a contract's, and the delay stayed at 1 to 3 s |
| A backlog of 400 ms withdraws the credit | The flood on 12 gateways missed 18 floors instead of 23 |
| No best-effort attempt or lookup while in-floor ones wait for credit | Within the noise |
| 429 for a keyed request that has waited for half of the timeout | 5,900 instead of about 40,000 `guard_unavailable`, but no floor gained, and a retry of an admitted key could get that 429 |
| A follower counts its lost time twice | Still 3 to 5 handovers. A mostly idle process probably does not notice short slices |

## Open

- `TestOverloadedShardKeepsItsFloors` offers only in-floor requests, to guards that are stopped for 95% of the time. No shedding can help it.
- `TestFloodAboveAFloorMissesNoFloorOnASlowShard` stops them for 80%, while four contracts send 60 times their floors. In one run each, its scenario missed 8 floors, none without the flood, and 1 with all five changes.
- The surplus queue could not help while each gateway's part of a flood was near the floor, as on 12 gateways above.
  A lower limit, from its share of the previous window, was not built: it would delay in-floor requests when the spread changes.
- A leader still hands over if its followers are equally short of CPU time: twice in each of those three runs.
