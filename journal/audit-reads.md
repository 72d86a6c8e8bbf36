# Reading the audit log

## Problem

`audit`, `usage` and `report` must give one answer from a cluster, a disk or an archive, over all shards, and be quick
on 100M records without disturbing the guards.

## Decisions

**Guards serve entries, and the command decodes them.** The alternative, queries that run on a guard, was not built: an
export takes 115 CPU-seconds for 100M records, which would compete with admission, and a guard does not host every shard.
Entries are also several times smaller than their JSON. The cost is that a filtered query transfers its whole time range.
The command gets a read index from the leader, then reads from a follower that has applied it.

**The cursor has an index for each group.** A time alone loses records, because a lagging shard later commits entries
with earlier times.

**An outcome is joined with its decision by the reader.** Repeating the tenant and request ID in the outcome would add
about 18 bytes to a request's 60. An export that starts in the middle reads backwards only as far as its oldest open
ticket, instead of a whole `request_timeout`.

**The join uses an array.** With a Go map, the join was the sequential bottleneck: 4.6 of the 6.1 s that the consuming
goroutine ran in a profile of `usage` and `report`. On 10M records they took 1.4 and 1.9 s. With an array indexed by the
ticket's low bits, ten times as many took 6.1 and 10.5 s.

## Measurements

A generated log of 190 s at 180,000 requests/s (about 100M decisions, assignments and outcomes; 2.0 GB sealed), read with
`--data-dir` from the page cache. `BenchmarkQueries -log-duration 190s` builds it. One run each, on 32 cores shared with
other work.

| Command | Seconds, load average 55 to 77 | CPU-seconds | Peak memory | Seconds, load average up to 150 |
|---|---|---|---|---|
| `audit export` | 7.8 | 115 | 1.1 GB | 33 |
| `audit export --request-id` | 3.2 | 32 | 1.1 GB | 10 |
| `audit export`, one second | | | | 1.9 |
| `usage` | 6.1 | 38 | 1.0 GB | 11 |
| `usage`, one second | | | | 1.1 |
| `report` | 10.5 | 42 | 1.0 GB | 18 |
| `audit verify` | 2.0 | 16 | 4.3 GB | 3.4 |
| `audit replay` | | | | 99 |

`replay` applies a shard's records on one core. Nothing stores partial sums, so a month at the peak rate would take `usage`
about a day (extrapolated); bill such a cluster day by day.

`replay` was the slowest command, at 37 to 49 s on 8 threads. Over 40% of its applying goroutine waited for cache misses in two indexes, which looked like long hash chains but was not:
followers prefetch a batch of records, and `replay` did not. Alternated, with identical output:

| `audit replay` | That log | A recorded one of 26M records in 3 shards, twice |
|---|---|---|
| Before | 36.7 s | 4.1 to 4.2 s |
| With the followers' prefetching | 24.7 s | 3.1 to 3.2 s |
| And one read of each segment for both the ledger and `usage` | 24.5 s | 3.0 s |

The shared read gains almost nothing from the page cache. It is kept because it halves what guards decompress and send. Its first version hung on an archive, whose last segment `usage` reads twice.
The check of request IDs now takes as long as the ledger, 21 s on its own core, so a further gain needs both parallel decoding and parallel lookups.

`BenchmarkSealedBytes`, on the same generator (400 tenants, 2,000 workers, 5 requests from a gateway in an entry), gives
74.5 bytes a request before compression, 60.0 sealed with UUIDv4 and 54.0 with UUIDv7. T10 allows 64. Smaller batches take more.
