# An overloaded shard misses floors that it has the capacity for

- **Found by:** runs of `bin/decisions` (`peak-runs.md`). A developer (a model) found the third cause while scaling those down.
- **Symptom:** Delays of seconds, `guard_unavailable` and missed floors, sometimes after the overload has ended.

All figures are measured, on 8 cores of a shared 32-vCPU guest. Runs differ widely.

## Causes and fixes

| Cause | Fix | Cost | Test |
|---|---|---|---|
| A saturated leader's timer is late behind its own goroutines, so every follower looks faster. Leadership rotated up to 8 times in 10 s, and each time all open requests were restated | The process's own CPU time is not lost time. A guard that becomes slow within 1 s of leading keeps the leadership for up to 30 s | A real fault in that second is handed over up to 30 s late | `TestOwnLoadIsNoLostTime`, `TestGuardThatIsSlowedByItsNewLeadershipKeepsIt` |
| The leader's grant of 64 attempts and 512 key lookups for each gateway did not depend on the delay. With little spare capacity that is a queue of seconds | Both shrink with the square of the round trip | With slow decisions, more keyed requests get 429 without a lookup (`bug-saturated-gateway-sheds-retry.md`) | `TestGrantShrinksWhileDecisionsAreSlow` |
| Every request of a contract was sent without credit until the leader had stated that the window's floor was full. A tenant far above its floor delayed that statement past the end of each window. 05e2e58 collapses too | If a contract exceeded a floor in the last 5 s, its attempts beyond `floor_rps` undecided ones need credit. Unsent attempts become best-effort when the statement arrives | Such a tenant's in-floor request waits for credit if it follows a whole floor of undecided duplicates on one gateway | `surplus_test.go` |
| Keeping the heap's headroom resident took 22% of a one-core guard during 5 s of overload (one profile) | No headroom below 4 cores | Such a guard takes the page faults when it needs the pages | None |

## Measurements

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
- A gateway cannot tell that a request is above the floor while its own part of a contract's flood is near the floor, as in the last row.
  A lower limit, from its share of the previous window, was not built: it would delay in-floor requests when the spread changes.
- The first leader still hands over once if its followers are equally short of CPU time.
