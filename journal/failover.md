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

## Elections under load

### Problem

Near peak on separate machines, one guard fault caused further elections and stalled admission for seconds. It was reproduced with
`benchmarks/decisions` at 150,000 requests/s on three guard machines and one load machine, each with 8 vCPUs and about 3 ms apart. The
leader was killed, wiped or made unable to receive, and returned after 4 s. A log line for each suspicion gave the sequence of events.

| Fault, one run each | Before (`7dfddc3`): further changes of leader; worst second's added p99 | After (`b33b4e8`) |
|---|---|---|
| Kill and restart | 2; 737 ms, at the restart | 0; 270 ms |
| Cannot receive, then healed | 0; 606 ms, at the healing | 0; 491 ms |
| Wipe and restart | 1, and two failed transfers; 4,325 ms | 0; 786 ms at the kill, at most 104 ms in the catch-up |
| Pause and resume | Not run | 0; 319 ms |

Without a fault the p99 was 50 to 108 ms. The worst seconds of the second column's second and third runs coincide with one machine losing 1 to 2
cores to other guests while it led. That machine reached 540 ms before any fault, so these runs show the counts of elections better than the latency.

### Causes

1. **A pair of these machines carries only 37 MB/s**, and the log takes about 15 of them. The library sends a lagging follower 8 MiB at once, so both
   groups' heartbeats waited behind it. Copying that burst also silenced the leader toward the healthy follower for over 40 ms.
2. **The library repeats a 256 KiB probe for every heartbeat response.** A guard that resumes after 4 s answers 400 queued heartbeats before its first
   sync, and is owed 100 MB. This was found by reading the source. It needs no high rate, only 256 KiB of missed log.
3. **Leadership was handed to the replica that was catching up.** It won the control group, so the shard leader's catalog went stale behind the
   saturated link, and the shard leader twice stopped proposals for 400 ms to transfer to it.
4. **The timeout forgot too soon.** The first false suspicion of each run came at 40 ms: a gap under 27 ms had no effect, and a longer one was forgotten within seconds.
5. **A leader that stepped down for silence always cost an election**, even when one follower was down and nobody could replace it.

Wrong guesses: packet loss (under 10 segments a second were retransmitted), and a restarted replica's missing jitter history (it cannot depose a leader
alone). A saturated pair also did not delay pings to a third machine, so a separate connection for the control group was not built.

### Pacing the catch-up

| Option | Result |
|---|---|
| A smaller `MaxInflightBytes` | Not built: it also caps a healthy follower at one window for each round trip |
| A fixed rate | Not built: a rate that suits this network cannot keep up with 1M decisions/s |
| **What is proposed, plus 256 KiB each round trip** | Always gains on the leader, and queues at most 256 KiB on any link |

Simulated with 10 MB/s of log and 32 MB/s for each machine (`TestCatchUpDoesNotDelayCommits`), the longest gap between commits fell from 269 to 774 ms to
under 30 ms, for a restart, a wipe and a resumed leader. The cost is a slower catch-up on a long link: 256 KiB in 70 ms is 3.7 MB/s.

### The timeout under load

An election at 1,500 requests/s costs about 15 ms after its detection. At 180,000/s over HTTP on separate machines, a false one cost 1.3 s: the new leader
rebuilds 26,000 tickets, decides the backlog at once, and fills every slot. Waiting is therefore cheaper the higher the load.

| Least timeout at 12 MiB/s of log | Result |
|---|---|
| 40 ms | The first column above |
| 100 ms | None false in 7 runs on the internal protocol; one in 76 s over HTTP, at a timeout of 78 ms and 13 to 19% steal |
| **160 ms** | Chosen. A real pause or partition at peak is found 120 ms later than on an idle shard |

With 12 shards at 1.8M requests/s, leaders still offered to resign after 74 and 118 ms without responses. A leader now counts the part of the timeout
above 40 ms twice, since its round trip has the jitter of both directions. Its gain was shown only in simulation. Its cost was measured: at 180,000/s, the second
in which a leader stops receiving has an added p99 of 540 to 573 ms, where one earlier run had 294 ms.

The jitter term became twice the longest gap, with a half-life of 15 s; it was 1.5 times and 5 s. In the simulated minute of random pauses, the needless
elections fell from 1 to 0.

### After the election

Timed at 180,000/s on those machines, in three failovers: the clone of the ledger took 1, 7 and 67 ms, restoring the scheduler 9 to 24 ms, and the
restatements and backlog another 200 to 350 ms. A profile of that period, on one machine at 120,000/s, is flat; growing slices into untouched memory is 12% of it. So the work was cut,
not sped up: a busy shard's new leader refuses best-effort requests for 10 µs for each open ticket, and a busy shard does not return to its preferred leader
unless that relieves a guard. Reordering the leader's input was rejected, because a session's batches must be handled in order.

With those changes, the same three machines at 180,000/s had one election for each of a kill, a pause and a one-way partition. The added p99 was 294 to 352 ms
in that second, and the return of the guard could not be told from the noise.

## The outliers of an idle failover

Some trials took 30 ms longer than their election explained. The first guess was a Reset from the new leader, which a gateway retries after 20 ms; timestamps
showed none. The clone of the ledger took 1 to 28 ms, in page faults on the 4 MiB index of closed tickets. Followers now allocate that index beforehand.

| 20 partitions on 4 cores of a shared machine | Clone, ms | Median / longest stall, ms |
|---|---|---|
| Before, two runs | Up to 28 | 66 / 85 and 67 / 97 |
| After | At most 1 | 54 / 60 |

## The worst second without a fault

Every replica seals, snapshots and evicts at the same log entry, so the work of all three falls together, and no quorum has an idle disk.
Measured with the whole cluster and 150,000 requests/s on one 8-vCPU machine, 24 s a run, on four machines:

| Change | Worst second's added p99 before, ms | After |
|---|---|---|
| **Voters seal up to 1 s apart** | 159, 311, 176, 75 | 110, 192, 92, 86 |
| Merges of request IDs at 3 times their input rate, not 256 MiB/s (dropped) | 258, 143, 129, 188 | 278, 167, 180, 96 |

The worst second often comes about 16 s after the start, which is when the first merge runs, but pacing the merge did not remove it. One pair of runs on separate machines
could not show the gain of the first change, because the leader's machine lost over a core to other guests in the second run.

## Elections without a fault

### Problem

The ten-minute peak run on separate machines had about five such elections, and the timeout of up to 160 ms that was meant to prevent them was most of a real failover's stall.

### Cause

In that run's logs, a leader's timers were punctual while it could neither send nor receive for 90 to 190 ms, in both of its groups. So the process ran and its machine's
network had stopped. A second program then exchanged UDP packets every 4 ms between three guard machines, and sampled their disks, under 180,000 requests/s.

| Guess | Measured |
|---|---|
| Heartbeats wait behind appends, or the Go scheduler delays them | No: each of the 15 gaps of over 28 ms between a leader's messages was also a gap of the UDP packets |
| Garbage collection | No: the longest pause was 3 ms |
| Sealing, snapshots, large writes or reads | No gap for 200 MB written at once, or 800 MB read in 0.2 s |
| CPU time withheld by the host | No gap of over 25 ms at up to 20% steal |
| Discarding a deleted file's blocks | No gap of over 30 ms for 800 MB that were not cached |
| **Freeing page cache** | 800 MB stopped the network for 30 to 72 ms at a time, back to back, in bursts 2 s apart |

Those guests report free pages to their host every 2 s. The archive's merge of 64 generations deletes 700 MB of cached files, and 14 of the 15 gaps followed that merge within 5 s.
It comes every 90 s at 180,000 requests/s on one shard, and every 200 to 360 s on each of three, which fits the times of the elections. The earlier runs of 22 s never reached it.

| Option | Result |
|---|---|
| Keep the buckets out of the page cache | Not built: every false positive of a filter would wait for the disk |
| Overwrite old run files instead of deleting them | Not built: an export shares them through hard links |
| Truncate at 60 MB/s | Still gaps of 40 to 80 ms, on an idle machine |
| **Drop the cache at 8 MiB/s, about the rate at which the guard fills it** | The worst second's added p99 around the merge fell from 184 to 73 ms, with no gap of over 22 ms |

Four gaps of 45 to 66 ms remained on one follower, over a minute after that merge and after six failovers. Their cause was not isolated. A killed guard's machine has such gaps 2 s later.

### The timeout

With the cause gone, the least timeout under load became 60 ms, from 4 MiB/s of log. A leader without responses had waited twice as long, because its resignation
was final: it could arrive after the network had recovered, and cause an election that gained nothing. Followers now answer it and wait a quarter of the timeout, and a heartbeat withdraws it.

| Added p99 of the failure's second at 180,000/s, ms | `80d955d`, two runs | `2c85ec2`, three faults |
|---|---|---|
| Killed | 208, 335 | 155 to 217 |
| Paused | 335, 434 | 180 to 245 |
| Cannot receive | 540, 573 | 212 to 278 |

The second column includes other changes to the work after an election. The time to the election, 64 to 130 ms, is this change's alone. A killed guard's connections were not reset
before the timeout had expired, presumably because the kernel frees its memory first.

The ten-minute run on `6117d3b` then had no election without a fault, on guards with up to 15% steal. Five times, one follower alone suspected a shard's leader.

A handover by a leader that turns out to be alive was not built. It is unreachable at the time of the election, and has nothing to hand over afterwards.

### Handovers after a control election

A shard's leader hands over when its catalog is stale and a follower's is fresh. After a slow control election that is true for a moment whenever a follower receives the next
change first, and eight shards once moved within 0.5 s. The follower must now stay ahead for 250 ms.

A black-box run cut off a preferred leader just as a shard returned to it, and admission stopped for the transfer's whole deadline of 400 ms. A transfer now also ends
when its target has been silent for the failure timeout.

## Late timers kept a leader that could not receive

`make test` on 2 cores at 9841f01 failed `TestPartitionedLeadersStepDown` with 5 missed floors: a shard leader could not receive for 1 s and never offered to
resign. The failure timeouts had grown to between 140 and 340 ms there, and each timer that was over one heartbeat late renewed the whole timeout. The logs do not show timers,
so that cause is inferred; `TestLeaderWithLateTimersResignsIfItCannotReceive` reproduces the symptom. Since eb3d038 a late timer excuses only its own delay. The effect on
false elections at the peak was not measured.

Unexplained: in 3 of 4 fault-free runs of `corvane.yaml` at efdde71, the audit log's arrival times were a steady 43 to 47 ms ahead of the generators' send times for some
seconds. No promise failed. Whether cluster time or the generators' clock was off is not known.
