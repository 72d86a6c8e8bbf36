# The peak with TLS on separate machines

**The question, written before the runs:** with TLS and HTTP/1.1 clients, does the full peak of 180,000 requests/s survive a shard leader's power loss and a burst of five times the load, and how fast does it recover?

One machine cannot say: it cannot lose power, its generators take the gateways' cores, and 32 cores cannot offer 900,000 requests/s. The smallest cluster that has carried the peak is 85 machines
([where-the-time-goes.md](where-the-time-goes.md)). The bare chain misses 300 ms there itself, so P7 is judged against the chain, and P1 to P6 as always.

## The answer

- **The power loss: yes.** A successor led after 62 to 69 ms in three runs of three. No acknowledged decision was lost, and no request ran or was billed twice.
- **The burst: no.** Every run missed floors in it. One recovered after 27 s. In the other two, 10 and 11 of the 64 gateways were still unreachable when the load ended, 40 s after the burst.
- **The peak itself is not safe.** In two runs, steal of 37 to 50% on one of the busiest gateways started the same collapse before any fault. The bare chain, with its bounded pools, has a p99 of 195 to 367 ms.

The generators lagged in every burst, so P7 is void in all three runs, and the burst reached the gateways more slowly and for longer than planned.

## Method

`benchmarks/machines` ran `corvane-machines-burst.yaml` on `bf125599`, with default flags and threads and 3 shards: 15 s of the peak, 30 s with the power loss, 10 s at 900,000 requests/s, and 40 s of the peak.
Times count from the start of the load, so the burst lasts from 55 to 65 s. Shard 0's leader lost power for 5 s, and the checker was not told. `a / b` is the added p50 / p99 in ms. *Steal* is CPU time that the host withheld.

9 guards, 3 machines for the busiest gateways, 21 for 2,000 worker processes and a coordinator had 8 cores; 31 for the other gateways and those for generators had 4. They are virtual, their network is a user-space tunnel,
and their speeds vary. **The machines with the most steal under the bare chain were left out:** 8 of 97 in run 1, which had 24 for generators, and 14 of 133 in runs 2 and 3, which had 54. Those with the least got the gateways and guards.
All runs together took 22 minutes and 239 core-hours.

A process could have only 20,000 descriptors there, and so a gateway 14,808 connections; the systemd unit allows 1,048,576. The chain has no TLS, ran only up to the peak, and limits a machine to 384 connections to a gateway.

## Every run

In order. Steal is the gateways' mean and peak; for the chain, their machines' mean and the worst machine's. The workers' mean was 13 to 21%.

| Run | `peak`: added; p99.9; on time; steal | `power-loss` | `burst` | 20 to 40 s after it |
|---|---|---|---|---|
| The chain, on all 97 machines | 53 / 367; 709; steal 18, 50% | | | |
| 1 | 55 / 331; 950; 98.8%; 9, 68% | 49 / 145; 221; 99.95%; 7, 56% | 1,585 / 6,891; 92.0%; 8, 39% | 53 / 10,160; 97.6%; 5, 47% |
| The chain, on all 133 | 68 / 195; 340; steal 11, 45% | | | |
| 2 | 52 / 2,143; 7,153; 92.6%; 8, 49% | 56 / 395; 5,254; 98.0%; 7, 55% | 890 / 17,081; 81.3%; 7, 15% | 60 / 11,570; 97.3%; 8, 35% |
| 3 | 52 / 1,390; 7,419; 96.0%; 8, 35% | 49 / 531; 21,871; 98.0%; 11, 59% | 903 / 19,058; 76.0%; 9, 31% | 60 / 233; 99.1%; 6, 36% |
| The chain, on the 119 of runs 2 and 3 | 55 / 364; 931; steal 13, 45% | | | |

Latencies and the share on time cover only admitted requests, so they flatter a collapse. **Against the chain, run 1 matches at the peak, and runs 2 and 3 have its median but 4 to 6 times its p99.**
The nodes' own samples of steal are incomplete for a gateway that cannot be reached; the figures below are the machines' counters.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The power loss, at | 34.4 s | 31.9 s; also the control leader | 34.4 s |
| From the last message to a successor | 64 ms | 69 ms; 85 for the control group | 62 ms |
| That second's p99; the seconds around it | 157; 116 to 164 | 512, then 661; 190 to 412 | 207; 246 to 402 |
| Floors missed around it | 0 | 0 | Unknown: a collapse hid them |
| The guard was ready after | 1.2 s | 1.0 s | 0.6 s |
| Completed in a second of the burst; of the contracts' 90,000 | 199,000 to 260,000; 37,000 to 72,000 | 124,000 to 233,000; 56,000 to 74,000 | 114,000 to 202,000; 53,000 to 72,000 |
| The generators' median lag in the burst | 1.9 s | 0.9 s | 1.1 s |
| The median was below 70 ms again after | 8 s | 6 s | 9 s |
| Recovered | After 27 s; a generator lagged as long | **No** | **No** |
| P1: missed floors before the burst; from it on | 6; 576 | 171; 2,707 | 1,425; 2,835 |
| P4: silent tickets | 0 | 942 | 1,555 |
| P6: violations; acknowledged decisions | 0; 19.9M | 0; 18.9M | 1, which is the harness's; 17.9M |

P2, P3, P5 and P9 held in all. In run 3 the generators also ran out of descriptors or ports, for 881,000 attempts.

## Where the time goes

Run 1, with 41,141 traces at the peak and 26,649 in the burst. Runs 2 and 3 have no traces: see [the harness](#faults-of-the-harness).

| At the peak | Added | CPU µs a request, all machines | How it was counted |
|---|---|---|---|
| Floorguard with TLS | 55 / 331 | 1,127 | The checker; `/proc/stat` |
| The limit, measured | 53 / 367 | 798 | The bare chain just before, with no machine left out |
| The limit, computed | 14 | 66 | As in [where-the-time-goes.md](where-the-time-goes.md#first-table), without TLS |

| Hop, in ms | Peak: typical | At p90 | Slowest 1% | Machines' p99: half, 90%, last | Burst: typical | Slowest 1% |
|---|---|---|---|---|---|---|
| The generator's lag | 0.8 | 3 | 25 | 3, 39, 199 | 1,865 | 11,011 |
| Client to gateway, with any handshake | 3.4 | 7 | 210 | 23, 32, 2,554 | 30 | 10,307 |
| In the gateway's socket | 1.7 | 2 | 53 | 4, 10, 342 | 8 | 8 |
| Its round and flush | 1.3 | 2 | 19 | 6, 8, 188 | 2 | 1 |
| To the leader and back, with the commit | 15.1 | 21 | 125 | 31, 48, 460 | 20 | 15 |
| The leader's and the worker's queues | 0.1 | 0 | 1 | 3, 5, 7 | 1 | 0 |
| To the worker and back | 11.9 | 27 | 142 | 73, 97, 387 | 28 | 22 |
| The outcome's round and flush | 1.7 | 2 | 5 | 6, 7, 47 | 3 | 2 |
| The outcome's trip and commit | 13.7 | 17 | 37 | 29, 42, 229 | 18 | 9 |
| Gateway to client | 5.4 | 15 | 72 | 51, 68, 150 | 36 | 158 |
| **Total** | **55** | **97** | **690** | **187, 232, 3,126** | **2,010** | **21,535** |

The gateway machines' medians were 52, 67 and 241 ms for half, 90% and the last of them. Of a trip to the leader, deciding took 0.5 ms and the commit 3.6; in the burst 0.6 and 2.9.
Half, 90% and all of the generators had their last response 0.9, 2.0 and 2.5 s after the load.

| % of the cores: peak; burst | Computing | Sending | Disk | Stolen | Idle | The tunnel, within the first two |
|---|---|---|---|---|---|---|
| Generators | 11; 29 | 31; 43 | 0; 0 | 17; 13 | 41; 15 | 24; 30 |
| Gateways | 12; 23 | 32; 41 | 0; 0 | 9; 8 | 47; 29 | 25; 30 |
| Guards | 8; 11 | 21; 21 | 3; 3 | 11; 4 | 57; 61 | 13; 13 |
| Workers | 17; 20 | 30; 33 | 0; 0 | 18; 13 | 35; 34 | 15; 16 |

An idle machine waits for the next packet or for the simulated execution. **Why the last were last:** at the peak, 78% of the slowest 1% were on one gateway machine with 60% steal, and 21% had steal on their client's.
In the burst, 63% had steal on their client's machine, and 35% a retransmission. From its gateway's socket to its outcome, a typical request took 80 ms in the burst: the guards and workers were never the limit.

## The violations

**P1 from the burst on: gateways' machines collapse under new connections.** Nearly every first refusal is a client's timeout, a reset or a failed connection; at most 46 in a run are `guard_unavailable`, and none is a 429.
In run 1, at least 534 of 576 name the two gateways of one machine, which had 37% steal in the burst. In runs 2 and 3, five and six machines stayed down. From 95 to 105 s:

| A gateway's machine | Packets/s in; out | Retransmitted/s | Accepted/s | Idle | Steal |
|---|---|---|---|---|---|
| Healthy, three in each run | 24,000 to 26,000; 25,000 to 27,000 | 0 | 0 | 38 to 50% | 1 to 8% |
| Collapsed, all eleven | 41,000 to 138,000; 27,000 to 81,000 | 9,000 to 40,000 | 100 to 3,100 | 12 to 70% | 1 to 28% |

They had 9 to 34% steal in the burst. This is the state of [packet-limited-collapse.md](packet-limited-collapse.md): it outlasts its cause, with idle cores. In plaintext it took one machine of 34. Whether TLS, the build,
or the 108 generators with their own pools made it five or six is not known: no plaintext run was made on these machines. No gateway logged anything about it.

**P1 at the peak.**

> Run 1, at 8.000 s: tenant large-8, window 1799595792: fewer assured admissions than min(offered, floor); the first refusal is "503 guard_unavailable" from gateway-43, sent at 7.067 s (floor 2009, offered 888, assured 887, best-effort 0, refused 1)
>
> Run 2, at 17.000 s: tenant anchor, window 1799596135: fewer assured admissions than min(offered, floor); the first refusal is "000 connection_reset" from gateway-4, sent at 17.327 s (floor 27000, offered 25702, assured 23115, best-effort 0, refused 2587)
>
> Run 3, at 10.000 s: tenant anchor, window 1799596562: fewer assured admissions than min(offered, floor); the first refusal is "000 client_timeout" from gateway-5, sent at 10.350 s (floor 27000, offered 26269, assured 25990, best-effort 0, refused 279)

- Run 1: all 6 are from one machine with 60 to 76% steal.
- Run 2: 170 of 171 are from the busiest gateway, from 17 to 28 s. Its machine had 37% steal for 2 s, and then accepted 4,100 connections/s for 6 s. It probably closed connections at its limit of 14,808; nothing recorded their count. It recovered.
- Run 3: the second busiest gateway's machine had 50% steal at the step to the peak, and never recovered. 85 s later it had 1% steal and 70% idle time, and retransmitted 36,000 segments/s.

**P4: clients that asked only collapsed gateways.**

> Run 2, at 55.372 s: tenant best-effort-17, request a3f07f44-acb1-4cc3-bd38-5cfeb660cfb3: no gateway told the client the outcome of its ticket

That request timed out on one gateway at 85.5 s, got a ticket from another, and was completed and billed 40 ms after its admission. Its two lookups went to collapsed gateways, with a timeout of 30 s, and the run ended.
The records of 400 in each run were read. All have an admission and an outcome in the audit log, and were still asking when the run ended at 135 s; all but two ended in a timeout without a response.

**P6: the harness took the audit log too early.**

> Run 3, at 100.582 s: tenant anchor, request 01a30051-b825-7a69-a631-df87b908c74d: a worker ran it, but the audit log has no admission

Both attempts went to collapsed gateways and timed out, the second at 135.1 s. The cluster then had no open ticket, and the machines began to pack their records at 156.2 s. The request was admitted only then,
and ran at 156.46 s. Its ID was afterwards found in the log on the disks of all three replicas of shard 0. `bench drain` cannot see a request that has not reached a guard.

## Faults of the harness

After runs 2 and 3 the launcher hung. The load machines were still waiting for hop samples, probably of a collapsed machine, when the gateways' machines were released. Their attempts were packed by hand, and the checks are complete,
but the traces are lost. Gateways' machines now stay until all records are collected; that change has not run on separate machines. The hangs used the time that was meant for runs with HTTP/2, with plaintext and with the previous build.

## Wrong guesses

- **That more generator machines would make the burst valid.** With 54 instead of 24, 98% of its requests were still sent late in run 2. A generator's CPU time for a request rose from 41 to 100 µs in the burst, probably for handshakes.
- **That choosing machines by their steal protects the busiest gateways.** The two that collapsed at the peak had 0.0 and 0.2% under the chain, 1 and 8 minutes earlier.

## What would be tried next

None of these was built or measured here.

- Bound the connections in front of the gateways, with HTTP/2 or a balancer's pool. HTTP/2 avoided this collapse in plaintext.
- Let a gateway report the state in its log and its readiness, so that a balancer stops sending to it: it can see its accept rate and its retransmissions.
- Repeat with the shipped descriptor limit, and alternate with plaintext.
