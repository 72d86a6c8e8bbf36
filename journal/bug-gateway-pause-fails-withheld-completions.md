# Gateway pause fails withheld completions

- **Found by:** an independent reviewer (a model) of results, on real processes.
- **Symptom:** A request without a key that ends while its gateway is paused for about 2.5 s or more fails with `gateway_lost`, unbilled, even if its stream delivers every token. 12 of 12 requests at 3 s, 11 of 12 at 2.6 s, none at 2.1 s. A regression of 05e0ceb.
- **Cause:** A paused gateway looks like a dead one, so a `StopOrphan` leads to `cancelWithheldJob`.
- **Also found by:** an independent tester (a model) of the core: 8 of 8 requests after a pause of 3 s, none after 1 s, and none on 0.3.0.
- **Fix:** open. None was built. A keyless request must fail, unbilled, within 3 s of its gateway's death, and a paused gateway sends the same frames as one whose machine has failed: none. Three changes were considered.
  - Publishing the completion bills the clients of a failed machine for results that they cannot fetch, which 05e0ceb fixed.
  - Withholding it for longer while the connection is open bills nobody wrongly and uses no slot, but breaks the 3 s for a failed machine. It also saves no job that still runs after 2.5 s.
  - The kernel of a paused process still acknowledges the `Ping`, so the socket's state could tell the two apart. That fails for a paused virtual machine and behind a TCP proxy, and the worker's core has no access to that state.
- **Test:** `TestWithheldCompletionSurvivesAPauseOfItsGateway`, expected to fail.
