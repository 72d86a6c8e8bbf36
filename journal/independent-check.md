# The independent check

`bench` shares authors and assumptions with the product. [test/blackbox](../test/blackbox/README.md) was written from the
documentation alone, by someone who read none of the code.

## Choices

- Live capacity comes from the record of injected faults, never from the guard, so a wrong shortfall cannot excuse a missed floor.
- One model has capacity equal to its floors and one has twice as much, so one run covers P1 at its limit, P2 and P7.
- The model server, the client and the fault record share one clock on a machine that no fault touches.
- Go's HTTP client resends a POST that has an `Idempotency-Key`. The check disables that, or attempts would be missing from the record.

## Run on separate machines, product commit c876e56

Two clusters of 14 virtual machines ran at once: 3 guards and 3 gateways with 2 cores each, 6 workers and a learner with 1, and an
8-core witness. Traffic was tunnelled, and CPU steal reached 19%. The load was `--scale 8`, about 2,600 new requests/s for 4.6 minutes.

Each cluster had 30 faults: 8 of the learner; 7 of a leading guard (2 kills, 2 pauses, a wipe, a rollback, a SIGTERM); a kill, a pause
and a SIGTERM of a gateway, and of a worker; a worker kill that causes a shortfall; 5 partitions (each guard, one of them one-way; a
gateway with a worker; all guards apart); and power loss on a worker, on all guards, and on all machines.

| Checked | 1 shard | 6 shards | Violations |
|---|---|---|---|
| Attempts, with the final lookups | 1,625,091 | 1,586,673 | |
| P1: contract requests | 259,784 | 257,847 | 0 |
| P2: requests in or around a shortfall | 8,127 | 8,201 | 0 |
| P3: tenant-seconds; executions | 1,807; 480,437 | 1,806; 443,503 | 0 |
| P4: tickets; observations of an outcome | 487,450; 1,009,620 | 450,366; 932,736 | 0 |
| P4: tickets that lost a gateway or worker | 2,140 | 1,928 | 11 reported, by a wrong rule |
| `guard_unavailable` within 1 s + 100 ms | 69,101 | 69,922 | 3,569 and 1,248 reported; open |
| P5: request IDs | 487,393 | 450,319 | 0 |
| P6: acknowledgements of tickets; of refusals | 1,114,288; 125,086 | 1,029,265; 154,423 | 0 |
| P7: covered requests (late) | 126,554 (40) | 125,916 (419) | **6 shards: all 4 contracts, 99.61 to 99.88% on time** |
| P8: admissions in 8 learner faults | 36,368 | 36,490 | 0 |
| P9: cross-tenant queries | 26,225 | 23,925 | 0 |
| Billing: outcomes | 487,450 | 450,366 | 0 |

### P7 with 6 shards

Every late request followed a fault of one guard. The elections in the logs took about 55 ms, but admission stalled for up to 0.5 s:
at partitions (213 late), at an orderly SIGTERM (92), at a pause (1), and after a kill, wipe or rollback, mostly as the guard returned (113).
Above 4 shards gateways relay through one guard. On loopback under light load, at commit 4c8374f, one of nine guard pauses stalled
admission for 414 ms with `--routing relay` (the others at most 69 ms), and none of nine for over 83 ms with `direct`. The cause is not established.
With one shard, the return of a rolled-back guard stalled admission for 0.26 s, within the 0.1% allowance.

### Other findings

- 31 admitted best-effort tickets failed with `capacity_shortfall`, which was documented only as a refusal.
- Fourteen short best-effort tickets of one tenant, admitted as a guard rejoined, stayed unassigned for 10 s and failed with `timeout`.
  No promise forbids that, but the queue is documented as sized for 100 ms.

## Where the check was wrong

| Rule | Error | Replacement |
|---|---|---|
| An in-floor refusal names the shortfall | It took every request as in-floor until the floor was *admitted*. In a shortfall, a request beyond the first `floor_rps` *offered* is best-effort | The request's rank among the offered ones decides |
| A ticket ends within 5 s of losing its worker | It counted tickets whose first assignment was to the restarted worker | Any assignment made before the restart counts, not only the last |
| `guard_unavailable` within `decision_timeout` | It included the client's TCP connect, while thousands of connections opened at once. Answers took up to 1.56 s. In a repeat, 80 probes on the gateway's own loopback took at most 1.055 s, except one of 1.119 s | It counts from the established connection, with the same limit |

On separate machines the second replacement passes. The third still fails, so the connect time does not explain the late answers.

## Repeat at commit 85b6cd4

Someone who wrote neither the product nor the check repeated it, with the same machine sizes, load and 30 faults. Two rules failed.

| Checked | 1 shard | 6 shards | Violations |
|---|---|---|---|
| Attempts, with the final lookups | 1,542,213 | 1,521,960 | |
| P1: contract requests | 244,624 | 244,554 | 0 |
| P2: requests in or around a shortfall | 8,206 | 8,234 | 0 |
| P3: tenant-seconds; executions | 1,714; 446,686 | 1,705; 423,465 | 0 |
| P4: tickets; observations of an outcome | 453,600; 938,096 | 430,180; 890,275 | 0 |
| P4: tickets that lost a gateway or worker | 1,945 | 2,095 | 0 |
| `guard_unavailable` within 1 s + 100 ms | 72,893 | 71,695 | **5,974 and 733**, up to 1.46 s |
| P5: request IDs | 453,554 | 430,149 | 0 |
| P6: acknowledgements of tickets; of refusals | 1,035,589; 132,237 | 982,589; 147,108 | 0 |
| P7: covered requests (late) | 119,401 (627) | 119,648 (72) | **1 shard: all 4 contracts, 98.70 to 99.59% on time** |
| P8: admissions in 8 learner faults | 36,968 | 36,021 | 0 |
| P9: cross-tenant queries | 24,409 | 22,941 | 0 |
| Billing: outcomes | 453,600 | 430,180 | 0 |

| Late requests after | 1 shard | 6 shards | Evidence |
|---|---|---|---|
| A one-way partition of a guard | 325 | 0 | The new leader stepped down after 0.55 s, with no quorum response for 73 ms. Admission took up to 0.54 s |
| A gateway's 7 s pause | 224 | 63 | For about 1.3 s after it resumed, also on other gateways. There admission took at most 35 ms, so the wait came later |
| A guard's rollback | 78 | 1 | Admission took up to 0.27 s as the guard returned |
| A guard's pause; a worker's kill or power loss | 0 | 3; 5 | |

CPU steal was up to 23% of a machine's busy and stolen time, and 15% on the 1-shard witness.

To locate the late `guard_unavailable`, a separate run with the same load partitioned all guards twice. About 1% of the client's answers took
over 1.1 s, while 347 of 348 probes on the gateways' own loopback got their 503 within 1.02 s. That points to the tunnel or the client, but does
not prove it. The other probe took 7.2 s, the length of the partition; whether it already had a ticket was not recorded.

## Repeat at commit 065ed3e

A replication fix followed that run, so the check ran once more on new machines, with CPU steal of up to 27%. The same two rules failed.

| Checked | 1 shard | 6 shards | Violations |
|---|---|---|---|
| Attempts, with the final lookups | 1,339,892 | 1,319,437 | |
| P1: contract requests | 206,213 | 206,572 | 0 |
| P2: requests in or around a shortfall | 8,175 | 8,240 | 0 |
| P3: tenant-seconds; executions | 1,458; 378,757 | 1,469; 354,091 | 0 |
| P4: tickets; observations of an outcome | 384,616; 795,392 | 359,854; 744,171 | 0 |
| P4: tickets that lost a gateway or worker | 1,752 | 2,261 | 0 |
| `guard_unavailable` within 1 s + 100 ms | 70,812 | 68,963 | **1,273 and 2,437**, up to 1.46 s |
| P5: request IDs | 384,561 | 359,818 | 0 |
| P6: acknowledgements of tickets; of refusals | 877,853; 108,273 | 821,120; 138,032 | 0 |
| P7: covered requests (late) | 101,008 (39) | 101,748 (122) | **6 shards: 1 contract of 4, 99.82% on time** |
| P8: admissions in 8 learner faults | 36,850 | 36,119 | 0 |
| P9: cross-tenant queries | 20,384 | 18,993 | 0 |
| Billing: outcomes | 384,616 | 359,854 | 0 |

With 1 shard, all 39 late requests followed the gateway's pause. With 6 shards, 15 followed that pause, 3 a worker's power loss and 1 a guard's wipe.
The report puts the other 103 after a worker's kill, which came 1.7 s after the gateway resumed. Nearly all slow requests of that period went
through the resumed gateway, where admission still took up to 0.37 s, so the pause is the likelier cause.

Over the three commits, P7 failed in three of six cluster runs, with either shard count, and `guard_unavailable` was late in all six.

## A stricter check

A second reading against the promises found these gaps. Each new rule has a mutation that violates it.

| Gap | Rule now |
|---|---|
| The `guard_unavailable` bound left out the connect time | It counts from before the connection, as it first did |
| A request could wait through an outage and then be admitted or refused | Admissions and refusals have the same bound |
| A healthy gateway could refuse or reset connections unnoticed | Only a connection that has been idle since that gateway's fault may be reset |
| A duplicate that arrived first, or after a refusal, escaped P1 and P2 | It counts as a new request |
| A ticket that was open during an outage had no time limit | `request_timeout`, or 5 s after the majority returns |
| Any assignment to a faulty worker excused a late request | Not if the worker had been down for 2 s |
| Contracts never changed | A floor moves between two contracts every 7 s, at full capacity and through all faults |

The fault plan was rebuilt with 38 faults in 240 s: the 30 above, plus a leader's full disk; clock steps on a leader (+5 s), a gateway (−30 s) and
a worker (+30 s); a leader, a gateway and a worker killed together; and a one-way partition in the other direction. Rollbacks restore the files in
place, without `--restored`. Workers have `--cancel-delay 250ms`; the earlier runs' value was not recorded. The plan and the seed were then fixed.

## The late `guard_unavailable` answers

Two clusters each lost their majority three times for 7 s, which with retries gave about 12,000 requests/s. Packet captures on the gateways' and the
client's machines timed each 503. A separate process pinged an echo server on every machine. The product was at 47ba76d.

| Client | Answers | Over 1.1 s by the client's clock | At its network interface | At the gateway's |
|---|---|---|---|---|
| As before | 250,884 | 40,064 | 90 | 15 |
| Garbage collection only at 4 GiB | 237,222 | 8,989 | 53 | 0 |
| Also memory mapped beforehand and a larger connection pool; no collection occurred | 265,895 | 206 | not read | not read |
| Those two, with a collection every 5 s | 248,601 | 129 | 53 | 13 |

The captures, and the client's count in the first two rows, include a few answers to which the bound does not apply, such as failures of tickets.

The tunnel was the wrong guess: it added at most 10 ms at p99. An outage multiplies the client's goroutines, which started collections with marks of 120 to 217 ms,
and every allocating goroutine had to assist. The client now collects only while few requests are open. It was still saturated for up to 0.4 s when
thousands of answers came at once, so the best-effort tenants moved to a second 8-core machine.
The gateway had a defect too: its median was 1,007 ms, past the bound but within the check's tolerance. It is now 957 ms.

## Runs with the stricter check

Rules that are not listed had no violation. Pairs are 1 shard; 6 shards.

| Commit | Violations | Evidence |
|---|---|---|
| 47ba76d | P7: none (44 late); 3 contracts of 4 (262 late) | With 6 shards, 155 waited 300 ms or more for their first assignment, mostly under a new leader. 44; 77 followed the gateway's pause |
| | P4, 5 s: 1; 16 | Best-effort tickets stayed unassigned for 6 to 10 s, across the death of their worker or gateway |
| | `guard_unavailable`: 2,804; 22,095. Other decisions: 41; 1,052 | The client's garbage collection |
| bacd071 | P7: none (0 late); 1 contract (48 late) | 27 were the client's saturation as the gateway resumed, and 12 coincided with 200 ms stalls of the ping. 6 followed a guard's partition. 3 waited 0.92 s as `borrowed` |
| | `guard_unavailable`: 13; 112. Other decisions: 126; 664 | As the majority returned, when pings to the gateways took up to 154 ms |
| | P8: 8 faults of 8; none | Medians of 11.9 to 15.3 ms against 9.3 ms for the rest of the run, also with the learner killed. The leader's circuit breaker had opened before the faults, so the learner is an unlikely cause. The rule is unchanged |
| 80d955d | A healthy gateway's response: 12; none | The record was wrong. The second client machine stamped the resets of an injected kill 0.6 ms before the witness stamped its `begin`. That clock is now set from the witness's, and `begin` precedes a fault by 10 ms. No request missed its deadline |

In the first run, a mistake in the plan put the power loss on all machines after the load, during the final lookups. The first two runs had one client machine.

## Run at commit 4c6852a

The same plan and seed: 38 faults and 637,000 new requests for each cluster, on 15 machines each. One rule failed.

| Checked | 1 shard | 6 shards | Violations |
|---|---|---|---|
| Attempts, with the final lookups | 1,364,617 | 1,311,777 | |
| Contract changes | 32 | 27 | |
| P1: contract requests | 229,834 | 227,241 | 0 |
| P2: requests in or around a shortfall | 8,435 | 8,481 | 0 |
| P3: tenant-seconds; executions | 1,581; 344,689 | 1,566; 287,523 | 0 |
| P4: tickets; observations of an outcome | 347,748; 721,992 | 290,326; 602,658 | 0 |
| P4: tickets that lost a gateway or worker; that spanned an outage | 1,963; 13,051 | 1,911; 13,791 | 0 |
| Within 1 s + 100 ms: `guard_unavailable`; other decisions | 86,147; 671,017 | 90,466; 687,591 | 0 |
| P5: request IDs | 347,707 | 290,240 | 0 |
| P6: acknowledgements of tickets; of refusals | 797,018; 327,991 | 665,176; 383,708 | 0 |
| P7: covered requests (late) | 112,803 (0) | 112,658 (12) | 0; the lowest contract had 99.97% on time |
| P8: admissions in 8 learner faults | 42,315 | 41,571 | **6 shards: 3 faults of 8** |
| P9: cross-tenant queries | 18,545 | 15,513 | 0 |
| Billing: outcomes | 347,748 | 290,326 | 0 |

Ten of the late requests coincided with a 160 ms stall of the pings to every machine. Two waited 223 and 264 ms for an assignment.

### P8 with 6 shards

In three consecutive faults (`hotspot`, kill, pause) the median admission took 19.3 to 19.6 ms, against 17.0 ms for the rest of the run and a budget of 2 ms.
The cause is not established, and the run was not repeated.

- For drift that is unrelated to the learner: the median stayed at 19.8 to 20.0 ms for the 4 s after the last fault. With a healthy learner and a majority,
  2-second medians ranged from 10 to 25 ms as other faults moved the leaders and the load. `hang` and `delay=500ms` were below the baseline.
- Against: the report's `adjacent` median, of healthy requests just before and after the eight faults, was 15.2 ms.

The rule failed in 2 of the 8 cluster runs of this plan. It compares different periods, so it cannot separate 2 ms from drift of that size.
Alternating short periods with and without each fault would.

## P8 by experiment

Each fault was injected 20 to 40 times for 150 ms, in random order, and compared with the healthy 150 ms before it. `none` is the placebo.
The cluster ran on 4 cores of one machine with its data in memory: 1 shard, 1,000 requests/s, a median admission of 4 ms.
Cells are the median added time in ms, with its 95% interval, at 71dc8f3.

| Fault | Trials | Whole fault | First 20 ms |
|---|---|---|---|
| `none` | 40 | +0.10 [−0.16, +0.26] | −0.24 [−0.49, +0.28] |
| Killed | 40 | −0.95 [−1.59, −0.54] | −0.72 [−1.27, −0.45] |
| `hang` | 40 | −0.80 [−0.99, −0.34] | +1.70 [+1.16, +1.92] |
| `delay=1ms` | 40 | +1.12 [+0.44, +1.44] | +1.41 [+1.07, +1.96] |
| `delay=1500us` | 40 | −0.44 [−0.59, +0.05] | +1.61 [+1.22, +1.82] |
| `delay=500ms` | 20 | −0.46 [−0.83, −0.17] | +1.24 [+1.08, +1.92] |
| Paused | 20 | −0.55 [−0.69, −0.19] | +1.33 [+1.03, +1.67] |
| `garbage` | 20 | +0.27 [−0.04, +0.84] | −0.02 [−0.28, +0.70] |
| `hotspot` | 20 | +0.05 [−0.31, +0.37] | 0.00 [−0.35, +0.37] |
| `mislabel=0.3` | 20 | −0.01 [−0.45, +0.21] | +0.08 [−0.62, +0.32] |
| `refuse-all` | 20 | +0.08 [−0.31, +0.62] | +0.12 [−0.19, +0.75] |

**The earlier reports were drift.** The three accused faults add nothing, and a killed or paused learner makes admission faster. In a first run with 6 shards on disk,
which saturated its 4 cores (median 14 ms; P7 failed too), the old rule failed 83 of 220 faults, among them 7 of 20 placebos.

**The old rule also missed a real excess.** A healthy learner costs about 0.9 ms, and the circuit breaker ends the waiting within 40 ms, so a median over a 2 s fault
against a healthy learner never sees the wait. Against a killed learner, the first 20 ms of a hang cost about 2.5 ms. The wait then was shortened by 0.3 ms (6cf58c1).

The new rules keep the limit. One compares the median trial with a healthy learner; the other compares with a killed one, also in the first 20 ms.

| Planted delay | Measured against a killed learner | Rules violated |
|---|---|---|
| `--learner-budget 3ms` on the guards, and `hang` | +3.25 [+2.58, +4.02] in the first 20 ms; −0.29 for the whole fault against a healthy learner, which the old rule would pass | The second |
| `--learner-budget 6ms`, and `delay=3ms` | +5.51 [+4.79, +6.19]: a request also waits for the batch before its own | Both |
| 3 ms added to synthetic times that drift by 12 ms | `TestLearnerRulesSeparateDelayFromDrift` | Both |

Short faults could miss an effect that builds up. Eight trials of 2 s for each fault, with 6 shards at 693f61c, found none: −1.01 to +0.29 ms.

On separate machines the median admission is 17 ms, and one trial has a standard deviation of 3.5 ms (2.3 ms for periods of 1 s). A rehearsal with 16 trials
passed, but with intervals of ±2.5 ms, so 32 were fixed before the final run. Only the single machine resolves the first 20 ms.

## More promises

The check now covers clock steps on all guards, damaged files, guard replacement, drains, `shard add`, pruning, key revocation, oversized requests and a continued export.
To keep the rules exact under a clock step, it measures the offset of cluster time from logged arrival times, and limits it to the documented slew rates.

| Commit | Run | Violation | Outcome |
|---|---|---|---|
| f219abe | Maintenance, 2 shards | `usage` failed when `cluster.json` named only one running guard, a follower; the docs say that any guard is enough | Fixed in b47d40c |
| b47d40c | All guards' clocks +2 min | P1: 3 in-floor requests got `guard_unavailable`. 39 open tickets failed with `timeout` | Steps of up to 30 minutes are now followed gradually (2218de2) |
| b47d40c | Maintenance, 6 shards | P7: 20 of one contract's 636 requests waited up to 1 s as `borrowed`, after elections | Fixed in 45a00c8 |
| eed4b2f | Separate machines, 6 shards | P7: one contract 99.48% on time. 43 requests waited while a leader handed over to a guard that had just been cut off, for 400 ms. 9 conforming requests ran as `borrowed` after 250 ms | A transfer now ends after one failure timeout of silence; f0d1f1a for the second |
| 65ed55b | Random faults, 6 shards, 4 cores | 12 answers took just over 1.1 s by the client's clock as a majority returned. The three refusals examined took under 0.96 s by `Server-Timing` | Not established; the client shared the cluster's cores |
| 6117d3b | Maintenance, 1 shard | An export that was continued across a prune printed 21 records without their tenant, billed outcomes among them | Such an export now fails and asks for `--archive` (9841f01) |
| 2f05d0c | Maintenance, 6 shards, 4 cores | 136 answers took over 1.1 s as the majority returned | The client's own even arrivals stalled for 0.3 s then, so probably the shared cores. It did not recur on 8 idle cores |

Two other Maintenance runs (d72d268 with 2 shards, 45a00c8 with 6) and three other runs of random faults (1, 4 and 6 shards) had no violation.
In the 2-minute step the check also reported P3 and P4 violations. Those examined came from its own conversion of times at the instant of the step.

## Run at commit 9841f01

The 38 faults and the seed were unchanged, and 9 faults and 288 learner trials followed them.
Neither cluster violated a rule, and the run was not repeated.

| Measured over | 1 shard | 6 shards |
|---|---|---|
| New requests | 1,080,360 | 1,093,503 |
| Faults; short learner trials | 47; 288 | 46; 288 |
| P1: contract requests | 419,739 | 425,609 |
| P2: contract requests in or around a shortfall | 8,405 | 8,532 |
| P3: tenant-seconds; executions | 2,747; 638,481 | 2,779; 509,255 |
| P4 and billing: tickets | 643,813 | 515,042 |
| P5: request IDs | 643,723 | 514,914 |
| P6: acknowledgements of tickets; of refusals | 1,482,090; 537,940 | 1,185,435; 641,997 |
| P7: covered requests (late) | 203,544 (0) | 207,530 (7) |
| P8: admissions in learner faults and placebos | 149,600 | 131,938 |
| P9: cross-tenant queries; uses of a revoked key | 34,943; 8,271 | 28,127; 8,420 |

- With 6 shards, one of the planned pauses of a shard's leader hit no guard, so that cluster had 46 faults.
- Its 7 late requests took 300 ms or somewhat more: 5 at a one-way partition of a guard, 1 as a guard was killed for a bit flip, and 1 during the replacement.
- Against a healthy learner, the faults added −0.60 to +0.31 ms with 1 shard, and −1.15 to +1.10 ms with 6. The placebo was +0.07 [−0.88, +1.00] and −0.21 [−1.42, +2.51].
  With 6 shards the estimates against a killed learner reached +4.14 [−0.79, +5.65], so that run says little about P8.
- On idle 8-core machines, Maintenance passed with 1, 2 and 6 shards (45 faults and about 60,000 new requests each), and so did the learner trials with 1 and 6. No request was late.

The P8 row of the known defects stays. The rules pass, but they judge medians, and a median of 1.9 to 2.2 ms means that some requests exceed 2 ms.

## Run at commit eb3d038

Two fixes followed 9841f01, so someone who wrote neither the product nor the check repeated it, with the same machine sizes, faults and seed.
[Earlier measurements](earlier-measurements.md#the-black-box-check) has the figures. One rule failed once, with 6 shards, and the run was not repeated.

- With 1 shard, 34 requests were late, all in two seconds in which the witness's pings to every machine stalled for 117 to 264 ms. The lowest contract had 99.95% on time in learner faults.
- With 6 shards, 2 were late at a guard's partition, and 2 during a 220 ms stall of the pings.
- Against a healthy learner, the faults added −0.95 to +0.11 ms with 1 shard, and −1.05 to +0.58 ms with 6. The placebo was +0.34 [−0.23, +0.65] and +0.53 [−0.62, +1.30].
- On idle 8-core machines, Maintenance passed with 1, 2 and 6 shards (45 faults and about 60,000 new requests each), and so did the learner trials with 1 and 6. No request was late.
  With 1 shard, the first 20 ms of `hang` and `delay=3ms` cost 2.07 and 2.11 ms against a killed learner (1.16 and 1.85 ms at 9841f01). The rule passes because their intervals include 2 ms.

### A refusal after 14.4 s

Two best-effort requests reached a healthy gateway 14.4 s after they were sent, and were then decided in 12 ms. One was refused, which is the violation. The other was admitted,
and the check did not report it, because it bounds an admission only by `Server-Timing`. Both used connections that had been idle for 18.5 s, since just after the
power loss on all machines. They arrived 33 s after that time.

The listener for heavy addresses has a `TCP_DEFER_ACCEPT` of 30 s, so a connection without data stays a request socket in the kernel. On loopback with Linux 7.3, the gateway's
HTTP server answered none of 2,767 such connections within 2 s once they had been idle for about 22 s, and all of them after 15 s or less. Plain sockets isolate the cause:

| `TCP_DEFER_ACCEPT` | Client's keepalive | Idle time | The first byte is read after |
|---|---|---|---|
| 30 s | 15 s, Go's default | 18.5 s | **13.9 s** |
| 30 s | 15 s | 12 s | 1 ms |
| 30 s | None | 18.5 s | 1 ms |
| 10 s, 7 s or none | 15 s | 18.5 s | 1 to 3 ms |

The kernel's `TSEcrRejected` counter rose by 7 meanwhile. Presumably the answer to the probe has a newer timestamp than any SYN-ACK, the client echoes it, and the kernel rejects
the data until it sends the next SYN-ACK. The kernel's source was not read, and the gateway's machine had no capture at that time.

32fa5d0 shortens the deferral to 7 s. With the floors on the flood's two addresses (30,000 attempts/s for 5 s, three runs each, side by side), neither build missed a floor, and both
failed P7: 55 to 84% were on time with 30 s, and 65 to 88% with 7 s. `flood-past-gateway.yaml` passed once.

### Review of the last three fixes

The regression tests of 9841f01, 6efb84f and eb3d038 fail without their fixes. Seeds 76467 and 95150 fail before 6efb84f and pass at eb3d038.

Since eb3d038 a leader that cannot receive is replaced, but the time still grows with the delay of its timers, because each delay is excused. Simulated, with one seed:

| The leader's process is paused for | Failure timeout of 40 ms | 200 ms | 340 ms | 340 ms, before the fix |
|---|---|---|---|---|
| No time | 58 ms | 258 ms | 433 ms | 433 ms |
| 25 ms of every 100 | 90 ms | 327 ms | 542 ms | Over 10 s |
| 25 ms of every 26 | 170 ms | 623 ms | 937 ms | Over 10 s |
| 50 ms of every 51 | 40 ms | 1,123 ms | 1,837 ms | Over 10 s |

With random pauses of up to 30, 60 and 150 ms on all three replicas, 60 simulated minutes had 27 elections with the fix and 30 without it.

## The figures of the runs on 15 machines

[test/blackbox](../test/blackbox/README.md) has its own client, model server and checker, written from the documentation alone. At `eb3d038` it ran once with each
shard count, at `--scale 8` (2,600 requests/s) for 7 minutes, on 15 virtual machines with 1 to 8 vCPUs whose traffic crosses tunnels. **One rule was violated, once:**
with 6 shards, a best-effort request was refused only after 14.4 s, because the gateway deferred unused connections past their first TCP keepalive probe. `32fa5d0` fixes that,
and `77ba0f4` changes the worker's connections. **Since those two commits, only the check's short test on one machine has run.**

Besides the learner's, the faults were kills, pauses, SIGTERM and partitions of guards, gateways and workers; wiped, old, full, flipped and truncated disks; clock steps on one
and on all guards; a drain; a guard's replacement; and power loss on a worker, on all guards and on all of the cluster's machines.

| Measured over | 1 shard | 6 shards |
|---|---|---|
| New requests | 1,104,297 | 1,091,545 |
| Faults; short learner trials | 47; 288 | 47; 288 |
| P1: contract requests | 428,805 | 421,368 |
| P2: contract requests in or around a shortfall | 8,472 | 8,491 |
| P3: tenant-seconds; executions | 2,803; 603,853 | 2,765; 540,165 |
| P4 and billing: tickets | 609,423 | 544,866 |
| P4: admissions and refusals within `decision_timeout` (violations) | 1,210,564 (0) | 1,220,071 (**1**) |
| P5: request IDs | 609,379 | 544,779 |
| P6: acknowledgements of tickets; of refusals | 1,401,965; 593,570 | 1,255,076; 641,640 |
| P7: covered requests (late) | 206,427 (34) | 205,716 (4) |
| P8: admissions in learner faults and placebos | 156,832 | 148,969 |
| P9: cross-tenant queries; uses of a revoked key | 33,006; 8,468 | 29,991; 8,390 |

## Version 0.3.0

Someone who wrote none of the code compared the promises with the check again. Half of the attempts now use HTTP/2, and the model server fails every best-effort request
for 2 s of every 20, with status 500 or an aborted generation. No rule changed. A deleted tenant's name, a restore and requests without a key are still unchecked.

### On one machine

There were five runs of the short test and one of [faults.txt](../test/blackbox/machines/faults.txt), on 4 shared cores, at 82291e1 and shortly after it. One passed.

| Violation | Evidence | Outcome |
|---|---|---|
| P4: a cut response, once | A duplicate of a delivered 983 kB result arrived while its worker was saving results after SIGTERM. It got status 200 and then an EOF | Fixed in 474c329 |
| P2: a false shortfall in the metrics, in two runs | A restarted guard exported a shortfall that had ended, while it replayed its log | Fixed in e0a9b75 |
| P3: one request over the slots, for under 0.4 ms, in 11 of 40,124 executions | Only with the measured cancel delay. The measurement itself caused 9, because it replaces a closed stream at once. In 2, the starved model server saw a preemption late | The check sets `--cancel-delay`, as it did before |
| P3: the same, once in that run and probably once in another | The new model server code announced an abort before it stamped the execution's end | The check was wrong, and now stamps first |
| P4: answers after up to 3.6 s, with a limit of 3.5 s. P7: 1 of 956 requests ran as `borrowed` and was preempted | During and just after an outage of all guards, in one run. The machine's load was up to 28, and the client's own arrivals stalled for 0.3 s | Not established |

### On separate machines, at ead93e1

Two clusters of 16 virtual machines ran at once, at `--scale 4` (1,350 requests/s) for 265 s. Guards, gateways and `long` workers had 2 vCPUs, the witness 8, and the others 1.
CPU steal was up to 55% of a machine's busy and stolen time, and over 30% on both witnesses.

After the 18 faults and 80 learner trials of `faults.txt` came 7 partitions: each guard (two of them one-way); a gateway with a worker and the learner; a gateway, one-way;
a worker, one-way; and all guards apart. Then a worker, all guards, and all machines lost power.
The schedule named `shard-1`, so the cluster with one shard missed 4 faults of a leader. It now names `shard-0`.

| Measured over | 1 shard | 6 shards |
|---|---|---|
| New requests; responses over HTTP/2 | 359,975; 366,782 | 359,977; 356,380 |
| Faults; short learner trials | 24; 80 | 28; 80 |
| P1: contract requests | 137,179 | 137,430 |
| P2: contract requests in or around a shortfall | 3,840 | 3,769 |
| P3: tenant-seconds; executions | 2,067; 209,625 | 2,065; 185,461 |
| P4 and billing: tickets; those that lost a gateway or worker | 210,493; 1,432 | 187,424; 1,322 |
| P4: `guard_unavailable`; other decisions | 14,295; 388,164 | 14,900; 397,597 |
| P5: request IDs | 210,475 | 187,277 |
| P6: acknowledgements of tickets; of refusals | 484,174; 190,912 | 430,876; 223,318 |
| P7: covered requests of `spare` (late) | 68,309 (0) | 68,860 (0) |
| P7: covered requests of `long` (late) | 1,472 (3) | 1,469 (1) |
| P8: admissions in learner faults and placebos | 25,576 | 27,201 |
| P9: cross-tenant queries; uses of a revoked key; failing executions | 11,617; 4,818; 5,978 | 10,342; 4,806; 4,056 |

**P7 failed in both clusters, for the contract of `long`:** 3 of 1,057 requests were late with 1 shard, and 1 of the 430 in learner faults with 6. No other rule failed.
All four had 600 kB bodies, and a first token after 303 to 353 ms. Two spent that time in transfers. The other two lost 83 and 142 ms to repeated assignments.

Healthy workers rejected 29% of that contract's requests, and 17% three times, whatever their size. The next assignment often named the same worker.
By a reading of the code, a worker judged its speed by its newest stream, so one request with an 800 ms prefill made it reject the others.
6bb9577 changed that.

### On separate machines, at 369abe1

The machine sizes, the load, the seed and the faults were the same, and both clusters had all 28 faults. **Three rules failed with 1 shard, and one with 6.** The run was not repeated.
CPU steal was 61% on the witness of the cluster with 1 shard, 19% on the other, and up to 47% on the nodes.

| Measured over | 1 shard | 6 shards |
|---|---|---|
| New requests; responses over HTTP/2 | 360,040; 352,401 | 359,977; 359,248 |
| Faults; short learner trials | 28; 80 | 28; 80 |
| P1: contract requests | 136,733 | 136,152 |
| P2: contract requests in or around a shortfall | 3,962 | 3,870 |
| P3: tenant-seconds; executions | 2,054; 180,446 | 2,060; 191,181 |
| P4 and billing: tickets; those that lost a gateway or worker | 181,159; 1,470 | 192,848; 1,839 |
| P4: `guard_unavailable`; other decisions | 14,150; 394,229 | 14,389; 393,552 |
| P5: request IDs | 181,140 | 192,733 |
| P6: acknowledgements of tickets; of refusals | 416,234; 173,889 | 443,452; 216,098 |
| P7: covered requests of `spare` (late) | 66,904 (88) | 67,443 (2) |
| P7: covered requests of `long` (late) | 1,412 (17) | 1,432 (3) |
| P8: admissions in learner faults and placebos | 28,120 | 31,226 |
| P9: cross-tenant queries; uses of a revoked key; failing executions | 9,834; 4,796; 4,184 | 10,637; 4,822; 4,499 |

| Violation | Evidence |
|---|---|
| 1 shard, P7: all 5 contracts | 88 of the 105 late requests were sent in one second, while a gateway, a worker and the learner were cut off. Their longest phase was nearly always between the client and a healthy gateway |
| 1 shard, P4: 1,012 `guard_unavailable` and 519 refusals took over 1.1 s, up to 1.71 s | All came at the partition of all guards. By `Server-Timing` those refusals took at most 953 ms. The client's own arrivals stalled for 0.28 s then |
| 6 shards, P7: 3 of 983 requests of `long` | 600 kB bodies, of which the upload took 112 to 183 ms. Their first tokens came after 311 to 338 ms. One also lost 107 ms to a second assignment |

The starved witness is the likely cause of the first two, but no capture proves it. In both runs, 23 of the 24 late requests of `long` had 600 kB bodies: on these machines such a body leaves too little of a 300 ms deadline.
Workers still returned 12% and 17% of that contract's requests, but only 6 of 8,482 more than once. The short test on one machine passed both times that it ran at this commit.

Since e0a9b75 a scrape without the shortfall gauge gives no sample, so a gauge that never appeared would have passed. The short test now requires samples of the shortfall from both sources.

### Moves

With several shards the load now moves tenants throughout, and a move exempts nothing. Moves at fixed offsets were rejected: one takes 0.2 s, so few would overlap a fault.
A third of the IDs became UUIDv7s, and refused IDs are retried late on two gateways at once, because a moved tenant's requests are routed by their ID. No rule was relaxed.

Six runs on one shared machine, with 3 to 6 shards, had 2,620 acknowledged move commands, 968 of them during a guard's fault. Some named the tenant's current shard.
Only P7 and P8 failed, and only in the two runs with a 300 ms deadline, under CPU contention. Further tests found these faults:

| Fault | Evidence | Outcome |
|---|---|---|
| A redirect waits for the learner call of its step's other attempts | With 4 shards, a 20 ms budget and a learner that takes 15 ms, the median admission took 28 ms longer with moves, and 15 ms without | A known defect. Redirects would have to overtake their session's batch |
| An ID that was reused after its retention resolved to its first ticket again, after two more moves | The first shard had not yet pruned it | A shard prunes when its ownership expires. It cannot if the retention is raised before it logs that |
| Content that an HTTP/1.1 client read before a reset counted as lost | 38 of 5,490 abandoned streams ran to their end. The event loop had consumed `ECONNRESET`, and the next read's EOF was taken for a FIN | Fixed: 0 of 6,229. Moves were first suspected, wrongly |
| A rebuilt llama.cpp response lacked the text of a final assistant message | 59 requests were compared with the server's own responses | Fixed with the server's `echo` option |

## Separate machines, with tenant moves

Two clusters of 16 machines, with one shard and with six. Each run had 28 node faults, 80 learner trials and about 395,000 new requests, and the six-shard runs about 600 moves.

| Build | One shard | Six shards |
|---|---|---|
| `6b3680c` | No violation | P1: 4 requests in one window. P4: 2 answers after 1.104 s, without a majority. P7: one contract, 2 of 1,081 in learner faults |
| `62f4e81` | No violation | P8: at its onset, a healthy learner added 5.9 ms [2.1, 9.6] to an absent one |

The P1 violation was a 600 kB upload that its client had abandoned while the gateway was paused. Its last bytes arrived after the pause, so it looked new, and used a unit of the floor.
That is fixed for HTTP/1.1. The P4 and P7 violations were not traced, and did not recur. The P8 violation fits the known wait on each former shard.

| Checked at `62f4e81` | One shard | Six shards |
|---|---|---|
| P1: requests | 153,939 | 153,222 |
| P2: requests | 3,389 | 3,286 |
| P3: tenant-seconds | 2,275 | 2,276 |
| P4: tickets | 321,804 | 288,421 |
| P5: request IDs | 321,746 | 288,404 |
| P6: acknowledgements | 785,130 | 721,872 |
| P7: covered requests (late) | 77,279 (0) | 80,256 (1) |
| P8: admissions | 22,021 | 19,810 |
| P9: cross-tenant queries | 17,176 | 14,776 |
