# An idle shard kept expired request ID files

- **Found by** an independent tester (a model) of storage.
- **Symptom.** With a retention of 8 s, all five files remained after 30 s.
- **Cause.** Only an eviction removes files, and a shard evicted only after a ticket had closed.
- **Fix.** A shard that has an archive evicts every 10 minutes, or eight times in a retention if that is more often.
- **Test.** `TestIdleShardAdvancesThePruneWatermark`.
- **Cost.** An idle shard writes one log entry and one empty generation at that interval.
