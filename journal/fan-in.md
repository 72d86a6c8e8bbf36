# Fan-in at 640 gateways and 20,000 workers

## Problem

A prototype of one group collapsed at 180,000 requests/s when 640 gateways each flushed every 4 ms: packets, not decisions, were the limit.
With shards, a gateway that writes to every leader multiplies that by the shard count, and 20,000 workers exceed a gateway's descriptors.

## Routing

Measured once each on 184 machines: 24 guards, 8 shards, 640 gateways, 20,000 workers in 160 processes, 4,000 tenants. Leaders asked for a 16 ms flush
interval in both runs. The direct run stepped from 36,000/s to 450,000/s; the relayed one had 4 s at 180,000/s between.

| At 450,000 requests/s offered | Direct to each leader | Relayed through one guard (chosen) |
|---|---|---|
| Completed a second | 74,000 to 126,000 | 396,000 to 423,000 |
| Refused a second, with retries | 353,000 to 867,000 | 25,000 to 60,000 |
| Packets/s into a guard, median and maximum | 12,000; 16,800 | 9,500; 14,500 |
| Catalog subscriptions of 160 gateways | 1,834 | 681 |

The first second of the step is left out of the completions. With direct routing the two leaders that were inspected already received over 15,000
packets/s at 36,000 requests/s, because batches are sent by time and not by load. That is about all that this network delivers to one machine; the prototype's 40,000 came from a
single peer. So the leader's budget of 40,000 batches/s is too high for direct routing here, and relaying is what kept the leaders usable. Direct routing stays
the default up to 4 shards, because it saves two hops for each commit. It should probably depend on the gateway count instead.

The flush interval set by the leader was not measured alone. Without it, a relayed gateway sends every shard a batch each 2 ms, which is 320,000 batches/s
at each leader. Before it, the pacing of relays and the resumed subscriptions, 640 gateways and 20,000 workers on one 32-core machine did not become ready within 60 s;
afterwards they did, but other changes lie between those two commits.

## Worker subsets

Simulated with `go test ./internal/guard/dispatch -run '^$' -bench TenfoldConnections -benchtime 1x`: 1.5 s at 1.8M requests/s, 8 shards, 20,000 addresses.

| | Any worker | A subset of 1,024 (chosen) |
|---|---|---|
| Most connections of a gateway | 4,157, nearly one for each request, and growing | 1,026 |
| Most connections of a worker | 157, and growing | 41 |
| Added p99 | 21 ms | 45 ms |
| Late requests | 0 | 0 |

Subsets were first counted within each shard's allotment, so they moved with it, and many small shards had none. They are now ranges of the model's whole
address order. The learner's proposals also ignored them, which would have cost a TLS handshake for most requests.

## Subsets at every size

With 2,000 worker processes on separate machines, 180,000 requests/s had given 60% on time, against 99.99% with 50 processes. Subsets began only above 512 addresses,
held 256 of them, and did not bind the learner, so each gateway opened about 2,000 connections. A cold connection also costs more packets: after 40 ms without a reply to
carry it, TCP sends each acknowledgement alone.

| Option | Built | Result |
|---|---|---|
| One range at a hashed position | Before | Random ranges cover the pool unevenly, and a crowded region can only spill into its neighbours |
| Ranges laid end to end by load | No | Even, but one gateway's failure or change of load moves every other gateway's range |
| A list for each gateway that grows on demand | No | The most stable, but shards and successive leaders would not agree on it |
| Two ranges at hashed positions, as long as the gateway's share requires, and one sample from each | Chosen | Below |

Simulated: 2,000 workers, 64 gateways, a 15 ms commit, 3 s. A request is *cold* if its gateway sent nothing to that worker for 40 ms.

| At 80% of capacity | Connections of a gateway | Dispatch packets a request | Cold | Added p99 | Useful work at 150% |
|---|---|---|---|---|---|
| No subsets | 1,955 | 1.00 | 96% | 31 ms | 96.7% |
| Each worker in 4 subsets | 127 | 0.97 | 39% | 31 ms | 96.0% |
| Plus consecutive jobs on one worker (chosen) | 127 | 0.64 | 34% | 31 ms | 96.0% |
| The same with 3 subsets | 95 | 0.65 | 28% | 31 ms | 95.2% |

At 95% of capacity the added p99 is 42 ms without subsets, 48 ms with 4 and 53 ms with 3. At 20,000 workers and 640 gateways, the most connections fell from 1,026 to 175
for a gateway and from 41 to 9 for a worker, and the added p99 rose from 45 to 50 ms.

**The learner** does not know the gateway. Telling it would have changed its public API, so the guard reads a proposal as a choice of speed instead. On 512 unequal
workers, the learner cut the population's p99 by 41% without subsets, by 21% with 4 samples matched by speed for every job, and by 27% with 8 samples for large jobs only.
Even 24 samples gave only 28%.

**Packing first did nothing on separate machines.** There a slot counts as assigned for about 50 ms longer than its job runs, so every worker looked full at 57% useful work.
Packing onto a full worker while 70% of the jobs usually in transit would leave it a slot took a 45 ms commit from 0.95 to 0.56 packets a request, at the same added p99.
Packing even while other workers had free slots gave 0.22, but added 30 ms to the p99, and was dropped.

**Subsets are not dialed ahead of use.** The first 4 s of a run, at a tenth of the peak and with every connection cold, were 99.994% and 100% on time. A gateway would
have to sort the workers at each change of the catalog to know its ranges.

**Wrong guess: that the subsets leak.** The simulation showed no new connection after the first second, but real gateways dialed up to 30 workers a second, and reached 1,200
connections in 76 s. The guess was probes of quarantined workers, which went through any gateway; keeping them within subsets changed little. The rate matches the 1.1% of
requests that the load looks up, polls or repeats on another gateway, which then fetches the result from a worker outside its subset. That was computed, not isolated.

## Runs on separate machines

All measured, and all failed the checker or were not checked. The first four lasted 76 s.

| Commit | Size | Result |
|---|---|---|
| `75f83f3` | 31,000/s on an eighth of the machines | P7, only during guard faults |
| `1ca3a0b` | 180,000/s, one shard | P1 (27 floors) and P7; 17% refused, with the deciding goroutine 55% busy |
| `6f87051` | 180,000/s, three shards | P1 (110) and P7: the busiest gateway's machine exceeded its packet rate, and TCP retransmitted for 20 s |
| `6f6ab7d` | The same, with the busiest gateways on fast machines | P7 for 21 contracts |
| `80d955d` | The same for 10 minutes | P7 for one contract, at 99.745%; about five elections without a fault |
| `6117d3b` | [The same](earlier-measurements.md#the-peak-on-separate-machines-t1), with 21 load machines instead of 24 and 19 for workers instead of 20 | P7 for 12 contracts, the largest at 98.57%; no election without a fault |
| `6f87051` | 776,000/s, 276 gateways, 6 shards, a leader kill | P7 only |
| `6f6ab7d` | 1.8M/s, 640 gateways | About 1.65M/s, until 37 concurrent `status` calls, each hedged to all 36 guards, overloaded them. Not checked. Hedging now backs off, and a guard computes two at a time |
| `577e990` | 1.8M/s, 12 shards, [twice](earlier-measurements.md#the-whole-path) | P1 and P7, and in the first run P4 and P6 reports. There, 71 ms of silence caused an election, and leaders then received 25,000 to 33,000 packets/s |

The 17,000 packets/s above was not the network's fixed limit: fast machines later carried 38,000 in and 47,000 out.

That rate is still at the edge. In the run of `6117d3b`, the machine that carried it retransmitted 13,000 segments in seconds 125 to 129, without any fault, and 4,000 after the leader's kill; its cores were under half busy.
The packet rates equalled those of `80d955d`, so this is more likely the machine than the commit, but one run of each cannot tell. That gateway sends about 3 packets a request. Next: count late requests by gateway,
and send fewer packets to workers from a gateway that is this busy.

[election-recovery.md](election-recovery.md) has the causes of the failure of `577e990`, and later runs.

## What failed

- **A guard's machine lost power at 360,000 requests/s, and the cluster did not settle in the remaining 7 s.** Its shard had a new leader in about 130 ms. Within
  300 ms, the leaders of four other shards stepped down for silence, although their own guards were up. The likely cause is the gateways' reaction: they go direct
  for 3 s after a disturbance, and restate their requests, on links that were already full. That was not isolated. Next steps: stay on a relay when the leader
  has many gateways, and lengthen the leader's silence limit when its own input is congested.
- **Missed heartbeats were logged as whole worker records**, and sent to every gateway. One guard sent 970 MB in the direct run, which fits changes of the
  maximum size at every step. Ranges of workers replaced them before the last run; the gain was not measured alone.
- **A silent route made each gateway ping every guard**, up to 50 times a second. It now pings the route, the leader and four others.
- **All node counts on one machine**, with 160 worker processes at 9,000 requests/s, saturated 32 cores: nearly every request opened one of 102,400 connections. The generator
  fell 6 to 32 s behind, so the run was void. It also reported 335 missed floors; P2 to P6 held through a restart of every guard.
  The guess that handshakes were the whole cause was wrong: with 8 worker processes and the generators at a higher priority, gateways still took 14 to 24 cores, about half
  of the requests completed, and 2,989 floors were missed. The host also withheld 214 CPU-seconds in that run. The idle cost of a gateway with 8 sessions was not profiled.
- **Wrong guess:** that 8 shards on the internal protocol would start at 225,000/s each. One shard on these guests saturates between 150,000 and 225,000/s with
  under 5 of its 24 cores busy. The cause was not profiled there. Past saturation, attempts wait longer than 5 s and are not decided, so floors are missed.
