# Dashboard

## Problem

Operators need live charts of every contract over all shards, from the binary alone. The admin API uses the cluster's own CA, which
no browser trusts, and the guards' CPU belongs to admission.

## Options

| Question | Option | Decision |
|---|---|---|
| History | Minutes of windows on each guard | Not built. `stats` keeps 16 windows of 72 bytes for each account, and every scrape copies them under the lock of the apply loop. 120 windows would make that 35 MB for 4,000 contracts (computed) |
| | In the page | Chosen. A new page starts with 14 s |
| Certificate | Plain HTTP on a guard | Not built: the token would cross the network in clear |
| | A loopback relay in `dev` and `dashboard` | Chosen. It forwards only the browser's token, so another local user gains nothing from it, and it survives a guard's failure |
| Charts | A library | Not used. It would have to be vendored or bundled, and `go build` must be enough. Lines with gaps take 100 lines of SVG |

## What failed

Measured with 3,902 contracts on 2 shards, the whole cluster and its load generator on 4 cores of a shared machine.

- The first version took 74 to 99 ms to render, because it built arrays of points for every contract in order to rank them. Summing typed arrays gives 26 to 50 ms, though on an idle cluster.
- Under saturation the cluster-wide charts had five gaps in a minute, since a poll without every shard gives no rate, and so did the next
  one. Rates are now averaged from the last good sample. A partial sum is never drawn: it would look like less load.
- A poll reads 887 KB of status and 463 KB of activity. Sending only changed contracts would save most of it; nothing needed that yet.

## Found by running the operator's procedures

- On a real full file system, free space is exactly 0, which the guard read as "unknown", so a full leader admitted best-effort requests
  again. `status` also called that cluster healthy. The injected `disk-full` fault had shown neither.
- A contract's miss counters appeared only with its first request, so `increase()` could not see a first miss.
- `report` ended a silent gateway's incomplete windows when any gateway started. Logging names would have changed the log format, and always
  waiting 5 minutes would mark every crash for that long. The incarnation now holds 16 bits of the name's hash.
