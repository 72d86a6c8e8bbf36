# Removing a shard

## Problem

A cluster could only grow. A shard's log is its audit history, its ledger has lifetime bills, and its archive has request IDs for `request_id_retention`. A move copies none of these,
and an expired owner still refuses its old timestamped IDs.

## Options

| Option | Result |
|---|---|
| Copy bills and request IDs to the successors | Rejected unbuilt. It needs new ledger rules, a day's IDs are billions at the peak, and the audit log would still need a place |
| Wait out the retention, archive the log, put the totals in the catalog, and stop the group | Rejected unbuilt. The guards stay for a day. Afterwards every bill needs `--archive`, which no backup contains, and no guard repairs |
| **Keep the group as a former shard, on the other shards' guards** | Chosen. The guards are free at once, and usage, audit, archive, prune, backup, restore and the ledger needed no change |

The catalog has one flag, and no state between serving and removed: the tenants move first, and the flag is refused while one remains. An interrupted removal is thus only some moves.
The client derives each step from the status, and uses the existing operations for moves and members, with their fencing and their checks of zones and capacity.

## Results

Nine guards and three shards on three cores, 900 requests/s of 35 tenants, with token floors: two shards were removed by commands that were killed 24 times, and a shard's and the control leader were killed too.
The checker was told of no fault, and passed P1 to P7, with 0 of 600 tenant-seconds missed. A second run passed too, with 600 workers in cells and 39 kills of the command.

## Cost

- 395 lines added to the product and 22 deleted; 319 lines of tests.
- The group never ends. Four removed shards raised an idle guard from 4.5, 5.0 and 4.6% of a core to 7.3, 6.8 and 6.7%, at under 0.5% steal: about 0.55% for each replica. Each gateway still sends it idle counts.
- Its ID counts toward the 256 shards for good.
- Bills and audit queries of its former tenants need its majority, as after any move.
- Its unpruned history is copied once for each replica, so prune before a removal.

## Stopping the group of a shard without history

Built and not kept: `experiments/stopped-empty-shard.patch` takes the replicas from a removed shard that owns and has owned no tenant, as far as the catalog shows, so that its guards close it.
In one run on processes, requests were still served, but all five of `status --check`, `usage`, `report`, `audit verify` and `audit export` failed for the shard's missing leader. Without the patch all five pass.

Each reader takes a shard without a majority for missing bills, which is what keeps it from printing a partial one. A fix needs a further state that all of them skip, as do backups, restores and the gateways' counts,
and a proof from the shard's own log that it has no record: the catalog forgets expired owners, and a restore can lose a move. It would stop only shards that never had a tenant.
