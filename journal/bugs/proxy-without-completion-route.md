# No capacity behind a proxy without a route for /completion (the unchecked speculation is open)

- **Found by** an independent reviewer (a model) of the fixes for model servers.
- **Symptom.** Behind an HAProxy that does not route `/completion`, a worker was not ready after 20 s.
- **Cause.** HAProxy answers 503, which the check of the speculation took for an outage.
- **Fix.** After a 5xx the worker sends its usual probe and, if that succeeds, asks `/completion` again. A second refusal counts like a 403 or 404: the worker logs a warning and serves.
- **Test.** `TestLlamaServerIsServedWithoutACompletionRoute`, `TestTransientFailureDoesNotSkipTheSpeculationCheck`. Expected to fail: `TestSharedSpeculationIsRefusedWithoutACompletionRoute`.
- **Cost.** **Open:** behind such a proxy, or after two transient failures around a successful probe, a server with `--spec-default` is accepted. No other source of the setting was tried for this fix.
