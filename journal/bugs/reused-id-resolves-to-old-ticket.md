# A reused request ID resolved to its old ticket after moves

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** An ID expired on a former shard and was reused. After two more moves, retries and lookups gave the first ticket. The test of moves
  slept for 1 s to avoid it.
- **Cause:** The shard pruned an expired ownership only within the current retention, which may have been raised since. Pruned entries also answered
  while they were in memory.
- **Fix:** The shard prunes through the ownership's last window, and a former owner ignores entries below its watermark. The sleep is removed.
- **Test:** `TestExpiredOwnerForgetsItsRequestIDsUnderARaisedRetention`. The test with real processes hits the race only sometimes.
- **Cost:** Raising the retention does not bring back IDs that had already expired on that shard.
