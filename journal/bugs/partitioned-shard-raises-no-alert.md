# A partitioned shard raised no critical alert

- **Found by** an independent tester (a model) of the alerts.
- **Symptom.** A shard's three guards were partitioned from all other nodes, and Prometheus still scraped them. 705 of 705 in-floor requests got `guard_unavailable` in 140 s, and only a warning fired.
- **Cause.** The shard kept its leader, and `FloorguardNoLeader` ignored `floorguard_reachable_replicas` for a shard with a scraped replica.
- **Fix.** That exception is removed. A replica with a current catalog counts itself, so a shard that only some guards cannot reach still raises no alert. The summary now says "no reachable leader".
- **Test.** `TestAlertRules`. Its healthy shard-3 lacked the series in which its leader counts itself, and so had the series of a partitioned shard. It now has that series, and a new case has the partition.
- **Cost.** None measured. The last samples of a shard's guards can keep the alert for one scrape interval after an outage of the control group.
