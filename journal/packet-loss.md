# A gateway whose machine is the bottleneck

All figures are measured. `a / b` is the added p50 / p99 in ms. The virtual machines' network is a user-space tunnel, and *steal* is CPU time that their host withheld.

## What collapses

One gateway took the busiest gateway's load, 14,200 requests/s, and then a step in best-effort traffic. One thread of the tunnel was 57% busy before the step.

| Machine | Step | Result |
|---|---|---|
| 8 cores, up to 16% steal, three runs | To 33,500/s | All served. 91 to 100% on time in the first 2 s, and 100% afterwards |
| 4 cores, 20 to 50% steal, three runs | To 40,000/s | 10 to 16 missed floors, thousands of client timeouts, and no recovery within 8 s |
| The same with up to 6% steal, one run | To 40,000/s | No missed floor; 93% on time |

So the collapse in `peak-runs.md` was first a matter of sizing: that gateway had shared a 4-core machine. But the controller also failed. The interface dropped up to 15,000 packets a second, and
the gateway still admitted 18,000 best-effort requests a second. Its transmit queue holds about 20 ms, so the round trip stayed near the horizon of 37 ms however much was dropped.

## Loss as a signal

Steal changed more between those runs than any setting did. The comparison therefore ran at a tenth of the scale, in network namespaces: a bridge passes 10,000 packets/s each way and
queues 200 (`htb` with `stab overhead`), the gateway has 1,500 connections, and its floor is 1,180. Best-effort traffic steps from 240 to 2,400 requests/s for 10 s. One run a row.

| Build | Missed floors | On time, last 8 s | Added | Client timeouts |
|---|---|---|---|---|
| Delay alone | 7 | 35% | 406 / 7,255 | 507 |
| Loss halves the credit | 0 | 97.0% | 67 / 304 | 3 |
| That with a queue of 2 credits instead of 10 | 0 | 97.2% | 70 / 306 | 0 |

The shorter queue was not kept: at 4 credits, an election already sheds requests. The queue now shrinks only with the credit's scale. What remains late has lost a packet
while the credit grew back, and waited 200 ms for the retransmission.

- At 3,360 best-effort requests/s the refusals alone saturate that link, and every build missed floors. Only a multiplexed client or a balancer helps there.
- A drop in the sender's own queueing discipline is no retransmission for Linux, so the signal does not see it. The first setup had its limit there, and showed no gain.
- Without `Connection: close` near the limit, one run at that higher rate had 67% on time instead of 47%, but 4,096 connections stayed unaccepted for up to 20 s. Not adopted.

**Wrong guess: that loss on the links is the gateway's own.** In the gateway's test harness, one link with a sixth of the segments and 10% loss shed 21,322 of 24,000 best-effort
requests, and every gateway would have such a link to a faulty worker. The worst link of each interval is now left out, and none is shed. The runs above were not repeated with that rule.

## A starved gateway

With the busiest gateways on their own 8-core machines, `corvane-machines-short.yaml` missed no floor. Over 90% of its late requests were on two gateway machines with 45 to 52% steal.

| Build | The worst machine's steal | Its gateways | Outcome's trip, mean |
|---|---|---|---|
| `38adfe9` | 52%; 33% | 243 / 733; 123 / 436 | 61; not read |
| Workers report for a gateway whose weight is low | 42% | 127 / 396 | 12 |
| `05e2e58` | 38% | 126 / 305 | |

**Wrong guess: that the credit sheds on any slow gateway.** The release was better because it refused 72,000 best-effort requests, against 19,000. An ordinary gateway sends a shard
430 of them a second, and a grant of 64 allows that at any round trip below 150 ms. The weight now scales the grant and the target. Twice the shortest round trip stays unscaled, so a gateway
that is only distant sheds nothing.

A keyed request is shed only after a lookup, and lookups waited for the same credit. With little credit they timed out as `guard_unavailable`, so they now have their own.
