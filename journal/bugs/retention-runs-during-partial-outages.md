# Results expire during partial outages

- **Found by** an independent tester (a model) of billing.
- **Symptom.** With a retention of 20 s and a fault of 30 s, 5 of 5 billed results were `result_expired`. The faults: a shard without a majority while the control group had one; the only gateway
  cut off from the guards, or from the worker; and its restart under a drained, stopping worker.
- **Cause.** The worker inferred from hints that clients could fetch: the control group's leases, and any gateway that reached either it or a guard. During a shutdown it did not wait for gateways.
- **Fix.** The hints are gone. A worker with results asks one gateway every 250 ms for an `Availability`: the shards whose leaders answer that gateway, if it accepts clients, its catalog is fresh,
  and no restore has suspended the keys. A shard's results age only for 1 s after such an answer. Gateways do not dial idle or drained workers, so a worker without an answer sends a `DialRequest` through its guard.
- **Test.** `TestRetentionOfAStoppingWorkerExcludesAGatewayOutage`, `TestRetentionRunsOnlyForTheShardsThatAGatewayConfirms`, `TestAvailabilityListsOnlyShardsFromWhichAClientCanFetch`,
  `TestResultExpiresOnAWorkerThatNoGatewayUses`, `TestWaitForClientsEndsAfterTheOutageTimeout`. On real processes, all four faults now deliver 5 of 5.
- **Cost.** Eight small messages each second for a worker process with results, and one more dial each second during an outage. Up to 2 s of an outage still count.
  A stop can take 30 minutes instead of 20, and the timeouts in `deploy/` rose to match.
- **Limit.** A full stop must end, so a stopping worker waits through 10 minutes of outages in all (`scale-down-without-gateways.md`).
