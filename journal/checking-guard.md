# A guard that checks

Figures are from a shared 32-vCPU AMD EPYC guest, where one binary varies by a quarter within a minute.

## Problem

The design review of `05e2e58` found that the ledger accepted 100M requests/s of reservations with no worker, and billed one request ID
twice across an `Evict` record. An in-floor decision waited for the scheduler, whose panic ended the process with every group on it.

## Two-core stepping is removed

`deciding-stage.md` had the same p50 and p99 over HTTP at 180,000 requests/s with and without it, and that is the planned load of a shard.
It needed four passes, a task queue, and an admission that counted decisions which the ledger had not seen. The last commit that has it is `84b1c25`.
One shard's limit probably returns to about 400,000/s; that was not measured again.

## A scheduler that fails

| Option | Result |
|---|---|
| Recover the panic and step down | Not built. The next leader has the same bug and the same input, and a hang is not covered |
| Run the scheduler on its own goroutine, with a timeout for each call | Not built. A best-effort decision needs its answer, so each request would pay two wake-ups |
| Recover in each call and continue the step | Not built. It handles no hang, so a second mechanism would be needed |
| **End the step, keep the working ledger, and drop what an election drops** | Chosen |

Any prefix of a step's records is a valid log, so the partial step commits. Gateways get a reset, and the ledger recognizes the attempts
that they send again. The path is the one that every election already exercises.

Go cannot end a goroutine. Each step therefore runs on its own, and a counter is odd during a call of the scheduler. If it stays at one odd value for
25 ticks of 10 ms, the caller swaps it and owns the leader from then on. The hung goroutine exits if its call ever returns. It can reach only the abandoned
scheduler and its jobs. Ticks are counted, not time, so a paused process is not taken for a hung scheduler.

Each fault was planted in a build and switched on in all three guards of `floorguard dev`, under 150 in-floor requests/s over HTTP for 6 s, half of them streams:

| Fault | Completed as assured | Slowest request |
|---|---|---|
| None | 900 of 900 | 88 ms |
| `Submit` panics; the leader is then killed, and the next one panics too | 900 of 900 | 110 ms |
| `Submit` spins forever; the same | 900 of 900 | 405 ms |
| `Submit` refuses everything | 900 of 900 | 109 ms |
| Control reserves 0 for every contract | 900 of 900 | 111 ms |

## Cost

`BenchmarkStages` at 192,000 requests/s, without the second core, in ns a request (medians of 7 alternated runs). The later builds also have the other changes of this release.

| Build | Prepare | Decide | Encode | Apply |
|---|---|---|---|---|
| `05e2e58`, with its packages moved | 254 | 1,533 | 406 | 679 |
| One loop, no containment | 242 | 1,685 | 384 | 647 |
| With the call counter | 243 | 1,731 | 387 | 662 |
| With a goroutine for each step | 258 | 1,957 | 407 | 746 |

Deciding is not flat here. The passes had overlapped the cache misses of 32 jobs, and a gateway's batch has only 6. The wrong guess was that the counter's
atomic operations would cost most; the goroutine does, probably because the step then starts on a core with a cold cache. A running guard sleeps between steps, and has that cost anyway.
`bin/decisions --rate 100000`, alternated three times with `05e2e58`, shows no difference beyond its noise:

| | Deciding a step, ms | Leader's CPU µs a decision | Decisions per CPU-second |
|---|---|---|---|
| Before | 1.61, 0.94, 0.91 | 14.1, 15.1, 15.3 | 37,200, 36,500, 35,200 |
| After | 1.59, 0.94, 1.00 | 15.5, 15.0, 15.0 | 35,500, 36,200, 36,500 |

## Wrong reservations

Voiding a wrong control change was the first idea. It fails when the fault recurs: the same change renews the shards' leases, so every floor would end after 2 s.
Replicas correct the change instead, with a simpler formula, and send the corrected change to gateways.

The first check excused any reservation below its share while a decrease was pending. The planted fault "reserves nothing" passed it:
the zeroes were themselves a decrease. Now only an increase may wait.

Acknowledgements are not in the log, so no replica can check that a pending decrease ended for a reason.

## Lookups

| Option | Result |
|---|---|
| Log the covered generation, and compare it with the ledger's | Not built. The leader would only be vouching for itself |
| Keep the previous generation in every ledger, always | Not built. It doubles the snapshot, and fails when the archive lags by two |
| **Keep each generation until an entry's lookup covers it** | Chosen. It moves the leader's own history into the replicated state, and a snapshot rarely has one |

Entries of versions 1 and 2 retain nothing and check no capacity, and control checks only from a logged flag on, so old logs replay as before.
