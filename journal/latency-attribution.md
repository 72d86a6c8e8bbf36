# Attributing added latency

## Problem

On separate machines, 12 of 40 contracts missed P7, and the report said only that. A study with temporary timestamps in every message found that one
gateway machine had 82 to 100% of the late requests. The product should show this by itself, at no cost to an ordinary request.

## Hop timing

| Option | Result |
|---|---|
| Timestamps in messages, as in the study | Gives each one-way hop, but needs clock offsets from separate probes, and a change of every message. Not built |
| The leader returns its stage times with each reply | Would split each request's trip. The leader's histogram of stages already has that for each batch. Not built |
| The gateway times its own intervals, and subtracts the worker's queue and execution, which the outcome already has | Chosen: no change of protocol, and the hops add up exactly |

One request in 32 is timed. The draw, `TCP_INFO`, the allocation and eight observations cost 51 to 55 ns averaged over all requests, in a microbenchmark.
That is below the noise of a whole run, so no run compares it. `SO_TIMESTAMP` would give the wait in the socket exactly, but makes the kernel stamp every packet.
The event loop's own bound on an input's age is useless when the loop is idle. `TCP_INFO` counts in ticks, so only its mean is right.

A limit: the wait of a reply in a starved gateway's socket counts as part of the trip. With one of four gateways stopped 70% of the time, that gateway had all 59 late
requests, and p99s of 121 ms in the socket and 61 to 109 ms in each trip, while the leader's commit stayed under 5 ms.

Steal is the machine's, from `/proc/stat`, so it shows neither a cgroup's throttling nor the fault `starve`.

## The bare chain

It was measured only in six network namespaces of one busy machine. Two first versions overstated the floor, which would have excused the product:

| Version | Load | Added p50 / p99, ms |
|---|---|---|
| `time.Sleep`, which ends up to 1 ms late in an idle process | 3,000/s | 4.2 / 7.0 |
| Timer descriptors | 3,000/s | 3.3 / 17.6, with 6% steal |
| The same without a flush interval | 3,000/s | 2.0 / 11.0, with 8% steal |
| The product | 3,000/s | 8.4 / 17.0 |
| The first 2 s, while the descriptor table grows on demand | 7,000/s | 3.4 / 41.3 |
| The first 2 s, with the table reserved | 7,000/s | 2.7 / 4.7 |

At 3,000/s, the chain's gateway machine received 8,959 segments/s and sent 11,156; the product's, 8,475 and 11,434.

## The rate of a trace

Gaps were scaled so that the whole trace had the configured mean. A phase covers a small part of it, which is a burst or a lull: three phases of Azure's code
trace offered 91, 51 and 447 requests/s for 170. Now the rate selects a phase's rows, and their times are scaled to the phase: 168, 169 and 172.
The generator rounds send times to its 0.5 ms tick, which moves a few across a boundary. Bursts within a phase remain. Those longer than a phase are lost, and belong in the scenario's `load`.

## Pinning

`dev` pinned, reniced and repaced large clusters, so it did not run what ships. `bench` now does, and states it in its report.
