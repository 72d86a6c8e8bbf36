# A write-ahead log for the results in a data directory

## Problem

The result store made `corvane.yaml` worse. On an idle 32-core machine, 0.3.1 alternated with `0e6c6a0f`, in the four full-load phases:

| | 0.3.1 | One object for each result |
|---|---|---|
| Added p50, ms | 25 to 27 (34 to 54 at 3 to 7% steal) | 39 to 107, rising through the run |
| Added p99, ms | 52 to 270 | 108 to 688 |
| CPU µs a request: workers, guards | 17 to 19, 23 to 26 | 20 to 24, 24 to 29 |

One run missed 29 floors. The scenario stores about 1,000 results a second. Each cost a creation, two syncs, a rename and an unlink, in workers that run with `GOMAXPROCS=1`.
In a scaled run, the hop to the worker and back had a p99 of 1,624 ms, against 8 ms in 0.3.1, while the hop to the leader had 31 ms.

## Design

A result of one block is appended to its process's segment. A batch takes one write and one `fdatasync`, 10 ms after the previous one or at 16 results. Zeros are written ahead, so most syncs change no metadata.
A removal overwrites the record's checksum. What is unfetched after 5 to 10 s becomes an ordinary object, and the segment is deleted. Shared stores and large results use only the blob library.

Another process renames a segment before it turns its records into objects. The writer checks the name after each sync, and writes the batch as objects if it is gone. Neither needs a lock.

| Rejected, not built | Reason |
|---|---|
| Several results in one blob | A batch still takes two syncs, a rename and an unlink, and one abandoned result keeps the others |
| A file of reusable slots | Overlapping processes need locks, and a miss scans the whole file |
| More threads for the scenario's workers | It changes the benchmark, and saves no work |

## Measurements

*Scaled:* a sixth of the load on 7 cores of a busy machine, 3% asynchronous (900 a second) in 2 worker processes, 20 s of peak. One run each; the log's second was profiled.

| Scaled | 0.3.1 | Objects | Log |
|---|---|---|---|
| Added p50 / p99, ms | 13 / 40 | 54 / 1,643, P7 failed | 19 / 88, 13 / 54 |
| Worker CPU, µs a request | 17.2 | 41.4 | 25.3, 21.9 |

*Full:* the warm-up and the 20 s peak on 32 cores, three alternating runs at `83879880`. All nine kept P7 and missed no floor. The fault phases were not run.

| Full | 0.3.1 | Log | Workers without `--data-dir` |
|---|---|---|---|
| Added p50, ms | 32.6, 29.4, 32.3 | 33.3, 32.7, 42.9 | 32.5, 30.4, 34.2 |
| Added p99, ms | 103, 60, 66 | 78, 82, 90 | 66, 61, 78 |
| Mean steal, % | 2, 2, 3 | 1, 1, 4 | 1, 0, 2 |
| Worker CPU, µs a request | 21.1, 17.5, 17.4 | 20.4, 20.2, 20.4 | 18.0, 17.4, 17.8 |
| Guard CPU, µs a request | 26.3, 24.4, 23.7 | 25.1, 25.3, 23.9 | 25.6, 25.6, 24.8 |
| The leader's decide stage, mean ms | 3.4, 3.1, 3.5 | 4.1, 4.1, 5.3 | 4.2, 3.9, 4.4 |

`BenchmarkWriteAndRemove` takes 503 to 541 µs for an object, and 25, 27 and 235 µs for the log.

## Cost and what remains

- About 500 lines, and a second on-disk form. A damaged length loses the rest of its segment, which is credited. A fetched result stays in its segment for up to 10 s.
- Durability still costs the workers about 2.6 µs a request, and 12 to 21 ms of p99, at slightly higher steal. In a profile, the unbatched removals cost about as much as the appends.
- The decide stage is about 0.8 ms longer than in 0.3.1 without any store. Its cause was not isolated.
- Results that are never fetched, and all those of a shared store, cost an object each, as before.
