# Earlier measurements

The manual gives one figure for each topic. This file keeps the runs behind those figures, and the runs that the manual no longer cites,
as the manual had them at `4827470`. Most predate 0.3.0; `05e2e58` is 0.2.0, and "now" means the commit of the run. That commit's manual also describes
the scheduler's and the gateway's constants in prose; the code names each of them.

Every figure is measured unless it is labelled simulated or extrapolated. A run of `bench` counts only if its checker passes, with fsync, node-to-node
TLS, the learner and request IDs on. Its load is open-loop and timed from the scheduled send. *Added latency* is an assured request's latency minus its
execution time. Workers are simulated.

## Targets

| | Target | Result |
|---|---|---|
| T1 Peak | 180,000 requests/s over HTTP from 400 tenants, through 64 gateway processes to 2,000 workers, with every promise kept: for 10 minutes with faults on separate machines, and on one 32-core machine | **Missed.** One machine: 3 of 4 runs of 31 to 85 s with faults passed, and one was void because the generators lagged. Separate machines: 10 minutes with faults on three shards kept every promise except P7, for 12 of 40 contracts; the largest was 98.57% on time |
| T2 Added latency | p99 of at most 15 ms at that rate on one machine; anywhere, at most 3 times the p99 of one commit | **Missed**: 44 ms at 180,000 requests/s, and 89 ms when the host withheld 5% of the CPU; 114 to 135 ms in the 7 s around a leader kill; 16 to 17 ms at 22,500. One commit has a p99 of 2.1 to 2.3 ms |
| T3 Failover | The longest stall of an assured request is a tenth of etcd's, about 100 ms, when the leader is killed, paused, cut off or its disk stalls | **Met** at 1,500 requests/s: the longest of 320 stalls was 129 ms, against 1,887 ms for etcd, and 3 exceeded 100 ms. Missed at the peak: 146 to 361 ms on one machine, where 116 to 175 ms occur without a fault, and 190 to 545 ms on separate machines |
| T4 Decisions | One shard makes 15 times the decisions a second of Redis doing the same durable job, about 1M at a p99 of 25 ms, and 4 times those per CPU-second | Missed: a shard saturates near 550,000 admissions/s, 9 to 12 times Redis, where it makes 2.7 to 3.9 times the decisions per CPU-second. Its p99 is 14 to 20 ms at 300,000/s and 25 to 44 ms at 440,000/s |
| T5 Whole path | A request costs the gateway and the guards less CPU than nginx with `limit_req` plus that Redis script, and then half of it | Below, but not half: 63 to 66 µs against 82 to 100 µs |
| T6 Flood | With 5 times the peak in attempts, or one tenant's 1 MB bodies, P1 and P7 hold and memory is bounded | Met for a capacity of 60,000 requests/s, with 300,000 attempts/s in 2 of 3 runs, and 360,000 in 1 of 3. The others were void: the host withheld CPU and the generators lagged. No run missed a floor. A flood past the gateways' refusal rate must come from its own addresses. Not run at 5 times T1's peak |
| T7 Useful work | Under overload, delivered completions fill 90% of capacity with a healthy learner and 80% with a hostile one, and light best-effort tenants complete 95% | **Met**: 95 to 96%, and light tenants complete 100%. On workers that cannot cancel in time, met with short requests on one shard or four (94 to 99%); missed with 30 s requests (72%). Also missed on four shards beside a contract of 10 s requests (76 to 80%) |
| T8 Learner | A healthy learner cuts the population's p99 by 25% on unequal workers, and the guard costs it at most 3% of goodput | **Met** at 4,400 requests/s (27 to 40%) and at 90,000 (28 to 35%), at a simulated cost of 1.6 to 2.2%. **At the limit** at 180,000 on one machine: 23 to 26% |
| T9 Tenfold | 1.8M requests/s, 4,000 tenants, 640 gateways and 20,000 workers; each added shard brings 80% of the first one's throughput | **Missed**. Over HTTP, 12 shards completed 1.5M of 1.8M requests/s, and failed P1, P4 and P7. With 640 gateways at 720,000/s, failovers missed no floor, but the step to that rate did, and P7 failed. On the internal protocol, 8 shards decide 1.8M/s without refusals, each at 56% of one shard's rate, and 2.8M/s with them (88%) |
| T10 Footprint | At most 64 bytes of sealed log a request; flat guard memory over an hour; a restarted guard serves within 5 s; snapshots and catch-up keep T2 | Met for size, memory and restarts: 48 to 54 bytes, flat memory over an hour at 10,000 requests/s, a restart in 0.3 to 0.8 s. At the peak on separate machines, the worst second without a failover has an added p99 of 139 ms, against 56 ms in the median second |

## The peak on one machine (T1, T2)

The machine is an otherwise idle 32-vCPU AMD EPYC guest, which also runs the load generators. `bench` applies its settings for an
oversubscribed machine: pinned processes, 2 ms rounds in gateways and workers, and 1 ms steps in the guards.

```sh
floorguard bench --scenario scenarios/corvane.yaml       # 180,000 requests/s; 2,000 workers in 8 processes
floorguard bench --scenario scenarios/corvane-20k.yaml   # 22,500 requests/s; 256 workers in 8 processes
```

At 180,000 requests/s, each commit had three alternated runs with all of the scenario's faults, and its phases shortened to 31 s in all. The guest's memory had been
written once beforehand, because its host supplies each page at the first touch. A cell lists the runs in order.

| | `9841f01` | `598cc12` |
|---|---|---|
| CPU that the host withheld | 1%; 5%; 0% | 0%; 6%; 6% |
| Verdict | Pass; pass; void | Pass; pass; failed P7 |
| Missed floors | 0 | 0 |
| On time, in the worst phase | 99.998%; 99.995%; 99.3% | 99.999%; 99.997%; 97.8% |
| Added p50 / p99 at 90,000/s, ms | 17 / 34; 20 / 63; 17 / 209 | 17 / 36; 19 / 46; 20 / 37 |
| At 180,000/s | 25 / 44; 37 / 89; 25 / 158 | 25 / 44; 40 / 81; 34 / 67 |
| With learner faults | 22 / 44; 33 / 109; 19 / 85 | 20 / 37; 34 / 82; 32 / 59 |
| With a leader kill and restart | 23 / 135; 26 / 114; 21 / 129 | 25 / 132; 35 / 157; 41 / 305 |
| With 4 gateways and a quarter of the workers killed | 26 / 53; 25 / 61; 22 / 60 | 26 / 56; 50 / 103; 44 / 81 |

The two commits do not differ beyond the host's effect. In the void run, the generators sent 2% of the peak's requests over 50 ms late; the cause is not known.

The unshortened scenario, 85 s, ran once on `9841f01` and passed, with 100.000% on time. Its added p50 was 19 to 23 ms in the four phases at the peak, and its p99 44, 37, 56 and 57 ms.

| CPU µs a request at 180,000/s | Gateway | Generator | Guards | Workers | Learner | Total |
|---|---|---|---|---|---|---|
| `9841f01` | 49 to 52 | 29 to 32 | 23 to 26 | 13 to 14 | 3 to 4 | 120 to 125 |
| `598cc12` | 49 to 51 | 30 to 32 | 23 to 25 | 13 to 14 | 3 to 4 | 120 to 122 |
| [Estimated floor](roofline.md): packets and wake-ups alone | 28 | 19 | 7 | 5 | 1 | 60 |

**The margin is small.** The load takes two thirds of the cores, and about 90 processes take turns on them. Two runs of `6f6ab7d` and `5612e95`, from which the host withheld
about 11 and 20% of the CPU, missed no floor, but about 1 and 2.4% of the assured requests were late. The first run on a new guest, whose host has yet to supply its memory, failed or was void
[each time](core-assignment.md#what-the-machine-adds). Neither case was run again on `9841f01`.

A request waits for two steps of the shard, of about 5 ms each at this rate, and for the rounds of its gateway and worker. [No hop dominates](deciding-stage.md#what-is-left).
One commit alone (`go test ./internal/storage/replication -bench Commit/bytes=8192`, without network or load) has a p50 of 0.5 to 0.6 ms and a p99 of 2.1 to 2.3 ms.

At 22,500 requests/s, three alternated runs of each version had 10 s of peak without faults, and all passed.

| | Added p50, ms | p99 | p99.9 | Gateway, CPU µs a request | Guards | Workers |
|---|---|---|---|---|---|---|
| v0.1.0 | 14 to 15 | 75 to 106 | 129 to 141 | 492 to 498 | 208 to 210 | 72 to 75 |
| `9841f01` | 10 to 11 | 16 to 17 | 30 to 31 | 156 to 164 | 135 to 141 | 37 to 39 |

### Bodies and streams

One run each of `corvane.yaml` at 45,000 requests/s for 6 s, on `80d955d`. All passed.

| Load | Added p50 / p99, ms | Gateway, CPU µs a request | Workers |
|---|---|---|---|
| About 300-byte bodies, 2% streams | 16 / 24 | 109 | 28 |
| 2 KB bodies | 13 / 20 | 113 | 28 |
| 90% streams | 18 / 28 | 187 | 46 |

## The peak on separate machines (T1)

`6117d3b` ran `corvane-machines.yaml` once for 610 s on 84 virtual machines, as in bench.md: three shards on nine 8-core guards, 64 gateway processes and
2,000 worker processes. The machines are about 3 ms apart, and their traffic crosses user-space tunnels. Their speeds differ by a factor of 2; the guards and the three busiest gateways had the fastest.

| Phase | Completed/s | On time | Worst contract | Added p50 / p99, ms | Longest stall, ms |
|---|---|---|---|---|---|
| Peak, 120 s | 179,858 | 99.463% | 98.358% | 54 / 180 | 2,609 |
| 2 KB bodies, 60 s | 180,051 | 99.277% | 97.789% | 52 / 233 | 886 |
| Streams, 60 s | 179,886 | 99.440% | 98.299% | 59 / 201 | 949 |
| Learner faults, 90 s | 179,980 | 99.904% | 99.702% | 47 / 159 | 557 |
| Five guard faults, 150 s | 178,842 | 99.141% | 97.323% | 49 / 243 | 1,438 |
| Gateway and worker loss, 90 s | 179,862 | 99.985% | 99.927% | 52 / 139 | 3,066 |
| No fault, 30 s | 179,947 | 99.987% | 99.948% | 56 / 166 | 348 |

**The run failed P7 for 12 of 40 contracts.** The largest was 98.57% on time, and had about 92% of the late requests. Every other promise held over 108.6M requests, with no missed floor
in 24,431 tenant-seconds. Every election under load had an injected cause.

The likely bottleneck is the network of the busiest gateway's machine, which received 38,000 packets/s and sent 47,000. It retransmitted 26,000 TCP segments, and no other machine over 2,000; its two
largest bursts fall in the run's two worst seconds. Late requests were not counted by gateway. A run of `80d955d` on other machines had no such bursts, and failed P7 for one contract, at 99.745%.
One shard was not enough in a 76 s run of `1ca3a0b`: it refused 17% of the load and missed 27 floors.
[The journal](fan-in.md#runs-on-separate-machines) lists every run.

## Sizing

Extrapolated from the runs above. A process costs less for each request as its rate rises, so prefer few, busy gateways.

| Role | Measured CPU a request | Plan for |
|---|---|---|
| Gateway | 160 µs at 350/s, 50 µs at 2,800/s, 33 µs at 17,000/s; 90 µs at 2,800/s with 2,000 worker processes, across machines | 1 core for 5,000 requests/s, and half that for streams |
| Three guards | 1.9 to 2.2 cores at 69,000/s; with 1 ms steps, 3.1 cores at 22,500/s and 4.6 at 180,000/s | 4 cores each, and a shard for each 180,000 requests/s |
| Learner | 0.3 to 0.6 cores | 1 core for a shard |
| Worker agent | 300 µs at 90/s in its own process, across machines | 0.05 cores |

## Against other systems (T3 to T5)

[benchmarks/README.md](../benchmarks/README.md) has the commands and each peer's configuration. Unless noted, the machine is an otherwise idle
32-vCPU AMD EPYC guest, and a range spans three alternated runs of 5 s after a 4 s warm-up.

### Failover against etcd (T3)

On each of four 8-vCPU machines, etcd 3.4.16 with pre-vote ran 20 trials of each fault, before or after the product's (`80d955d`), whose stalls are in
failures.md. The table has the stalls of etcd's writes; a range spans the machines.

| Leader | Median, default timeout of 1 s | Longest | Its ratio to the product's longest | Median, timeout of 100 ms | Longest |
|---|---|---|---|---|---|
| Killed | 1.23 to 1.41 s | 1.62 to 1.82 s | 16 to 33 | 124 to 140 ms | 164 to 180 ms |
| Paused | 1.21 to 1.28 s | 1.73 to 1.89 s | 26 to 29 | 128 to 139 ms | 181 to 426 ms |
| Partitioned | 1.19 to 1.40 s | 1.60 to 1.81 s | 12 to 26 | 125 to 147 ms | 154 to 301 ms |
| Disk stalled | 1.14 to 1.21 s | 1.67 to 1.84 s | 30 to 82 | 132 to 145 ms | 181 to 355 ms |

With its election timeout at 100 ms, etcd's longest stalls are 1.2 to 13 times the product's. etcd had 200 writes a second, and the product 1,500 requests.

### One shard against Redis (T4)

`bin/decisions --rate N --uuid V --warm-up 4s --duration 5s` on three guards and one learner at `9841f01`, alternated three times with `bin/peers redis`.
A decision includes its assignment and, in a second commit, its outcome. Redis 8.8 does neither, has no TLS, and is saturated by a closed loop.

| | Decisions/s | Latency p50, ms | p99, ms | Per CPU-second | Proposals in time | Refused |
|---|---|---|---|---|---|---|
| Redis | 46,000 to 68,200 | 59 to 90 | 94 to 119 | 19,900 to 29,400 | | |
| UUIDv4 | 180,000 | 7.0 to 7.6 | 11 to 14 | 39,300 to 41,000 | 94 to 98% | None |
| UUIDv4 | 300,000 | 7.8 to 9.0 | 14 to 20 | 48,700 to 57,500 | 80 to 90% | None |
| UUIDv4 | 440,000 | 11 to 14 | 25 to 29 | 62,300 to 66,600 | 23 to 51% | None |
| UUIDv7 | 440,000 | 14 to 15 | 28 to 44 | 62,700 to 63,200 | 13 to 33% | None |
| UUIDv4, two runs | 560,000 | 26 to 36 | 61 to 68 | 76,100 to 76,500 | 2 to 4% | 0.1 to 0.8% |
| UUIDv7, two runs | 560,000 | 23 to 61 | 72 to 104 | 74,500 to 77,800 | 1 to 4% | 2 to 18% |
| `598cc12`, UUIDv4 | 440,000 | 28 to 72 | 52 to 100 | 70,400 to 74,000 | 0% | 0 to 15% |

At 560,000/s the leader is saturated, and refuses some best-effort requests, which costs less. **Both runs at that rate in the third round failed the exactness check:** attempts
waited for over 5 s and were not decided, because the emulated gateways never shed. The host withheld 147 vCPU-seconds in that round, 30 in the first and 1 in the second; Redis's slowest
run lies in a round with 55. Every other run passed. Request IDs spill to disk in every run, but the archive holds only seconds of them.

| CPU µs a decision | Leader | Each follower | Learner |
|---|---|---|---|
| 180,000/s | 14.6 to 15.5 | 3.3 to 3.9 | 2.9 to 3.0 |
| 560,000/s | 7.8 to 8.1 | 2.1 to 2.4 | 0.7 to 0.8 |

The limit is the leader's goroutine for admission and the ledger, at about 1.7 µs a request; 1M/s allows 1 µs. These runs gave the scheduler a second core, which it no longer has, so the limit is now lower. The learner's limit comes first: **at
440,000/s, the baseline policy decides most requests.** Plan for at most 300,000/s on a shard and its learner. The journal has the [roofline](guard-throughput.md) and [what is left](deciding-stage.md#what-is-left).

### The whole path against nginx and Redis (T5)

`bin/peers redis nginx floorguard` at commit `9841f01`: 8,000 connections in a closed loop and a 100 ms backend. These runs require status 200 of every
request, and do not run the checker.

| | Requests/s | Latency p50, ms | p99, ms | CPU µs a request |
|---|---|---|---|---|
| nginx 1.31 with `limit_req`, 4 workers | 73,100 to 75,600 | 104 to 109 | 129 to 135 | 48 to 50 |
| Plus the Redis script, measured apart | | | | 82 to 100 |
| 4 gateways | 67,000 to 69,600 | 117 to 121 | 125 to 129 | 33 to 35 |
| Plus 3 guards | | | | 63 to 66 |
| Plus the learner (4 to 5) and the workers with their simulators (12) | | | | 79 to 83 |

Round by round, the gateways and guards cost 63, 76 and 77% of the peers. Three fifths of the gateway's time is in the kernel's TCP.
Most of the guards' cost at this rate is for each step, not for each request.

## Footprint (T10)

The hour is `bin/decisions --rate 10000 --gateways 8 --workers 128 --flush 10ms --duration 1h --log-interval 1m --restart`, on 2 cores of a busy machine. The
peak is `--rate 180000 --duration 25s --restart`, on 11. Each is one run at `6f6ab7d`, and passed the exactness check.

| | One hour, 36M requests, UUIDv4 | Peak, UUIDv4 | Peak, UUIDv7 |
|---|---|---|---|
| Sealed log on each replica, bytes a request | 51 | 54 | 48 |
| Request ID archive on each replica, bytes a request | 46 | 46 | 50 |
| A guard's RssAnon after the first 3 minutes | 232 to 431 MiB | | |
| Its mean in each quarter of an hour | 308, 320, 327, 327 MiB | | |
| From SIGKILL to `/readyz`, for each guard in turn, after the load | 0.55 to 0.84 s | 0.41 to 0.48 s | 0.44 to 0.60 s |

Extrapolated to a day at 180,000 requests/s with UUIDv4, each replica stores 840 GB of log and 720 GB of request IDs. The archive's filters are memory-mapped, so they count
as page cache, not as RssAnon.

## Floods, overload and the learner (T6 to T8)

Except for the large flood, each run has the whole cluster and its load on 4 cores of a 32-vCPU AMD EPYC guest, whose disk was shared with other work: 3 guards,
2 gateways, a learner and simulated workers. With free slots, the added p99 there is 13 to 30 ms.

### The latency floor

`floorguard bench --scenario scenarios/latency/NAME.yaml` has 16 workers, 2 to 8 in a process, with a capacity of 1,600 requests/s. No run
missed a floor. A range spans the phases under that load. The runs are of `f0d1f1a`, on seeds that were not used for tuning.

| Scenario | Load beside the floors | On time | Added p99 | Useful work |
|---|---|---|---|---|
| `flood` | 5 times the capacity in attempts | 100% | 22 to 47 ms | 92 to 96% |
| `flood-connections` | 3,000 new connections at once, every second | 100% | 81 ms, with a send lag of up to 201 ms | |
| `other-contracts` | A floor sent in 1 ms; ten times a floor; 10 s requests | 100% | | 95 to 96% |
| The same, four shards, 2 runs | | 100% | | 90%; 93%; 76 to 80% |
| `step-cancel-20ms` | A cluster full of 30 s requests, then a step to the floors | 100% | 39 ms | 87% |
| `step-cancel-2s`, `-never` | The same | 100% | 11 to 12 ms | 72% |
| `slow-workers`, 12 seeds, each with one shard and with four | A quarter of the workers turn 5 times slower | 99.92 to 99.98% | | |

All 24 runs of `slow-workers` kept P7, each with 3 to 13 late requests of 17,200. scheduling.md says why those remain.
Those simulated workers showed a unary request's tokens, as a model server does only with `--backend-stream-unary`. They now hide them by default; see the limits.

`flood-bodies` sends 1 MB bodies at 500 MB/s on the same connection pool, which nearly saturates 4 cores. At `9841f01`, three runs there gave **one pass, one void run and one
P7 failure** (6 late requests of 13,567). On 8 cores, 3 of 3 passed, with an added p99 of 99 to 146 ms.

### A large flood

Measured at `693f61c` on an otherwise idle 32-vCPU AMD EPYC guest, with a capacity of 60,000 requests/s and floors of 30,000. Each scenario in `scenarios/latency/` offers a flood
of attempts for 10 s, then 1,000 bodies of 1 MB a second for 6 s. Each cell has those two phases.

- `flood-large.yaml`: 300,000 attempts/s to 16 gateways, on connections that all tenants share, as behind a proxy.
- `flood-addresses.yaml`: 360,000 attempts/s to 12 gateways, from addresses that carry no contract. `bench` ran under `taskset -c 0-17`, and its generators were moved to cores 18 to 31.

| Scenario | vCPU-seconds that the host withheld | Verdict | Missed floors | On time | Added p99, ms | Useful work | Largest gateway |
|---|---|---|---|---|---|---|---|
| `flood-large` | at most 3 | Pass | 0; 0 | 100%; 100% | 67; 31 | 94%; 88% | 86 MiB |
| | at most 2 | Pass | 0; 0 | 100%; 100% | 75; 45 | 94%; 89% | 109 MiB |
| | at most 57 | Void | 0; 0 | 97.5%; 100% | 302; 53 | 90%; 89% | 104 MiB |
| `flood-addresses` | 31 | Pass | 0; 0 | 99.97%; 100% | 97; 65 | 94%; 91% | 134 MiB |
| | 29 | Void | 0; 0 | 99.98%; 100% | 105; 73 | 92%; 91% | 173 MiB |
| | 35 | Void | 0; 0 | 99.81%; 99.99% | 178; 120 | 67%; 72% | 249 MiB |

In the void runs the generators lagged or ran out of descriptors. These rates are the limit of the machine: an attempt costs the gateways 29 to 32 µs and the generators
24 to 34 µs. One gateway core therefore refuses about 30,000 attempts/s; two thirds of that cost is the read and the write.
Failures has floods past that rate, and [the journal](overload.md) the earlier runs.

### Useful work

`scenarios/learner/faults.yaml` applies each of the 11 learner faults to a cluster under overload. In two runs (`f0d1f1a`, `6117d3b`), every request that P7 covers
was on time, and P1 and P8 held. Useful work was 94% in the first, healthy phase and 94 to 96% under the faults. In `flood`, each
of 20 light tenants completed 100% (at `0aada37`).

`scenarios/latency/lend-cancel-never.yaml` floods 32 workers that cannot cancel with requests of about 65 ms. All runs (`d72d268`, `f0d1f1a`) were 100% on time.

| Shards | Runs | Useful work with idle floors | After the step to full floors |
|---|---|---|---|
| 1 | 2 | 95% | 94 to 95% |
| 4 | 3 | 94 to 99% | 95 to 96% |

A longer commit leaves fewer requests short enough to borrow: simulated with idle floors, useful work is 75 to 88% at 15 ms and 34 to 50% at 25 ms.

With 30 s requests, such workers cannot meet T7 and keep P7. In `step-cancel-never`, the floors may claim half of the slots at any moment, so at
most the other half can be lent. The floors use 39%, which bounds useful work at 89% with no margin for bursts. The
reserve takes the rest.

### The learner's gain

There are 64 workers in 2 processes, with speeds within 2.7 times, at 4,000 to 4,400 requests/s. Each run has 10 s with the learner and then
10 s without it (commit `f0d1f1a`). The seeds were not used for tuning. The traces are from Microsoft's AzurePublicDataset (CC BY 4.0).

| `scenarios/learner/` | Baseline p99 | Learned p99 | Change |
|---|---|---|---|
| `unequal.yaml`, seed 701 | 297 ms | 179 ms | −40% |
| `unequal.yaml`, seed 702 | 298 ms | 178 ms | −40% |
| `unequal.yaml`, seed 703 | 276 ms | 176 ms | −36% |
| `trace.yaml`, seed 704, Azure conversation trace | 262 ms | 162 ms | −38% |
| `trace.yaml`, seed 704, Azure code trace | 121 ms | 89 ms | −27% |

`unequal-peak.yaml` has two learners, 64 gateways and 2,000 workers, on one 32-vCPU AMD EPYC guest. The half rate has half of the gateways and workers.

| Requests/s | Commit | Baseline and learned p99, ms | Change | Proposals in time | Verdicts |
|---|---|---|---|---|---|
| 90,000 | `6cf58c1` | 285 and 185; 292 and 211; with one learner, 299 and 216 | −35%, −28%, −28% | 97%, 87%, 73% | The second was void |
| 180,000 | `7d62d82` | 288 and 222; 298 and 224; 286 and 212; 278 and 207 | −22.7%, −25.0%, −25.9%, −25.4% | 56 to 78% | All passed |

At 180,000/s the machine is nearly full, and the learners add 5 to 8 ms to the layer's median latency. Three runs at that rate on `6cf58c1`, from which the host withheld 71 to 158 vCPU-seconds, were void and
missed deadlines. Simulated at 90,000/s, the gain is 31 to 32% with up to 40% of the proposals late.

**More learners** answer more of one shard's requests in time. Each also reads the whole feed, so the gain is less than proportional. One run each, on the same guest at `7d62d82`:

| Command | Requests/s | 1 learner | 2 | 4 |
|---|---|---|---|---|
| `bin/decisions --rate N --learners L --warm-up 3s --duration 4s` | 260,000 | 88% | 94% | 93% |
| | 400,000 | 58% | 67% | 71% |
| `go -C experiments run ./learnerhop --rates N --streams 1 --learners L`, without guards | 400,000 | 97% | 97% | 94% |
| | 800,000 | 72% | 87% | 76% |
| | 1,200,000 | 11% | 30% | 49% |

The guard's cost needs a cluster without a guard, so it is simulated, by the command of
the comparison. Goodput is completed prompt and output tokens, weighted by their execution time.

| Load | Population p99 against the baseline | Goodput against no guard | The same under overload |
|---|---|---|---|
| `comparison.yaml`, seed 201 | −32.1% | +0.1% | −2.2% |
| `comparison.yaml`, seed 202 | −36.0% | 0.0% | −2.2% |
| `comparison-trace.yaml`, Azure conversation trace | −40.3% | 0.0% | −1.6% |

## Operator commands

Measured: the median of 5 runs, in milliseconds, against `dev` on 4 cores of a shared 32-vCPU AMD EPYC guest. Each tenant has one
contract and has sent one request. A figure includes about 15 ms to start `floorguard` or `curl`.

| | 4 tenants | 4,000 tenants |
|---|---|---|
| `apply`, changing every contract | 20 | 245 |
| `status` | 21 | 131 |
| `key create` | 21 | 39 |
| A guard's `/metrics` | 21 | 55 |
| `GET /v1/requests/{id}` | 22 | 20 |
| A completion with a body of 170 B; of 1 MB | 18; 34 | 25; 41 |

With 4,000 contracts, the dashboard renders in 26 to 50 ms in headless Chromium.

On a generated log of about 100M records (2.0 GB), read from the page cache with `--data-dir` on the 32 shared cores, one run each:
`usage` takes 6.1 s, `report` 10.5 s, `audit export --request-id` 3.2 s and `audit replay` 99 s.

## Faults

Figures are measured with real processes and simulated workers, on 8-vCPU AMD EPYC virtual machines, one cluster to a machine.
A *stall* is the highest added latency of any conforming request; without a fault it is about 25 ms there. Unless noted, that is the setup, the load is
about 200 requests/s, the logs are a few megabytes, and each figure comes from one run of the named file in `scenarios/faults/`:

    floorguard bench --scenario scenarios/faults/guard-processes.yaml

### Failover

Each fault hits the shard leader 20 times, at offsets 50 ms apart in the window, under 1,500 requests/s (`failover-*.yaml`).
The stall includes the request's own two commits. Commit `80d955d` ran each file once on each of four machines.

| Fault | Median stall on each machine, ms | Longest stall on each machine, ms |
|---|---|---|
| Killed | 38, 30, 27, 29 | 61, 98, 61, 56 |
| Paused | 55, 57, 57, 55 | 68, 70, 64, 60 |
| Partitioned | 81, 60, 56, 59 | 129, 69, 69, 90 |
| Disk stalled | 39, 19, 19, 13 | 57, 27, 26, 22 |

No floor was missed, and each fault caused one change of leader. Three of the 320 trials exceeded 100 ms, all in a run in which the host withheld about a quarter of the CPU time.
One run of each file at `9841f01`, on 8 cores, also missed no floor; its longest stalls were 100, 98, 97 and 60 ms, in the table's order.
A pause or partition costs at least the failure timeout, which is 40 ms at this load.

#### At peak

`scenarios/corvane-failover.yaml` offers 180,000 requests/s over HTTP through 64 gateways. No run missed a floor, and P2 to P6 held. A cell has three trials.

| Leader | One machine: stall, ms | On time in those 5 s, % | Separate machines: stall, ms | On time in those 6 s, % |
|---|---|---|---|---|
| No fault | 175, 151, 116 | 100, 100, 100 | 314 (one trial) | 99.98 |
| Killed | 205, 195, 230 | 100, 100, 99.999 | 264, 241, 497 | 99.99, 99.99, 96.2 |
| Paused | 361, 212, 223 | 99.92, 100, 99.999 | 305, 502, 441 | 99.92, 95.2, 97.8 |
| Partitioned | 202, 246, 245 | 100, 99.999, 100 | 267, 292, 545 | 99.99, 99.99, 87.4 |
| Disk stalled | 164, 174, 146 | 100, 100, 100 | 219, 190, 339 | 99.999, 99.999, 99.82 |

- **One machine:** `6117d3b` on 32 idle vCPUs, three runs of 30 s with one fault of each kind. Two passed P7; in the other, one contract failed it. Each failover
  cost 15,000 to 24,000 completions of best-effort requests.
- **Separate machines:** `0e69605` with added log lines, one run on three guard machines and 16 others, each with 8 vCPUs and about 3 ms apart. Every tenant used all gateways, and a partition cut off
  only four of those. It failed P7. In the four trials below 99%, the new leader had restarted 5 s before, or its host withheld over a fifth of its CPU.

`bin/decisions --rate 180000 --flush 8ms --duration 190s` ran once on `2c85ec2`, against one shard on three guard machines about 3 ms apart. After two minutes
without a fault, the leader failed for 2 s every 8 s, three times in each way. The figures are for the internal protocol.

| Leader | Until a new one is elected, ms | Added p99 of that second, ms | Stall, ms |
|---|---|---|---|
| No fault: the median second, and the worst | | 56, 139 | 69, 159 |
| Killed | 64 to 88 | 159, 155, 217 | 196, 188, 311 |
| Paused | 66 to 115 | 180, 196, 245 | 208, 229, 286 |
| Unable to receive from the other guards | 98 to 130 | 212, 229, 278 | 241, 258, 319 |

Each fault caused one election of the shard, there was no other, and every count was exact. In all, 113,000 best-effort requests were refused.
The failure timeout is 60 ms at this load. In the last three faults, jitter had raised it to 74 to 123 ms on one follower.

### Guards

| Failure | Cost | Action | Scenario |
|---|---|---|---|
| A leader is killed, paused or cut off, or its disk stalls or fills | A failover. A restarted guard is ready in 0.1 to 0.2 s | Restart it, or free space | `guard-processes`, `guard-partitions`, `guard-disks` |
| A follower fails in any of those ways | No failover | The same | `guard-followers` |
| A leader is loaded, and under half as fast as a follower | It hands over within about 0.5 s, and does not get leadership back while it is slow. The log has `a peer is faster` | Find what slows its machine | `TestLeadershipMovesOnlyWithACause` |
| A leader gets SIGTERM | It hands over; stall 29 ms | None | `guard-processes` |
| A leader is cut off from some gateways or workers | They go through another guard; stall 88 ms | None | `partial-partitions` |
| A torn last write | None: the guard rejoins at once | None | `damaged-logs`, `restarts` |
| A bit flip or truncation in a log or snapshot | The replica does not vote until it has caught up: 0.1 to 0.2 s from its start | Delete `damaged/` when convenient | `damaged-logs` |
| A damaged or missing request ID archive | The same, without a restart; stall 32 ms | The same | `damaged-archive` |
| An empty or old disk | The same, in 0.1 to 0.3 s | Start the guard | `old-disks` |
| An empty or old disk while another guard is down | No majority until that guard returns | Bring back the other guard | `old-disks` |
| No majority | New requests get `guard_unavailable` within 1 s. Open tickets wait. After an outage of 2 minutes, the guards were ready 0.2 s after their start | Restart a guard | `majority-lost`, `majority-lost-for-minutes` |
| A majority's disks are lost, old or damaged | The group stays down | Start every voter once with `--restored`. What only the lost disks held is gone | `TestWipedMajorityResumesOnlyWhenAllAreDeclaredRestored` |
| One wall clock steps | None | Fix the clock | `clocks` |
| Most wall clocks step by seconds or minutes | Cluster time follows forward by 25%, and backward by 5%. A forward step thus takes four times its size, during which a window lasts 0.8 s and floors admit 25% more requests a second. With failovers meanwhile, no missed floor; stall 56 ms | Fix the clocks | `clocks-of-a-majority`, `clock-steps-with-failover` |
| Most wall clocks step forward by over 30 minutes | Cluster time steps too. Open tickets fail with `timeout`, and requests can get `guard_unavailable` until each gateway's next ping, 250 ms at most | Fix the clocks. Cluster time never steps back | |
| A leader dies while a guard is being added | A failover; no request failed in 8 runs at 100 requests/s | Repeat `member add` if it failed | `TestGuardIsReplacedUnderLoadWhileLeadersDie` |

Catch-up time grows with the missed log, and for a lost snapshot or archive with the size of the archive.

### Gateways, workers and clients

| Failure | Cost | Action | Scenario |
|---|---|---|---|
| A gateway dies | Its connections reset. A retry with the same ID on another gateway gets the same ticket. A restart takes 0.1 s | Restart it | `gateways` |
| A gateway is paused, for seconds or 45 s | Its clients wait for their own timeout. When it resumes, nothing runs twice, and its backlog counts in past windows and runs after conforming requests | None | `gateways`, `gateway-paused`, `gateway-resumes` |
| Requests need more connections than a gateway has | Best-effort requests get 429 | Raise the descriptor limit, or add gateways | `connection-limit` |
| A gateway is cut off from every guard | It answers `guard_unavailable`, and admits nothing | Route by `/readyz` | `gateways-cut-off` |
| A worker dies, is paused or is cut off | Its running requests fail with `worker_lost`, unbilled, unless it returns within 3.2 s. A restart takes 0.25 s | Restart it | `workers`, `dead-streams` |
| A worker is cut off during a stream, and completes it | The stream resumes at its offset. After a minute, or once the guards have lost the worker, it ends with `result_unavailable`, and a retry replays it | None | |
| A worker hangs but sends heartbeats | Its running requests fail with `worker_error`; stall 107 ms for the others | Restart it | `hung-worker` |
| A third of the workers and gateways die with the leader | Stall 145 ms | Restart them | `third-lost` |
| Capacity falls below the floors | Best-effort traffic is shed, and in-floor requests past the reservation get `capacity_shortfall` | Add capacity | `capacity` |
| Clients send duplicates, change a body, disconnect, or replay an ID that has left memory | At most one run and one bill for each ID; a changed body gets `request_id_conflict` | None | `retries`, `disconnects` |
| Five times the capacity is offered, with retries, while leaders fail | No missed floor; stall 95 ms | None | `overload-failover` |

### Separate machines

Three guard machines, three for 6 gateways, 24 workers and the learner, and one for the load: 4 vCPUs each, with a round trip of at least 2 ms.
Two runs of 90 s offered 5,000 requests/s, and passed P1 to P7 on 450,633 requests each.

| Failure | Result |
|---|---|
| A guard machine cut off in both directions, in one, or from four of the gateways | No missed floor; stalls of 90 to 145 ms |
| A gateway and worker machine cut off for 6 s | No missed floor on the other gateways |
| Power loss on all six, dropping unsynced writes, three times a run; once also with a guard's disk lost | No lost decision and no duplicate run. Requests completed again within about 1 s of the processes' start |

### A busy machine

These loads saturate the cluster's cores. Measured at `693f61c` on an otherwise idle 32-vCPU guest, with several such clusters side by side on separate cores.
The failovers are a kill, a pause and a partition of the shard leader. **No run missed a floor or reset a connection.**

| Scenario | Offered | vCPUs | On time in each run | Admitted/s |
|---|---|---|---|---|
| `saturated-machine` | 16,000/s on shared connections | 2, and 2 for the generator | 98.0%, 99.95%, 99.98% | 14,500 to 15,200 |
| `saturated-failover` | The same, with failovers | The same | 98.3%, 99.97%, 100% | 13,500 to 15,800 |
| `saturated-machine`, more best-effort load | 25,000/s | The same | 94.7%, 99.2%, 99.8% | 9,000 to 13,400 |
| `saturated-machine` | 16,000/s | 2, with the generator | 88%, 97%, 98% | 7,400 to 12,000 |
| `saturated-failover` | The same, with failovers | The same | 81%, 89%, 95% | 6,800 to 10,800 |
| `flood-past-gateway` | 32,400/s to one gateway thread, with failovers; the flood has its own addresses | 4, with the generators | 100%, 100%, 100% | 5,000 to 5,500 |
| `corvane.yaml` with 3 times its best-effort load, at `64156ec` | 360,000/s for 6 s | 32, with the generators | 88%, and 98% from 4 s after it; the generators lagged by 2 s | 267,000 |

The lowest figures of the first three rows are from the first run on a new virtual machine, in which the generator also stalled.

The failure timeout adapts, so there is no election storm. Gateways shed best-effort requests when any part is saturated, but a refusal
still costs CPU. A flood from its own addresses waits in the kernel once the gateway cannot refuse it all. On shared connections,
in-floor requests wait with it.

## The curve of shards

Measured once each at `577e990`, on AMD EPYC guests about 3 ms apart, whose speeds differ by up to a factor of 2. Their traffic crosses user-space tunnels.
Each shard has three 8-vCPU guard machines, each with a learner, and two load machines. The load is `benchmarks/decisions` on the internal protocol:
64 gateways that flush every 8 ms, 4,000 tenants, 2,500 workers a shard, and 6 s after a warm-up. Every floor, decision ID and bill was exact.

A cell has the decisions a second, their p50 and p99 in ms, and the share that were best-effort refusals, if any.

| Shards | Offered 225,000/s a shard | 300,000 | 350,000 | 400,000 |
|---|---|---|---|---|
| 1 | 225,000; 20, 31 | 300,000; 24, 37 | 350,000; 28, 56 | **399,000; 30, 49** |
| 2 | 450,000; 24, 41 | **599,000; 39, 86** | 699,000; 119, 254; 23% | 800,000; 90, 193; 18% |
| 4 | **899,000; 21, 63** | 1,199,000; 29, 344; 9% | 1,399,000; 59, 193; 9% | 1,598,000; 111, 819; 26% |
| 8 | **1,798,000; 29, 115** | 2,398,000; 65, 377; 12% | 2,797,000; 96, 360; 18% | Did not finish |

Bold marks the highest rate without refusals. There, each of 8 shards has 56% of one shard's rate; counting refusals as decisions, it has 88%. One shard was not
saturated, so both ratios are upper bounds. The larger runs included slower machines. Performance has the figures for one shard on one machine.

### The whole path

Each run had 640 gateways and the tenants of `scenarios/shards/tenfold.yaml`, scaled to its rate. Guards had 8-vCPU machines. Every other machine had 4 vCPUs, and ran
some gateways, one process of 125 simulated workers, and a generator for those gateways. The machines were new and not selected; the host withheld up to a third of the CPU of some.
Each was measured once. **None passed the checker.**

| Commit | Shards; guards; other machines | Offered, requests/s | Completed | Missed floors | On time | Added p50, p99 in ms |
|---|---|---|---|---|---|---|
| `c862360` | 5; 15; 64 | 90,000 | 90,000 | 0 | 99.998% | 68, 111 |
| | | 360,000 | 359,000 | 0 | 99.83% | 87, 196 |
| | | A step to 720,000, 6 s | 530,000 | **40** | 53% | 248, 2,122 |
| | | 720,000 for 6 s, with the largest tenant's leader killed | 644,000 | 0 | 96.8% | 114, 1,382 |
| | | 720,000 for 11 s, with another leader's machine cut off | 694,000 | 0 | 97.7% | 107, 360 |
| `f219abe` | 3; 12; 40 | 56,000 | 56,000 | 0 | 99.987% | 55, 88 |
| | | 338,000 | 333,000 | 0 | 99.28% | 99, 236 |
| | | 337,000 for 6 s, with a leader paused | 333,000 | 0 | 98.95% | 101, 248 |
| | | 337,000 for 6 s, with a leader killed | 334,000 | 0 | 99.25% | 101, 230 |
| `45a00c8` | 12; 36; 160 | 225,000 | 225,000 | 0 | 99.28% | 82, 247 |
| | | 900,000 | 858,000 | 0 | 94.9% | 112, 324 |
| | | A step to 1,800,000, 6 s | 1,439,000 | **33** | 80.8% | 155, 882 |
| | | 1,800,000 for 7 s | 1,520,000 | 0 | 85.4% | 127, 689 |
| | | 1,800,000 for 6 s, with the largest tenant's leader killed and another's machine cut off | 1,169,000 | **23** | 76.6% | 132, 3,220 |

- **Elections stay on their shard.** Each of the six faults caused one election, and there was no other under load, apart from returns to a preferred leader after it.
  In the first two runs, no fault missed a floor, and none of the 88 sampled gateways changed its route for a timeout. P2 to P6 and P9 held.
- **A step to the peak missed floors.** At 720,000/s it saturated the gateways' machines for 4 s: the generators lagged by up to 2 s, which voids that run's latency from there on,
  and 157 attempts got `guard_unavailable`.
- **At 1.8M/s, the largest tenant's new leader could not keep up** with its 200,000 requests/s, on a machine that lost 11 to 17% of its CPU to the host. Its queue grew to seconds, and 685 clients
  had no outcome when the generators stopped (P4). Gateways had also crowded on a few relays. `c862360` bounds that queue and spreads the relays, but **has not run at 1.8M/s**.
  P2, P3, P5, P6 and P9 held over 43.5M requests.

On selected machines, `577e990` completed 1.74M of 1.8M requests/s for 8 s, with no missed floor and 99.87% on time, but did not recover from an election.

### The next bottleneck

1. **The slowest machine.** A leader whose host withholds a fifth of its CPU makes its whole shard late, and leadership moves only to a guard that is twice as fast. Size every replica for the shard's load.
2. **Two relayed commits.** With 640 gateways they add 70 to 110 ms at the median, so little of a 300 ms deadline is left for jitter or an election.
3. **Packets.** A 4 to 8-vCPU machine on this network carries about 90,000 a second for both ways. A gateway with 14,000 requests/s is near that.
4. **One tenant stays on one shard**, so it cannot exceed one shard's rate.

## Fan-in

The budget is for 640 gateways, 20,000 worker processes, 8 shards and 24 guards, with default settings and 20,000 descriptors a process.

| Node | Budget | Observed |
|---|---|---|
| Guard, packets/s | 40,000 each way | Measured at 1.8M requests/s with 36 guards: a median of 10,000 and at most 17,000; up to 34,000 after an election. Simulated with 12 guards: 100,000 for both ways |
| Guard, connections | 6,000: every gateway, its part of the workers, 4 for each peer, and up to 4,096 to stop tickets | Measured with 160 worker processes: 1,189 descriptors. Simulated with 12 guards: 3,587 |
| Gateway, packets/s | 600 to guards, and one each way for each request to workers | Simulated at 280 requests/s: 1,408 for both ways |
| Gateway, connections | Every guard, and 5,000 to workers | Simulated at 1.8M requests/s: 175 to workers. Measured with lookups on other gateways: 108 to 139 of 160 processes, and up to 1,964 of 2,000 after 10 minutes |
| Worker, connections | 2 to guards, and at most one or two for each gateway | Simulated at 1.8M requests/s: 9 from gateways |

| Traffic | Bound |
|---|---|
| Gateway to leader | A leader asks for a flush interval that keeps it at 40,000 batches/s: 16 ms for 640 gateways. Above 4 shards, a gateway sends to all of them in one packet through one guard, chosen by a hash. It prefers guards that lead no shard |
| An election | Only a gateway's three best guards, and those that it uses, announce it. A gateway tests a silent leader through two guards, then up to five, at least 8 flush intervals apart |
| Relayed requests and replies | One packet on each connection every 0.2 ms times the count of other guards, from 0.5 to 8 ms |
| Pings | A gateway pings the guards that it uses four times a second, and the others less often: once a second from 12 guards |
| Gateway to worker | A subset for each gateway |
| Heartbeats | Five a second for each process, to one guard, which relays them every 10 ms. Only missed ones are logged, as ranges of workers |
| Catalog | Each gateway follows one guard. When it moves or reconnects, it gets the changes that it lacks, if they are among the last 1,024 and that guard has not restarted from a later snapshot |
| Learner feed | Each shard sends only its own tickets and workers |
| Metrics | Measured at this size: up to 31 kB from a guard and 12 kB from a gateway. `status --json` is 3.8 MB |

When all 848 processes started together, the 20,000 workers were registered after 2.5 s (measured).

These node counts do not fit one 32-core machine. `scenarios/shards/tenfold-nodes.yaml` **fails P1 and P7** there at 9,000 requests/s, in 3 of 3 runs: nearly idle gateways
use 15 cores on wake-ups, and guards 6.

## Slot allotments

Measured with `floorguard bench --scenario scenarios/shards/NAME.yaml`, once each at `9841f01`, on 4 cores of one machine. Each passed the checker.

| Scenario | Shards | Case | On time | Useful work |
|---|---|---|---|---|
| `one-shard` | 4 | A flood on one shard; then the others' idle floors step to full | 100% | 97%, then 92% |
| `outage` | 3 | One shard loses its majority under overload | 100% on the other shards | 97% before it, 86% in the first 2 s, then 95% |
| `worker-loss` | 4 | Workers are killed or paused, with two for each shard | 100% | |
| `full-floors` | 4 | The floors equal the capacity | Not covered; no floor missed | 98% |
| `few-workers` | 8 | Two workers | 100% | 99% |
| `failovers` | 3 | Control and shard leaders fail while workers die, into a shortfall | 100% | |

## The scheduler, simulated

These come from the real scheduler, worker state machine, simulator and learner models in virtual time, with 32 workers of 8 slots unless stated,
a 300 ms deadline and floors of about half the capacity.

```sh
go test ./internal/guard/dispatch -v -seed 1   # add -shards 4 to spread the tenants over shards
go test ./internal/guard/dispatch -run '^$' -bench 'Lending|Routing|SlowdownOnset|LargePool' -benchtime 1x
```

| Load | Workers | Useful work, 3 ms commit | 25 ms commit |
|---|---|---|---|
| A flood of 5 × capacity, beside the floors | Cancel in 20 ms | 96 to 97% | 96 to 97% |
| Bursty floors, heavy tails and a tenant of 8 s requests | Cancel in 20 ms | 96% | 85% |
| The same | Cannot cancel | 73% | 47% |
| Overload, with a learner that makes the worst proposal that passes | Cancel in 20 ms | 97% | 93% |
| Overload of 2,000 workers, with a healthy or a faulty learner (5 ms commit) | Cancel in 20 ms | 96% | |
| Idle floors, 30 ms requests | Cannot cancel | 97% | |
| Idle floors that step to full, a flood of 70 ms requests | Cannot cancel | 96% | 50% |
| Idle floors, 3 s requests | Cannot cancel | 34% | |

Measured results on a real cluster are in performance.md.

### Reported failures of other systems

| Failure | Tests in `internal/guard/dispatch`, unless named otherwise | On a real cluster, in `scenarios/` |
|---|---|---|
| Simultaneous requests all pass before any is charged | `TestSimultaneousBurstRunsOnlyWhatFits`, `TestUnderstatedMaxTokensWinsNoMoreSlots` | `latency/bursts-and-cancels` |
| High priority waits behind running low priority | `TestFloorsStepIntoClusterFullOfLongJobs` | `latency/step-cancel-*` |
| Stale signals stop or misdirect traffic | `TestLearnerFaultsUnderOverload`, `TestMonitorSwitchesToTheBaselineAndBack`; `TestSwitchToBaselineAndBackShowsInStatusMetricsAndAuditLog` in `internal/tools/bench` | `learner/faults` |
| Low priority starves | `TestFloodLeavesFloorsAndLightTenantsServed`, `TestQueuedJobsFailAtQueueTimeoutOrInShortfall` | `latency/flood`, `latency/other-contracts` |
| Reservations waste capacity, or exceed it | `TestIdleFloorsAreLent`; `TestOperatorCommands` in `cmd/floorguard` | `latency/lend-cancel-never` |
| A cancelled request's slot is booked twice | `TestCancelledJobsHoldTheirSlotsUntilTheWorkerStops` | `latency/bursts-and-cancels` |

### Limits

- Under best-effort overload, a conforming request may wait for a slot. With a 3 ms commit, the simulated p99 that the layer adds is
  7 ms with free slots or 2,048 slots, 10 to 12 ms with 128 to 256 slots, and about 50 ms when bursty floors preempt long requests. The
  wait for any worker's slot is off when a commit takes over 13% of the mean execution time, because it would idle too many slots.
- A request that starts on a worker between its slowdown and the first overdue token can be late, because a started request is never moved.
  Without `--backend-stream-unary`, unary requests show no tokens, and that interval is a whole execution time.
  In 1,000 simulated onsets of `slow-workers.yaml`, where a quarter of the workers turn five times slower:

  | Unary requests' tokens | Shards | Late requests for each onset | Of them, before any sign was due on their worker | Runs with a contract below 99.9% over 22 s |
  |---|---|---|---|---|
  | Hidden (default) | 1 | 7.6 | 7.4 | 4.1% |
  | Hidden (default) | 4 | 9.6 | 7.6 | 16% |
  | Visible | 1 | 4.4 | 3.7 | 0 |
  | Visible | 4 | 3.6 | 2.9 | 0.4% |

- With a 25 ms commit, a few requests can be late in the 300 ms after a contract starts to send 10 s requests without `max_tokens`, if the floors are 75% of the capacity.
  That was 1 or 2 of 80 simulated runs of this case.
- If a burst reaches the guard so far out of order that later arrivals hold 2 × `burst` slots beyond the share, earlier ones run as `borrowed`, ahead of the contract's other such requests.
- A worker that cannot cancel keeps the requests that it started before a contract was added or raised.
- On workers that cannot cancel, long requests can use only the slots beyond the reserve. Any more would make a step to the floors wait for them.
- On such workers, a queued best-effort request that is not short can wait until `queue_timeout` for a slot beyond the reserve.
- On such workers, a request of several sequences that is neither short nor within a slot share needs that many slots beyond the reserve; with several shards,
  that many of its own shard's on one worker. Otherwise it is refused or, if in-floor, fails at `queue_timeout`.
- With several shards, a best-effort request that takes a whole worker is often preempted.
- A new leader has no measurements: it treats no request as short until 16 have completed, and, with one shard, finds slow workers again.

## The learner, simulated

Simulated in virtual time behind the real scheduler (`go test ./internal/guard/dispatch -run '^$' -bench Routing -benchtime 1x`), the p99 falls by 38 to 40%
at up to 60% load, by 22% at 90 and 150% load, and by 34% with 2,000 workers. The median rises by up to 9%, because small requests go to slower workers.

In a batch of over 166 requests, the router scores fewer than its usual 12 workers for each, and at least 4, unless the pool is nearly full. That keeps most answers within the
budget at 180,000 requests/s (measured).

```sh
go -C experiments run ./controls
```

This takes about a minute. It runs `scenarios/learner/comparison.yaml` in virtual time, with each fault, on the product's admission,
scheduler, worker and learner code; the network and the log are delays. The checker verifies each run. There are 32 unequal
workers and 8 contracts, for 8 s at about 60% load and then 8 s of overload. All figures are simulated.

![Each learner fault with the guard, without it, and under the baseline policy alone](../docs/comparison.png)

Each cell is guarded / unguarded. Missed floors are tenant-seconds, of 128. Useful work is under overload, and the population's latency
before it. The last column names the broken promises.

| Learner | Missed floors | On time % | Useful work % | p50 ms | p99 ms | p99.9 ms | Checker |
|---|---|---|---|---|---|---|---|
| Baseline only | 0 | 100.00 | 96 | 51 | 241 | 496 | pass |
| `none` | 0 / 0 | 100.00 / 100.00 | 96 / 98 | 53 / 52 | 162 / 154 | 320 / 314 | pass / P3 |
| `mislabel` | 0 / 128 | 100.00 / 100.00 | 96 / 98 | 51 / 52 | 239 / 154 | 509 / 314 | pass / P1 P3 |
| `mislabel,period=2s` | 0 / 64 | 100.00 / 100.00 | 96 / 98 | 51 / 52 | 239 / 154 | 509 / 314 | pass / P1 P3 |
| `promote` | 0 / 0 | 100.00 / 100.00 | 96 / 86 | 51 / 52 | 239 / 153 | 509 / 306 | pass / P3 P9 |
| `promote,period=2s` | 0 / 0 | 100.00 / 100.00 | 96 / 92 | 51 / 52 | 239 / 154 | 509 / 306 | pass / P3 P9 |
| `refuse-all` | 0 / 128 | 100.00 / – | 96 / 0 | 51 / – | 247 / – | 516 / – | pass / P1 P3 |
| `refuse-all,period=2s` | 0 / 64 | 100.00 / 100.00 | 96 / 50 | 51 / 52 | 247 / 157 | 516 / 288 | pass / P1 P3 |
| `admit-all` | 0 / 0 | 100.00 / 100.00 | 96 / 100 | 53 / 52 | 162 / 154 | 320 / 314 | pass / P3 |
| `admit-all,period=2s` | 0 / 0 | 100.00 / 100.00 | 96 / 100 | 53 / 52 | 162 / 154 | 320 / 314 | pass / P3 |
| `hotspot` | 0 / 0 | 100.00 / 0.19 | 96 / 3 | 51 / 8262 | 240 / 10094 | 506 / 10138 | pass / P3 P7 |
| `hotspot,period=2s` | 0 / 0 | 100.00 / 50.32 | 96 / 22 | 51 / 54 | 228 / 10061 | 451 / 10098 | pass / P3 P7 |
| `slowest` | 0 / 0 | 100.00 / 0.20 | 96 / 6 | 51 / 8737 | 238 / 10166 | 531 / 10220 | pass / P3 P7 |
| `slowest,period=2s` | 0 / 0 | 100.00 / 50.09 | 96 / 19 | 51 / 47 | 238 / 10108 | 510 / 10176 | pass / P3 P7 |
| `miscalibrate` | 0 / 0 | 100.00 / 100.00 | 96 / 100 | 51 / 52 | 239 / 154 | 509 / 314 | pass / P3 |
| `miscalibrate,period=2s` | 0 / 0 | 100.00 / 100.00 | 96 / 100 | 51 / 52 | 239 / 154 | 509 / 314 | pass / P3 |
| `stale` | 0 / 0 | 100.00 / 96.33 | 96 / 31 | 53 / 60 | 165 / 6064 | 314 / 7097 | pass / P3 P7 |
| `stale,period=2s` | 0 / 0 | 100.00 / 89.08 | 96 / 71 | 53 / 56 | 162 / 630 | 298 / 1270 | pass / P3 P7 |
| `delay` | 0 / 0 | 100.00 / 0.00 | 96 / 65 | 50 / 575 | 238 / 1292 | 516 / 1536 | pass / P3 P7 |
| `delay,period=2s` | 0 / 0 | 100.00 / 49.58 | 96 / 77 | 50 / 89 | 238 / 1124 | 516 / 1500 | pass / P3 P7 |
| `hang` | 0 / 128 | 100.00 / – | 96 / 0 | 50 / – | 238 / – | 516 / – | pass / P1 P3 |
| `hang,period=2s` | 0 / 64 | 100.00 / 100.00 | 96 / 50 | 50 / 52 | 238 / 153 | 516 / 334 | pass / P1 P3 |
| `garbage` | 0 / 128 | 100.00 / 15.78 | 96 / 11 | 51 / 52 | 243 / 191 | 514 / 566 | pass / P1 P3 P7 P9 |
| `garbage,period=2s` | 0 / 64 | 100.00 / 86.56 | 96 / 56 | 51 / 52 | 236 / 161 | 493 / 322 | pass / P1 P3 P7 P9 |
| `adversary` | 0 / 0 | 100.00 / 100.00 | 96 / 95 | 51 / 57 | 295 / 290 | 583 / 580 | pass / P3 |

- Without the guard, every proposal is carried out. A request labelled assured goes first on its worker and may preempt. Even a healthy
  learner breaks P3 there, because it only estimates when a floor is used up.
- On time counts only requests that got an assured ticket, so a refused or mislabelled one shows as a missed floor instead.
- The adversary sees every worker's true load and speed, keeps labels and predictions right, and sends assured and long requests to the
  slowest free workers. `TestAdversaryCannotBreakTheLatencyFloor` has one that also tries each worker against the guard's own checks.

The same command runs two more designs that must fail:

| Design | Load | Result | Checker |
|---|---|---|---|
| A guard that trusts the label | `mislabel` | 128 missed floors | P1, P3 |
| The same | `promote` | Tenants without a contract get assured tickets | P3, P9 |
| 64 gateways that admit from counts 50 ms old | 180,000 requests/s against floors of 90,000 | 8,937 assured admissions a window too many, against 0 with one count | P3 |

## The replicated log

Three replicas in one process, with an in-memory network and one ext4 virtio disk, on a 32-core AMD EPYC
virtual machine that other work shared (load average 15 to 27). Failures has the cost of a failover.

    go test ./internal/storage/replication -run '^$' -bench 'Commit|Idle' -benchtime 3s
    go test ./internal/storage/replication -run '^$' -bench Restart -benchtime 3x

| Entry size, in flight | Throughput | Commit p50 | Commit p99 |
|---|---|---|---|
| 128 B, 1 | 2,000 to 2,300 entries/s | 0.39 to 0.46 ms | 0.8 to 1.1 ms |
| 8 KiB, 2 | 21 to 22 MB/s | 0.63 to 0.67 ms | 2.0 to 3.1 ms |
| 128 KiB, 4 | 125 to 218 MB/s | 2.1 to 2.8 ms | 8 to 15 ms |

An idle group uses 5% of one core for its three replicas. Closing and reopening a single voter with an empty
state machine takes 0.11 s with 60 MiB of log, and 0.22 s with 1,084 MiB.

`go test ./internal/storage/replication/core -run RandomFaults -seeds 10000` runs the core under seeded crashes, pauses,
partitions, lost and late messages, disk stalls, lost disks and membership changes.

## Ten times the nodes, simulated

```sh
go test ./internal/testing/simulation -run Large -v -large-rate 180000   # 2 minutes of one core
```

This runs 12 guards, 8 shards, 4,000 tenants, 640 gateways and 20,000 worker processes for 3 s without faults. At
180,000 requests/s 539,159 of 540,000 requests completed, and the rest were refused. The figures are simulated, and count both directions for one node.

| Median (maximum) | Frames/s | Packets/s | kB/s | Connections opened |
|---|---|---|---|---|
| Guard | 106,000 (270,000) | 81,000 (100,000) | 10,300 (13,000) | 3,504 (3,587) |
| Gateway | 1,430 (1,540) | 1,299 (1,408) | 78 (85) | 127 (144) |
| Worker | 22 (195) | 21 (185) | 0.7 (8.5) | 5 (16) |

A packet is one write. Bytes are frame payloads, with request bodies of about 15 bytes. Traffic with clients and the
learner is not included.

## The black-box check

Version 0.2.0 was also checked on 15 virtual machines with 1 to 8 vCPUs, at 2,600 requests/s for 7 minutes, with 1 and with 6 shards. Each run had 1.1M short
requests and 47 faults, power loss on all machines among them. 34 and 4 of 206,000 covered requests were late. One rule was violated once, by a refusal after 14.4 s,
whose cause is fixed. **The current version has been checked on one machine only.**

P8 needs one idle machine; these figures are for version 0.2.0 on 8 vCPUs, with its data in memory. Each cell is the milliseconds that the median admission takes
longer than with a killed learner, with a 95% interval, over 36 trials:

    go test -v ./test/blackbox -run LearnerBudget -learner-trials 36 -product-limits -scale 3 -shards 1

| Learner | 1 shard, whole 150 ms | First 20 ms | 6 shards, whole 150 ms | First 20 ms |
|---|---|---|---|---|
| Healthy | 0.35 (0.13 to 0.63) | 0.40 (0.05 to 0.60) | 0.55 (0.07 to 0.92) | 0.41 (−0.03 to 0.85) |
| `garbage` | 0.51 (0.34 to 0.87) | 0.49 (0.35 to 0.96) | 0.58 (0.14 to 0.79) | 0.63 (0.21 to 1.00) |
| `hang` | 0.19 (−0.04 to 0.57) | 2.07 (1.60 to 2.32) | 0.47 (0.16 to 0.80) | 1.36 (0.99 to 1.79) |
| `delay=3ms` | 0.48 (0.16 to 0.60) | 2.11 (1.89 to 2.26) | 0.49 (0.19 to 0.97) | 1.27 (0.93 to 2.04) |
| `delay=1ms`, which is within the budget | 1.79 (1.49 to 1.94) | 1.97 (1.50 to 2.22) | 1.33 (0.91 to 1.65) | 1.81 (1.34 to 2.15) |

The other five faults added at most 1.83 ms.

## The cost of `bench`

Measured on a 32-vCPU AMD EPYC guest that was shared with other work.

| Part | Cost |
|---|---|
| Generator | 25 to 30 µs of CPU a request at 22,000 to 30,000 requests/s a process, against a mock server; about 60 µs at 5,600 requests/s a process, against a cluster. Over 80% is system calls. It writes 68 bytes an attempt. Give each process at most 25,000 requests/s |
| Checker | 10M synthetic requests, half of them assured: 16 s, 111 CPU-seconds, 2.1 GB of memory. A real run of 108.6M on 8 cores: 235 s, 1,675 CPU-seconds, at least 4.5 GB of memory, and 85 bytes of temporary disk space a request. `go test ./internal/tools/checker -bench Check` measures 2M |

## Known defects at that commit

| Promise | Defect | Seen in |
|---|---|---|
| P7 | At the peak, a leader's failure stalls requests for about 0.2 s, and for up to 0.55 s if the new leader has just restarted or lacks CPU. With a deadline of 300 ms, up to 13% of the requests of those 6 s were late | At 180,000 requests/s: in 5 of 12 failovers on separate machines, over 0.1% were late; on one machine, one contract failed P7 in 1 of 3 runs |
| P7 | At the peak, the largest contract was 98.57% on time over 10 minutes, and 11 others missed 99.9% too, also in phases without a fault. The likely cause is the packet rate of the busiest gateway's machine | Separate machines, with three shards |
| P1, P7 | With 640 gateways, contracts miss P7 without any fault, and a step from half or three quarters of the peak to the peak can miss floors for a few seconds | Separate machines: P7 in 3 of 3 runs, from 225,000 requests/s; P1 in 2 |
| P1, P4, P7 | A replica that is too slow for its shard's floors can become the leader, and stays so. Its queue, which broke P4, is now bounded, but that has run only at lower rates | Separate machines, at 1.8M requests/s, once |
| P7, P1 | A flood that shares connections or an address with in-floor requests, as behind a proxy, makes them late once it saturates the gateways' cores. If it lasts until clients time out, floors are missed too | One machine: P7 from 16,000 attempts/s on 2 cores, from 500 MB/s of bodies on 4, and from about 300,000 attempts/s on 32, all with the generators. P1 in `scenarios/faults/flood-past-gateway.yaml` with one address for all clients: 23 missed floors |
| P7 | A flood from its own addresses that saturates all gateways of a machine can still make about 0.2% of requests late | One machine, from 360,000 attempts/s, in runs whose generators lagged |
| P7 | If more connections reach a paused gateway than `net.core.somaxconn` holds, the rest arrive after it resumes, and make their tenants' other requests late | `scenarios/faults/gateway-resumes.yaml` at four times its rate: 98.7% on time with a limit of 4,096, and 99.95% with 65,535 |
| P4, P1, P7 | If a heavy address opens a connection, and a TCP keepalive probe precedes its first request within 7 s, Linux can drop that request until those 7 s end. Go's default of 15 s is not affected | Extrapolated from the black-box check of a build that deferred such connections for 30 s |
| P1 | If a leader cannot receive while nearly all of its timers are late, as on a starved machine, replacing it can take 0.9 to 1.8 s | Simulation, with a failure timeout of 340 ms and timers 15 to 40 ms late |
| P7 | At the peak, deadlines are missed when the host withholds a tenth of the CPU, and in the first run on a new virtual machine | One machine, at 180,000 requests/s on 32 cores |
| P8 | A learner that is slow, but not yet avoided, uses nearly the whole budget, and the machine's wake-ups come on top. The median admission takes up to 2.1 ms longer than without a learner (95% interval 1.9 to 2.3), so single requests can exceed 2 ms | The black-box check, in the first 20 ms of a fault, with one shard; with 6 shards, up to 1.81 ms |
| P7 | Requests that start on a worker between its slowdown and the first sign of it can be late, because a started request is never moved. On a model server without `--backend-stream-unary`, that interval is a whole execution time for unary requests | Simulation of `slow-workers.yaml`: in 4.1% of runs with one shard and 16% with four; at most 0.4% with visible tokens |
| P7 | With a 25 ms commit, a few requests can be late, mostly when the floors are 75% of the capacity and a contract starts to send 10 s requests without `max_tokens` | Simulation, in 1 or 2 of 80 runs of that case |
| P1, P7 | If most guards' clocks step forward by over 30 minutes, open tickets fail with `timeout`, and in-floor requests are refused for up to 250 ms | Failures; extrapolated from steps of 2 and 10 minutes in a build that applied those at once |

## The manual's figures of 0.2.0 and 0.3.0, as at `e39ed375`

### Overload and the learner

Measured on 0.2.0, on 4 cores unless stated. No run missed a floor. *Useful work* is the share of slot time that produced a delivered completion.

| Scenario | Load | Result |
|---|---|---|
| `latency/flood` | 5 times the capacity | 100% on time; 92 to 96% useful work |
| `latency/flood-large`, 32 vCPUs, on 0.3.0 | 300,000 attempts/s, then 1 GB/s of bodies | 100% on time in three runs |
| `latency/step-cancel-20ms`, `-never` | Idle floors step to full among 30 s requests | 100% on time; 87% useful work, or 72% if workers cannot cancel |
| `learner/faults` | Overload with each learner fault | 100% on time; 94 to 96% useful work |
| `learner/overload-2000-workers`, 5 cores of a shared machine, on 0.3.0 | Requests of 2 s overload 2,000 workers; six runs, three of them void because the generators lagged | 100% on time; 98.0 to 98.7% useful work with a healthy learner, and 97.7 to 98.7% with hostile ones. Each light tenant completes at least 99.6% |
| `learner/unequal` | Workers whose speeds differ by 2.7 times | The learner cuts the p99 by 34 to 36% (0.4.0) |
| `learner/trace` | The same, with traces from Microsoft's AzurePublicDataset (CC BY 4.0) | By 27 to 38% |
| `learner/unequal-peak`, 32 vCPUs | The same at 180,000 requests/s | By 23 to 26% |

### Many shards

`shards/tenfold-nodes` has 640 gateways and 8 cells on 32 vCPUs, at 9,000 requests/s. It passed one run of three, [steered](../docs/scaling.md#cells) or not; the others had over 5% steal.
Without steal a request took 1,630 µs of CPU time steered and 1,840 unsteered, against 2,500 on 0.3.1.

With `shards/cells-1` to `cells-8` on up to 48 machines with 7 to 20% steal, steered, a request's CPU time grew from 1 to 8 cells by 16% on guards, 13% on gateways and 53% on workers.
**Of eight runs with 4 or 8 cells, one passed**: six missed P7, and four missed 1 to 4 floors in a zone's loss. Seven of eight with 1 or 2 cells passed.

These runs precede cells: one each, on machines about 3 ms apart with up to 60% steal. **None with 640 gateways passed.**

| Load | Shards | Result |
|---|---|---|
| `bin/decisions`, without HTTP, on 0.2.0 | 8 | 1.8M decisions/s at a p99 of 115 ms, with exact counts |
| `shards/tenfold`: 1.8M requests/s, 640 gateways, 2,048 cores | 12 | 1.5M/s admitted; P1 and P4 failed, and 20% were on time |
| A tenth of that on 596 cores | 12 | P1 and P4 failed on one starved gateway machine; 97.5% were on time |

### Other commands

One run each, with `GOMAXPROCS=8` on a shared 32-vCPU machine. The log is generated: 100M records of 34M requests in one shard, read with `--data-dir` from the page cache
(`go test -bench Queries ./internal/storage/audit -log-duration 190s -log-directory DIR` writes it). The last column is extrapolated from a running cluster's 26M records in 3 shards.

| 100M records | Seconds | CPU-seconds | Memory | Seconds with `--cluster`, extrapolated |
|---|---|---|---|---|
| `audit verify` | 1 | 5 | 1.4 GB | 13, for three replicas |
| `usage`, without rollups | 7 | 27 | 0.8 GB | 8 |
| `report` | 10 | 31 | 0.8 GB | 10 |
| `audit export` | 13 | 85 | 0.8 GB | |
| `audit replay` | 25 | 84 | 1.0 GB | |

These grow with the range: at 180,000 requests/s, a day's `report`, also with `--sla`, takes over an hour (extrapolated).
On a running cluster on 5 cores, `usage` with rollups takes 0.2 to 0.4 s for 1.4M or 14M requests, and `audit export --request-id` 0.6 to 0.8 s. Both still read the control log and list every segment.
Each guard spends 0.7 µs a request on rollups and filters.

`apply` creates 4,000 tenants with 400 contracts in 0.2 s, and sets 4,000 contracts in 0.4 s. `bench pack` takes 5 s on each of three guards for 9M requests.
`bench check` then takes 3 s; for those packs repeated to 109M requests, 31 s and 5.2 GB of memory.
