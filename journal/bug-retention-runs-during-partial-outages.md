# Results expire during partial outages

- **Found by** an independent tester (a model) of billing.
- **Symptom.** With a retention of 20 s and a fault of 30 s, 5 of 5 billed results were `result_expired`. The faults: a shard without a majority while the control group had one; the only gateway
  cut off from the guards, or from the worker; and its restart under a drained, stopping worker.
- **Cause.** `isRetentionSuspendedLocked` sees only the control group's leases, counts a gateway that reaches either the worker or a guard, and does not wait for gateways during a shutdown.
- **Open.** No fix was tried, for lack of time.
- **Test.** `TestRetentionOfAStoppingWorkerExcludesAGatewayOutage`, expected to fail. It covers only the last fault.
