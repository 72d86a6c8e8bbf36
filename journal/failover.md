# Failover

## Problem

T3 asks for a longest stall near 100 ms when the leader is killed, paused, partitioned or has a stalled disk. A
timeout that short causes needless elections on a busy machine, and the simulation needs elections that a seed
reproduces, which the library's randomized timeout does not give.

All real-time figures come from a 32-core machine shared with other work, at a load average of 15 to 27.
"Simulated" means the production core in virtual time, with 0.1 ms links and 0.4 to 0.6 ms syncs.

## Options for detecting a dead leader

| Option | Stall | Needless elections |
|---|---|---|
| The library's ticks, 10 ms × 10 (earlier prototype, real processes) | 114 to 204 ms | None with 8 busy loops per core |
| Fixed 40 ms of silence (earlier prototype) | 24 to 58 ms | 5 to 7 a minute with 8 busy loops per core |
| Fixed 40 ms (this core, simulated) | Not run apart; the adaptive timeout is 40 ms on a quiet machine | 59 a minute with random pauses of up to 60 ms, 101 with up to 150 ms |
| **Adaptive, 40 to 400 ms** (this core, simulated) | Next table | 1 and 1 with the same pauses |

Longest gap between commits in ms, minimum / median / maximum of 20 trials, three voters:

| Fault | Measured, one process, real disk |
|---|---|
| Kill with a connection reset | 7 / 13 / 49 |
| Partition | 45 / 49 / 77 |
| Leader cannot send | 44 / 48 / 67 |
| Leader cannot receive | 49 / 60 / 82 |
| Disk stall | 7 / 10 / 29 |
| Disk full | 6 / 9 / 27 |

Simulated, with 3 and 5 voters: 42 to 48 ms for every fault that followers see as silence (pause included), 48 to 66 ms
for a leader that cannot receive, and under 14 ms for a reset or a disk stall. Each trial had exactly one change of
leader. One run of real processes through `bench`, at 5,000 requests/s with a kill, a pause and a disk stall, had exactly
one election per group and fault, although the load average reached 70. That run was void for latency, because the
generator lagged.

The price of adapting: after a period of jitter, a real failure is detected more slowly, by up to 400 ms. One gap can at most
double the timeout, so that a single pause does not slow the next failover much.

## A stalled disk

The library applies only entries that are durable locally, so a leader with a stalled disk answers nothing until it hands
over. Under that rule the handover threshold must be short, and a short one fires on every slow `fdatasync`. Instead the core tells
the library at once that entries are stable, and withholds only votes and acknowledgements. An entry that two followers have
synced is applied without the leader's disk. The handover can then wait 250 ms, and the only stall is the transfer itself.

The handover also fires without injection: a 1.2 GB `dd` on the same device, beside a 200 MB/s benchmark, left the leader
316 ms behind. The first commit benchmark hung twice, for it waited forever on a proposal of an ended epoch; this was the only
cause that could be reproduced. The benchmark now fails when the leader changes.

## Details that mattered

- **No ticks on followers.** Only the leader ticks, to send heartbeats. Followers call `ForgetLeader` and `Campaign`, with jitter
  from a seeded generator. Two runs of a seed send the same messages at the same times.
- **A leader that cannot receive** keeps its followers content. It steps down by itself and sends a resignation, which saves
  them a second timeout.
- **Late timers.** When a replica's own timer is late, it waits once more before it suspects anyone: the messages may be unread.
- **Vote requests wait for the candidate's own sync.** The library sends them earlier, so two other voters can elect a candidate
  that then crashes and wins the same term again. This was found by reading the source. It costs one sync per election.
- **Leadership transfer is ours.** The library aborts a transfer only on an election timeout, which never expires here.
- **No Raft goroutine.** Network readers, proposers and the disk writer step the core under one mutex. A design with a loop
  goroutine was not built, so the gain is not measured. A lone 128-byte commit takes 0.39 to 0.46 ms, against 0.38 ms for the
  prototype's bare write and `fdatasync`.
