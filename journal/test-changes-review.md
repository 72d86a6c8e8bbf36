# Review of changed tests

A fault test may be replaced only by one as strict. A model that wrote none of the changes read every difference from `fc2f106` to `de163b4` in existing
tests, scenarios, models, the simulation, the checker, the load generator and the black-box check, and compared each with the
[promises](../docs/promises.md). Tests that were only added, or adapted to a renamed function, are not listed.

## Weaker, and restored

| Change | What it let pass | Now |
|---|---|---|
| `977b56b`: a last request of the simulation may be preempted if its tenant's last 16 requests exceeded the slot share | Those requests take at most 10 ms and begin when nothing else runs, so their tenant is within its share, whatever it sent before. The exemption held at any headroom. The seed that prompted it, 417704, has floors equal to capacity, where P7 does not apply | It also needs capacity below 1.25 times the floors. Below that, it stays looser than at `fc2f106` |
| `99fe83d`: a worker without a route to the control leader for 0.8 s counts as cut off | The promise allows that worker to expire. But at floors equal to capacity it excused any shortfall, also the expiry of another, connected worker | Only a cut-off worker that the catalog omits counts, and only for its own capacity. The 0.8 s stays |
| `TestIncreaseNeverOvercommitsLaggingShards` ends a shard's lease at `GetLeaseEnd`, up to 0.6 s earlier | It assumes that shards obey lease limits. With a shard changed to ignore them, the tests of `shard` and `control` and 300 seeds all passed | `TestNothingIsDecidedAfterALeaseLimit` fails for that change |
| `2fc27f4`: the black-box rule on the connect time was removed, since the bound on `guard_unavailable` now includes that time | A dropped SYN, repeated after 1 s and then answered at once, is within that bound's tolerance | Both rules apply |
| `2fc27f4`: two contracts change every 7 s, and P1 took the lower floor for the windows in which either may apply | In about half of their windows, an admission short of the higher floor | The count must equal the old or the new floor. Which of them applies is still not checked in those windows |

With these, seeds 415000 to 418999 and one run of the black-box check on one machine passed.

## Looser, with no effect on a promise

| Change | Why it stays |
|---|---|
| `TestSteerMakesAStepOfSecondsInStages` allows 40 s instead of 30 s to correct 5 s | The product catches up more slowly on purpose. The limits on one step, 10 ms, and on one second, 250 ms, were 1 s |
| The black-box client keeps 16,384 idle connections instead of 2,048, delays its garbage collection, and may run on two machines | Arrivals, bounds and clocks are the same. Gateways see fewer new connections after an outage, so a pass says less about their accept path. The pool's own effect was not measured. `flood-connections.yaml` and `gateway-resumes.yaml` load that path |
| `TestPinnedSlotsStayWithTheirShard` was deleted | It tested a rule that no longer exists. `TestLongJobsNeverPinTheReserveOfAnotherShard` checks P7 in the situation that the rule was for |
| A crowded development cluster pins its gateways, workers and generators to cores | It changes figures on one machine, and no limit. The checker's clocks are the same |

## As strict, or stricter

| Area | Change |
|---|---|
| Checker | No rule, limit or exclusion changed. It reads compressed and split records, and a missing part fails the run. Its quantile is the same function, moved. A fault that no part injected still voids the run |
| Generator | Fewer system calls, shared parsers, and records written on another goroutine. Schedules, seeds and time stamps are the same. The simulated workers draw the same random numbers |
| `flood-connections.yaml` | `max_lag` falls from 500 to 250 ms, and two generators make the same burst sharper |
| Simulation | A worker that cannot receive must expire too. Contract changes must begin within 2 s, and be reserved by then. Clocks step during 30% of the last floors, and two waits before those are gone. Workers' clocks are wrong by minutes. It runs the guard's own routing |
| Black-box check | New bounds on admissions, refusals and tickets in an outage; duplicates count for P1; resets and assignments to long-dead workers excuse less |
| Promela model | Lease limits, a timeliness assertion and two more planted bugs |
| Scheduler tests | Fewer than 400 workers a gateway instead of 512; a failover replaces every shard's scheduler; two more lower bounds on utilization; quantiles round up |

## Not tested

`963f09e` fixed a crash of a gateway that evicted a connection while its lookup was being submitted. It has no regression test. The crash appeared
at once with a 20 ms sleep inserted in `exchange.submit`, and not in 40 s of load without one; with the fix, the same sleep caused none.
`TestEvictionDoesNotReachAnUnsubmittedRequest` was added later, and fails when the two statements are swapped back.

## From `598cc12` to `9841f01`

Another model that wrote none of the changes read the differences in existing tests, scenarios, checkers and the generator. For the renames and moves of
`71dc8f3` and `4bde582` it compared only the changed words that contain a digit. Of the black-box check it read the rules and the lists of faults, not the code that injects them.

### Weaker, and restored

| Change | What it let pass | Now |
|---|---|---|
| `918ae1b` replaced `TestLoadedLeaderOutlastsDelayedResponses` with a pause of the followers | An election whenever a loaded leader's responses are 170 ms late. The original was not wrong | It is back, unchanged, and passes |
| `918ae1b`: a loaded leader must outlast a pause of 50 ms instead of 100 ms | The shorter timeout is deliberate, and pauses from 80 ms now cause an election (simulated). Nothing bounded the cost of that election | `TestElectionDoesNotProlongAPause`: at most one election, and a stall below the pause. It is 71 ms |

### Easier load, which the docs must state

| Change | Effect |
|---|---|
| `9ab85d5`: each generator has its own loopback address | A flood that has its own generators gets its own accept queue. Rebuilt with one address, `flood-connections` and `connection-limit` still passed. `flood-past-gateway` **failed** P1 and P7, with 23 missed floors and 82.6% on time, and passed as committed. One run each, on 4 cores; in the failed one the generators also shared their ports and lagged by seconds. The known defects list floods that share an address |
| `c7cc896`: simulated workers show a unary request's tokens by default | A model server does so only with `--backend-stream-unary`, which is off. Results on slow workers hold for that flag. The scheduler's test keeps the hidden case, with a limit of 9 instead of 9.5 |

### As strict as the promise

| Change | Was the original wrong? | Verdict |
|---|---|---|
| `cb78b93`: an error frame `guard_unavailable` is no longer always `quiet_stream` | Yes: P4 forbids a quiet end, not an error | The client must still learn the outcome, and a hidden cancellation is reported. Each has a broken history. The rule does not limit how many streams end so |
| `a377412`: the black-box rule on P8 | Yes: it failed on 7 of 20 placebo faults, by its author's runs | The limit is the same, and two comparisons with an absent learner are new. It judges the median trial of each kind, so it would miss a delay in under half of them. The new comparisons need 6 trials, which CI does not run |
| `a377412`: windows follow the measured cluster time | No such fault was injected before | The offset is 0 without a step of most clocks, and otherwise limited to the documented rates |
| `a377412`: P7 is counted apart during learner faults | No | Stricter |
| `65ed55b`: the clocks step by 2 minutes instead of 5 s | No | Stricter: the checker no longer allows a jump. The other changes keep their results |
| `9ab85d5`: a client resets its connection at a timeout | Yes: the kernel delivered requests after the audit export | On Linux a gateway still reads a request that arrived before the reset, and takes it as abandoned, so `gateway-paused` keeps its backlog. Only undelivered requests are gone |
| `55c86f8`: the SDK tests use a hung learner | Yes: they depended on an answer within 2 ms | No assertion changed |
| `1955b44`: 20 real wipes replace a planted record | The planted value cannot arise under the new numbering | The same assertions, and a third case |
| `0e0e4b9`: a worker dials another guard after 300 ms instead of 400 ms | No | It follows the constant. Elections that take longer now cause dials |
| `TestLongRequestIsNotAHang` reads its count earlier | Yes: a probe could take the freed slot | Same assertion |
| `TestSmallWeightChangeMovesFewSlots`, the learner client's tests, the return to a preferred relay | No | They follow new constants, with equal or tighter bounds |
| `773beb4`: the stress mode skips the simulation's coverage checks | No | Only in that new mode. No checker of the simulation changed |
| `41ce7df`: the continued export must also agree on tenants | No | Stricter |
