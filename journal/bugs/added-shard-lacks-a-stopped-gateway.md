# An added shard's counts are incomplete because of a gateway that stopped earlier

- **Found by** an independent tester (a model) of results and reports.
- **Symptom.** After a gateway's orderly stop and `shard add`, `status` showed `?`, and `floorguard_counts_incomplete` was 1 for about 55 s.
- **Cause.** [The comparison of the shards' gateways](unknown-gateway-refusals-unmarked.md) included the time before a shard's creation.
- **Fix.** It omits the windows before both the shard's first record and its first counts, if one of its gateways counted for the other shard earlier. The first record alone is no proof, because a shard can exist without a leader.
- **Cost.** If no gateway ran through the addition, the counts are still marked for up to a minute.
- **Test.** `TestShardLacksNoGatewayThatStoppedBeforeItsCreation`.
