# The CPU time of an idle guard

Measured on 4 cores of a shared virtual machine, one run each, in cores for each of three guards.

## Problem

An idle guard used 0.06 cores with one shard, and 0.24 with 8 shards and 200 gateways. The target is 0.03. A packet after a sleep costs about 25 µs, and a wake-up of a Go process more, so that allows about 500 of both a second.

## Design

A shard without an open ticket for 2 s is idle, and so is the control group while all its leader's shards are. An idle leader sends a heartbeat every 50 ms instead of 10, and says so in it. Both sides count the omitted
heartbeats as received, so the detector's jitter estimate is unchanged. The heartbeats and the idle steps of a process's groups fall on the same multiples of 50 ms, and share wake-ups.

| Shards, gateways | Before | After |
|---|---|---|
| 1, 2 | 0.060 | 0.046 |
| 8, 2 | 0.133 | 0.082, 0.092 |
| 8, 200 | 0.234 | 0.182 |

**The first version gained nothing.** It called a group idle after a second without an entry, but each gateway commits its counts once a second.

## Cost

In virtual time, the stall after any leader fault is under 120 ms if the group was idle, and under 80 ms, as before, from 100 ms after the load begins. A longer idle interval would save little more, and would pass
the 70 ms after which a gateway looks for another route.

## What prevents the target

What remains is liveness that the promises' times need. The control group commits every 100 ms, for the leases, and guards ping each other as often. Each gateway gets that catalog, pings three guards every 250 ms, and
heartbeats every 300 ms. For 200 gateways those are about 10,000 packets a second, or 0.25 cores in all (computed), before the guards' own work. Fewer need an idle state of the gateway's sessions, with longer
times to notice a partition. That was not built.

A later profile of three idle guards, at 0.048 to 0.056 cores each on a busy machine, had 29% in the Go scheduler, 17% in its monitor thread, 14% in socket calls and 10% in the control log's syncs. The timers are already aligned, so only fewer messages would help.
