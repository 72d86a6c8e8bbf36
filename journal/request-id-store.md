# The store of old request IDs

## Problem

P5 remembers every request ID for 24 hours: 15.6 billion at the peak rate. Every replica stores them, and the leader
looks up each new one, nearly always in vain. T4 asks for about 1M decisions/s a shard and allows about 10 µs of CPU
time a decision over all three replicas. Memory must stay bounded, and the log's fsync shares the disk.

## Method

`BenchmarkSteadyState -generations 64 -benchtime 1x`, in `internal/requestid/archive` and `experiments/pebblearchive`:
16.8M IDs of Zipf tenants, added in generations of 262,144, each looked up first unless the row is a follower. CPU time is
the whole process's, so it includes background work and about 0.3 µs a key of the benchmark's own table. One run each, on
32 cores shared with other work (load average 10 to 25). All data was in the page cache.

| Store | Role, IDs, batch | CPU µs/key | Keys/s | Lookup µs/key, p50 | Batch p99 |
|---|---|---|---|---|---|
| Pebble | follower | 3.2 | 722,000 | | |
| Pebble | leader, UUIDv7, 100 | 4.5 | 614,000 | 1.18 | 0.25 ms |
| Pebble | leader, UUIDv4, 100 | 6.0 | 331,000 | 2.55 | 0.56 ms |
| Pebble | leader, UUIDv4, 2,000 | 6.0 | 332,000 | 2.66 | 9.2 ms |
| Runs | follower | 1.1 | 1,561,000 | | |
| Runs | leader, UUIDv7, 100 | 1.5 | 1,207,000 | 0.17 | 0.05 ms |
| Runs | leader, UUIDv4, 100 | 1.6 | 921,000 | 0.52 | 0.14 ms |
| Runs | leader, UUIDv4, 2,000 | 1.7 | 907,000 | 0.55 | 2.3 ms |

Both take 45 to 52 bytes of disk an ID.

## Option 1: a Pebble database (lost)

Four generations at a time are sorted and ingested as one table. A batch of lookups is sorted and uses one iterator
with `SeekPrefixGE` and `UseL6Filters`. A leader and two followers take 6.0 + 2 × 3.2 = 12.4 µs a UUIDv4 key, above the
whole budget. It also fitted badly in three ways:

- Pebble has no compaction filter, so expiry needs tombstones or a key prefix for each period. The experiment uses
  prefixes, which multiplies the lookups by the count of live periods. The benchmark has only one, and so flatters it.
- A failed manifest write is fatal. Surviving a full disk needed a file system wrapper that blocks and retries, and
  `Close` could then hang.
- Filters live in the block cache, a whole table's at a time. Once they exceed the cache, each miss reads one again.
  This was not measured.

Wrong guesses: that larger sorted batches are cheaper for each key (2,000 cost the same as 100), and that keeping four
written generations in memory makes UUIDv7 lookups nearly free (they took 1.18 µs, with up to 16 tables to probe).

## Option 2: runs in hash order (chosen)

The keys are hashes and are never scanned, so the store needs no index and no key order. A run is an immutable file of
buckets of about 24 entries. One 64-byte line for each bucket holds its Bloom filter, its location and a checksum, so an
absent key costs one cache miss a run, and a batch overlaps those misses. Eight runs of a level are merged in one
sequential pass. A run spans at most a quarter of the retention and is deleted whole. A UUIDv7 skips each run whose IDs
were all created earlier.

Three replicas take 1.6 + 2 × 1.1 = 3.8 µs a key. The cost is a file format of our own. It is tested against a model,
with a crash at every write, a full disk, and damaged, truncated and missing files.

- **Growth.** At 67M IDs (load average about 100): 2.0 µs of CPU time a key, 0.79 µs a lookup. Anonymous memory stayed
  between 121 and 180 MB. The mapped filters grew by 2.7 bytes an ID; they are page cache, which the kernel can reclaim.
- **The log's fsync.** Writes are paced in pieces of 512 KiB whose write-back starts at once. In `BenchmarkLogSyncLatency`
  the p50 and p99 of a 16 KiB write and fdatasync were 0.75 and 5.1 ms with an idle archive, 0.77 and 4.8 ms at 180,000
  keys/s, and 0.74 and 4.9 ms at 1M keys/s. Other work on the disk set that tail, so this shows only that the archive
  adds less than the noise. Unpaced writes were not measured.

## Open limits

- A day at the peak rate is 42 GB of filters and 750 GB of runs (extrapolated). A UUIDv4 lookup needs the filters in
  memory; where they do not fit, each one waits for the disk several times. Time-ordered IDs or a shorter retention avoid this.
- One ID dated up to an hour ahead makes its run be searched by every UUIDv7 until then, at the UUIDv4 cost.
- Damage is found when a lookup or a merge reads it. Nothing scrubs runs that are no longer merged.
