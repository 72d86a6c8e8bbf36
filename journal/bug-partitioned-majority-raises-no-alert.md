# A partitioned majority of a shard raises no critical alert

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Two of a shard's three guards were partitioned from all other nodes, and Prometheus still scraped them. 703 of 703 in-floor requests got `guard_unavailable` in 140 s, and only the warning `FloorguardCountsIncomplete` fired. It showed in 2 of 2 runs, and not in a control that killed the two guards.
- **Cause.** `FloorguardNoLeader` compares `floorguard_reachable_replicas` with 0, not with a majority. The value is 1.
- **Fix.** Open. No fix was attempted.
- **Test.** `TestPartitionedShardMajorityRaisesACriticalAlert`, an expected failure. It runs `promtool` on handwritten series, which a fix that uses another metric must extend.
