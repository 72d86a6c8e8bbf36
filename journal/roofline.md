# The roofline of one request

Unit costs are measured on 32-vCPU AMD EPYC guests over loopback, where the sender pays for both ends of TCP. They come from `perf`
profiles of a quarter of `corvane.yaml` on 10 shared cores, so they include the cold caches of processes that take turns on a core.
Counts are derived from the protocol. The floors are therefore estimates.

## Unit costs

| Operation | Cost |
|---|---|
| Send to a client: a socket that was last used 50 ms ago | 13 µs |
| Send to a peer: a socket that is used every few milliseconds | 6 µs |
| Receive | 3.5 µs |
| One TLS record, both ends | 3 µs |
| One round of an event loop: sleep, wake-up, poll, and refilling the caches | 45 to 70 µs |
| A dependent load from a 4 to 256 MB table | 130 to 230 ns |
| First touch of 4 KiB | 2 µs, or 7 to 15 µs when the host must supply the page |

A system call's entry is about 5% of this. The cost is the kernel's socket state, which is out of cache at each use, so batching calls
with io_uring would save little. It was not tried.

## One unary request

A gateway at 2,800 requests/s with rounds of 3 ms has 8.4 requests a round. Over 8 worker processes, they need 5.4 packets.

| Role | Sends | Receives | Wake-ups | Allocations | fsyncs | Floor |
|---|---|---|---|---|---|---|
| Generator | 1 cold | 1 | 0.1 | 1 | | 17 µs + 2 |
| Gateway | 1 cold, 0.64 to workers, 0.12 to the leader | 1.8 | 0.12 | 3, about 1.5 KB | | 26 µs + 5 |
| Worker | 0.64 | 0.64 | 0.01 | under 1 | | 7 µs + 1 |
| Shard leader | 0.12, and Raft's 0.02 | 0.14 | 0.05 | amortized | 0.01 | 2 µs + 2 |
| Two followers | 0.02 | 0.02 | 0.04 | amortized | 0.02 | 1 µs + 2 |
| Learner | 0.005 | 0.005 | 0.01 | amortized | | 1 µs |

The first term is packets and the second is wake-ups. Their sum is about 66 µs, or 12 cores at 180,000 requests/s, with no work in user
space. That work is about 3 µs a role when its data is in cache, but a request's state is touched at four moments, milliseconds apart,
by a process that has lost its core in between. At 150 ns a miss, the gateway's 30 µs in user space is about 200 misses; no function has over 2% of its profile.

Two things move the floor:

- **Requests a round.** At 350 requests/s a gateway, nearly every event is a wake-up, and the floor is 4 wake-ups, about 200 µs.
- **Streams.** Each chunk is one more packet on two hops. 2% of streams with 14 chunks add 0.56 packets to the average request.

## With worker subsets and pinning

A gateway now uses about 2.5 of the 8 worker processes, so a request is about 0.4 packets each way on that hop instead of 0.64. That lowers the floor by about
6 µs, to 60. Measured, a request was 3.5 data segments and 1.7 bare ACKs over all hops before the subsets, and the floor does not count the ACKs apart.

| µs a request at 180,000/s | Measured | In the kernel | Floor |
|---|---|---|---|
| Gateway | 49 | 26 | 28 |
| Generator | 30 | 21 | 19 |
| Guards | 23 | 7 | 7 |
| Workers | 13 | about 5 | 5 |

The kernel's share comes from `perf` profiles of nearby commits. It is at the floor, so the remaining 60 µs are in user space: 23 in the gateway and 16 in the guards.

## Latency

A request waits for two commits and crosses a paced loop eight times: four at the gateway, two at the leader, two at the worker. Each crossing costs
half a round on average. With 2 ms rounds and 2 ms commits the floor is a median of about 11 ms, so a p99 of 15 ms needs rounds of at most 1 ms. At 180,000 requests/s those
cost 64 × 1,000 × 45 µs, or 3 cores for the gateways alone, and forgo most of the batching toward workers and guards.

Measured since: a guard's reply starts the gateway's round, which removes two of the crossings. At 180,000 requests/s a step takes 7 ms: 1.4 in the inbox, 1.4
for the learner and the archive, 1.8 to decide, 0.5 to encode and 1.9 to commit. With the gateway's part, an admission takes 10 ms and a request has two. The steps
are long because the deciding goroutine is nearly saturated, and batches grow until it keeps up. At 40,000 requests/s on 11 cores an admission takes 3.6 ms, and the
added p50 is 13 ms.

## The speed targets, and what stands in the way

`7300bbd` and this version alternated three times on an idle 32-vCPU machine, at under 1.2% steal, unless a figure has a link. `a / b` is the added p50 / p99 in ms.

| Target | State | Attempts | What stands in the way |
|---|---|---|---|
| T2: with idle cores, a p50 within 1.5 times 3.6 ms | Met | Scaled pacing; standing proposals | See below |
| T2: half the latency at the peak | **Missed** | Seven [variants](pacing.md#variants-at-the-peak) of rounds, flushes and pinning, and a [second deciding core](deciding-stage.md). None moved the p50 by more than the host does | On one machine, 23 of 32 cores are busy, and 18 of 40 ms are waits for a core. On 85 machines the product adds 46 / 212, and a [bare chain](where-the-time-goes.md#first-table) of the same packets 47 / 171 |
| T3: a leader's fault adds at most 100 ms to the longest stall at the peak | Met at 1,500 requests/s, and with 36,000 open streams; **not shown at the peak** | A [shorter timeout, a prepared index, and no best-effort work after an election](failover.md); a [standby](standby.md) ledger | The [election](failover.md#the-timeout) alone takes 64 to 130 ms under load, and the machines' networks pause for up to 66 ms without a fault. At the peak the longest stall is 174 to 320 ms without a fault and 198 to 399 with a kill, so three trials cannot resolve 100 ms. One starved leader took 526 |
| T4: 450,000 decisions/s | **Missed**: 339,000 to 360,000 | [Prefetching and indexes](guard-throughput.md); the [scheduler on a second core](deciding-stage.md), and a denser log | The target allows 2.2 µs on the deciding goroutine, which [takes about 3](pacing.md#one-shards-rate) with a flat profile. A step starts with a cold cache, at 170 to 270 ns a dependent load |
| T4: 90% of the best rate at five times the load | **Missed** in most runs: 69 to 94% | [Credit, and shedding at the gateways](overload-at-the-leader.md#results) | Not isolated |
| T5: half the CPU time of nginx and Redis | **Missed**: a ratio of 1.0 | [Seven variants](cpu-per-request.md#what-did-not-help), of which the best saved 8% | 45 µs for a gateway and the guards. The gateway's kernel time alone is 19 to 26, and the guards take 21 to 30 |
| T5: an idle guard at 0.03 cores | **Missed**: 0.053 to 0.068 with one shard, against 0.050 to 0.097 | [Fewer heartbeats, aligned timers](idle-guard.md) | See below |
| T11: 4 times the streams on a core, and twice nginx's | [3.3 times](streams.md#results) the release measured there, and 3.3 times nginx | A write queue, and combined tokens | One write to each HTTP/1.1 client every 80 ms allows 5,000 to 5,700 streams |
| T11: 64 KiB a stream | Met: 44 to 51 KiB, or 60 to 64 with `--backend`, against 271 to 442 | Compressed blocks | |
| T11: a prompt of 1 MB at the cost of two nginx hops | **Missed**: 3 times plain hops, and 1.3 times hops with TLS | [Vector scans, pooled buffers, fewer copies and wake-ups](large-bodies.md) | Socket calls, AES-GCM, the scans and a request's fixed cost add up to twice two plain hops. TLS between the hops more than doubles nginx's own cost |

### Latency with idle cores

One gateway and three guards on 7 cores; the generator's lag of 0.5 ms is included. Its histogram has steps of 0.5 ms here.

| Requests/s | `7300bbd`, p50 | This version |
|---|---|---|
| 200 | 2.9 to 4.3 | 2.5 to 2.9 |
| 1,000 | 7.9 to 9.7 | 2.9 to 3.8 |
| 3,000 | 8.5 to 9.7 | 4.3 |

At 200 requests/s on shared cores, the hops' means were 0.11 ms in the socket, 1.19 for the admission, 0.22 to the worker and back, and 0.84 for the outcome. The two commits were 1.4 of those 2.4 ms, and everything else in the
leader 0.2. Nothing waited for a round or a flush, so only a faster disk would remove a large item.

With one worker and a deadline of 10 s, the slowest first token of the streams that followed 4,000 short requests took 794 to 810 ms on `7300bbd`, and 44 to 68 ms now.

### A request at a light load

At 155 requests/s a gateway and a worker take 470 to 540 µs on a shared machine, as before, and two nginx hops 210 to 270, or 320 to 360 with TLS between them. Nothing shares a wake-up at that rate. The proxies wake for 4 messages a request, and we for 6, two of them the guard's replies.
At the cost of nginx with TLS for each, that makes 480 to 540. In a profile, 28% was the runtime's waking and sleeping, 23% socket calls, and the rest flat: no function of ours had 4%. A raw `epoll_wait` [saved under a tenth](large-bodies.md#what-failed).

### Streams from a model server

2,000 streams of 50 tokens/s on one gateway core and one worker core. Each cell has the added median of the first token, in ms.

| Source | `7300bbd` | This version |
|---|---|---|
| The simulator | 92 to 116 | 7 to 9 |
| A mock server on two cores | 97 to 109 | 20 to 25 |
| The mock on one core | 153 to 303 | **153 to 188** |

In the last row the mock is the limit: its core had no idle time, and 92% of it was its one `write` for each token, so it produced 76,000 to 88,000 of the 100,000 tokens/s, while the worker's core was a fifth idle.
It produced 77,000 to 97,000 for `7300bbd`. A worker that reads at once probably sends the ACKs from its own core; that was not isolated.

### An idle guard

With 8 shards, each guard takes 0.09 to 0.10 cores beside 2 gateways and 0.14 to 0.17 beside 200; `7300bbd` took 0.12 to 0.16, and 0.23 to 0.30. Such a guard still makes 46 appends and 17 watermark updates a second, each with a sync.
Of its profile, 48% was the runtime's threads waking and sleeping, 11% those syncs and 9% socket calls. Two bounds ran side by side with the product, three times on a shared machine:

| Cores for each guard | 1 shard | 8 shards |
|---|---|---|
| The product | 0.048 to 0.065 | 0.093 to 0.114 |
| No `statfs` for a replica's status, of which 8 shards make 430 a second | 0.046 to 0.064 | 0.086 to 0.111 |
| Also `GOMAXPROCS=1`, so that no goroutine wakes another thread | 0.042 to 0.055 | 0.073 to 0.099 |

Neither reaches 0.03, and neither was adopted. Only fewer commits and heartbeats would, and the leases and failure detection [need those](idle-guard.md#what-prevents-the-target).
