# One event loop for the gateway and the worker

All figures are measured on 32-vCPU AMD EPYC guests, one run each. "Quiet" is a guest that ran nothing else, though its host withheld 0 to 27% of
the CPU; "shared" is 10 cores of a guest with a load average of 20 to 100, where only CPU time means anything. CPU is µs a request.

## Problem

At v0.1.0 a gateway cost 480 µs at 350 requests/s, and 180,000 requests/s on one machine completed 71,000. Each connection had a goroutine, so each packet
paid a read that found nothing, a park and its own flush. `experiments/frontend/coalesce` paced them, but only with one thread.

## Design

`internal/eventloop` moves sockets from the runtime's poller to its own edge-triggered epoll instance.

- A round reads every ready socket, steps the state machine, and writes once to each peer. A short read stands for an empty socket.
- A connection keeps a parked goroutine for what may wait: a handshake, a large or slow body, throttling. So there is one HTTP front end, not two.
- The earlier belief that `crypto/tls` needs a goroutine was wrong. After the handshake it resumes from a temporary `net.Error`.
- The loop waits through the runtime's poller, on the epoll descriptor, so other goroutines run even with one thread.
- Its system calls are raw. An ordinary one wakes the runtime's monitor thread, which then polls every 20 µs.
- With more threads, a batch of 48 or more sockets is shared among them. A loop for each thread would wake each of them.

## Each change

| Change | Setup | Before | After |
|---|---|---|---|
| The loop, with a heap ballast of 16 instead of 64 MiB | Quiet, `corvane-20k.yaml` | Gateway 484, worker 85; added p50 26 ms | 298, 78; 15 ms |
| | Quiet, 180,000/s offered | 71,000/s completed | 98,000/s |
| The loop alone | Shared, 16 gateways at 2,800/s | Gateway 82, worker 36 | 77, 36 |
| | Shared, one gateway with 10 threads at 4,500/s | Gateway 174 | 64 |
| | The same at 45,000/s | 53 | 42 |
| The ballast alone | Shared | Page faults 10.7% of the gateway's profile | 0.4% |
| The descriptor table grown at startup | Shared, first 2 s | Threads in `synchronize_rcu`; send lag p99 62 to 87 ms | 32 to 61 ms; within the noise |
| Rounds of 2 ms instead of 1 | Quiet, `corvane-20k.yaml` | Gateway 300, worker 80; p50 15.0, p99 144 ms | 213, 52; 15.8, 26 ms |
| Rounds of 1, 2 and 4 ms | Quiet, 90,000/s | Gateway 117 | 107, 93 |
| Guards at a higher priority | Quiet, 180,000/s, 3 ms rounds; "before" gave them 4 cores of their own | Admission 244 ms; 18% on time | 54 ms; 89% |
| Adaptive rounds from 2 ms, and nice 10 for gateways and workers, together; other commits lay between | Quiet, 120,000/s | Void; p50 44, p99 183 ms; gateway 90 | Pass; 28, 48 ms; 83 |
| 8 worker processes instead of 16 | Quiet, 180,000/s, 3 ms rounds | Gateway 61, worker 25 | 60, 21 |

With 1 ms rounds the cluster collapsed at 108,000 requests/s, and with 3 ms rounds it ran that rate at a p99 of 45 ms. Collapse feeds itself: latency opens
connections, which cost more than requests. A fixed long round would waste latency on an idle machine, so the loop lengthens its rounds by how late its own sleeps end.

## What did not help

- **Wrong guess: goroutines were the cost at 2,800 requests/s.** The loop alone gained 6% there. The profile is flat, and the time goes to cache misses, in the
  kernel and outside (journal/roofline.md). The loop's gain is at low rates and with several threads.
- **Pinning each process to a core** left the gateway at 65 against 67, and tripled the p99 (shared).
- **`SCHED_BATCH`** with nice 5 for gateways and workers: 74 against 67, and three times the median latency (shared).
- **Huge pages** for these processes: a pointer chase gained 0 to 25%, but first touch cost 7 to 15 µs for 4 KiB against 2. Not adopted.

## A second pass

*Scaled* and *full* are as in [core-assignment.md](core-assignment.md), whose pinning was the largest gain. Scaled runs vary by about 2 µs.

| Change | Setup | Before | After |
|---|---|---|---|
| Paced rounds sleep on a timerfd, not in a raw `nanosleep` | Scaled, two runs each | Gateway 62, 65 | 63, 63 |
| Handles index a ring; a reply prefetches its requests; a worker's ID bounds its index | Scaled | Gateway 66 | 62 |
| The worker's result index for each segment, 4-ary timer heap and prefetching | Scaled | Worker 20 to 23 | 18 |
| A guard's reply starts the round, with `--flush-interval` 1 ms | Scaled | Admission p50 6.3 ms; added p50 18.2; gateway 61 | 4.9; 15.6; 59 |
| Guard steps of 1 ms | Scaled | Admission p50 4.7 ms; added p50 15.4; guards 51 | 3.6; 12.9; 58 |
| The heap faulted in at startup, with rounds that lengthen twice as fast | Scaled, first 3 s | Gateway 82 | 79 |
| Worker processes dialed in advance | `corvane-20k.yaml` on 11 cores, first 2 s | Added p99 155 to 180 ms | 39 |

The timerfd saved no CPU: it costs one more poll a round, and saves a second wake-up call for each packet. It is kept because other goroutines run during
the sleep, and because a socket can now end it. Rounds that follow the leader's steps cost no more than rounds on a timer, and remove two of a request's waits.

Measured and not adopted:

| Option | Setup | Result |
|---|---|---|
| 1 ms rounds in gateways and workers | Scaled | Added p50 13.8 instead of 15.6 ms, for 12 µs more. The full load has no such margin |
| 4 ms rounds in gateways, 3 ms in workers | Full | 112 µs in all instead of 119; p50 26 / p99 45 ms against 24 / 62. Rounds now lengthen sooner instead |
| Profile-guided optimization | Scaled | Gateway 64 against 66 to 67, within the noise, for a 47 s build |
| Huge pages for heap and text, by `MADV_COLLAPSE` | Scaled | Gateway 62 against 61 |
| Reno instead of BBR | Scaled | Gateway 66, as with BBR; a third of all segments are bare ACKs with either |

**Wrong guess: prefetching would remove most of the user time.** It removed the misses that the profile names. What remains, about 24 µs, has no function above
1% and falls only with the batch size, so it is probably instruction misses and branch mispredictions after each wake-up.

The ACK of a request costs the gateway 2.5 µs, and 6 µs behind a 100 ms backend, because the response comes after the kernel's 40 ms delayed-ACK timer.
Suppressing it on the read would only move it to that timer.

## Not tried

- **io_uring.** System call entry and descriptor lookup are about 4% of the gateway's profile.
- **Recycling requests and bodies.** Allocation is 4%, and the state machine keeps pointers to finished requests until its next tick.

## Open

- **The largest tenant's gateway** needs 0.6 of a core, and a new connection costs it and the generator about 55 µs each. When the machine falls behind, that
  tenant is late first.
