# Routes and batches with 640 gateways

`a / b` is the added p50 / p99 in ms. [fan-in.md](fan-in.md) has the earlier design, which is last in `e526c75`.

## Problem

With 640 gateways, each of a request's two trips to the leader waited for a 16 ms flush, and for three relay timers of 7 ms. The count of shards chose between
direct and relayed routes, although the count of gateways decides a leader's packets.

## Options

Simulated with `TestLargeCluster`: 640 gateways, 12 shards, 36 guards, 20,000 workers, 450,000 requests/s, round trips of 2.2 ms, one run each. It has no CPU cost and no ACKs.

| Design | Added | Packets/s of the median and the busiest guard |
|---|---|---|
| A 16 ms flush, and timers at the relays | 54 / 71 | 22,000; 32,000 |
| **A 4 ms flush. A relay writes once a round, and a leader once a step** | 28 / 34 | 45,000; 61,000 |
| **Each shard's tenants on their own 53 gateways, which send directly** | 19 / 25 | 28,000; 83,000 |
| Forwarding between gateways | Not built. It has a relay's hop, on the machines that saturate first | |

Every simulated worker of a direct session reports its outcomes to a guard, which a real one does only with 256 open jobs. That probably explains the 83,000.

Subsets are best, but only the operator's load balancer can provide them. So one rule covers both: a session is direct if it has four times the load of the leader's
129th busiest, and all are if there is none. The seeds with faults invert each session's route every second.

**The cost is the leader's CPU.** In `BenchmarkStages` at 192,000 requests/s, batches of one request instead of six raised deciding from 2.3 to between 3.4 and 4.0 µs a request, and the log from 49 to 59 bytes.
The profile of the difference is flat. A slow round trip therefore lengthens the flush interval back to 16 ms, which also still paces echoes and restatements.

**Wrong guess: that a new gateway could start direct.** It kept that route for 2 s at the short interval, and the busiest guard had 74,000 packets/s. It now moves at the first reply.

**With 9 guards and 8 shards, one guard relayed everything**, because it alone led no shard: 1.7 cores against 0.75. Leaders are now spared only if at least half of the guards lead nothing.

## A slice on separate machines

`tenfold-slice.yaml` at `a5ddbbb`, once: P1 to P6 held. At the peak 85% were on time, at 179 / 546, with 20% mean steal on the gateways' machines. Relays with 32 and 57% steal kept their gateways, so
gateways now avoid them. At 2% load a trip took 24 ms, 9 of them in the leader, with round trips of 4.8 ms. A relay now forwards a lone reply at once. Neither change was timed.

## Idle nodes

| Shared 32-vCPU guest: wake-ups; CPU ms, each a second | Before | After | Change |
|---|---|---|---|
| Idle gateway | 96 to 109; 9 | 38 to 43; 2.7 to 3.6 | Catalogs drive its ticks, and a session without requests sends a third of the heartbeats |
| Idle follower | 1,350; 90 | 1,250; 87 | Periodic tasks share wake-ups, and an idle learner link has no timer |
| Worker process at 90 requests/s | 218 to 262; 26 to 29 | 214 to 240; 23 to 32 | None that shows |

**Wrong guess: that a follower's timers were its cost.** What remains is 150 Raft heartbeats and 10 commits a second, each of which wakes several of the runtime's threads. Moving the failure timer at each heartbeat changed nothing. Fewer heartbeats in an
idle group were not built: they would slow its failover to save a few hundredths of a core. A worker needs two wake-ups a request, and has 2.4.

In `tenfold-nodes.yaml`, a quarter of the gateways' time went to copying the records of 20,000 workers whenever one missed a heartbeat, and a seventh to collecting garbage.
A busy machine makes more workers miss one. Gateways now change those records in place.

| `tenfold-nodes.yaml` on an idle 32-core machine | Added, steady | With the control leader paused | Gateways' CPU µs a request | Contracts that missed P7 |
|---|---|---|---|---|
| `e526c75`, one run | 18 / 60 | 28 / 455 | 1,107 | 243 |
| `8a85572`, three runs | 13 / 38 to 50 | 13 to 14 / 56 to 65 | 764 to 769 | 8, 7, 2 |

No floor was missed. The guards still use 11 cores. Most of the listed late requests came 0.35 to 0.55 s after `bench` began to scrape all nodes, at 4 to 5 ms of CPU time each; that cause was not isolated.

## A step on saturated gateways

Reproduced with four gateways on one core, 8 shards, and a step to about 30,000 requests/s. In-floor requests waited up to 2 s in their sockets, while thousands of best-effort ones completed each second.
No floor was missed, but P7 failed. A gateway sheds only a request that has itself waited, and allows 16 of those for each shard.

[experiments/input-backlog.patch](../experiments/input-backlog.patch) sheds for the whole gateway while in-floor requests wait. In seven alternated pairs it had the lower p99 five times, passed P7 once against never,
and completed as little as half as many requests. **Wrong guess: that a refusal is cheap.** On loopback, the client's socket is half of a gateway's time, so a refusal with one retry costs more than a completion.
The generator also shares connections among tenants, as a proxy does, so their priorities cannot help. Not adopted. Where links to workers cost more, it may gain.

## Late requests without a fault

`TestSixHundredFortyGatewaysKeepEveryPromise` needs 32 idle cores, and was not run. A quarter of its scenario ran on 7 cores of a guest with load averages of 50 to 90: 160 gateways, 5,000 workers, 3 guards,
2 shards and 2,250 requests/s. No run missed a floor. The listed late requests arrived within 60 ms of the start of `steady`, where the contracts' load begins and `bench` scrapes all nodes.

| Build | On time in `steady`, each run | Added p99, ms |
|---|---|---|
| Unchanged | 99.3, 99.9 (both fail), 100% | 197, 167, 114 |
| `bench` scrapes no gateway | 100% in all three | 42, 56, 33 |
| `bench` scrapes nodes 10 ms apart instead of 0.5 ms | 87% | 506 |
| A node answers `/metrics` uncompressed, after a random delay of up to 500 ms | 79, 97.5, 100% | 628, 221, 26 |

So the scrapes are the likely cause on one machine. In a profile they took about 2 cores for 0.3 s, of the 2 that were idle, and the gateways run at nice 10 there. Spreading them did not help, and nothing was adopted.
This does not explain the runs on separate machines, nor the floors that a step missed there. `bugs/flood-on-saturated-cores.md` has a later form of the shedding above, which has not run with many gateways.
