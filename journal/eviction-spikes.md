# The tail latency of an eviction, and a day's request IDs

Measured on 4 cores of a shared virtual machine, which ran three guards, a learner and the load (`bin/decisions --gateways 8`). Steal was under 1%.

## Problem

Every replica evicts at the same log entry. The archive's writer then encoded the whole generation into 256 growing buffers, to sort it. At the first eviction that was 55 MB of new
pages on each replica, and 0.5 s of a follower's profile was page faults under `growslice`. At 60,000 requests/s that second's added p99 was 237 ms, and 23 to 54 in the others.

## Options

| Option | The two worst seconds' p99 at 70,000/s, ms; two alternated runs |
|---|---|
| Before | 108, 79; 59, 45 |
| **Sort 8-byte indexes with a counting sort, and encode each entry as it is written** | 73, 58; 67, 47 |
| **That, and each run is written at 1M entries/s in slices of 0.5 ms** | 69, 41; 65, 48 |

The first change replaces 55 MB by 2 MB. The spike of 237 ms needs pages that the host has never supplied, so it did not recur in the later runs of the old build either, and **the table proves no gain beyond the noise.**
The pacing is kept because a merge otherwise takes a whole core on every replica at once. It limits the archive to twice what a shard decides. The other slow second is that of the first sealed segment, which was not changed.

## A large archive

`BenchmarkLargeArchive -generations 319`: 80M IDs, 4.1 GB, which is 7 minutes of the peak. Every answer is checked. One run.

| IDs | Runs | Anonymous memory, MiB | Mapped, MiB | New UUIDv7, µs | New UUIDv4, µs | Stored ID, µs |
|---|---|---|---|---|---|---|
| 16M | 14 | 100 | 48 | 0.06 | 1.1 | 2.3 |
| 48M | 16 | 95 | 195 | 0.07 | 0.8 | 3.1 |
| 80M | 18 | 96 | 312 | 0.06 | 0.9 | 2.8 |
| 80M without the page cache, first 500 lookups | 18 | 81 | 173 | 0.09 | 424 | 135 |
| The next 10,000 | 18 | 81 | 210 | 0.09 | 4.8 | 119 |

Opening it took 1 ms. The heap is flat, and so are the lookups of time-ordered IDs. **Random IDs need their filters in the page cache**, 2.7 bytes each, so 42 GB for a day at the peak. No filter can avoid that:
at 0.2% false positives, any needs 1.1 bytes an ID. Followers never read their filters, so under memory pressure a new leader starts cold. That was not fixed.

## Why 64 bytes a request is missed

The archive takes 45.9 bytes a UUIDv4 and 51.8 a UUIDv7, and the sealed log 56 a request (`bin/decisions` at 60,000/s): 102 to 108 in all. Of the log's, 24 are random: the ID and the body's hash. The archive repeats both, as a 12-byte hash and 8 bytes, so 44 of the 64 are spent before any ticket,
time, size or token count, of which the log alone has 32 bytes. A denser run format would reach about 93 (computed), and was not built. Only an archive that points into the log could reach 64, and the log is pruned
independently and compressed in blocks of 1 MB.

## Restarts

A killed guard was ready after 0.37 to 1.20 s on 32 cores (six restarts), and 1.27 to 1.34 s on the 4 shared cores. It replays up to one segment, about 580,000 requests at over 1 µs each.
Segments of half the size would halve that, for twice the snapshots and files. That was not tried.
