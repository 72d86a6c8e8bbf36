# A shard whose guards were all down raised no critical alert

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** 704 of 704 in-floor requests got `guard_unavailable` in 140 s, and only the warning `FloorguardNodeDown` fired.
- **Cause.** Only a shard's own guards exported series for it, so `FloorguardNoLeader` had nothing to compare.
- **Fix.** Every guard with a current catalog exports `floorguard_reachable_replicas` for every shard, from its peers' pongs. The alert also fires if that is 0 everywhere, [even if a replica is scraped](partitioned-shard-raises-no-alert.md).
  A rule on absent series alone was rejected without a run: they are also absent until the first scrape of a new shard's guards.
- **Test.** `TestReachableReplicasCoverTheShardsOfOtherGuards`, `TestAlertRules`.
- **Cost.** One series for each guard and shard.
