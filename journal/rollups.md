# Rollups and request ID filters

## Problem

`usage`, `audit export --request-id` and even a `report` of two seconds read the log to its end. At 14.9M requests on 5 cores they took
3.6, 2.6 and 2.5 s, which was 7.3, 4.7 and 5.4 times their time at 1.5M.

## Design

Each sealed segment gets a rollup (bills by day, tenant, model, class and key; tickets left open; outcomes of earlier tickets) and a Bloom
filter of its request IDs. A rollup needs no other entry, so adjacent ones combine, and blocks of segments have rollups too. File names carry the
chain's hash. They are derived data: a reader decodes the segment if one is missing, `audit verify` recomputes them, and `audit replay` still scans.
`audit prune` keeps one rollup of all that it has deleted.

`GET /v1/usage?from=&to=` cannot come from the ledger, which has only totals. A frame on the gateway's session would put disk reads behind the
leader and the relays, so the gateway asks a follower's admin address with its certificate, which opens only this route and `read-index`. A guard runs one
such query at a time, for a quarter of the time, with one queued for each tenant. During a flood of 400 queries by one tenant, another's took 18 to 55 ms.

## Measurements

A running cluster on 5 cores, steal under 0.1% in the first run. One run before, two after; the shorter of two timings each.

| Seconds | Before, 1.5M | Before, 14.9M | After, 1.4M | After, 14.0M and 14.8M |
|---|---|---|---|---|
| `usage` | 0.49 | 3.59 | 0.25 | 0.32, 0.38 |
| `audit export --request-id` | 0.55 | 2.58 | 0.64 | 0.59, 0.72 |
| `report --tenant`, first 2 s | 0.46 | 2.46 | 0.59 | 0.71, 0.71 |
| `report`, whole log | 0.73 | 4.25 | 0.73 | 3.70, 4.20 |

An untimed `usage` preceded these, and built the summaries that the guard still lacked.

## What failed

- The first version showed no gain: the admin API's list of query parameters refused the new routes, and clients silently scanned. A test now checks the guard's files.
- The builder had a tenth of a core, but needs 0.66 µs a request, or 12% at the peak. Followers now have a fifth, and leaders, which readers avoid, a fiftieth.

## Rollups for `report --sla`

A missed floor depends on a whole window, across segments and, in a move, across shards. A missed deadline depends on the contract, which is in the control
log. Gateways' counts can come an hour late.

| Option | Why not |
|---|---|
| Rows for each window and contract, with latency histograms | 100M rows a month for 40 contracts, and a second implementation of the report |
| A checkpoint of the report's state on each guard | A chain: a replica that joins after a prune cannot start one |
| Finished hours, stored by `audit archive` | An hour is final only 65 minutes later, so a report of the current month would scan two hours. A prune inside an hour loses it |
| Contracts from the shard's own `Plans` records | The last one can be any distance back, and it is not what the scan reads |
| **The report's own sums, in the existing rollups** | Chosen. Blocks, pruning, `audit verify` and the admin routes needed no new design |

The report's counts were first made independent of the records' order (`report_sums.go`): a missed floor and a late response are derived only when a window or a row is
closed. A rollup has daily rows, and the open state of its last 600 windows, of its first ones, and of those within 600 of a tenant's move. The builder takes contracts from a
timeline of their changes, not from whole plans. It waits until its control log has passed the segment, and records the windows whose contracts were in a lost range; a reader scans those.

Three rules changed, so that no result depends on where a segment or a chunk ends:

- A gateway's count is too late for its window's admissions after exactly 600 s. That was 600 to 900 s.
- A count that reaches a tenant's former shard over 600 s after the move is unconfirmed too.
- A bounded `report` keeps its last 600 windows open for as long as it reads, and `--sla` does not. Where a count of those comes over 600 s late, the first is exact and the second says "unknown".

A range that includes gateways of 0.3.1 or earlier is still scanned. The random test found one bug: rows of a range that began within a day were dropped when the shards were added.

## The control log

It has ten lease renewals a second, 26M entries a month. Each sealed segment now has a digest without them: 208 KB for that month. `audit verify` recomputes digests, and `audit replay` ignores them.

## A month

`BenchmarkMonth -month-days 30`: 26M control entries, 26M requests of 400 tenants and 40 contracts, 17,400 segments, read from the page cache on 3 cores. Three runs each, in seconds.

| Opening the log alone | `usage` | `report --sla` | The scan that it replaces | `--request-id` |
|---|---|---|---|---|
| 0.69 to 0.81 | 0.63 to 0.82 | 0.73 to 0.84 | 10.1 to 12.0 | 0.89 to 1.29 |

The request rate changes the scan's time but hardly a rollup's size. It does change the count of segments, and **opening the log is now nearly all of the time**: it reads each segment's header, and the unsealed control entries.
If all of that were for the headers, 5 s would hold to 110,000 listed segments, which is under 3 days at the peak, and `--request-id` would need 1 s at 15,000 (both extrapolated). A guard that prunes lists only its recent segments and has one rollup for
the rest, so its bills and SLA reports stay within the target. An unpruned month at the peak, or a request ID in its archive, does not. That needs a listing by blocks in `wal.Reader`, and filters for blocks.

With real segments on 3 cores, which cannot decide the offered 150,000 requests/s: at 2.8M and 5.0M billed requests, `--sla` took 0.57 to 0.95 s and the scan 1.1 to 2.2 s. In two longer runs of that overload it took 2.5 to 6.2 s and the scan 4.2 to 4.6 s,
and `usage` 1.5 to 4.1 s. The cause was not traced. A rollup lists each ticket that spans two segments, and those runs may have had very many.

## Cost

1,989 lines added and 132 deleted, without tests; 0.66 µs a request on each replica and in the archiver; 3% of the sealed bytes, in an earlier run. Gateways need the guards' admin port for ranges.

On the frozen code with 8 cores, the three reproductions of history, catalog and contract scale passed, once each. Ten times the log made `usage` 1.5 times as slow, and a search for a request ID no slower.
