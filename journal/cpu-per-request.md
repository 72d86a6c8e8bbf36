# CPU time for each request, outside the guards

All figures are measured on AMD EPYC guests unless stated. *Scaled* is 16,800 requests/s through 6 one-thread gateways and 2 worker processes on 4 cores of a busy guest.

## Problem

The peak takes 56 to 59 µs a request in the gateways, 19 to 20 in the workers and 31 to 41 in the generators. Its latency is mostly waits for a core, and twice the peak was void.

## Roofline

A gateway at 2,800 requests/s, from `perf` and the kernel's TCP counters. Shares are of a scaled gateway's 55 µs.

| For each request | Count | Share |
|---|---|---|
| Write to the client, with the client's side of TCP on loopback | 1 | 19% |
| Read from the client. Its bare ACK is 6.6% | 1 | 10% |
| Writes to and reads from workers and the leader, each with a TLS record | 0.5 to 0.7 of each | 17% |
| Rounds: timer, polls and context switch | 0.18 at 2 ms | 9% |
| Allocations, of 2.3 KB together, and the garbage collector | 5 | 5% |
| HTTP head, JSON, authentication, state machine and codecs | | 40% |

The kernel has 46 to 49%, and no function in user space has 2%. On 32 cores a request was 3.4 data segments and 1.7 bare ACKs over all hops.
**One gateway that takes the whole scaled load still needs 40 µs**, of which 19 are in the kernel. So batching can save at most a quarter, and the floor with no work in user space is 19 to 26 µs.
A refusal from the head is one read and one write, which are three quarters of its 20 µs.

T5 allows 45 µs for a gateway and the guards together, and the guards take 21 to 30. That leaves the gateway its kernel time and nothing else, so **T5 is out of reach over HTTP/1.1 on loopback.**
In three alternated runs of `bin/peers`, gateways took 38 to 40 µs and guards 46 to 47, against 83 to 90 for nginx and Redis. That ratio of 1.0 was 0.75 on 0.3.0; the guards rose most, probably because they no longer pace while cores are idle.

## What did not help

Half of one cluster's gateways and workers ran each variant, under a uniform load. Two equal halves differ by 0.4% and 0.9%, so this resolves what alternated runs, at ±5%, do not. One run each, unless a cell has two.

| Variant | Gateway | Worker |
|---|---|---|
| Profile-guided optimization, for a cold build of 54 s instead of 14 | +1.5%, +0.7% | -8%, -9% |
| Huge pages for the heap | -2% | +1% |
| `GOGC=25`, for a smaller working set | +2% | +1.5% |
| Pooled bodies and responses from 128 bytes | +2.6% | +3% |
| A prefetch of every ready connection before the round's reads | +0.6%, 0% | |
| Reno instead of BBR on client connections | +0.8% | |
| Rounds of 5 ms instead of 2 | -8% | -8% |

None was adopted. **Wrong guess: new memory is cold, so recycling would pay.** The allocator's sequential addresses are prefetched, and a pool's are not.
`io_uring` was not built: system call entry, descriptor lookup and `epoll` are 7% of the profile, and containers often forbid it, so it would need a second path.

## Twice the peak

The generator was not the cause. At the step, each best-effort generator went from a quarter of a core to 0.8, at a higher priority than the gateways pinned beside it. The balancer measured the time that a starved gateway got, found it light, and left it there.
Each unanswered HTTP/1.1 request then opened a connection, which triples its cost on both sides. Within 3 s all 16 generators had their 20,000 descriptors in flight, and accept queues overflowed 39,000 times a second.

A shortened `corvane-overload.yaml` on 32 cores, one run each:

| Variant | Steal | Result at twice the peak |
|---|---|---|
| As before (full length) | 1% | Void; 468 missed floors; generator 36 µs |
| No pinning | 1% | Void; 146 missed floors |
| No pinning, 200 connections opened in advance, ticks of 2 ms | 2% | Void; 191 missed floors |
| **Loads that rise fast and fall slowly, 4 cores for the guards instead of 6, ticks of 1 ms** | 0% | Valid; no missed floor; 95.5% on time; generator 24 µs |
| The same with 200 connections | 11% | Void; 145 missed floors |
| That balancer over HTTP/2, ticks of 0.5 ms | 7% | Valid; no missed floor; 93.7% on time |

I took the late requests for those of the step, so the balancer also reserves a generator's planned load a second ahead. **The valid run did not repeat.** At full length, with that reservation and newer controllers:

| Variant | Steal | Missed floors; on time | Verdict |
|---|---|---|---|
| As above | 3%, 3% | 381, 251; 66%, 73% | Void twice |
| Also ticks of 2 ms from 20,000 requests/s, and one of the guards' cores shared at saturation | 2%, 0% | 312, 337; 59%, 70% | Void twice |

The shared core was not kept. The reservation was never measured alone, and may do harm: it crowds the gateways before the step.
With nearly all best-effort requests refused, this load needs 28 to 29 of the 32 cores, so any core that falls behind starts a storm; the largest tenant's three gateways were the worst in each run.
**Over HTTP/1.1, twice the peak does not fit one such machine.** Separate client machines or HTTP/2 are the ways to measure it.

Side by side in a scaled flood, ticks of 2 ms saved a generator 10%. A faster header parser with a memo of the last refusal saved 1.4%, and was not kept.

**Failed:** at its descriptor limit, a generator first closed any idle connection for a new one. A stalled gateway then took the healthy ones' connections. Only those idle for 1 s are closed now.

**Cost:** a generator reads a latency up to 1 ms too high from 5,000 requests/s, and 2 ms from 20,000, instead of 0.5.
