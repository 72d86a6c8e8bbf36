# An added shard's counts turned complete when shard 0 had no leader

- **Found by** an independent tester (a model) of the reported figures.
- **Symptom.** A gateway was cut off, a shard was added, and shard 0 lost its majority. Half of a tenant's requests got 503, and `status` showed a complete minute without a miss.
- **Cause.** `status` and the dashboard took a missing answer of shard 0 for one without gaps.
- **Fix.** They assume the longest gap that the shard could have inherited.
- **Test.** `TestNewShardIsIncompleteWithoutTheCountsOfShard0`.
- **Cost.** While shard 0 does not answer, another shard's counts are marked if its earliest known gateway, or its leader's restored snapshot, is less than about 10 minutes old. The metrics do not change.
