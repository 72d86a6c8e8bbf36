# Gateway pause fails withheld completions

- **Found by:** an independent reviewer (a model) of results, on real processes.
- **Symptom:** A request without a key that ends while its gateway is paused for about 2.5 s or more fails with `gateway_lost`, unbilled, even if its stream delivers every token. 12 of 12 requests at 3 s, 11 of 12 at 2.6 s, none at 2.1 s. A regression of 05e0ceb.
- **Cause:** A paused gateway looks like a dead one, so a `StopOrphan` leads to `cancelWithheldJob`.
- **Fix:** open. None was attempted, for lack of time.
- **Test:** `TestWithheldCompletionSurvivesAPauseOfItsGateway`, expected to fail.
