# A directory does not prove that its replica is current

- **Found by:** independent testers (models) of recovery and of storage.
- **Symptom:** After a shard's replica moved, or after a restore, `backup` copied the frozen replica. Its restore lost 100 of 121 bills, and their
  retries ran again. `audit prune` on that guard failed for all shards. A backup without `shard-N-ids` restored a shard that never led.
- **Cause:** The commands took the groups from the directory listing, and `restore` wrote every shard for every guard. A missing
  request ID directory counted as an empty one.
- **Fix:** `backup`, `restore`, `audit archive` and `audit prune` read the source's catalog, and skip the shards that it does not host.
  `restore` needs every shard and writes only the guard's. A copy fails if the request IDs are older than the snapshot. Both print each log's end.
  `audit archive` names the shards that it skips, and fails if it skips all.
- **Cost:** A restore of one guard also needs backups of all shards. A copy decodes each shard's snapshot in memory.
- **Test:** `TestAbandonedReplicaIsNeitherBackedUpNorArchived`, `TestInconsistentDirectoryIsNotBackedUp`.
