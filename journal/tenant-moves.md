# Moving a tenant between shards

## Problem

A tenant stayed on its first shard for ever, so `shard add` helped only new tenants. A move must keep the floor exact in every window, run no request ID twice, and
survive any failure. A tenant with 20,000 requests/s has 1.7 billion remembered IDs, about 86 GB, and its requests may run for minutes.

## Options

Only the last was built. The others were rejected by argument, so they have no measurements.

| Option | Result |
|---|---|
| Copy IDs, tickets and bills in the background, then cut over | 86 GB to each of three replicas, through Raft or beside it. A ticket's ID, its assignment, the worker's fence and its cached result all name the shard, so open tickets cannot be copied. The cut still needs a pause or a redirect |
| Cut at a window boundary that both logs record | The source decides attempts from before the cut for 5 s more. "This ID is free" is then not final, so each answer needs a logged fence. A shard that learns of the cut late misses floors, so the cut must wait out a lease |
| Let the target ask the source | A new session protocol between leaders, and a wait inside the target's step, which would delay its other tenants when the source is down |
| **Seal the source at a log position, and let gateways carry its redirects** | No copy, no clock, no new connection. The window's counts travel in the redirect, so the cut can be in the middle of a window |

The price: the former shard must be available for opaque IDs until their retention ends, and for `/v1/usage` for ever. Copying in the background could shorten
the former on top of this design.

## Details that were not obvious

- **The target logs the move first.** Otherwise a redirect can reach a shard without the contract, and an in-floor request waits for a catalog (`BUG_NO_PREPARE` in the model).
- **Counts are cumulative, and merged by their maximum.** So a tenant may move on, or back, within one window, and moves need no minimum distance.
- **A timestamped ID may be dated an hour ahead**, so "created after the cut" does not prove that the source lacks it. Each account records its latest future-dated ID, and the seal reports it.
  Entries of 0.2.0 did not, so they count as an hour.
- **An expired owner still gets old timestamped IDs.** The target's prune watermark can be lower, or the retention raised, and it would admit one again.
- **A moving tenant is its own partition of the reservations.** Within a shard's sum, its decrease could cancel against another tenant's increase while the other shard still used the old value.
  One move at a time lets a pseudo shard stand for it, without a new field.
- **A lookup's redirect has no counts.** A shed request that turns from a lookup into an attempt must drop it.

## Measurements

One tenant at 20,000 requests/s, six guards on one busy machine, one run each. An idle leader uses 0.1 cores, and an idle follower 0.08.

| Request IDs | Former leader's cores, before and after | A former follower's | To the leaders and back, median |
|---|---|---|---|
| UUIDv7 | 0.88, 0.10 | 0.41, 0.11 | 3.9, 5.5 ms (noise: the path is the same) |
| UUIDv4, each redirect committed and shown to the learner | 0.95, 0.77 | 0.40, 0.33 | 2.8, 6.4 ms |
| UUIDv4, neither | 1.07, 0.21 | 0.47, 0.10 | 2.8, 7.2 ms |

The wrong guess was that a redirect is cheap because it logs no record. At this rate a shard's cost is by the step, and each step still committed an empty entry and called
the learner. A redirect states only what a sealed owner can no longer change, so even a deposed leader may send it. The two savings were not measured apart.
The deciding goroutine keeps a third of its work: 10.3% of the time before, 3.3% after.

A move takes 0.2 s, and 0.3 s if a leader is killed during it. Under a flood, with floors at 75% of capacity, four moves of assured tenants missed no floor and no deadline, with
requests of 65 ms and of 2 s. Useful work fell from 93.0% to 91.3% with the short ones.

The first run on real processes found that `audit replay` overwrote a tenant's bill with that of its last shard. The simulation does not run the audit commands.
