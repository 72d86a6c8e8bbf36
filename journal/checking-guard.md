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
