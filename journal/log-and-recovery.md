# The log and recovery

## Problem

One log must be fast to append to, be a permanent audit record that is equal on all replicas, restart in seconds at any length,
and tell a torn write from lost data. Raft assumes that a disk never forgets; the promises do not. Figures are from a machine
shared with other work.

## Segment boundaries

| Option | Consequence |
|---|---|
| Each replica seals its own hot files | Files differ between replicas, so an archive belongs to one replica and a repair needs re-slicing |
| Every replica computes boundaries from sizes | The size becomes part of the format, and sealing by age or on demand is impossible |
| **The leader appends a seal entry** | Equal files everywhere, with any settings |

Snapshots are taken only at a seal. A replica that installs one needs only whole segments from its peers, and the snapshot's
header anchors the chain.

## Compression

On the shard log of a real run (119,709 requests, half with UUIDv4 and half with UUIDv7 IDs, 64.3 bytes per request before
compression), at a load average of 70 to 90:

| zstd level | Bytes per request | MB per CPU-second |
|---|---|---|
| **Fastest** | 39.0 | 84 |
| Fastest, entropy coding of all literals | 39.0 | 82 |
| Default | 38.2 | 50 |
| Better | 38.0 | 23 |

The default level was the first choice. Sealing then took 42% of all CPU in the 8 KiB commit benchmark, and the Raft core under 20%.
SHA-256 chaining runs at 900 MB per CPU-second, so a faster hash would gain little. Sealing uses one goroutine and does not
slow proposals: above its rate, entries wait in memory.

## Torn or damaged

A frame is written only after the previous one is durable. So an invalid frame that is followed by a valid one is damage, and
otherwise a torn write. For this rule a new commit index cannot be written without a sync; it waits up to 20 ms for an entry to
share a frame with. A random salt per file marks frames, so a recycled file needs no zeroing. The test flips a bit in every
byte of a log, and another cuts the power before a third of all file operations.

The next hot file was first prepared on a 200 ms timer. At 200 MB/s a file lasts 160 ms, so rotation now wakes that goroutine.

## Rejoining after lost data

| Option | Verdict |
|---|---|
| Remove the member and add a new one | Safe, but needs an operator or two membership changes for every repair |
| Abstain from voting until caught up | Unsafe. A replica that voted for a new leader and was then wiped acknowledges the deposed leader's entries |
| Ask the peers for their terms first | Unsafe with five voters: a forgotten vote can still be in flight to a candidate that was not asked (by reasoning; not built) |
| **Fence** | The leader appends a new entry, and admits the replica once a member of every quorum holds it |

The library cannot lower a follower's match index, and panics when a heartbeat's commit index is past the follower's log. An
election would reset the index, at the cost of a stall. Removing and re-adding the member locally would, between the two calls,
let 2 of 4 voters commit. A placeholder voter that has acknowledged nothing keeps the quorum size during the swap.

Every message carries the sender's durable write sequence and its record of the receiver's. That one comparison detects an old
disk before it votes, and discards delayed acknowledgements from before a wipe.

Detecting a copied directory has a cost: a whole cluster moved to new disks would wait forever for a leader. So a group resumes when
every voter is present and each is only moved, or declared restored.

## Ordering recoveries

Each recovery raised the sequence by 2^32 above the records that the replica had seen. A follower that was cut off could hold a higher one from an earlier recovery. At the next
election it looked like a rollback, and no leader was left to admit the replica. Twenty wipes that only that follower saw reproduce it.

| Option | Verdict |
|---|---|
| Ignore such a record in a process that has recovered | The first fix. A restart forgets it |
| Make that flag durable | Unsafe: a disk that is rolled back to a time with the flag ignores true evidence |
| Relay the followers' records through the leader | Misses a follower of five that is down |
| A generation number beside the sequence | Correct, but changes the formats on disk and on the wire |
| **At admission, raise the sequence to 2^24 times the fence's index** | The log orders the fences, and no format changes |

A recovery that is not yet admitted now adds only 2^16, so 256 of them fit between two entries. The sequence lasts for 2^40 entries, 35 years at 1,000 a second.

## What the simulation found

Seed 1879 of the first 3,000 never elected a leader. The leader had committed its own removal and held the longest log. The others
had not learned of the commit and needed its vote, which it refused, and as a non-member it could not campaign. With two voters
one lost message is enough. Pre-votes now carry the last committed membership entry.

After 10,000 clean seeds, a change elsewhere shifted the schedules and seed 2123 stuck too. A new member reported that it had caught up
before that was on its disk, was promoted to second voter, and crashed back into recovery, where it could not vote. Recovery now ends
on disk first.

Planted bugs, each run against 300 seeds and the scripted cases:

| Bug | Found by |
|---|---|
| Acknowledge before the sync | Random seeds |
| No reset of the match index | Random seeds |
| Ignore peers' records | Random seeds |
| No membership entry in pre-votes | A scripted case only |
| Admit without the fence | At first nothing. The scripted deposed leader stepped down before the wiped replica reported; a waiting replica now answers heartbeats at once, and the case fails as it should |
| Vote while catching up | At first nothing, because after the fence such a vote loses no entry. A scripted case now checks the rule |

## Catching up a follower

The first version sent a snapshot whenever a follower needed entries that had left memory, and kept up to 512 MiB of log for it
meanwhile: about 45 s at 180,000 requests/s. That was wrong twice, by arithmetic. A snapshot comes with the whole request ID archive,
so an absence of seconds would cost a transfer of up to a day's IDs; and that transfer would outlast the retained log and start again
forever. The history is on disk anyway, so the leader now streams sealed segments: alone after a short absence, and after the
snapshot otherwise. The retention rule is gone.

## Two stalls of a catch-up

One run of `five-guards` missed 5 floors, in outages of 2 and 3 s without any election. The fifth voter delays each seal by up to 4 s, computed from the time that the segment took to fill.
After the idle start, the scenario's small segments filled in 0.6 s; four of them accumulated, and applying waited. That wait then counted as the next segment's fill time. The guard first led the shard,
and was later needed for its majority. The end of the next segment now ends the delay. Nine further runs missed no floor; three before the change had not either, so the evidence is the log and `TestNextSegmentEndsTheSealDelay`.

The same log showed a new leader's transfers refused while its predecessor's was still open. Had that one been cut off instead of killed, the refusals would have lasted for the idle timeout of 30 s. A transfer now
closes the previous one, unless that has a later term.
