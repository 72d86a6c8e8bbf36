# Pacing, packets and crossings on the request path

*Slice* is `corvane-slice.yaml` on 28 virtual machines, whose network is a user-space tunnel. *One machine* is `corvane.yaml` on an idle 32-vCPU guest, with pinned processes.
`a / b` is the added p50 / p99 in ms. All figures are measured unless they say otherwise.

## Problem

At the peak on separate machines a request waited in five pacers, and crossed its gateway's interface eight times. The benchmark on one machine
reversed the default pacing, so no single configuration had been measured in both.

Consecutive runs cannot compare two settings: steal on the leader's machine alone moved one build from 28 to 70 ms at the median. So every process switched
among the settings every 2 s of wall clock, in one run with phases of 1 s. A figure below is a mean over a setting's seconds, relative to the surrounding cycle.
Differences under 2 ms at the p50, or 15 ms at the p99, are noise.

## The roofline

| At the gateway, for one HTTP/1.1 request | In | Out | Busiest gateway, in / out |
|---|---|---|---|
| Request and response | 1 | 1 | |
| Their ACKs. The response comes after the kernel's 40 ms timer, which no socket option lengthens | 0 to 1 | 1 | |
| Dispatch and result, with k dispatches in a packet | 1 | 1/k | |
| Their ACKs. Linux acknowledges every second small segment at once, even on a busy link | 0 to 1/k | 0.3 to 1 | |
| Batches | 0.1 | 0.1 | |
| **Total, computed for k = 3** | **2.1** | **2.7** | **2.9 / 3.8** |

The least number of crossings in series is six: the client's two, the admission's two, the dispatch, and the commit of the outcome. The result's overlaps the last.
Fewer would take prompts through the guard. At most a quarter of the packets can go without multiplexed clients or a datagram protocol.

The bare chain, which makes the same round trips and nothing else, took 35 / 94 on the slice. In the two minutes before it, on the same machines, `05e2e58` took 61 / 144, and this
design with worker affinity 43 / 94 (one run each). A p99 of 40% of the released one is below that network's floor.

## Pacing

| Slice, 72 s | Added | Gateway's waits | One trip to the leader | CPU µs, gateway and guards |
|---|---|---|---|---|
| As released: rounds of 1 ms, steps of 2 ms, flushes of 1 ms or a quarter of the round trip | 32 / 72 | 2.7 | 10.1 | 75, 42 |
| Rounds of 0.2 to 0.7 ms, steps of 1 ms, flushes of 0.25 ms or a sixteenth | 33 / 95 | 1.6 | 11.2 | 94, 46 |
| The same, flushing at a quarter of the round trip above 4 ms | 31 / 79 | 2.0 | 10.2 | 94, 46 |
| That with steps of 2 ms | 32 / 75 | 1.7 | 10.1 | 95, 41 |
| That with steps and rounds of 1 ms | 32 / 72 | 1.8 | 9.9 | 78, 48 |

**Wrong guess: sending at once would remove 5 to 7 ms.** The waits fell by 1 ms, and the additional packets lengthened the trips by as much. The flush rule therefore stays, and
rounds keep a floor of 1 ms. They already cost nothing when idle: below two events in an interval a round starts at once, and an idle gateway has saved two flushes.

| One machine, two runs of 36 s | First | Second |
|---|---|---|
| Rounds fixed at 2 ms, as the benchmark had set them | 30 / 78 | 32 / 67 |
| Rounds of 5 ms times the cube of the utilization | 33 / 77 | 35 / 91 |
| The same, flushing at a sixteenth of the round trip | 31 / 75 | 37 / 81 |
| That with steps of 2 ms instead of 1 | 34 / 94 | 34 / 104 |
| That with the sixth power and six steps in flight | 36 / 92 | 35 / 75 |
| That with workers' reports | 30 / 59 | 32 / 69 |

Chosen: 4 ms times the square of the utilization of the process's cores, and at least 1 ms. That gives each setup its best interval without a flag. It replaces the lateness
of the loop's sleeps, which cannot tell a crowded machine from a slow hypervisor. Steps stay at 2 ms. Steps of 1 ms gained nothing on the slice, and cost the guards
5 µs a request there and about 13 µs in the comparison with nginx and Redis. On one machine they may lower the p99 by 20 ms.

**That choice was reversed.** With everything else of the day in place, four variants ran in turn on one machine, 8 s of peak each. The first round had much steal.

| One machine | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `05e2e58` | 35 / 301 | 26 / 55 | 22 / 43 |
| The square of the utilization, steps of 2 ms | 53 / 217 | 27 / 62 | 27 / 60 |
| The same, steps of 1 ms | 42 / 193 | 25 / 60 | 27 / 98 |
| Rounds of 2 ms plus the lateness of sleeps, steps of 1 ms | 42 / 195 | 23 / 42 | 25 / 54 |
| That without workers' reports | 35 / 89 | 31 / 99 | 31 / 62 |

So the lateness of sleeps is back, on a base of 1 to 2 ms by utilization: about what the release used in each setup, without a flag. Steps stay at 2 ms. This table does not
separate the lateness from the 2 ms base. Workers' reports stay where they share packets, for 6 to 8 ms at the median.

## Workers' reports

A worker sends the outcome of an assured unary request to the guard of its heartbeats, which relays it in batches if it does not lead. The gateway still reports, so that message
needs no recovery. If the commit reaches the gateway first, it waits for the result instead of fetching it.

| | Outcome's trip | Admission's trip | Added | Guards' CPU µs |
|---|---|---|---|---|
| One machine | 11.1 to 8.9; 13.4 to 9.4 | 11.1 to 11.5; 13.4 to 12.5 | See above | 26 to 29 |
| Slice, first run | 10.0 to 9.2 | 10.2 to 12.0 | 31 / 79 to 33 / 78 | 46 to 59 |
| Slice, second run, where a report also joins a step that is being prepared | 13.6 to 11.0 | 14.1 to 16.9 | 46 / 107 to 49 / 108 | 44 to 57 |

On one machine a process hosts 250 workers, so reports share packets, and they gain. On the slice each is a packet, a third of them at the leader, and the leader's slower
interface takes the gain back. A process therefore reports only with at least 256 open jobs. That rule was not timed. Any process reports for a slow gateway (`packet-loss.md`).

The worker writes the result before the report. If its machine then fails while the result awaits a retransmission, the request is billed and its response is lost, as for any
result that no gateway has fetched.

## Open: one machine is slower than `05e2e58`

Three alternated runs of 16 s, with 1 ms steps and workers' reports. The columns are the peak phase.

| | Added | Steal, s | Gateway, worker and guards, CPU µs |
|---|---|---|---|
| `05e2e58` | 21 / 42; 24 / 58; 25 / 48 | 2; 3; 2 | 49 to 52, 14, 25 |
| `97aba56` | 38 / 140 (failed P7); 30 / 91; 35 / 117 | 23; 4; 12 | 57, 17, 28 to 29 |
| With rounds fixed at 2 ms | 29 / 119 | 3 | 60, 18, 30 |
| Without workers' reports | 37 / 92 | 5 | 57, 17, 26 |

The cause is not isolated. Deciding, with its wait, takes 3.1 to 3.9 ms a step and is the longest stage since it lost its second core. The released rounds also grew
past 2 ms with late sleeps, which may explain part of the gateways' CPU time.

## Worker affinity

[experiments/worker-affinity.patch](../experiments/worker-affinity.patch) sends a small job to a worker that has just answered the same gateway, so that the dispatch carries the ACK of
that result, and prefers this to the learner's proposal. In the scheduler's simulation, dispatch packets a request fell from 0.96 to 0.49 for a busy gateway. On the slice the busiest machine's
packets fell only from 47,000 in and 62,000 out to 44,000 and 59,000, or 57,000 with fuller workers, and the latency went from 46 / 140 to 48 / 134. Not adopted: it overrides the learner for no gain.

## Wake-ups

| Shared 32-vCPU guest | `05e2e58` | Now | Cause |
|---|---|---|---|
| Idle gateway: wake-ups and CPU ms a second | 290; 15 | 95; 9 | The loop's timeout is a timerfd. Setting a deadline of the runtime woke a second thread |
| Worker at 90 requests/s: system calls and CPU µs a request | 25; 528 | 18; 419 | The same. Ten calls are still polls, most of them the runtime's |
| Idle follower: wake-ups and CPU ms a second | 2,200; 93 | 1,340; 94 to 107 | Raw reads do not wake the runtime's monitor thread. Raft's heartbeats remain, and the standby is new |

## Silent links

A link was pinged after 500 ms and reported after 750 ms, and calls that were written to it afterwards waited until it closed at 2 s. Now both waits are six round trips
after a small dispatch, and at least 70 ms, and a suspected link takes no new assignment. The round trip is the longer of the link's and the leader's, so a gateway
whose own interface is slow does not report every worker. A result that is already behind a silent path cannot move.

With half of 8 workers cut off from the gateways' packets for 3 s at 400 requests/s, 34 requests were late with `05e2e58`, and 5 now; the p99.9 fell from 858 to 430 ms. The first version left 9 late,
at up to 870 ms: it took any frame as proof that a dispatch had arrived, and the results of earlier jobs still came.
