# `floorguard_floor_unknown_total` was always 0

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After an outage of requests with an `Idempotency-Key`, `report` had `floor_unknown` 124, and no floor alert could fire.
- **Cause.** `collectContracts` left that field out of its sum over shards.
- **Fix.** It is summed.
- **Test.** `TestContractMetricsSumEveryCountOverShards`.
- **Cost.** None.
