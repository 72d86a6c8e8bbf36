# Drain timeout bills failed requests

- **Found by:** an independent reviewer (a model) of results, on real processes.
- **Symptom:** A request without a key that completes just as its gateway reaches `--drain-timeout` gets `guard_unavailable` but is billed. A lookup by its `X-Request-Id` returns the response. 54 of 837 and 59 of 884 requests.
- **Cause:** Probably that `RefuseRequests` also fails requests whose completion is being committed, which the test shows.
- **Fix:** open. None was attempted, for lack of time.
- **Test:** `TestDrainTimeoutFailsNoKeylessRequestWhoseCompletionIsReported`, expected to fail.
