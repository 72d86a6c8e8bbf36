# A new shard hid a gateway that was cut off

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A gateway was cut off, a shard was added and a tenant moved there. 149 in-floor requests were refused, and no row was marked.
- **Cause.** Each shard's gaps came from its own log, which had no record of that gateway.
- **Fix.** An added shard takes over gaps of shard 0, which every gateway knows. Reports take those of the gateways that the shard has not seen. `status`, the dashboard and the metric take those that began before the shard's first gateway. A gateway also tells a new shard of the windows in which it refused unknown keys with a stale catalog.
- **Test.** `TestShardAddedDuringAGatewaysSilenceMarksItsRows`, `TestNewShardInheritsOnlyAnEarlierSilence`, `TestNewShardLacksTheCountsOfASilentGateway`, `TestUncountedRefusalsReachAShardThatAStaleCatalogLacked`.
- **Cost.** A report for one tenant also reads shard 0 if its range reaches into the first 5 minutes of an added shard, and marks those if no directory has shard 0. A guard without shard 0 does not raise the new shard's metric; the alert fires for shard 0.
