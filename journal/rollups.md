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

## Not done: rollups for `report --sla`

A missed floor depends on a whole window, across segments and, in a move, across shards. A missed deadline depends on the contract, which is in the control
log. Gateways' counts can come an hour late. Three designs were considered, and none was built:

- Rows for each window and contract, with latency histograms: 100M rows a month for 40 contracts, and a second implementation of the report.
- A checkpoint of the report's state on each guard: it needs the control history in the guard's memory, and doubles the builder's CPU time.
- Finished hours stored by `audit archive`: exact and simple, but it scans on a guard's machine with all its cores.

So `report --sla` scans its range.

## Cost

1,989 lines added and 132 deleted, without tests; 0.66 µs a request on each replica and in the archiver; 3% of the sealed bytes, in an earlier run. Gateways need the guards' admin port for ranges.
Still linear in the log's length: each command reads the control log and lists all segments, and `--request-id` asks once for each segment.
A month at the peak has over a million segments, so it will take far more than 5 s. That was not measured.
