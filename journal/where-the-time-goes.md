# Where the time goes at full size

**The questions, written before the runs:**

1. At 180,000 requests/s on separate machines, how far is the added latency from the hardware's limit, in which hop is the difference, and why are the slowest 1% slow?
2. Does a real power loss of a shard's leader under that load keep every promise, and does P6 survive the power loss of all guards?
3. At which multiple of the peak does the cluster break, and on which resource?

One machine cannot say: it has no network, its roles share cores, and it cannot lose power. The smallest cluster that has carried this load is 85 machines ([separate-machines.md](separate-machines.md)).

## Method

`benchmarks/machines` ran `corvane-machines-short.yaml`, with default flags and 3 shards: 9 guards, 3 machines for the busiest gateways and 21 for 2,000 worker processes with 8 cores each; 31 for the other gateways and 20 for
generators with 4; and a coordinator. They are virtual, their network is a user-space tunnel, and their processors differ by up to 1.5 times. *Steal* is CPU time that their host withheld.
`a / b` is the added p50 / p99 in ms. All figures are measured unless stated.

The job is open-loop and always takes 120 s, so its time is the latency that the layer adds to an assured request. A gateway times one request in 32, and the launcher joins those with the clients' records and
with each machine's counters in steps of 250 ms. Clock offsets, from -16 to 44 ms, were probed before and after. Their error only moves time between the two client hops. A trace exists only for a
completed request, so a collapse is worse than its traces.

## First table

`663c033e`, run 4 of the [list](#every-run), in the phase `peak`: 81,757 traces.

| | Added p50 | p99 | CPU µs a request, all machines | How it was counted |
|---|---|---|---|---|
| Floorguard | 46 | 212 | 1,065 | The checker; `/proc/stat` |
| The limit, measured | 47 | 171 | 763 | The bare chain on the same machines a minute later: the same arrivals and six round trips, and no other work |
| The limit, computed | 14 | | 66 | Six idle round trips of 2.4 ms, with free syncs. CPU time: [roofline.md](roofline.md), which has no tunnel |

The chain at a tenth of the load had 15 / 52, which confirms the computed limit. So Floorguard is at 1.0 / 1.2 times what these machines need to carry its packets, and 3.3 times what an idle network would need.

**By hop**, in ms. The first three columns are the means of the requests near that rank, so they add up. The last two take one figure from each machine on that hop, and give the median machine, the 90th percentile and the last.

| Hop | Typical | At p90 | Slowest 1% | Machines' p50: half, 90%, last | Machines' p99: half, 90%, last |
|---|---|---|---|---|---|
| The generator's lag | 0.5 | 1.6 | 19 | 0.3, 0.5, 1.7 | 2, 17, 101 |
| Client to gateway | 2.7 | 6.0 | 93 | 1.5, 4.3, 5.4 | 36, 45, 257 |
| In the gateway's socket | 1.3 | 1.9 | 9 | 0.8, 1.7, 2.4 | 4, 12, 78 |
| Its round and flush | 1.2 | 1.9 | 4 | 0.2, 1.0, 1.2 | 6, 8, 31 |
| To the leader and back, with the commit | 13.6 | 22.0 | 44 | 11.0, 14.4, 20.1 | 37, 53, 221 |
| The leader's queue | 0 | 0 | 1 | 0, 0, 0 | 0, 0, 0 |
| To the worker and back | 10.3 | 21.1 | 68 | 7.6, 11.7, 22.4 | 59, 85, 339 |
| The worker's queue | 0 | 0.2 | 0 | 0, 0, 0 | 0, 0, 1 |
| The outcome's round and flush | 1.4 | 2.2 | 3 | 0.6, 1.1, 1.5 | 6, 8, 32 |
| The outcome's trip and commit | 11.4 | 15.9 | 17 | 10.5, 12.2, 12.9 | 34, 43, 100 |
| Gateway to client | 4.1 | 9.7 | 112 | 2.3, 5.2, 5.9 | 63, 83, 131 |
| **Total** | **46.5** | **82.6** | **369** | **40, 54, 76** | **167, 205, 847** |

Each of the two trips to the leader contains these stages, from its histograms of batches (p50, p90, p99): inbox 0.6, 2.3, 6.0; proposals and archive 0.1, 0.2, 0.5; **decide** 0.3, 0.9, 1.9; encode 0.1, 0.2, 0.6;
**commit** 3.1, 5.6, 8.0. So of the typical 46 ms, 1 is deciding, 6 are two commits, 6 are waits for rounds, and 33 are the network and the waits for a core at its ends.

The machines were ready after 0.2 to 1.6 s. Half, 90% and all of the generators had their last response 0.6, 0.9 and 1.1 s after the load.

**The machines' time**, in % of their cores. The tunnel is part of the first two columns.

| Machines | Computing (user) | Sending (kernel, interrupts) | Disk | Stolen | Idle | The tunnel | Busy: half, 90%, last | Steal: half, 90%, last | Packets a request; the chain's |
|---|---|---|---|---|---|---|---|---|---|
| Generators | 6 | 31 | 0 | 13 | 50 | 27 | 35, 49, 55 | 7, 24, 48 | 3.7; 3.4 |
| Gateways | 11 | 32 | 0 | 8 | 50 | 25 | 44, 47, 49 | 5, 18, 33 | 7.6; 7.4 |
| Guards | 9 | 22 | 1 | 10 | 57 | 15 | 28, 45, 45 | 5, 30, 30 | 1.7; 1.4 |
| Workers | 17 | 30 | 0 | 16 | 37 | 16 | 47, 53, 55 | 12, 33, 37 | 3.7; 2.8 |

An idle machine waits for the next packet or, on a worker, for the simulated execution: no request queued for a slot. Some task waited for a core in 18 to 44% of the time, and for a disk in 2% on guards. The tunnel's one thread
was 73% busy on the busiest gateway's machine.

**Why the slowest 1% were slow.** Each has the first condition that held during it, on the machines of the hop in which it lost the most. The faster half shows how common that condition is anyway.

| Condition | `peak`: of 818 | The faster half | `guard-faults`: of 824 | `node-loss`: of 541 |
|---|---|---|---|---|
| A fault began or ended within 1 s | 0 | 0 | 211 | 165 |
| Waiting for others: a slot | 2 | 3% | 2 | 6 |
| A slower machine, with 20% of steal or more: the client's | 510 | 7% | 101 | 59 |
| The gateway's | 255 | 1% | 502 | 42 |
| The worker's | 46 | 9% | 8 | 241 |
| The leader's | 2 | 6% | 0 | 0 |
| More work: 80% of the cores busy | 0 | 0 | 0 | 1 |
| None | 3 | 73% | 0 | 27 |

One ordinary gateway machine had 2% of the requests and 25% of the slowest. The three busiest gateways had 33% and 29%, so more work was no cause. Guard faults were none either: 27% of the faster half was as near to one.

## Second table

`4eaedba0`, alternated with the release `7300bbd` on another 85 machines, in this order. Of 93, the 8 with the most steal under the bare chain were left out, and those with the least got the busiest gateways and the guards.
Each build used its own generator and checker. **Every run failed P7.** P2 to P6 held in all.

| Run | Build | `peak`: added; CPU µs | Completed in `peak`; in the worst phase at full load | On time, from `peak` on | Missed floors | Most steal on a gateway machine |
|---|---|---|---|---|---|---|
| 11 | `7300bbd` | 40 / 278; 1,008 | 180,000; 179,000 | 97.6 to 99.9% | 1, as killed gateways returned | 50% |
| 12 | `4eaedba0` | 43 / 150; 1,062 | 177,000; 176,000 | 98.1 to 99.999% | 1: `guard_unavailable` from a gateway with 61% steal | 64% |
| 13 | **The limit:** the bare chain | 46 / 381; 743 | | | | 61% over `peak` |
| 14 | `7300bbd` | 48 / 288; 975 | 179,000; 178,000 | 96.6 to 98.9% | 2, as killed gateways returned | 60% |
| 15 | `4eaedba0`; a generator lagged | 53 / 835; 1,025 | 177,000; 160,000 | 94.2 to 99.9% | 8. The three that were read are resets on a busy gateway with 46% steal | 67% |
| 16 | `7300bbd`; a generator lagged | 49 / 412; 972 | 177,000; 177,000 | 97.5 to 99.2% | 17, in `peak` | 72% |
| 17 | `4eaedba0` | 43 / 294; 1,051 | 179,000; 158,000 | 95.4 to 99.999% | 0 | 62% |

The builds' latencies cannot be told apart, from each other or from the chain. The new one costs 5 to 8% more CPU time, and twice shed 11 to 12% of a phase with faults, which the release never did. That was not traced.

| `peak`, runs 12, 15 and 17, in ms | Typical | At p90 | Slowest 1% |
|---|---|---|---|
| The generator's lag, and client to gateway | 2.9, 3.6, 2.8 | 6, 24, 7 | 14, 1,129, 78 |
| In the gateway: its socket, and both flushes | 3.9, 4.7, 3.7 | 7, 12, 6 | 10, 6, 53 |
| To the leader and back | 12.2, 15.3, 12.7 | 23, 48, 20 | 47, 22, 101 |
| Of each trip, decide: p50, p90, p99 of the batches | 0.3, 0.4, 0.4 | 0.9, 1.2, 0.9 | 2.9, 3.5, 2.8 |
| And commit | 2.9, 3.3, 3.0 | 4.7, 6.8, 5.8 | 7.9, 13.2, 7.9 |
| To the worker and back | 9.7, 9.9, 8.2 | 23, 48, 18 | 72, 16, 156 |
| The leader's and the worker's queues | 0.1, 0.3, 0 | 0.6, 0.6, 0.4 | 1, 1, 4 |
| The outcome's trip and commit | 10.3, 14.7, 11.9 | 14, 16, 14 | 27, 16, 28 |
| Gateway to client | 3.8, 4.8, 3.6 | 8, 25, 9 | 13, 919, 41 |
| **Total** | **43, 53, 43** | **81, 174, 74** | **184, 2,108, 461** |

| `peak` | Run 12 | Run 15 | Run 17 |
|---|---|---|---|
| Gateway machines' p50: half, 90%, last | 35, 58, 67 | 49, 66, 200 | 38, 52, 63 |
| Their p99 | 112, 172, 230 | 676, 1,196, 1,677 | 109, 336, 704 |
| Their time, %: computing, sending, disk, stolen, idle | 11, 32, 0, 9, 49 | 11, 31, 0, 12, 48 | 11, 31, 0, 10, 48 |
| The guards' | 10, 23, 1, 7, 59 | 9, 21, 1, 14, 55 | 9, 22, 1, 9, 59 |
| The workers' | 16, 29, 0, 15, 40 | 17, 28, 0, 15, 41 | 17, 28, 0, 12, 43 |
| The slowest 1% | 819 | 822 | 826 |
| With steal on the client's, gateway's, worker's, leader's machine | 3, 357, 262, 27 | 816, 5, 0, 0 | 3, 753, 58, 0 |
| Waiting for a slot; busy cores; none of these | 7; 2; 161 | 1; 0; 0 | 11; 1; 0 |

## What stands in the way of twice the limit

Against the measured limit, nothing: the median is 0.9 to 1.2 times the bare chain's, and CPU time 1.4 times. Twice the computed limit would be a median of 28 ms, and three things prevent it.

1. **Packets wait at each end of the tunnel.** A request crosses its gateway's interface eight times. A crossing takes 1.2 ms when idle and about 4 at the peak, when the tunnel uses a quarter of all cores.
   The chain, which does nothing else, goes from 15 ms at a tenth of the load to 30 to 36 at half and 46 to 47 at the peak. All of the leader's work, commits included, is 9 of 46 ms.
2. **The crossings and most packets are required.** Two crossings would go with a response before the outcome's commit, which breaks P4 and P6. Of a gateway's 7.5 packets, about 4 are the request's own four messages.
   Most others are acknowledgements that Linux sends after 40 ms (derived, not captured). HTTP/2 clients lower the count to 5.2, but their one run at the peak was not faster, at 19% steal.
   Datagrams to the workers would save about one more (estimated), and were not built.
3. **The tail is the hosts'.** In the four runs with a table, 79 to 100% of the slowest 1% had 20% of steal or more on a machine of their worst hop, against 24 and 19% of the faster half in runs 4 and 12. Steal moves between machines
   within minutes, and a client that stays on one gateway cannot avoid it. The chain's own p99.9 was 329 to 1,267 ms, so with a deadline of 300 it would fail P7 on these machines too.

A pass therefore needs machines without such steal, or a balancer that follows the gateways' weights and clients that are not starved themselves. Neither was run at this size.

## Power loss

At 180,000 requests/s, the guards' unsynced writes were dropped, and their connections were not closed.

In run 18, with `4eaedba0`, the leader of shard 0 lost power for 5 s. It had a successor after about 70 ms, and was ready 1.1 s after its start. The checker was not told of the fault. No floor was missed, no client got
`guard_unavailable`, and P1 to P6 held over 8.67M acknowledged decisions. **P7 failed**, with 98.8% on time: the worst second came 8 s before the loss, and 99% of the slowest traces had steal.

Run 9 had `663c033e`, and two losses:

| Loss | Result |
|---|---|
| The leader of shard 0, for 5 s | A new leader after 80 ms. No missed floor. The guard was ready 1.0 s after its start |
| All nine guards, for 3 s | The guard that was read was ready after 1.1 s. Clients had the full rate again 5 s after the start |

P2 to P6 held over 13.96M acknowledged decisions. The run is void as a whole: after the second loss, the generators lagged and ran out of descriptors. Only 95.3% were on time in the phase of the first loss, at 9 to 20% mean steal;
83% of its slowest traces had steal on the client or the gateway.

## Past the peak

Run 8 multiplied the best-effort load by 2, 3, 5 and 9, for 10 to 12 s each, with two generators on each machine.

| Offered/s | Completed/s | Missed floors | On time | Added | What limited it |
|---|---|---|---|---|---|
| 180,000 | 180,000 | 0 | 99.96% | 42 / 128 | |
| 270,000 | 253,000 | 0 | 99.88% | 64 / 173 | The workers' slots, with 84% useful work |
| 360,000 | 260,000 | 0 | 98.1% | 75 / 770 | All of the slowest 1% had steal on their client's machine |
| 540,000 | 267,000 | 0 | 95.0% | 78 / 2,128 | 92% had |
| 900,000; void | 275,000 | 17 | 62% | 160 / 5,665 | Packets: the tunnel's thread was saturated on the busiest gateway's machine. Gateways retransmitted 808,000 segments |
| 180,000 again, 4 to 14 s later | 179,000 | 192 | 98.3% | 50 / 11,848 | **One gateway machine did not recover** |

The guards were never the limit: at most 52% busy, with 1 ms to decide. The machine that did not recover had 3% of steal. It carried 150,000 packets/s for 4,600 requests/s, half of those that it sent were
retransmissions, and it accepted a connection for each request. [packet-limited-collapse.md](packet-limited-collapse.md) has the cause, a fix that lost, and HTTP/2, which avoids it.

## Every run

| | Build and scenario | Result |
|---|---|---|
| 1 | `663c033e`, the machines as they came | **Collapsed.** One of the three busiest gateways had 58% steal, and never recovered from the step to the peak; later a second. 70 / 9,874, 3,707 missed floors, 56 silent tickets, and one cancellation billed without received content (not traced). The generators lagged |
| 2, 3 | The bare chain | **Collapsed** in the same way, and ran out of descriptors: on a machine with 52% steal, and then on one of the busiest gateways. Its clients now have a limit of connections, and its gateways 128 workers instead of all |
| 4 | `663c033e`, with the six machines of 44 to 54% steal replaced, and the busiest gateways on those with the least. So are runs 3 to 9 | **Failed** P7, with 97.7 to 99.99% on time by phase, and P1: 3 requests in the second in which four killed gateways returned. P2 to P6 held |
| 5 | The bare chain, 20 s of the peak | 47 / 171; 36 / 105 at half of the load |
| 6a | One shard, 20 s of the peak | 66 / 151, and only 124,000/s completed, with the leader's machine half idle. P7 failed |
| 6b | No pacing in gateways and guards, 20 s | 54 / 232, with up to 52% steal on a guard. P7 failed |
| 7 | `--routing direct`, 20 s | 50 / 168. P7 failed |
| 8, 9 | The push and the power loss | Above |
| 10 | The bare chain on the second set, before any machine was left out | 52 / 244 |
| 11 to 18 | The second table, and the last power loss | Above |

## Wrong guesses

- **That relays double the latency at light load.** At a tenth of the load, run 4 had a p50 of 42 and run 7 had 19. But run 8, with relays, had 20. The guards' mean steal was 20% in run 4, and 4% in run 8.
- **That moving assured requests off slow workers would shorten the tail much.** Leaving the 8 slowest of 21 worker machines out of the traces, with hindsight and at no cost to the others, lowers the p99 by 3, 12 and 14% in runs 4, 7 and 8. It was not built.
- **That a gateway had 21 packets a request.** TCP's counters include the tunnel's own segments. The launcher now counts on the interface, and the segments in [separate-machines.md](separate-machines.md#cells) were counted with them, and so are probably 2.7 times too many.

## With TLS on one machine

`corvane.yaml --tls` with default flags on 32 vCPUs. [tls-peak.md](tls-peak.md) has the designs, the roofline of a stall and every run, and [tls-on-separate-machines.md](tls-on-separate-machines.md) the table for separate machines.
The first two columns are three alternated runs each, in the phase `peak`, and both builds have the generator with null keys. The last is one run with phases of 8 s on another guest, beside about one core of other work, over its first 15 s at the peak.

| | Before: 0.4.0, at 1 to 3% steal | After: the two runs at 1 to 3% steal | After: a collapse without steal |
|---|---|---|---|
| Added p50 / p99, ms. The limit is a median of 11 ([roofline.md](roofline.md#latency)) | 107 to 274 / 9,955 to 13,445 | 36 / 118; 40 / 137 | 731 / 25,581 |
| Completed, thousands/s, of 180 | 81 to 87 | 142; 124 | 98 |
| Missed floors in the run | 2,610 to 2,714 | 0; 0 | 830 |
| CPU µs a request: gateways, generators, guards, workers. The limit is 66 in all, without TLS | 77 to 87, 44 to 47, 16 to 19, 11 to 13 | 69, 33 to 34, 22 to 23, 17 to 18 | 75, 47, 22, 13 |
| Cores for those | 28 to 29 | 25 | 29 |
| Generators' lag: p50, p99, ms | 6 to 253, 760 to 2,608 | 0.6, 19 | 672, 3,626 |
| The worst gateway's share of the late requests | 9 to 25% | 18% | 21% |
| Gateways' p50 over the run: half, 90%, last | Not recorded | Not recorded | 159, 368, 794 |
| Their p99 | | | 6,518, 26,637, 30,281 |
| The machine, %: computing, in the kernel, disk, stolen, idle | | | 52, 42, 0, 0, 6 |
| Threads that run; that wait for a core: gateways | | | 14; 49 |
| The same: generators, guards, workers | | | 8; 5, and 4; 5, and 3; 7 |
| Hops, p50 / p99: in the socket; to the leader; to the worker; the outcome | | | 7 / 730; 17 / 124; 15 / 226; 9 / 57 |

**Why the last were last.** The hops add up to about 1 s at the p99, and the added p99 is 25 s: the rest is the wait for a handshake, and the generators' lag. Gateways wait for a core three times as long as they run.
In the two runs without a collapse, 54 and 59% of all late requests came in the step to the peak, and 29 and 33% with the leader's kill.

**No full table was taken before the changes, nor for a run without a collapse.** The first attempt shared its machine with builds, and the idle machine returns only a summary.
