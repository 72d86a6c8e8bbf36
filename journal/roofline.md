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
