# Which scheduling rules have a gain

Figures are simulated in virtual time (`internal/guard/dispatch`) unless they name a real cluster. The last commit with every removed rule, and with the
unsplit `Scheduler`, is `95285df`. [one-scheduler.md](one-scheduler.md) has the earlier round.

## The onset of a slowdown

In `slow-workers.yaml` with hidden tokens, nearly every late request starts within about 70 ms of the onset, before any job on its worker can be overdue.
Placement cannot lower that mean much, only each contract's variance. Spreading counted all of a contract's jobs alike, though only the larger half is
late, and remembered 16. Rows have 600 to 2,400 seeds, so a rate is good to about ±0.7 points.

| Placement | Failed runs, 1 shard | 4 shards |
|---|---|---|
| Before | 3.9% | 15.5% |
| A contract's other job counts by its relative size cubed, read from the workers' timers | 3.7% | 15.6% |
| Only larger jobs count | 6.8% | |
| By size, with the lateness of all unverified jobs summed, and twice that weight | 2.2 to 2.6% | 13.0 to 15.6% |
| **The same; a best candidate with an overdue job skips the tier; spreading also in a saturated small pool** | 2.3% | 10.7% |
| Small jobs go where they would give the earliest sign | 2.5 to 3.3% | |
| A job waits up to 22 or 60 ms while its contract has many unverified jobs | 0.9 to 1.7%, against 1.4% on those seeds | |

The wait raised the added p99 from 10 ms to 32 to 68, for nothing. With visible tokens, the new spreading first raised the late requests of an onset from 4.7 to 5.1.
Avoiding the neighbour of a worker that reports itself slow gave 4.0, and 0.1 to 0.3% of runs fail. That helps only where workers share a process.

On a real cluster, on a host with up to four times more runnable threads than cores, 20 alternated runs failed 4 times before and once after. All runs with
the new spreading: 9 of 54 failed, each with a stall of at least 60 ms in the slow phase. On a less loaded host, 1 of 30 failed, without such a stall.
With visible tokens, 0 of 16 failed, beside 6 of 16 with hidden ones. The scenario's fixed seed gives
the second contract twice its rate just at the onset, so it usually loses 2 to 5 requests, and may lose 4. **Hidden tokens do not pass reliably, and no placement that was tried does.**

## A contract that turns to long requests

With a 25 ms commit, its share and its allowance hold about half of the slots until the allowance is demoted. The others then need all that is left, and wait behind each other.
The wrong guess was that they chose the wrong workers: every rule about the choice gained nothing or lost.

| Change | Late requests in 160 runs | An honest pool without `max_tokens` |
|---|---|---|
| Before | 65 | 0 late |
| No backlog behind jobs without `max_tokens`; none after a rejection; a deeper backlog | 128; 546; 75 | |
| A smaller allowance | 25 | 4 of 40 runs fail |
| No allowance after 8 expected completions are missing | 25 | 3 of 40 fail |
| **The same after 24, and demotion two commits earlier** | 27 | 0 of 80 fail |

On 400 fresh seeds, 40 runs failed before and 11 after (`BenchmarkTurnToLongRequests`); the earlier "2 of 80" was too low. The rule first made a step from idle
late on workers that cannot cancel, so it now needs one completion since the contract was idle.

## The ablation

66 rules and constants were each removed, or replaced by a constant that exists anyway. Each ran `BenchmarkRules` (six scenarios on 2,000 workers) and the
package's scenarios on small pools, against four unchanged runs for the noise. Those without a difference then ran in groups, with six seeds, on one shard and on four.

Removed: the bound on the wait in the leader's queue; the distance in the penalty outside a subset; the fuller worker for a long commit; the margin above the excess limit;
the small pools' free headroom and its quarter of the peak; the packing share; the preferences' weight and their second and third workers; the cost model's step;
the exclusion of suspects from the reference; the wait before a slow worker is used; the timers' term for other shards; the offset of a stall; one test of the overlap.
Merged: three decays of about 1 s, two of 5 s, three timer granularities, two thresholds each for idle slots and for lag.

| Kept | Without it |
|---|---|
| Preferences; their 12 samples; the size of a large job | The learner's p99 is 442, 313 and 324 ms, against 304 |
| Packing | 0.98 packets a request, against 0.73 |
| Its limit above the mean load | 8% more late requests in a slowdown |
| A fuller worker inside the subset | 447 connections a gateway, against 134. **But the added p99 under overload is 11 ms, against 39** |
| Other shards' idle slots; their limit; no shedding beside short jobs; the memory of a backlog | 91.5, 94.8, 87.3 and 95.0% useful work, against 96.0 |
| Shedding by the queue's wait | 1.7 times the logged refusals |
| Preempting at once on a worker that completes nothing | 16 failed tests in six seeds, against 7 |
| A rejection where a slot was promised | 190 late requests beside whole-worker ones on four shards, against 70 |
| The cap on a sample's gain; the half slot of the backlog; two tests of the overlap | Tests fail |
| The margins of the preemption delay, the limit of early rejections, the window's edge, the light tenants' queue | No loss, but the simulation lacks their cause: timer jitter, large bodies, clock lag, bursts on a tiny pool |

The promised slot and the 12 samples were removed and restored: one seed on one shard had shown nothing. In the end, six seeds have 24 late requests on one
shard and 142 on four, against 19 and 148, and 4 and 8% more preemptions.

## The count

`experiments/constants` counts named constants without enumerations, and inline numbers other than 0, 1 and 2. Size limits count too.
The request path is `gateway`, `guard` without `admin`, `trusted` and its tables, `worker` without the simulator, `replication`, `eventloop` and `protocol`.

| Package | 05e2e58, named + inline | Now |
|---|---|---|
| `guard/dispatch` | 97 + 86 | 108 + 37 (117 + 51 before this ablation) |
| `guard/shard` | 29 + 12 | 48 + 10 |
| `guard/control` | 33 + 7 | 37 + 6 |
| The rest of the guard | 43 + 20 | 78 + 23 |
| `gateway/lifecycle` | 67 + 16 | 90 + 12 |
| `gateway/httpserver` | 23 + 13 | 44 + 26 |
| The rest of the gateway | 23 + 24 | 41 + 34 |
| `worker/backend` | 8 + 8 | 39 + 17 |
| The rest of the worker | 30 + 7 | 49 + 8 |
| `replication`, `eventloop`, `protocol` | 59 + 36 | 78 + 37 |
| **Total** | **641** | **822** |

So the constants were not halved. The scheduler has a fifth fewer than in 05e2e58, and a sixth of the total.

## CPU

The scheduler's time is cache misses on workers, flows and jobs. Workers now fill whole cache lines, a sample prefetches three lines and not seven, and timers are checked by
elapsed time and not 512 in every step. In `BenchmarkStages`, run side by side on a loaded machine, the scheduler's part of deciding fell from 40 to 43% to 36 to 39%,
and deciding took 1 to 6% less: least on the quietest machine, and near the noise. The changes were not timed separately. Prefetching only the current job's samples, and not the next one's, lost that gain.

## Useful work on a real cluster

`learner/overload-2000-workers.yaml`, on a shared machine. Healthy learner, then the worst of five hostile ones: 98.7 and 98.4%, 98.6 and 98.5%, 98.6 and 98.7%.
Three more runs were void because the generators lagged: 98.1 and 98.2%, 98.0 and 97.7%, 98.0 and 98.1%. Requests of 2 s hide the commit, so this is easier than the simulation's
70 ms, which gives 95.6%. In a run before these changes, the added p99 was 0.5 to 1 s of a 7.5 s deadline, spent in the queues of full workers.
