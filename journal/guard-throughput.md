# The guard's throughput and its cost at low rates

## Problem

T4 asks one shard for about 1M decisions/s. The first version saturated below 180,000/s, and at 22,500/s its three guards
used 215 µs a request. All figures are from `benchmarks/decisions` on a 32-vCPU AMD EPYC guest.

## Roofline

A request is two trips through the log: the decision with its assignment, then the outcome.

| Cost | Count | Unit cost on this guest |
|---|---|---|
| A step: a learner call, 2 appends, 3 syncs, 2 acknowledgements | 500 a second under load | About 1.3 ms of CPU over all nodes |
| A packet from, and one to, each gateway in the step | Up to 64,000 a second | 5 to 12 µs; about 30 µs if it wakes a thread |
| Log bytes | About 70 a request, sent twice, written and sealed three times | Sealing: 0.6 to 0.8 µs a request on each replica |
| Lines that miss the cache on the deciding goroutine | About 20 a request, by inspection | 100 to 200 ns each, unless they overlap |
| The first touch of a page | With each growth of the heap | 3 µs; 17 µs if the host has to back it |
| Deciding: admission, the scheduler, the working ledger, 3 records and 2 updates | Serial | 1M/s allows 1 µs |

So the fixed costs are about 1.4 cores with 64 gateways, or 8 µs a request at 180,000/s, and the deciding goroutine is the limit.

## Each change against its parent

60,000 decisions/s and 1,000 workers on 10 cores of a busy machine; the median and range of three alternated runs of 3 s. CPU is that
of three guards and the learner. Most of these runs had an election, so only differences above about 3 µs are beyond the noise.

| Change | Commit | CPU µs a decision | Own gain |
|---|---|---|---|
| Before | `ee3d636` | 76.1 (75.4 to 79.6) | |
| Chained indexes of slots for the ledger's two maps | `f88f971` | 77.1 (76.2 to 78.8) | None in total; the apply loop 4.8 to 4.3 µs |
| No Raft message that only announces a commit | `3977191` | 75.6 (72.9 to 77.8) | 2% |
| Paced steps; the learner call and the lookup overlap the previous step; replies share goroutines; pooled requests | `5525c63` | 72.6 (69.5 to 73.2) | 4% |
| Huge pages for the heap (removed later) | `7291c98` | 70.8 (70.6 to 72.1) | 2% |
| Prefetch loops, tickets in blocks, table-driven UUIDs | `841f7b5` | 68.7 (68.2 to 72.5) | 3%; deciding 10.3 to 7.8 µs |
| Gateways read in rounds of 2 ms on one event loop | `ed118c5` | 60.9 (60.2 to 63.6) | 11% |

Ten cores hide most of the wake-ups, because few threads are idle. All of them together, on 32 quiet cores, in three alternated runs of 4 s:

| Offered | Version | CPU µs a decision | Latency p50, ms | p99, ms | Refused |
|---|---|---|---|---|---|
| 22,500/s | `ee3d636` | 230 to 233 | 4.5 to 5.5 | 13 to 40 | None |
| 22,500/s | `26bfba8` | 93 to 107 | 5.4 to 5.9 | 8.4 to 9.5 | None |
| 180,000/s | `ee3d636` | 34 to 38 | 121 to 1,900 | 168 to 2,556 | 200,000 to 460,000 |
| 180,000/s | `26bfba8` | 25 to 28 | 9.0 to 11.8 | 22 to 29 | None |
| 350,000/s | `26bfba8` | 14 to 16 | 148 to 279 | 217 to 393 | 120,000 to 740,000 |

Pacing costs about 1 ms of median latency for each commit at low rates. Two later changes were not measured on a quiet machine: replies
leave when an entry commits, before the committed ledger applies it (p50 8.4 and 9.0 to 8.2 and 8.1 ms), and closed tickets are stored in chunks.

A later commit, `fe41fa5`, was slower in the same setting: at 180,000/s its p99 was 27 to 70 ms, and it saturated near 260,000/s. Between the two lie the
removal of huge pages, the chunks, a lower limit on a step's size and backlog, and new checks in the scheduler. The runs were on different machines and the cause is not isolated.

## What did not help

- **Huge pages.** The kernel grants them only on request, so the guard allocated 1 GiB, advised it and freed it. That saved 4% of the leader's CPU at
  120,000/s. But the runtime then treated the range as used and zeroed each large allocation at once, at up to 8 ms for each huge page that the
  host had to back. A generation's table stalled the shard for 60 to 150 ms. The advice is gone, and the table has no large array of entries any more.
- **Locking the deciding goroutine to a thread**, on the guess that migration emptied its cache: 2.36 and 2.40 s of CPU before, 2.39 and 2.48 s after.
- **Prefetching the decoded requests** that other cores wrote: 2.31 and 2.36 s.
- **Rounds of 1 ms.** The p50 fell by 0 to 1 ms, and CPU rose by 3 to 12%.
- **Sending the learner's feed from 256 rows** instead of 1,024: no more proposals came in time.

The main wrong guess was that cache misses explained nearly all of the deciding goroutine's 4.8 µs. With them overlapped it still takes about 3 µs on the quiet
machine, and its profile is flat: the ledger, the scheduler, record encoding, reply encoding, the prefetch loops and the ticket sweep each take 8 to 15%.
Parsing one UUID from the L1 cache takes 35 ns here. The prototype that made 2.9M decisions/s had no scheduler, sessions or outcomes.

## What is left

- Encoding records and replies on another goroutine would take about a fifth off the serial part. No such change reaches 1 µs; more shards do.
- One learner needs about 2.7 µs a request, so a step of 360 requests is near the 2 ms budget. From about 120,000/s a shard it misses many batches,
  and the baseline policy decides. Batches are shared between two learners only from 512 rows.
- Past saturation, a step's backlog delays assured requests too, until gateways shed. The load tool never sheds, so it shows seconds of latency there.

## Bounded memory

A replica whose sealer or state machine was slower than the leader queued the log in memory without limit. Applying now waits while four segments
are unsealed, which pauses a leader's steps, and a follower with 384 MiB unapplied ignores appends until it has caught up. Sealing stays on one goroutine:
it could take about four times what a shard decides.
