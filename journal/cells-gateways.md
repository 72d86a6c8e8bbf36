# Cells: the gateways' side

`a / b` is the added p50 / p99 in ms. [relays.md](relays.md) has the design that this replaces, which is last in `285e3eaf`.

## Problem

Every gateway kept a session with every shard and a connection to every guard. `tenfold-nodes.yaml` took 2,505 µs of CPU time a request on `7300bbd`, 1,391 of them in the guards and 819 in the gateways, and failed P7.
A profile of 0.4.0 before cells was nearly all packets and wake-ups: guards spent 26% on writes, 24% on their connections to each other, 16% in the runtime's scheduler and 9% in `fdatasync`. No function of the product had 1%.

## A gateway's cell

| Option | Result |
|---|---|
| A hash of the name over the shards | Not built. It has no state, but 8 gateways leave one of 4 cells empty in over a third of clusters |
| **The control leader assigns it, in the gateway's registration** | Equal counts with the fewest moves. A stopped gateway counts for 60 s, so a rolling restart moves no other. It ignores load, for which there is `--cell` |

## Counts without a session

A shard's report is exact only if every gateway says, for every second, that it refused none of that shard's requests. A gateway that is cut off can say nothing, so silence cannot mean zero.

| Option | Result |
|---|---|
| Empty counts go only to the gateway's own shard, and reports combine the logs | Not built. One cell's outage would mark every cell's reports, and a tenant's report would need all logs |
| A watermark in the control log, with exceptions | Not built. Reports, `status` and pruning would all need a second source |
| A short session each second | Not built. Each leader would again pace, and wait at barriers, for all 640 |
| **A cumulative statement without a session or a reply** | Chosen. The next one replaces a lost one, and the log, the reports and `status` are unchanged. It keeps one product: a 50-byte frame and a record a second for each gateway and shard, in one packet of the gateway |

## Guards

A gateway dials its cell's guards and one fallback. Dialing the fallback only on demand was rejected on paper: silence takes 310 ms to notice, so the loss of a cell's guards would break other tenants' deadlines.
In the first version a session tested its routes in order, and reached the fallback after over 150 ms. A session with another cell now tests it in the first round.
If none of these guards reaches another cell's leader, the gateway [dials that shard's replicas](bugs/partial-partition-hides-another-cell.md).

## Packets

Simulated with `TestLargeCluster -large-rate 100000`: 640 gateways, 12 shards on 36 guards, 20,000 workers, one run each, without CPU costs. Packets are in plus out, without ACKs.

| | Added | Median and busiest guard, packets/s | A gateway's packets/s |
|---|---|---|---|
| Adaptive relays, unsteered | 27 / 34 | 37,500; 48,700 | 1,264 |
| Adaptive relays, each shard's tenants on a twelfth of the gateways | 26 / 33 | 33,700; 43,700 | 1,131 |
| Cells, unsteered | 26 / 34 | 34,600; 46,600 | 1,086 |
| Cells, steered | 17 / 23 | 14,400; 59,900 | 1,023 |

At this rate no session was busy enough for the adaptive rule to make it direct. Steering moves the packets from the followers to the leader, whose flush interval bounds the gateways' part.
**Wrong guess: that standing sessions were the main cost.** Unsteered, cells save a tenth of the packets, because a request's own two trips remain. What they remove is the growth with the cluster.

## CPU time

`tenfold-nodes.yaml` on 32 vCPUs, in CPU µs a request in `steady`. The last six runs alternated on one machine; the others are from two other machines, one run each.

| Build | Steal | Guards | Gateways | All roles | Added | Verdict |
|---|---|---|---|---|---|---|
| `7300bbd` | 1% | 1,391 | 819 | 2,505 | 15 / 52 | P7 failed |
| 0.4.0 before cells | 9% | 1,259 | 1,146 | 2,659 | 31 / 115 | P7 failed |
| Cells, unsteered | 12% | 1,202 | 871 | 2,329 | 23 / 111 | P1 and P7 failed; the generators lagged |
| Cells, steered | 0 | 1,006 | 676 | 1,918 | 10 / 31 | P7 failed by one request |
| With paced small steps, unsteered | 0 | 922 | 699 | 1,853 | 16 / 33 | Passed |
| The same, steered | 0 | 754 | 626 | 1,613 | 12 / 27 | Passed |
| Final, unsteered | 0 | 901 | 707 | 1,838 | 16 / 36 | Passed |
| | 6 to 8% | 939 | 856 | 2,056 | 23 / 107 | P7 failed |
| | 40% | | | | | Collapsed, with 2,107 missed floors; the generators lagged |
| Final, steered | 0, and 10% at the end | 753 | 643 | 1,634 | 13 / 28 | Passed |
| | 11 to 22% | 784 | 792 | 1,836 | 19 / 139 | P7 failed |
| | 20% in the restart | 771 | 690 | 1,718 | 15 / 45 | Void, and late after the restart |

So cells take 65% of the released CPU time steered, and 73% unsteered. The target was 25%, and three passes of three.

One tenant at 200,000/s did not run: `apply` refused the floor of 160,100 that `decisions --tenants 1` asks for, because the guards of that machine estimated 177,000 decisions/s.

Each change alone, in one run each of an eighth of the scenario on 5 shared cores unless stated:

| Change | Gain |
|---|---|
| Ticks of 25 ms for a few running requests, settlements that wait for the idle heartbeat, and no pings to a guard that delivers frames | Gateways: 962 to 707 µs, with the control leader paused |
| Steps with under 64 items delay the next, by up to 9 ms, while cores are scarce and a shard has 32 gateways | On 32 cores, steered: guards from 1,006 to 754 µs, for 10 / 31 against 12 / 27 |
| A restarted guard no longer sends its replayed control log to subscribers that have it | The longest stall after a restart of all guards: 3.4 to 1.9 s. Decoding it was a fifth of the gateways' time then |
| The second link between two guards is pinged once a second while both answer | Not measured. It computes to 45% of the guards' pings |

**Why a quarter is out of reach here.** At 14 requests/s a gateway sleeps between any two packets, and a wake-up with a packet costs about 70 µs on these guests. A request has four, and the catalog, the timers and the scrapes three more.
Gateways, workers, learners and generators together exceed the 626 µs of the target without any guard. And pacing ends below 30% of the cores, by design ([pacing.md](pacing.md)), which is 1,070 µs a request.

## Cost

- An unsteered request of another cell always takes a relay, where up to 128 gateways used to send straight to every leader. `--routing direct` restores that. A relay is no longer avoided for its steal.
- A gateway without a session cannot echo a barrier, so a credit may wait up to 6 s after that gateway's last batch, or after an election.
- A settlement waits up to 275 ms on an idle gateway, where it waited 75.
- About 1,000 lines added and 290 deleted in the product, a quarter of them for steering.

## Found on the way

The changed timing made the simulation find two older bugs: a retry whose key lookup had only waited for a partition was shed, and an oversized stream whose executor stopped after its timeout was billed for one token.

## Where the CPU time of 640 gateways goes

`perf record` for 3 s of `steady` in `tenfold-nodes.yaml`, steered, on 32 vCPUs without steal. The target of a quarter is 5.6 cores for all roles.

| Cores | All | Sending | Receiving, polling, futexes, other system calls | Go's scheduler | Syncs | The rest, mostly user code |
|---|---|---|---|---|---|---|
| 9 guards | 6.3 | 1.05 | 1.64 | 0.48 | 0.50 | 2.6 |
| 640 gateways | 6.2 | 0.79 | 1.52 | 0.56 | | 3.3 |
| Workers, learners, generators | 3.0 | | | | | |

The product's largest functions are its socket writes, the log's sync and the loop's wait. After those, none has 0.3 cores. So the largest item is the count of wake-ups, and the gateways alone exceed the target.
An idle gateway takes about 3 ms a second ([relays.md](relays.md)), which is 1.9 cores for 640. Catalogs and session heartbeats drive its 40 wake-ups a second. Fewer would delay a revocation and the detection of a silent guard, so that was not built.

| Steered runs, in order | Steal in `steady`; highest in a phase | CPU µs a request: guards, gateways, all | Added | Verdict |
|---|---|---|---|---|
| The profiled one | 0; 0 | 752, 691, 1,687 | 14 / 37 | Passed |
| A later build, on another guest | 37; 41% | 919, 842, 1,993 | 104 / 725 | Void, and P7 failed |
| | 5; 21% | 757, 754, 1,771 | 17 / 52 | Passed |
| | 29; 29% | 804, 948, 2,024 | 52 / 214 | P7 failed |
| The same with `--flush-interval 7ms` and guards' `--coalesce-interval 4ms` | 24; 28% | 794, 913, 1,985 | 34 / 81 | P7 failed |

No run missed a floor. The passes took 67 and 71% of the release's 2,505 µs. Longer intervals saved nothing at a similar steal, as expected at 14 requests/s a gateway, where no two requests share a packet. Nothing was cut.

## Why a node's packets grow from 1 to 8 cells

Segments sent for a request, from `ss`, with the cells of `cells-N.yaml` at 300 requests/s each, steered, on one machine. One run each; 8 cells saturated its 6 cores, so only their idle figure is given.

| | 1 cell | 3 cells | 1 cell with the 9 gateways of three |
|---|---|---|---|
| Gateways that use a worker process | 3 | 9 | 9 |
| Between gateways and workers: data, and bare ACKs | 3.1, 1.0 | 3.5, 1.6 | 3.5, 1.5 |
| Between gateways and guards | 4.7 | 4.6 | |
| Between guards | 14.9 | 17.3 | |

**Workers.** One cell with three cells' gateways has the same growth, so the cause is the requests on each connection: with fewer, an ACK finds no data to travel with. Pools of up to 512 workers are shared by all cells,
and above that a process's eight workers go to different cells. Giving each process to one cell was not built. It would not change the series up to 4 cells, which has most of the growth, and one machine's loss would then fall on one cell.

**Guards.** An idle guard sends 440 segments a second to its peers with 1 cell, and 1,310 with 8, mostly pings. At the series' 3,000 requests/s a cell, that computes to 1.7 of the 7.4 added segments, in both directions;
at 60,000/s it is 0.09. Pinging distant guards less often was not built, because relays are chosen from every peer's last three pongs. The other 5.7 were not traced: these runs did not show them.

## The dials of a partial partition

`tenfold-nodes.yaml`, steered, alternated before and after a gateway began to dial an unreachable cell's guards (`d17cb865`), at up to 1% steal. Before: void, void, passed. After: void, passed, passed.
The reasons for the void verdicts were not kept. No run missed a floor or a deadline. A request took 1,640 to 1,770 µs before and 1,650 to 1,700 after, so those dials cost nothing here.
