# Deciding on two cores

All figures are measured on 32-vCPU AMD EPYC guests. *Idle* is a guest (family 25) that ran nothing else; a range spans three alternated runs of 4 s.
*Shared* is 11 cores of a busy guest (family 26), where the same binary varies by 1.5 times within a minute.

## Problem

One shard saturated near 400,000 admissions/s. Over HTTP at 180,000 requests/s its deciding goroutine was almost always occupied, and a step took 7 ms,
although the work is 2 µs a request at saturation and a bare commit takes 0.5 ms.

## Why a step took 7 ms

| Stage, idle, `corvane.yaml` at `71dc8f3` | Mean, ms | Cause |
|---|---|---|
| Inbox, for the oldest request | 1.5 | One learner call runs at a time, and the next batch waits for it |
| Learner and archive | 1.3 | 37% of the rows waited out the whole budget of 2 ms |
| Deciding | 1.9 | 1.3 ms of work for 350 requests; the rest is the wait for the previous step |
| Encoding | 0.5 | Half of it was for the replies, which nothing needs before the commit |
| Commit | 1.5 | About eight wake-ups, on a machine that is two thirds busy |

Deciding cost 3.7 µs a request there, not 2. **A virtual core that sleeps for 1 ms loses its cache:** a dependent load within 1 MB takes 20 ns in a loop and 177 ns
after such a sleep (shared). Beyond the second-level cache every dependent load takes 170 to 270 ns, and a prefetched one 2 to 11 ns. So each step starts cold,
and a smaller step costs more for each request.

## Options for a second core

The scheduler is 40% of the stage. The ledger needs its verdict on a best-effort request before it logs that request, which had seemed to rule out any overlap.

| Option | Result |
|---|---|
| Admission and dispatch as two stages of the pipeline, a step apart | Not built. A refusal by the scheduler would have to retract a ticket from the ledger, which adds a state to the trusted core |
| Log in-floor requests before the scheduler sees them, and the others after | Not built. It doubles the `Gateway` records and separates each `Assign` from its decision, so the log grows |
| Look up all request IDs in the preparing stage | Not built. At most a quarter of the stage, and the working ledger would no longer check them itself |
| **Decide a section of requests first and log it afterwards** | Chosen |

Admission decides a few hundred requests before the first is logged. It needs two facts for that: how many of a contract's verdicts the ledger has yet to count,
and that no two have the same request ID. The preparing stage marks repeated IDs, and they go last, one at a time. The ledger's rules did not change, and it
still checks every record. The scheduler's calls become tasks of 32 jobs in one ordered queue, so the output does not depend on which goroutine runs them:
the simulation runs them on its own, and a test compares the bytes of both ways.

Both goroutines spin, because a task takes 20 µs and a wake-up longer. The leader runs the tasks itself until the helper is awake.

## Each change against its parent

`bin/decisions`, idle:

| Change | Commit | Load | Before | After |
|---|---|---|---|---|
| The scheduler on a second core | `bc106dd` | 560,000/s | 829,000 to 1,379,000 refused; p50 70 to 590 ms | 49,000 to 689,000 refused; p50 36 to 68 ms |
| | | 180,000/s | Deciding 1.4 to 2.0 ms; p50 7.7 to 9.5 ms; 23.7 to 28.0 CPU µs | 1.1 to 1.2 ms; 7.4 to 7.7 ms; 26.0 to 27.1 µs |
| Records without their usual values (format version 2) | `9552053` | 460,000/s | 61,000 to 62,900 decisions per CPU-second; encoding 0.8 to 1.1 ms | 65,600 to 66,400; 0.6 to 0.8 ms |

`BenchmarkStages` at 768,000/s (shared) took 2.3 µs to decide a request before `bc106dd`, and 1.4 µs after it. The helper spins for a third of its time, which costs about 0.6 µs a decision.
Version 2 shortens the hot log by a fifth, but not the sealed one (49.5 against 50.5 bytes a request), since zstd had removed the same bytes.

Three small changes were not timed alone on an idle guest:

- Encoding the replies after the proposal (`488c769`). Over HTTP the encoding stage fell from 0.47 to 0.21 ms, with the second core in between.
- Prefetching again before a decision is logged (`eed4b2f`): 8% of deciding in `BenchmarkStages`, relative to the unchanged encoding stage, which is near the noise.
- A bound of 300 µs on spinning (`09ca48c`). It is a precaution against both threads sharing one core.

## What did not help

- **Handling outcomes one step earlier** (`c2bdfe2`, removed). They need no learner, so the leader also took those that had arrived during the learner call. Over HTTP, idle, the added p50 and
  p99 were 23.6 to 37.9 and 45 to 78 ms before, and 23.5 to 29.2 and 40 to 66 ms after. The host explains the spread; the two quietest runs had 23.6 and 23.5 ms.
- **The next section's reports before this section's records** (`c57e111`), with sections of 256 items instead of 768. The guess was that the leader's waits for the scheduler, 10 to 20% of its
  time, came from the order of the passes. At 500,000/s, idle, the p50 and p99 were 15 to 17 and 32 ms before, and 14 to 17 and 29 to 38 ms after. The parent's first run, on a new guest, fell
  seconds behind and failed the exactness check. The change is still in the product, and can be removed.
- **Other round lengths**, one run each at 180,000 requests/s:

  | Gateway, worker and guard rounds, ms | Added p50 / p99, ms | CPU µs: gateway, worker, guards |
  |---|---|---|
  | 2, 2, 1 (kept) | 23.6 / 45 | 50.5, 13.6, 26.8 |
  | 2, 1, 1 | 22.8 / 39 | 50.8, 15.4, 26.5 |
  | 1.5, 1, 1 | 23.0 / 43 | 52.4, 15.3, 26.8 |
  | 2, 1, 2 | 23.8 / 40 | 50.3, 15.3, 24.7 |
  | 2, 1, 2 on a guest whose host withheld CPU | 27.9 / 53 | 50.7, 15.2, 22.3 |
  | The same, with rounds that never lengthen | 26.3 / 47 | 56.7, 17.4, 23.7 |

  A shorter round costs CPU, and on this machine that lengthens every wait for a core by about as much.
- **Profile-guided optimization, again:** 15% of encoding, 10% of decoding, 5% of applying and nothing of deciding in `BenchmarkStages`, for 90 CPU-seconds more in a cold build.
- **Huge pages** shorten a dependent load by a fifth, and a prefetched one not at all (shared).

## What is left

**Over HTTP at 180,000 requests/s, all of this changed little.** A step fell from 6.7 to about 5 ms, but three alternated runs of `598cc12` and `9841f01` had the same added p50 and p99, 25 and 44 ms,
in the quiet pair. The wrong guess was that the deciding stage set the latency there. The gain is in what one shard can take: at 440,000/s on the internal protocol, the p99 fell from 52 to 100 ms to 25 to 29 ms,
for 12% fewer decisions per CPU-second, since the steps are smaller and the helper spins.

A request's added latency has no dominant part. Joining the clients', the log's and the workers' times for 1 request in 20 gave these means, in a run with a p50 of 29 ms
(rounds of 1.5, 1 and 1.5 ms that never lengthen; the host withheld 3% of the CPU):

| Milliseconds | To the gateway's stamp | To the decision | To the worker's start | From its end to the outcome's entry | To the client |
|---|---|---|---|---|---|
| The faster half | 1.6 | 4.2 | 6.1 | 5.0 | 5.8 |
| The slowest 2% | 5.3 | 10.5 | 15.5 | 12.2 | 12.4 |

Every hop is 2 to 3 times slower for the slowest requests, and no gateway has a tenth of them. The likely cause is that about 90 processes take turns on 32 virtual cores.
Keeping idle virtual cores from halting was not tried.

The ledger's goroutine still takes 1.7 µs a request on the idle guest. About a fifth of that is prefetch instructions that wait for a page walk, and a fifth is the request ID
indexes. Applying takes 1.0 µs on one goroutine, so 1M/s needs both to be divided, by tenant. Shards do that already.
