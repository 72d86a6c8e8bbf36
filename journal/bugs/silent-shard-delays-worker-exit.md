# Silent shard delays worker exit

- **Found by:** an independent reviewer (a model) of results, on real processes.
- **Symptom:** While any shard lacks its majority, a stopping worker with `--data-dir` can wait until `--shutdown-timeout` for a completion that a healthy shard has committed. After a gateway was killed, the worker still waited 25 s after SIGTERM in 2 of 2 runs. A regression of 69484d7.
- **Cause:** `Leases.HasSilentShard` did not identify the shard, so `recordLeasesLocked` confirmed no commit.
- **Fix:** `Leases.SilentShards` lists the shards, and the worker's `commitTracker` keeps the time of the confirmed commits for each.
- **Cost:** A list replaces a flag in node protocol 6.
- **Test:** `TestSilentShardDelaysNoCommitOfAnotherShard`. `TestStoppingWorkerWaitsForACommitThroughAGuardOutage` covers the silent shard's own completions.
