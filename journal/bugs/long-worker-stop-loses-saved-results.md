# A long stop of a worker loses its saved results if the guards run

- **Found by** an independent tester (a model) of billing.
- **Symptom.** The gateway and the worker were stopped gracefully for 630 s. 5 of 5 billed results were then `result_expired`.
- **Cause.** The catalog removed a lost worker at `GetResultExpiry`, although its retention does not run while it is away, so no gateway asked its successor.
- **Fix.** At that time the worker only leaves `status` and loses its drain. The catalog keeps it until `request_id_retention` has ended, after which no client can ask. No stored format changes.
- **Test.** `TestStoppedWorkerIsListedWhileNoGatewayRuns`, `TestStoppedWorkerIsRemovedWithItsRequestIDs`, `TestRetiredWorkerCountIsBounded`.
- **Cost.** Up to 4,096 more entries in the catalog; beyond that, the longest absent is removed. The guards cannot tell a crash from a partition, so the results of a worker that never returns
  answer `result_unavailable` until their IDs expire.
