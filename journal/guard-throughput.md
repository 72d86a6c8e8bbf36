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
removal of huge pages, the chunks, a lower limit on a step's size and backlog, and new checks in the scheduler. The runs were on different machines. The chunks are the likely cause of the tail; see the next section.

## From 4.6 to 8 times Redis

This guest has no usable L3 cache. A dependent load takes 20 ns within 1 MB and 146 ns from 4 MB on; independent loads take 12 ns each. Its cores are
hyperthreads that other guests share, so the same binary varies by 1.5 times within a minute. `go test -bench Stages ./internal/guard/shard` runs the stages
without I/O. Two builds were compared by running them at the same time, and by the ratio of a changed stage to an unchanged one.

| Change | Commit | Own gain |
|---|---|---|
| Varints and UUIDs without a branch for each byte | `3ea5001` | 4% of deciding and of applying |
| Records and replies encoded on their own goroutine; prefetch instructions a few items ahead; watermarks from the sweep instead of a list for each worker; an index for accounts | `7917958` | Deciding 3.4–4.1 to 1.7–2.4 µs, of which 0.55 µs moved to the encoder. The parts were not timed apart. 450,000/s had a p99 of 59 to 88 ms; the parent refused most of it, or never finished |
| Evicted request ID tables are reused | `87840a6` | At 180,000/s on 11 busy cores, the added p99 fell from 64 to 32 ms, and the maximum from 96 to 46 ms, in one run each |
| Three recycled log files, no copy of the IDs for a snapshot, 4 compressors, one more prefetch pass | `3cf6baf` | 5% of applying; the rest was not measured |

**The tail was page faults.** A trace of every step showed commits of 25 to 30 ms, one generation apart. Each eviction allocated a 4 MB index, whose pages were read before
they were written. Each page therefore faulted twice, and the second fault interrupted every other thread. That ran on the apply goroutine, which also releases the replies.

Ordinary loads had been a poor prefetch, because they block retirement until they complete. The prefetch instruction does not, except while it waits for a page walk.

**Past twice the saturation rate, the leader never recovered.** A full inbox reset a session, the gateway restated everything, and that overflowed an inbox that still held the dead
session's batches. They are now dropped with the reset, and a run at 1M/s drains within seconds of its end.

### The roofline again

With 32 workers and 600 open tickets, so that nothing misses the cache, deciding still takes 1.3 to 1.4 µs, against 1.9 to 2.3 µs with 2,000 workers and 35,000 tickets. No function has
over 7% of it. So perfect prefetching would give about 750,000/s here, and 1M/s needs fewer instructions or a second core. The scheduler is about 40% of the stage, admission and the ledger 35%, and
tickets and updates the rest. They cannot overlap as they are: the ledger needs the scheduler's refusal of one request before it can admit the next with the same ID or count it.

On a machine where Redis made 48,000 to 68,000/s, `3cf6baf` decided 500,000/s with 0.2 to 7% refused. On a slower one (42,000 to 51,000/s), `963f09e` refused 5 to 20% of 440,000/s.
On the first, a decision cost 12.8 µs. The leader takes 7.2, of which 2.0 is deciding. Applying, sealing and archiving take about 1.0, 0.8 and 0.4 on each replica.

## What did not help

- **Huge pages.** The kernel grants them only on request, so the guard allocated 1 GiB, advised it and freed it. That saved 4% of the leader's CPU at
  120,000/s. But the runtime then treated the range as used and zeroed each large allocation at once, at up to 8 ms for each huge page that the
  host had to back. A generation's table stalled the shard for 60 to 150 ms. The advice is gone, and the table has no large array of entries any more.
- **Locking the deciding goroutine to a thread**, on the guess that migration emptied its cache: 2.36 and 2.40 s of CPU before, 2.39 and 2.48 s after.
- **Prefetching the decoded requests** that other cores wrote: 2.31 and 2.36 s.
- **Rounds of 1 ms.** The p50 fell by 0 to 1 ms, and CPU rose by 3 to 12%.
- **Profile-guided optimization:** no gain beyond the noise, and 36 s more for a cold build.
- **Prefetching for write, and prefetching in the prepare and encode stages:** 1% of the leader.
- **Avoiding store-forwarding stalls** where structs are built on the stack and copied. They were the hottest instructions, but the stall only moved.
- **Generations of 62,000 IDs**, whose index is 1 MB: nothing for deciding, 7% for applying, and one more level of merges.
- **Collapsing the heap into huge pages** once a second: about 15% for deciding, but more CPU in total. Locking the deciding goroutine to a thread still gained nothing.
- **Applying on followers only every 8 ms:** 1 µs of a follower's 10 at 63,000/s. Not kept, because elections rank a follower by its apply lag.
- **Cheaper sealing.** On a 33 MB segment, zstd gives 24.6 MB in 276 ms, S2 with Huffman coding 26.7 MB in 147 ms, and Huffman coding alone 28.1 MB in 80 ms. The last would save
  1.3 µs a decision over three replicas, for 14% more disk and about 61 of the allowed 64 bytes. Smaller windows are slower.

The main wrong guess, made twice, was that cache misses explain nearly all of the deciding goroutine's time. The prototype that made 2.9M decisions/s had no scheduler, sessions or outcomes.

## What is left

The second core and the denser record format were built later: see [deciding-stage.md](deciding-stage.md).

- The leader applies each record twice, for about 1 µs. The second ledger gives the snapshots, the statistics and the state after a step-down, and detects a divergence.
- A denser record format would shorten encoding, decoding and sealing, by an estimated 10% in total. It needs a second version of the decoder for good.
- A step costs about 2.6 ms of CPU over all nodes whatever its size, mostly because each goroutine wakes on a cold core. Only fewer steps, and so more latency, would lower that.

## Bounded memory

A replica whose sealer or state machine was slower than the leader queued the log in memory without limit. Applying now waits while four segments
are unsealed, which pauses a leader's steps, and a follower with 384 MiB unapplied ignores appends until it has caught up. Sealing stays on one goroutine:
it could take about four times what a shard decides.
