# Recovery from an election under load

## Problem

With 640 gateways, one shard's election spread to other shards, and they did not recover: 114 and 291 missed floors in two runs ([fan-in.md](fan-in.md)).
With 64 gateways at 180,000 requests/s, a failover stalled assured requests for 250 to 606 ms.

`benchmarks/decisions` could not show it, because its gateways have their own simple sessions. The local figures below come from a throwaway copy of it that
ran `lifecycle.Machine` for each gateway, with real guards, on 11 cores of a busy machine. They are single runs, and vary by about 30%.

## Causes

The guards' logs of the failed runs had the first clue: 230 ms after an election, followers of eight other shards suspected their leaders, and TCP retransmitted on every guard
in that second. The rest was found by reading. Each cause has a test in `lifecycle/recovery_test.go` or `guard/router_test.go`; their separate gains were not measured.

| Cause | Change |
|---|---|
| Every guard announced each election, also the control group's, to all gateways and on both links to each peer: 25,000 packets at once, ahead of heartbeats | A ping can mute announcements. Gateways get none for the control group |
| Each gateway probed and pinged six guards, the leader among them, whenever a leader was silent for 50 ms | Two relays in the first three rounds |
| After 600 ms of silence a gateway restated, even on a route that answered probes. A leader with a 600 ms queue therefore never caught up | No timeout below 5 s. On a working route, the next batch or reply shows any gap |
| An idle route answers a probe sooner than the one that carries batches, so congestion looked like a broken relay | A relay that answers pings gets 8 flush intervals, or twice the slowest probe. Late answers count |
| A gateway that heard of the new leader before its relay announced it restated twice | It sends one empty batch, and restates only if that is reset |
| A stale catalog, as in every control election, made all guards unsteady, and all sessions of all gateways went straight to the leaders | A relay is kept until it fails |
| A new leader derived the flush interval from the few sessions that it had seen | The gateway keeps the longer interval for 1 s |

Locally, with 640 gateways, 2 shards, 60,000 requests/s, 40,000 packets/s for each guard and a paused leader:

| | Before | After |
|---|---|---|
| New sessions; route timeouts | 2,076; 505 | 642; 1 |
| Probes; pongs in 1.5 s | 14,594; 28,828 | 2,759; 15,672 |
| Longest added latency, ms | 803 | 410 |

Sessions that resume without a restatement were not built. Once a slow leader causes no new session, only a failed relay's share of the gateways would gain.

## The stall at the peak

Locally, with 64 gateways, 180,000 requests/s and a paused leader:

| Change | Longest added latency, ms |
|---|---|
| None | 336 |
| A failure timeout of 60 ms, not 160 ([failover.md](failover.md)); best-effort attempts wait, and are shed at the leader's request | 160 late in a window, when few requests are in-floor; 246 early in it |
| Best-effort holds wait for the first reply, and an unchanged ticket's watch gets no update. Scheduling also moved to a second core meanwhile | 156, 176, 196 |
| Followers touch the memory of a leadership in advance | 176, 319. Page faults fell from 17,000 to 11,000, but the gain in time is below this machine's noise |

Over HTTP on separate machines, before the last change, in ms:

| Part | Usual | Worst |
|---|---|---|
| Detection | 60 to 75 | |
| Votes | 10 to 30 | |
| The first commit | 10 to 20 | |
| Cloning the ledger | 1 to 5 | 10 |
| Restoring the tickets and the scheduler (`BenchmarkTakeover`: 12 ms for 25,600) | 13 to 22 | 59, five seconds after a restart |
| The restatements and in-floor backlog, about 25,000 items | 20 to 60 | 130, in the same trial |

A request then still needs its two commits, 55 to 80 ms there. No part dominates any more. A killed leader is found by its silence, not by a reset; the probable cause is that the kernel
frees the process's memory before it closes its sockets. The takeover allocated 100 MB, mostly in slices that grew by a quarter at a time.

All changes of this period together, over HTTP on one idle 32-core machine, in three alternated runs. The first run of `598cc12` was also the machine's first.

| Stall, ms | `598cc12` | `6117d3b` |
|---|---|---|
| Paused | 661, 434, 426 | 361, 212, 223 |
| Partitioned | 366, 457, 435 | 202, 246, 245 |
| Killed | 478, 256, 220 | 205, 195, 230 |
| Disk stalled | 155, 132, 184 | 164, 174, 146 |
| Contracts that failed P7, of 40 | 40, 40, 40 | 1, 0, 0 |

## A leader with too little capacity

At 1.8M requests/s, no election spread any more, but the largest tenant's new leader handled about 240,000 of the 400,000 items a second that it needed to. Its queue averaged 2.4 s. So it admitted
attempts that the gateways had given up after 1 s, each of which then cost a release and a probe of its worker (668,000 `gateway_lost`), while clients retried twice. Outcomes waited up to 14 s.

| Option | Fault |
|---|---|
| The leader drops old attempts | It does not know the gateway's timeout, and outcomes would still queue behind the others |
| A fixed window for each gateway | A tenant on three gateways needs a hundred times the window of the others |
| A window that shrinks when the round trip grows | A slow disk or a long link would close it, though the leader has capacity |
| **A window that shrinks while the leader reports a backlog** | Chosen. Without a backlog there is no limit |

Locally, at 180,000 requests/s with all three guards confined to one core for 6 s:

| | Before | After |
|---|---|---|
| Seconds in which no arriving assured request completed | 7 | 0 |
| Mean wait of a step in the leader's queue, ms | 245 | 18 |
| `guard_unavailable` | 767,000 | 578,000 |
| Added p99 of the last four seconds, ms | 116 to 466 | 41 to 57 |

Both missed floors (280 and 240), as they must.

## Uneven relays

In that run one guard carried 43,000 packets and 98 MB a second while others relayed nothing. Gateways that start with the cluster choose among the few guards that are steady first, and reviewed
the choice only after 30 to 60 s. With reviews every 2 to 4 s, the ten relays of the next run carried 25,000 to 33,000 packets/s each.

## The unexplained reports

**One ticket without an outcome and 53 completions without an execution record.** That run's records are gone, so the 54 requests could not be traced. Its packet counters show that two leaders
worked off their backlog until 10 s after the load, and the execution logs were copied after 8 to 10 s, and the audit log exported after 12 s. A collapse on one machine (`598cc12`, guards starved of CPU, 152 missed
floors) passed P3 to P6 with complete logs, and gave the same P6 report with execution logs that were copied early. So did a later commit. `bench drain` now waits for the backlog, and the three
later runs on separate machines had no P6 report. The P4 report was not reproduced.

**95.6% on time at 225,000 requests/s.** The logs show a false election in the fifth second, with the burst of announcements and suspicions on four other shards. First dials to workers were a wrong
guess: the first 3 s of the later runs, in which every connection is new, were 100%, 99.97% and 100% on time. At an eighth of the peak, they were 99.987%, 99.28% (with uneven relays) and 99.998%.

## What is left

- A step to the peak missed floors in two runs, without a fault. In the second, the gateways' machines were saturated, and the generators lagged by 2 s. It was not profiled.
- The window and the reviews of relays have not run at 1.8M requests/s.
- Tenants without a contract are placed by count, so one shard had 30% of the best-effort load, and its gateways shed most of that.
