# A partitioned majority of a shard raises no critical alert

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Two of a shard's three guards were partitioned from all other nodes, and Prometheus still scraped them. 703 of 703 in-floor requests got `guard_unavailable` in 140 s, and only the warning `FloorguardCountsIncomplete` fired. It showed in 2 of 2 runs, and not in a control that killed the two guards.
- **Cause.** `FloorguardNoLeader` compares `floorguard_reachable_replicas` with 0, not with a majority. The value is 1.
- **Fix.** The alert also fires if no replica with a current catalog knows a leader. A comparison of the count with a majority was not built: the catalog's list of replicas
  includes those that do not vote yet. With the same partition and Prometheus, the alert fires.
- **Cost.** It needs a scrape of one replica outside the partition. Without one, a replica that runs there raises only `FloorguardNodeDown`.
- **Test.** `TestPartitionedShardMajorityRaisesACriticalAlert`, which also has three healthy shards with an impaired replica.
