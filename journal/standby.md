# A failover whose cost does not grow with the open tickets

## Problem

At the peak a failover stalled requests for 0.14 to 0.87 s, with about 25,000 open tickets. Generations of seconds leave a million open.
Four parts grew with them. The first two rows are from `BenchmarkTakeover`, on 4 cores of a shared machine.

| Open tickets | 1,000 | 40,000 | 1,000,000 |
|---|---|---|---|
| Cloning the ledger into new memory, ms | 0.1 | 7 | 123 |
| Restoring the tickets and the scheduler, ms | 2.8 | 14 | 229 |
| Watches, each with an archive lookup, before the session was synchronized | 1,000 | 40,000 | 1,000,000 |
| Best-effort requests refused for, ms | 0 | 400 | 400 |
| **Now: promoting a standby, and its first step, ms** | 0.2 | 0.2 | 0.3 |

## The leader's state

| Option | Result |
|---|---|
| Touch the memory in advance (`Spare` and `PrepareClone`, last in `1fa7667`) | Removed. It saved page faults, but no copy and no restoration |
| Copy pages of the ledger on write | Not built. The indexes are accessed at random, so the first steps would copy nearly all pages |
| Restore the scheduler over many steps | Not built. Until it ends, the scheduler takes busy slots for free ones |
| **A follower applies each entry to a second ledger and to a scheduler** | Chosen, from 4,096 open tickets. Below that a restoration takes a few milliseconds |

The standby's scheduler gets the real outcomes and ticks. I first meant to give it neutral ones, to match a restored scheduler, but it would then
see no progress and class every job as long. So a new leader also starts with a trained cost model.
A follower with a standby uses the leader's memory for tickets. One that has just started or stepped down builds it first, in the time of the old takeover.

The sweep reviewed all tickets every 100 ms, 10 million a second at a million. It now reviews at most 2 million a second.

## Holds

The log names the attempt that created each ticket. A leader takes that as the holder of an assigned ticket, until its gateway is gone or has synchronized.
A gateway restates at once only what is undecided, queued, reported, abandoned or a duplicate. It restates a running ticket with its first report, or in the background.

The background cannot be left out. A `Release` is not logged, so the log can imply a holder that is gone, and an update that the old leader committed may not have arrived.
It takes about 5 s for a million tickets over 64 gateways. Nearly every lost update also ends the call to the worker, which restates that ticket at once.

A duplicate that cancels must wait for an implied holder, and keep its own hold meanwhile. Releasing it after 1 s, as for a stated holder, would bill a cancelled stream in full.

What still grows: a gateway walks its own open requests once in each epoch, 16,000 at a million over 64 gateways.

## A slow leader

Each guard times a 5 ms sleep and a fixed hash, and sends the resulting speed in its pongs. A leader hands over when its steps and its lost time exceed half of
its time, and a voter is twice as fast, for 300 ms.

| Option | Fault |
|---|---|
| Hand over when steps queue | Under an overload every leader queues, so leadership would rotate |
| Compare the time to apply an entry | Few samples at a low rate, and it differs between shards |
| Compare speeds alone | A leader's own load slows it, so it would look fast again as a follower. It now reports its speed as a leader for 30 s, doubling to 32 minutes |

At 20,000 requests/s, with a leader that ran for 5 ms in every 25, the added p99 was 106 to 112 ms for as long as the fault lasted. With the handover it returned to 14 ms.
Averages over 250 ms took 1.1 s to hand over, so they are now over 100 ms.

Leadership also returned to a preferred guard whenever few tickets were open. It now returns only from a guard that leads more shards.
