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

A plan is encoded as its difference from the previous one in the same entry, so entries stay self-contained. At 5,000 contracts and one change a second, none of five was refused and no request was late.
The p99 was 97 ms against 62 without changes (one run).

**Not done: 50,000 contracts.** The limit is still 5,000. One plan of that size fills an entry of 1 MiB, in the control log and in a shard's. A shortfall changes every reservation of up to ten plans, and
`Reserve`, its check, the ledger and each gateway visit all of them. It needs entries that refer to the previous plans, and reservations stated as one ratio for each model. Both change the rules and the audit.
