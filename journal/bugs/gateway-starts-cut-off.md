# A gateway that started while cut off raised no alert

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** 121 requests got `guard_unavailable`. The catalog's age was 0, and the report had complete rows without requests.
- **Cause.** The age was the difference of two zero times. Without a catalog, a refusal has no tenant, and was not counted.
- **Fix.** The age counts from the start. The gateway later reports the span of such refusals to every shard, and those windows are incomplete. So are windows whose counts it had to drop.
- **Cost.** The mark covers all contracts.
- **Test.** `TestGatewayThatStartsCutOffExportsItsCatalogAge`, `TestUncountedRefusalsReachEveryShardOnce`, `TestDroppedCountsAreReportedAsUncounted`, `TestReportMarksUncountedWindows`.
