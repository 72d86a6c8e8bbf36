# A long stop of a worker loses its saved results if the guards run

- **Found by** an independent tester (a model) of billing.
- **Symptom.** The gateway and the worker were stopped gracefully for 630 s. 5 of 5 billed results were then `result_expired`.
- **Cause.** The catalog removes a lost worker at `GetResultExpiry`, whether or not a gateway ran, so no gateway asks its successor.
- **Open.** No fix was tried, for lack of time. Stopping the guards too avoids it.
- **Test.** `TestStoppedWorkerIsListedWhileNoGatewayRuns`, expected to fail.
