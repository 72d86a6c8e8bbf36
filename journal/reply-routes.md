# Which connection carries a reply

## Problem

Healthy workers stayed `lost` after a guard's pause or partition. Measured with `dev`, one process for each worker, 25 s after an 8 s fault:

| Fault | Lost workers at 05e2e58 | After the change |
|---|---|---|
| The only guard is paused (two rounds) | 13 and 10 of 16 | 0 and 0 |
| Of three guards one is dead, one receives nothing, and the third nothing from workers | 6 of 48 | 0 |

A guard kept one connection for each gateway or worker process: the last that it accepted. A worker dials again each second while a
handshake is open, and keeps the connection that completes last at its own end. The two ends can complete them in different orders. The
worker then closed the registered connection. Its other one returned pongs, so it never dialed again, and no lease reached it.

Gateways had the same fault. Their dials do not overlap, but a guard can accept an abandoned one late, when its delayed hello arrives.
Connections between guards do not: each direction has its own, and no reply uses an accepted one except a pong.

## Options

| Option | Result |
|---|---|
| The worker closes a connection that returns pongs but no leases | Not built. That is also how an election looks, and it once caused 2,300 handshakes in each. It leaves the gateways |
| Close the earlier connection on each accept | Not built. The two ends can then each close the one that the other keeps, and must dial again |
| Send each reply on all connections of the process | Not built. A half-open connection would buffer a gateway's replies up to 128 MiB |
| A connection ID in every relayed frame | Not built. It is exact, but enlarges every batch and reply |
| Keep all connections, and reply on the one that delivered the last request | Chosen. One atomic load for each batch. A late frame on an abandoned connection moves the route only until that closes, or until the next request |

## Why the simulation missed it

It had its own copy of the table, and its dials completed at both ends in one event, so their orders were always equal. It also never had fewer than three
guards or paused them all, and one working guard hides the fault. It now runs `routing.Server`, `routing.PeerLink` and `routing.WorkerLinks`, and each end
completes a handshake when the other's hello arrives. With the old rule put back into `routing.Server`, 32 of 1,000 seeds fail, the first being seed 2. A planted bug keeps that true.

Wrong guess: that cutting one of the two remaining guards off would be enough with real processes. Neither a pause nor a two-way partition of one guard lost a worker in two
rounds each, because the other guard relays its heartbeats. A worker stays lost only if its route is broken at every running guard.

## The shard host

The simulation's copy never reported congestion, had no limit on its inbox, and encoded a step in one call where the product uses two. Both now run package `shardhost`.
Lowered inbox limits in 30% of the seeds give about 17 congested steps for each seed. The relay mode for many gateways needs 160 sessions, which would make a seed far
slower; the simulated gateway instead raises the flush interval in each reply, which is the only input of that mode. Neither found a fault in its first 600 seeds.
18359af is the last commit with both copies.
