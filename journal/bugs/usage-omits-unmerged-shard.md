# `GET /v1/usage` omitted the bills of a skipped shard

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** A restore lost a tenant's move, and its target was skipped with `--force`. The endpoint answered 200 with 1 of 11 bills.
- **Cause.** It asked only the owners that the restored catalog lists.
- **Fix.** It answers `guard_unavailable` while a shard is unmerged, unless the tenant was created after the resumption.
- **Test.** `TestUsageIsUnavailableUntilEveryShardIsMerged`.
- **Cost.** With a shard lost for good, the endpoint stays unavailable to earlier tenants after a restore or a move of the control group.
