# Catalog changes by increments

**Problem.** Each change copied the whole list of tenants, keys or workers and rebuilt its index, on every guard and gateway. At 400,000 tenants, five new keys a second made 45% of assured requests late.
Each change of contracts repeated all of them for every retained plan, so at 5,000 the fourth change in 8 s was refused.

## Lists

| Option | Why not |
|---|---|
| Append to a shared array | A revocation still copies 35 MB, and previews apply changes that are then discarded |
| A persistent map or B-tree from a library | Readers skip versions, so they need the difference of any two lists, which those lack |
| **Chunks of 64 IDs, shared between catalogs** | Chosen. Comparing chunk pointers yields the difference |

Adding a tenant and a key to 400,000 takes 83 µs. With five new keys a second at that size, no assured request was late, and the p99 rose from 45.8 to 47.7 ms (one run, four shared cores).
The scheduler, the leader's worker table, control's index, the capacity check and the gateway's accounts all read `List.Changes`. It cost about 520 lines and deleted 230, and a lookup follows one more pointer.

Gateways still hold every worker, about 4 MB for 20,000: any gateway must reach any worker for a lookup, and a change now costs it one chunk.

## Plans

At first a plan was encoded as its difference from the previous one in the same entry, so entries stayed self-contained. That served 5,000 contracts. One plan of 50,000 fills an entry, and much else grew with the count:

| What | Was | Is |
|---|---|---|
| An entry of the control log or a shard's | All contracts | Edits of the reader's plans: under 100 bytes for one contract of 50,000. A leadership's first change, and one after a correction, has whole plans, so the log as written stays readable |
| `Reserve` and its check, ten times a second | Each contract of up to ten plans | A plan keeps its sums by model. Only a model with a new floor or a changed shortfall is visited |
| The ledger | A table of all plans for each account, rebuilt | A table for each plan, shared unless a contract is added or removed |
| `apply`'s checks and the scheduler's terms | All contracts; the checks once for each model | Those of the changed models. A pool of 2,000 or more follows scheduled plans every 250 ms |
| A gateway's memory bounds | A map and a sort for each plan | Sorted lists, computed only for the changed plan |
| A guard's counts | 30 KB for each active contract, and 128 s of whole plans | The windows that had a request, and the changed contracts |

| Option | Why not |
|---|---|
| Plans as chunked lists, like tenants | It would end the copying below, but over 100 readers take a slice |
| Reservations as one ratio for each model | It changes the trusted rules and the audit. A shortfall is rare, and its edits fit once an entry may have 8 MiB |

### Measurements

The whole cluster, its worker processes and the clients on 3 cores; 1,000 assured requests/s of 40 ms over 50,000 contracts; one client that changes a contract as often as it can, up to 20 times a second. One run each.

| Step | Pools | Changes/s | p50 / p99, ms | Late of 12,000 |
|---|---|---|---|---|
| Edits and cached sums | 50 | 12.9 | 119 / 319 | 239 |
| The scheduler compares plans window by window, and lists are compared as bytes | 50 | 12.9 | 75 / 211 | 0 |
| The same, with 400,000 tenants | 1 | 6.9 | 86 / 367 | 359 |
| Terms every 250 ms | 1 | 10.4 | 94 / 242 | 12 |
| The control step releases its mutex | 1 | 9.3 | 62 / 160 | 0 |
| Final, with 400,000 tenants | 50 | 18.6 | 61 / 136 | 0 |
| Final, 4 shards | 50 | 7.4 | 90 / 224 | 7 |

Without changes these were 43 to 51 / 49 to 128 ms, and 74 / 114 with 4 shards. With 20 mixed changes a second (half keys, a quarter each tenants and contracts), the final run with 400,000 tenants had 53 / 114 ms and none late.
With 4 shards the cores were 93% busy in that phase, and a stall of 1.2 s, not traced, made 534 of 8,001 late and 43 fail; at half the request rate none was late. After half the pools lost their workers, `status` showed the shortfall in 1.6 to 2.0 s.

The wrong guess: with one pool, the scheduler looked like the whole cause. After its share fell to a tenth of a core, the median was still 50 ms high, as long as a control step. That step held the mutex that heartbeats need, and their connections also carry the shards' entries.

### What stands in the way

- **A change still copies one plan**, 5 MB, on each replica and gateway, and scans it a few times. That is most of the 20 ms that a change takes the control leader with 50 pools. With one pool, its sums by shard and `apply`'s checks of bursts and concurrency bring that to 55 ms. So changes still raise the p99.
- **`status` and a scrape list every contract:** 1.3 to 4.3 s, and 37 MB in 2.3 to 3.8 s. On these 3 cores they made up to 353 of 5,000 requests late.
- `audit replay` keeps every version of the plans: up to 3.5 GB after about 270 changes.
- One change may have 600 KB, so a first `apply` of 50,000 contracts must be split.
