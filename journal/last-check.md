# The last check

An independent tester (a model) checked commit `e9aa6281`, whose product code is that of `00a43096`. It found no lost decision, second execution or missed floor. It found **two new P7 bugs**, both brought back by `4821fb95`, and one underbilled stream outside the README's cases.

## The record

Three runs, 530 s of load in all, with TLS to clients (HTTP/1.1 and HTTP/2) and a process for each node: 3 or 5 guards, 2 to 4 shards, 2 or 3 gateways, 6 workers on mock servers, and a learner.
The host was shared, with 8% steal in one sample. An earlier pair of runs saturated its cores, and was stopped unchecked.

- **144,934 requests** in 262,947 exchanges got 109,673 tickets: 61,964 streamed, 20,669 asynchronous, 20,674 embeddings and 87,006 with a key, with 28,522 retries and 3,429 explicit cancellations. Of nine tenants, two had token floors and one flooded.
- **226 faults:** 91 of guards and their disks, 37 of gateways, 45 of workers, and 53 of the learner. They include kills, restarts, pauses, partitions, and slow, full and emptied disks.
- **111 operator actions,** 84 of them moves of a tenant.

The checker is an earlier tester's, with new rules for P2, P8, P10 and watermarks, and no new excuse. It reported 11 of 12 planted violations; the other is of tenant limits, which it does not check.

| Promise | Check | Cases | Violations |
|---|---|---|---|
| P1 Floor | Each contract's decision against its floor or token balance; each `guard_unavailable` against the faults | 74,035 decisions, 14,765 of token floors | 0 |
| P2 Shortfall | Capacity falls within 2 s, reservations are pro rata, no best-effort ticket is issued, and `status` agrees with the log | 4 shortfalls, 536 status figures | 0 |
| P3 No overcommit | Reservations against capacity, admissions against floors, and completed executions against slots | 138 capacity records, 112,746 executions | 0 |
| P4 No silence | One outcome, in time, and the same in every answer and lookup | 109,673 tickets | 0. Under a `max_concurrency`, 12 tickets timed out early: **known** (Queueing) |
| P5 At most once | The servers' executions and the bills of each request ID | 144,934 requests | 0 |
| P6 Audit | Every ticket and refusal that a client saw is in the log; `audit verify` and `audit replay` pass | 262,947 exchanges, 19 kills of all guards | 0 |
| P7 Latency floor | The client's time against a deadline of 600 ms | 50,448 conforming requests | 0 covered ones in the record. Late or failed: 1,910 without a majority, 180 on a failing node, 3 just after their gateway's partition, and 6 in a shortfall. Scripts: **2 new** and 1 **known**, below |
| P8 Time budget | Time from a request to its execution, with and without a faulty learner, in the run without guard faults | 3,339 and 2,709 requests | 0: medians of 16.2 and 15.9 ms, and a p99 of 59.6 ms for both |
| P9 Isolation | Another tenant's lookups and cancellations, the origin of each token, and workers withdrawn without a fault | 1,284 foreign requests, and every response | 0 |
| P10 Token rate | The client's rate against 30 tokens/s | 13,237 assured streams | 0, since 99.8% kept it. Of 26 slower ones, 21 were on a failing node, and 5 within 1 s of a stall of the recorder |
| Billing | Each bill against the server's counts and the client's tokens; each credit against the delivery | 102,722 completions, 1,185 partial bills, 91 credits | 25 bills whose response crossed the client's disconnect: consistent with a **known** issue, but the gateway's write was not observed. 4 streams unbilled or 9 to 14 tokens short after a gateway's pause or partition: **known**, though up to 1.4 s of output where the README says 1 s. 1 stream 16 tokens short after its *worker* was cut off until just before `request_timeout`: **new**, seen once and not reproduced |
| Figures | `usage`, `GET /v1/usage` and `report` against the log and the clients | 306 sums, 3,219 rows | 0 |

## The synced watermark (`2e9d1316`) held

The faults were injected into the watermark's system calls.

| Watermark disk | Slow | Stalled | Full | `EIO` |
|---|---|---|---|---|
| A leader's | 2 | 2 | 5 | 6 |
| A follower's | 2 | 3 | 5 | 3 |
| Every guard's | 5 | 3 | 5 | 0 |

One guard's fault cost no floor or deadline. While no guard could write, none of 3,891 answers had a ticket or a logged refusal.
In 19 kills of all guards under load, 12 of them with slow or stalled watermarks, no guard took itself for rolled back. Real rollbacks were still detected.

## Half of the slots (`4821fb95`) brings back two cases

Of the previous tester's 14 scripts, 13 passed. The other is the **known** burst below eight nominal times: 26 of 1,000 late.
Both new cases have 64 slots, no fault, and requests of 4 to 5 s with a deadline of 10 s, within their `burst`. Each failed in 3 of 3 runs, and passed without its trigger.

| Trigger | Cause, in `leavesHalfOfTheSlots` | Late requests of a 300 ms contract | Parent commit | 0.4.0 |
|---|---|---|---|---|
| Two contracts on different shards send such a burst | Each shard takes half of the whole pool | 195 to 247 of 1,000, after up to 3.3 s | 0 | 260 |
| 32 such requests arrive while a contract with a share of 46 slots pauses for 1 s. It returns at 570 of its 580 requests/s | Half is lent even if the shorter deadlines' shares exceed the other half | 2,105 to 2,201 of 3,150, after up to 4.3 s | 0 | 2,060 |

On the parent commit the bursts paid instead: 7 or 8 of 140, and 19 or 20 of 52, were late or failed.

## Not checked

Power loss and real disk faults; rates above about 300 new requests/s, and several machines; real model servers, proxies and S3; clock steps; backup and restore; upgrades under load; tenant limits;
metrics and the dashboard; deleted tenants; a delay of 2 ms by the learner, which the record cannot resolve; and P7 and P10 on batching servers or in a full pool under faults.

## The testers' scripts, on the same code

Run by a developer (a model), two at a time on 4 cores, or alone on 8 for those of limits and streams.

| Scripts | Result |
|---|---|
| 190 of single bugs, from this and earlier releases | 189 pass. The other is a known issue: a stopped vLLM stream pays for its cached prompt. Seven are copies that an independent tester (a model) corrected: three because `apply` now refuses their bursts |
| Data of 0.2.0, 0.3.0, 0.3.1 and 0.4.0, in place and after a restore | All of it opens |
| 17 of limits, four times on the last builds | 15 always passed. That of the first dials passed three times, and once its generator lagged. That of the TLS election was void each time, late before its fault, at 15 to 24% steal in the two runs that were read; it [passed three of three](cost-of-fixes.md#all-fixes-of-041) on an idle guest |
| 9 of streams | 6 pass. The idle CPU time is a missed speed target. The failover of 36,000 streams failed twice on saturated cores, and once on 0.4.0. With 5,000 contracts and `burst: 1`, `status` made up to 1.6% late in two runs of four, and up to 1.2% in two of three on 0.4.0 |
| 2 of overload | The slow shard passes. **The peak on 20 cores missed 557 floors,** beside another tester's load; that is a known issue |

Not run: the two scripts of streams that need a downloaded trace or 15 million requests, and the older load generators, which have no single bug.
