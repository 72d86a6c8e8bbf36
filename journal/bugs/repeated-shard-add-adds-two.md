# Repeating an interrupted `shard add` added a second shard

- **Found by:** a review (by a model) of the code.
- **Symptom:** `shard add` timed out while shard 1 could not be created. The same command then answered "Added shard-2". A shard cannot be removed.
- **Cause:** The admin request is idempotent by its shard ID, but the command always chose the next unused one.
- **Fix:** The status lists `pending_replicas` for a shard that is being created, and the command finishes that shard unless `--replicas` differs.
  Once a creation has finished by itself, a repetition is the same input as a request for another shard, which released scripts rely on. So the error of a timeout names the shard, and the manual says to check `status`.
- **Cost:** One optional field in the status. Two concurrent commands without `--replicas` can both report the same shard, as they already could.
- **Test:** `TestRepeatedShardAdditionFinishesThePendingShard`, on processes.
- **Review.** An independent tester (a model) still got a second shard if the first had no leader yet. The command now refuses while the last shard has no leader (`TestRepeatedShardAdditionAwaitsTheFirstLeader`).
