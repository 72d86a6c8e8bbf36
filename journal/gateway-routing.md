# When a gateway changes its route to a shard leader

## Problem

A paused or cut-off leader or relay must cost about 100 ms (T3). A new session restates every open request, so a short
fixed timeout on a busy machine would add load exactly when the leader is slow.

## Options

Only the last was built; the others were rejected by argument.

| Option | Fault |
|---|---|
| Wait for an announced election | A gateway that alone is cut off from the leader never recovers |
| A fixed 70 ms acknowledgement timeout | Every slow commit makes all gateways restate at once |
| A timeout of four round trips, at least 70 ms, that needs evidence | Chosen |

Halfway to the timeout the gateway pings every guard. It moves early only if another guard answers and its route is
either silent or a relay. A leader that answers pings gets 600 ms. Silence is counted in the gateway's own running time,
so its own pause blames nobody.

## Measurements

Real processes on one shared 32-vCPU machine (load 17 to 23), 100 closed-loop connections, 100 ms requests. The figure
is the largest added latency of any request, one value per run. No request failed.

| Fault | Routing | Largest added latency |
|---|---|---|
| None | direct | 14 ms |
| Leader killed | direct | 20 ms |
| Leader paused | direct | 54 ms |
| Leader paused | relay | 240 ms |
| Leader paused, and a deposed leader is avoided as the home guard | relay | 64, 157, 163 ms |

In the first relay version a gateway whose home was the paused leader opened its new session through that same guard,
which had not yet missed a ping. fault-tests.md has two causes of the remaining 160 ms.

At load 134, with 200 ms of median added latency, one gateway with 8,000 connections had no route timeout in either of
two runs. At load 150 with 64 gateways, the one inspected had four in about 7 s.

## Relaying only in steady state

The independent check failed P7 with six shards on separate machines: elections took 55 ms, but admission stalled for up to
0.5 s, also when a guard merely *returned*. Direct routing stayed within P7. Two causes were found by reading:

- A guard answers a gateway's ping before its peers have redialed it (up to 200 ms after a restart, seconds after a
  partition). It could become the relay at once, and replies through it were dropped. Each timeout then doubled the next.
- One shard's silent leader made the gateway avoid a healthy relay, so all shards' sessions moved, possibly to the failed guard.

Now a disturbed session goes straight to its leader for 3 s, and a guard must be healthy for 4 s to be the relay. The cost is
direct routing's packet rate for the affected shards during those seconds. A loopback probe of nine faults did not reproduce
the stall either before (worst 102 ms) or after (114 ms), so only the run on separate machines can show the gain.

## Probes through the route

The timeouts above blamed a route by pings, which say nothing of the path from a relay to the leader. Reading the code after a metastable failure with
640 gateways showed three ways in which one slow leader multiplied the load:

- A leader that paused for 70 ms, too briefly for an election, made every gateway restate on a relay, and again on its return 2 s later.
- One shard's silent leader made every gateway give up its healthy home guard, which restated the sessions of all shards.
- After an election, all gateways sent straight to the new leader: 40,000 packets/s, on a network that delivers 17,000.

| Option | Fault |
|---|---|
| A longer timeout | A gateway that alone is cut off waits longer too |
| Pongs that carry the guard's last contact with the leader | Only a replica of the shard knows it |
| Sessions that move without a restatement | The leader would have to keep its replies until they are acknowledged |
| **An empty request that the leader's process echoes, sent on several routes** | Chosen |

Each of the three has a deterministic test that fails on the old code. Their separate gains on real machines were not measured.

They were not enough: see [election-recovery.md](election-recovery.md).

## One rule

A guard had become responsive, preferred, steady, avoided, demoted or informed, and a session direct, relayed, direct for 3 s, or relayed regardless (last in `13150d8`).
All of that avoided one cost, the restatement of every open request, which is [gone](standby.md).

| Option | Result |
|---|---|
| Both ends keep their messages until they are acknowledged, so that an epoch survives a move | Not built. It resends the unacknowledged items, which are nearly the requests in transition that a new epoch restates. It would copy every batch, and reorder across routes |
| On silence, move to the next guard with a backoff | Not built. All gateways see a slow leader at once, and each move resends their undecided attempts: the collapse in [election-recovery.md](election-recovery.md) |
| **Order the guards, and move only to one through which an echo has just returned** | Chosen. It covers a silent route and the return to a better one |

Two things remain. `--routing` only says whether a shard's leader comes first in the order. And when a connection ends there is no time for an echo,
so a guard that returned in the last 4 s is the last choice: without that, `TestReturningGuardDoesNotRelayBeforeItsPeersReachIt` would fail.
The first round of echoes uses two routes at every size, where it used up to six below 160 gateways. The rule has not run with 640 real gateways.
