# Who asks the learner, and how long it waits

The leader still asks, but no longer waits: see [standing-proposals.md](standing-proposals.md).

All figures are from a 32-core virtual machine that was shared with other builds and benchmarks (load average 15 to 40). They compare designs;
they are not what an idle machine gives.

## Problem

Each request needs a proposal within 2 ms, at 180,000 requests/s. Either each of 64 gateways asks before it contacts the shard, or the shard leader
asks once for each of its batches.

## Options

`go -C experiments run ./learnerhop` runs both with the blocking client and the product's learner: gRPC over mutual TLS on loopback, 2,000 workers, a batch per
millisecond and caller, and one start and one outcome per request in the feed. CPU is per offered request, without the load generator's.
The 64 callers share one process.

| Streams | Rows per batch | Caller CPU | Learner CPU | Wait p50 | Wait p99 | Answered in time |
|---|---|---|---|---|---|---|
| 1 | 271 | 1.7 µs | 5.0 µs | 1.48 ms | 2.25 ms | 81% |
| 1 | 251 | 2.2 µs | 5.6 µs | 1.35 ms | 2.00 ms | 94% |
| 1 | 263 | 2.1 µs | 5.7 µs | 1.42 ms | 2.03 ms | 92% |
| 64 | 3.4 | 30.9 µs | 28.8 µs | 0.42 ms | 3.20 ms | 42% |
| 64 | 3.3 | 32.3 µs | 29.2 µs | 0.26 ms | 2.98 ms | 40% |
| 64 | 3.4 | 31.5 µs | 28.3 µs | 0.30 ms | 3.26 ms | 38% |

Three later runs, with 31 to 89 runnable threads on the machine, answered 41 to 75% with one stream and 17 to 18% with 64. With more runnable threads than that,
one stream fell to between 0 and 20%. A request that meets an open breaker waits 0 ms and costs almost nothing, which flatters the median and the CPU of the 64 streams.

One stream costs about 7 µs per request in total; 64 streams cost 60 µs, or 11 cores, while answering less than half. A message costs far more than its rows:
with 12 rows a batch, one stream took about 0.5 ms of CPU per batch on each side. So the leader asks. That also puts the feed and the batches in one order,
which the router needs to count its own proposals.

The price is that the leader waits for the learner in series with its other work, and at this rate one learner core is nearly full: the models' 0.8 µs per request in a
tight loop become 5 µs in the process. `GOMAXPROCS=1` in the learner cut its CPU for small batches from 43 to 27 µs per request, and `GOGC=1000` seemed to help at the
full rate, but the noise was too high to choose either. Both are worth measuring on an idle machine, as is the threshold of 512 rows for sharing a batch between two learners, which is an estimate.

## Returning by the deadline

A Go timer in an idle process sleeps in `epoll_wait` for whole milliseconds. `go test -bench Overshoot ./internal/learner/client`, 2,000 waits of 1 to 2 ms, load average 5:

| Wait | Overshoot p50 | p99 | Maximum |
|---|---|---|---|
| Timer | 682 µs | 1,199 µs | 1,705 µs |
| Timer until 1.2 ms before the deadline, then 50 µs kernel sleeps | −21 µs | 72 µs | 267 µs |

The second is used. A fast answer never reaches the polling. When the machine has more runnable threads than cores, the kernel adds to either: the wait's p99.9 reached 6.8 ms with one stream.
Only a separate goroutine sends, so a stopped learner and a full flow control window cannot block the caller.

## What failed

- **A breaker that never closed.** While it was open, the feed went out every 20 ms, in the same message as the probe. At the full rate that is 3,600 outcomes, so
  the probes missed the budget, and 0 to 21% of the requests were answered. The feed is now sent as soon as it has 1,024 rows: 57 to 73%, before the router was made faster.
- **An eager breaker.** It opened after 8 failures or a third of the batches, probed every 20 ms and backed off to 1 s. A scheduling stall of a few milliseconds then
  cost 80 ms of proposals or more. P8 allows waiting for the budget, so the breaker only has to stop useless waiting: it now opens after 16 failures or most of the batches,
  probes back to back, and backs off to 250 ms. The machine was too noisy to measure that change by itself, and the table above precedes it except for the backoff.

## In time at 180,000 requests/s

The learner answered 0 to 14% there, and the guess was that it was too slow. Its profile showed only probes: **the breaker was open for good.** One stall made a batch of thousands of rows,
a few more opened the breaker, and every probe replayed the last of them. The figures are the share of requests with a proposal, on 32 idle cores unless noted.

| Change | Commit | In time |
|---|---|---|
| Probes of 64 rows, and a limit on a batch's rows that follows the response time | `88f2fb9` | 16 to 30% |
| A faster deciding goroutine, so smaller steps; no sleep before a paced step | `5eef0a7` | 53 to 70% |
| No stall at evictions; the feed leaves with each busy step; the limit ignores single failures; an integer sort for the ranking | `3cf6baf` | 75 to 87% |
| Fewer candidates for each request of a large batch | `bacd071` | 79 to 98% on 11 cores, one run each; the machine was also quieter for the second |
| A larger heap between the learner's garbage collections, on a slower machine | `963f09e` | 78 to 82%, and once 59%, while the host withheld CPU; otherwise 90 and 94% |

A round trip is mostly wake-ups: it passes eight goroutines, and a woken thread waited 0.05 ms for a core at the median, 0.4 ms at the p90 and 2.5 ms at the p99 on 11 busy cores. Halving the
limit after every late batch therefore failed: it fell to 181 rows, whose round trip still took 1.45 ms, of which the model had 0.28 ms.

The router scored 12 workers for each request, at 1.2 µs a row on a cold core, so a late step made the next one larger and later. It now scores about 2,000 in a batch. With 5 for every request,
`go run ./experiments/routing` cuts the p99 by 37% instead of 40% at the reference load, by 29% instead of 38% at 80% load, and by 14% instead of 31% at 90%. So the sample grows again with the square of the utilization.

A native protocol on the guards' own transport would save five wake-ups and the protobuf coding. It was not built, because the built-in learner should use the published protocol.

## Several learners

A step's feed was sent just before the next batch, which then waited for the learner to decode it and train on it. A large feed now follows the batch, and both sides yield to gRPC's writer after a send. On 11 cores at 180,000 requests/s
that changed 91% in time to 93%, one run each, which is within the noise: the same binary had 39% while the host was busy.

Up to four learners now share a batch. [Earlier measurements](earlier-measurements.md#the-learners-gain) has the figures from a quiet machine. Three runs of `learnerhop` on 11 busy cores answered 36 to 57%, 39 to 96% and 66 to 96% in time at 800,000 requests/s
with 1, 2 and 4 learners. Two limits remain:

- A round trip takes about 0.9 ms with 230 rows or with 470, because it is mostly wake-ups. Parts of 128 rows were therefore no faster than parts of 256, and cost more CPU.
- Every learner reads the whole feed, at about 1 µs a request. Dividing the workers among the learners would divide that too. It was not built: one shard saturates first, and a failed learner would leave its workers without proposals.

Training on only 128 completions of a feed left a small pool untrained in two tests, and was reverted.

## The margin before the deadline

The black-box check compared faulty learners with a killed one. In the first 20 ms of a hang, the median admission took 2.2 ms longer when the wait ended 0.1 ms before the budget, and 1.9 ms with 0.3 ms. Each has an error of about 0.4 ms.
A larger margin was not tried, because at the peak a fifth to a third of the proposals are already late.
