# The shard leader's components

## Problem

`shard.Leader` had 78 methods, and any of them could change any field. Nothing showed that, for example, the review of holders never closes a ticket.

## Options

| Option | Decision |
|---|---|
| A type for each file, with a pointer to `Leader` | Not built: it only renames the receivers |
| Components over one shared struct with all tables, as in [the replica](replication-components.md) | Not built: the tables are nearly all of the leader's state |
| Components that list the tables and the earlier components that they use | Built, for 277 more lines |

Twelve components in `components.go` have 2 to 10 methods each. A `supervisor` has the scheduler's faults, and outlives the others, which are rebuilt after each fault. `Leader` keeps 15 methods: its API,
the order of a step, and the catalog. No component calls it. The last commit with the single type is 58dd5c4.

The ledger, the log, the scheduler and the tables of sessions, tickets and workers stay shared, because one ticket passes through most components. Only `supervisor`, `evictor` and `reviewer` have state
of their own. `Standby` still uses the fields of the `Leader` that it prepares.

There were two cycles. Unassigning a ticket reviews it, and a review may close it, so `unassignTicket` belongs to `reportHandler`, not `assigner`. A new hold reviews its ticket, and a review drops
ended holds, so those are `holdHandler` and `holderReviewer`.

## Checks

The hashes of all messages, and the results, were equal before and after in 500 seeds each of `TestSeeds` and `TestMoves`, with 253 scheduler panics and 4,360 moves.

`BenchmarkStages` ran 1,000 steps, with the two builds alternating on a shared machine. Allocations were equal. Runs of one build differed by up to a factor of 2.4, so a change of a few percent would not show.

| Requests/s, batches | Pairs of runs | Median ns to decide a request, before | After |
|---|---|---|---|
| 192,000, 64 | 55 | 1,993 | 1,972 |
| 768,000, 64 | 16 | 1,770 | 1,806 |
| 192,000, 384 | 37 | 2,676 | 2,609 |
