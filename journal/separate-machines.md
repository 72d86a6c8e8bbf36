# Corvane and the tenfold on separate machines

Every run is listed, in order, and all figures are measured. `a / b` is the added p50 / p99 in ms. The machines are virtual, their network is a user-space tunnel, and their hosts withheld
up to 70% of the CPU time (*steal*) for seconds to minutes. `net.core.somaxconn` was 65535. `peak-runs.md` has the earlier runs, and `packet-loss.md` the gateway's changes.

## Two minutes

`corvane-machines-short.yaml` on one set of 85 machines: two ordinary gateways on each 4-core machine, and each of the three busiest alone on 8 cores. No run missed a floor, and each failed P7.
The middle three runs left out the three gateway machines with the most steal.

| Build | Peak | On time, by phase from the peak on | Most steal on a gateway machine |
|---|---|---|---|
| `38adfe9` | 40 / 290 | 97.7 to 99.7% | 52% |
| `38adfe9` | 40 / 170 | 99.2 to 99.96% | 33% |
| `05e2e58` | 40 / 146 | 99.84 to 99.99% | 38% |
| The bare chain | 40 / 341 | | 50% |
| `0132aaa` | 45 / 151 | 99.1 to 99.96% | 42% |

The release was the best of these, and was not run again beside the later builds. The bare chain misses both of T2's targets on these machines.

## Ten minutes

`corvane-machines.yaml` on 115 machines with 596 cores: each gateway alone, 9 guards and 21 worker machines with 8 cores, and 20 generators with 4. Each run had 108.6M requests,
and kept P2 to P6, P8 and P9. The last two ran on the same machines.

| Build | Peak | Guard faults: p99, longest stall | Missed floors | Contracts that missed P7 | Cause |
|---|---|---|---|---|---|
| `9d54a2c` | 34 / 80 | 125, 358 | 1 | 11 of 40 | 98% of the late requests came in one phase, in which the trip to a leader had a p99 of 119 ms, and its commit 16. A guard's steal reached 49% |
| `9287d4c` | 52 / 127 | 196, 1,585 | 0 | 1, with 99.63% | One of the busiest gateways, whose steal reached 47% |
| `9287d4c` | 46 / 125 | 113, 986 | 25 | 40 | One generator's machine, with up to 67% steal, retransmitted 115,000 segments. Stalls reached 15 s, and generators ran out of descriptors |

- The first run's missed floor was the checker's fault: a client saw a killed gateway's reset 9 ms before the kill, by the two machines' clocks.
- Its slow leader stayed, because its steps had time to spare. A leader now also counts as slow by its gateways' round trips. The other two runs had 15 handovers for speed, and that p99 stayed under 64 ms at full load.
- In the last run, 22 missed floors were reset connections on one of the busiest gateways. The other 3 were `guard_unavailable` from restarted gateways, 3 to 13 ms after their recorded
  readiness. That is within the clocks' difference, but the cause is not established.

## 640 gateways

No run passed. P2, P3, P5, P6 and P9 held in all. The hops are means at the highest rate.

| Build | Machines | Offered/s | Added | On time | Missed floors | To the leader; its commit; to the worker |
|---|---|---|---|---|---|---|
| `a5ddbbb`, `tenfold-slice.yaml` | 102, with 13 gateways on 2 cores | 150,000 | 179 / 546 | 85% | 0 | 72; 11; 22 |
| `395aa25`, 12 shards | 256 with 8 cores | 450,000 | 70 / 337 | 98.7% | 3,553 | 28; 5; 8 |
| The same; void, since the generators lagged | The same | 1,800,000; 1.4 to 1.55M admitted | 481 / 2,755 | 20% | 6,172 | 52; 5; 21 |
| `9287d4c`, 12 shards | 115 | 180,000 | 60 / 197 | 99.3% | 1 | 23; 4; 10 |
| `8b8df73`, 12 shards | 115 others | 180,000 | 64 / 5,378 | 97.5% | 1,396 | 22; 4; 10 |

In the three runs with thousands of missed floors, the worst gateways were on machines with 49 to 59% steal, and 109 to 217 tickets had no outcome for their clients. Such a machine collapsed at
3,500 requests/s or fewer, with five or more gateway processes. The next bottleneck is therefore the gateways' machines and their clients' connections, not the shards: deciding took 2 ms at the full rate.

The fourth run's missed floor was a failover of 1 s. All 115 machines had asked for a status, to find the leader to kill, and each status opened TLS connections to 36 guards. Concurrent requests now share
one. In the last run that phase's trip to the leader had a p99 of 74 ms, against 603. The two runs on 256 machines had this fault too.

## Cells

**The question, written before the runs:** do a node's CPU time, packets and latency for a request stay within 15% from 1 to 2, 4 and 8 equal cells, steered and unsteered?
One machine cannot say: there the cells share cores, caches and one disk, so each added cell changes the cost of the others' wake-ups. The smallest cluster that answers it has each role of each cell on machines of its own, 48 for 8 cells.

Two runs of `cells-8.yaml` on one machine, beside a compilation and other clusters at a load average of up to 200, were void. Both missed floors, and the unsteered one also had 757 late resolutions and 11 dead workers that counted too long.
Two more on an otherwise idle 32-core machine, at 16 to 26% steal, were void too, and missed no floor.

**The answer is no.** `8bbdf8a5` on 48 machines with 2 cores, twice each. The guards' mean steal at the peak was 7 to 20%, with peaks of 36 to 64%. CPU time and segments are those of the machines, for a request at the peak.

| Cells | Guard µs; segments | Gateway µs; segments | Worker µs; segments | Added p50 / p99 | Missed floors | Contracts that missed P7 |
|---|---|---|---|---|---|---|
| 1, steered | 601, 670; 13.4, 13.8 | 316, 331; 18.6, 18.9 | 228, 224; 7.2, 7.6 | 16 / 69, 18 / 32 | 0, 0 | 0, 0 |
| 2, steered | 705, 665; 16.2, 15.3 | 347, 345; 22.3, 21.5 | 282, 309; 9.2, 9.1 | 16 / 32, 17 / 31 | 0, 0 | 0, 0 |
| 4, steered | 667, 678; 15.4, 16.0 | 383, 369; 22.1, 21.9 | 320, 341; 10.2, 10.6 | 27 / 116, 27 / 102 | 0, 0 | 28, 1 |
| 8, steered | 762, 708; 22.1, 19.9 | 363, 367; 22.9, 22.9 | 342, 349; 11.1, 11.2 | 29 / 725, 33 / 179 | 1, 0 | 51, 27 |
| 1, unsteered | 631, 599; 15.4, 12.5 | 318, 304; 19.3, 17.0 | 253, 237; 7.6, 6.7 | 14 / 52, 22 / 65 | 0, 0 | 0, 0 |
| 2, unsteered | 860, 736; 22.5, 19.9 | 362, 307; 22.4, 20.5 | 287, 251; 8.0, 8.2 | 23 / 40, 32 / 138 | 0, 0 | 0, 1 |
| 4, unsteered | 863, 939; 27.0, 29.1 | 374, 376; 21.7, 21.8 | 295, 306; 8.7, 8.4 | 39 / 117, 40 / 146 | 0, 2 | 0, 0 |
| 8, unsteered | 979, 890; 36.2, 31.9 | 378, 406; 23.8, 24.6 | 326, 321; 9.9, 10.1 | 50 / 167, 50 / 129 | 1, 4 | 72, 2 |

Steered, from 1 to 8 cells, a guard's CPU time grows by 16% and its segments by 54%; a gateway's by 13% and 22%; a worker's by 53% and 51%. Every missed floor was in the zone's loss; [bugs/clock-offset-gives-false-missed-floors.md](bugs/clock-offset-gives-false-missed-floors.md) has the likely cause.
P2 to P6 held in all 16 runs. The full 1.8M requests/s was therefore not run.
