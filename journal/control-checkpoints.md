# Checkpoints in the control log

## The problem

Every query replayed the control log from its first entry. One segment that all replicas had lost therefore ended all later reports and exports, and all bills through `--cluster` or an archive.
Only `usage --data-dir` continued, from the replica's snapshot.

## Options

| Option | Verdict |
|---|---|
| Archive the snapshots | Rejected on paper: they are outside the hash chain, and a cluster's readers would need another route |
| One entry with the catalog | Too large: 20,000 workers and 4,000 tenants take 1.3 MB, and an entry holds 1 MiB |
| Entries of a new kind | Every decoder of the log would have to skip them |
| **Parts inside ordinary changes** | Chosen. Replicas ignore the field, and strip it before they forward a change to gateways |

The first plan was one checkpoint for every seal. Segments are also sealed every 10 minutes and the control log is never pruned, so by arithmetic that is 190 MB a day at that size.
A checkpoint now waits until the changes since the last one are as large as it. Each leadership starts with one, which also covers an upgrade.

A checkpoint has only the last restore. If its epoch differs from the one before the gap, earlier periods are marked `lost_data` or fail, because the gap may have had another.

## Cost

Non-test lines: +323 and -260. The snapshot bridge is gone; the check of terms stays for logs without checkpoints. Such a log with a gap loses the offline bills after it until its guard has run this version.

| Catalog | Bytes | The leader's step that starts a checkpoint, three runs |
|---|---|---|
| 2,000 workers, 400 tenants and keys | 127,000 | 0.3, 0.5, 0.4 ms |
| 20,000 workers, 4,000 tenants and keys | 1,320,000 | 4.1, 2.2, 3.0 ms |
