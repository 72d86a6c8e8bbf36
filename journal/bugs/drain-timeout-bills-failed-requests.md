# Drain timeout bills failed requests

- **Found by:** an independent reviewer (a model) of results, on real processes.
- **Symptom:** A request without a key that completes just as its gateway reaches `--drain-timeout` gets `guard_unavailable` but is billed. A lookup by its `X-Request-Id` returns the response. 54 of 837 and 59 of 884 requests.
- **Cause:** `RefuseRequests` answered at once, although the job could have completed, or could complete before the leader's `Stop` reached it.
- **Fix:** The gateway asks for that `Stop` and keeps the request until its outcome is committed. It delivers a completion, and answers `gateway_lost` with `guard_unavailable` as before.
  It also waits for responses that it has not finished writing.
- **Measured:** 15 of 863 errors were billed before, and none of 843 after, in 20 restarts each.
- **Cost:** The gateway exits up to 5 s later. If the guards, the worker or the client take longer, a completion is still billed and undelivered, as after a crash: the timeout must bound the stop.
- **Test:** `TestDrainTimeoutFailsNoKeylessRequestWhoseCompletionIsReported`, `TestDrainTimeoutStopsARunningKeylessRequest`.
