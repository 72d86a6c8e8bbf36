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
| **A follower applies each entry to a second ledger and to a scheduler** | Chosen, from 16,384 open tickets, below which a restoration takes under 10 ms. At 180,000 requests/s it raised a follower's CPU time from 3.7 to 6.0 µs a request, which is why it does not start at 4,096, as it first did |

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

## Result

`bin/decisions --rate 180000 --duration 12s --fault pause-leader`, on one 32-core machine, in three alternated pairs. `aadce6c` also has the first version of the overload credit.
A cell has the longest stall in ms in the seconds of the fault, and in brackets the best-effort requests refused in the run.

| Service time, and open tickets | `1fa7667` | `aadce6c` |
|---|---|---|
| 2 ms, about 2,000 | 851 (91,730), 75 (15,466), 96 (20,397) | 112 (0), 102 (1,220), 966 (2,696) |
| 200 ms, about 40,000 | 155 (38,183), 147 (39,240), 172 (37,304) | 983 (770), 118 (0), 7,471 (175,605) |
| 4.5 s, about 900,000 | 3,211 (1,068,029), 4,718 (630,874), 2,424 (826,583) | 1,540 (86,039), 270 (0), did not start |

Only the second pair had a quiet host. The virtual CPUs waited 30 and 34 s for it in the first pair, 0.6 and 1.4 s in the second, and 20 and 949 s in the third, whose
candidate missed floors. In the quiet pair, the other seconds' longest stalls were 22 to 57 ms in the first two rows. In the last row they were 116 to 167 ms for `aadce6c`,
which was not analysed, and 1 to 4 s for `1fa7667`, which timed out on 17,000 to 23,000 requests in every run. In the first pair `aadce6c` timed out on one.

On separate machines, at the load of `corvane-slice.yaml` (about 5,000 open tickets, so no standby), with one fault in each phase. The new build had all other changes of
that hour too, and the guards' hosts withheld up to 42% of their CPU. The runs were in the order new, old, new. A cell is the longest stall in ms.

| Phase | `05e2e58` | New, first run | New, second run |
|---|---|---|---|
| No fault | 174 | 1,133 | 373 |
| Paused | 159 | 381 | 225 |
| Partitioned | 201 | 308 | 222 |
| Disk stalled | 105 | 172 | 124 |
| Killed | 160 | 185 | 250 |
| Starved of 70%, before the sliding average | Not run | 1,054 | 439 |
| Requests refused or preempted | 18,810 | 30,249 | 11,169 |
| P7 | Passed | Failed | Passed |

This shows no gain in stalls at that size. Both stalls of a second followed a pause after which the same guard won the election again, since it had the longest log. Why they
were that long is not known. Some of the best-effort backlog is now admitted and then preempted (3,819 and 1,263 requests), where the old build refused it.

## A slow leader

Each guard times a 5 ms sleep and a fixed hash, and sends the resulting speed in its pongs. A leader hands over when its steps and its lost time exceed half of
its time, and a voter is twice as fast, over the last 300 ms.

| Option | Fault |
|---|---|
| Hand over when steps queue | Under an overload every leader queues, so leadership would rotate |
| Compare the time to apply an entry | Few samples at a low rate, and it differs between shards |
| Compare speeds alone | A leader's own load slows it, so it would look fast again as a follower. It now reports its speed as a leader for 30 s, doubling to 32 minutes |

At 20,000 requests/s, with a leader that ran for 5 ms in every 25, the added p99 was 106 to 112 ms for as long as the fault lasted. With the handover it returned to 14 ms.
Three consecutive averages of 250 ms took 1.1 s to hand over. Three of 100 ms had not done so after 0.6 s of random pauses on separate machines, when an election did.
So it is now one sliding average, in which one pause counts for at most a third. In two runs of `scenarios/faults/slow-leader.yaml` with it, all requests were on time, and the stalls were 87 to 161 ms against 39 and 46 before the faults.

Leadership also returned to a preferred guard whenever few tickets were open. It now returns only from a guard that leads more shards.

Single pauses that grow gradually are not handled. Ten of 45 to 300 ms, 2 s apart, raised the failure timeout so that only one caused an election, and each was too short for a handover.
At 11,200 requests/s the last one stalled requests for 414 ms, and for 599 ms on `05e2e58`; both failed P7.
