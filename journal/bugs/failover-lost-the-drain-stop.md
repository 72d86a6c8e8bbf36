# A failover at the drain timeout lost the stop of keyless requests

- **Found by:** an independent reviewer (a model) of keyless requests, on real processes. A regression of 086c32c.
- **Symptom:** The jobs kept their slots, and their clients got `guard_unavailable` only after the worker's own timeout of 3 s. No bill was wrong.
- **Cause:** `isRunning` recognized a request with a stop by `abandoned`. One that the drain timeout interrupts still has its client, so a new epoch restated its `Watch` without its `Release`.
- **Fix:** `isRunning` tests the stop itself.
- **Measured:** 3.02 s in 4 of 4 rounds before (the reviewer's run), and 0.02 to 0.06 s after.
- **Cost:** None.
- **Test:** `TestNewLeaderGetsTheStopOfADrainTimeout`. The reviewer also found that no test needed the gateway's last 5 s, or covered an inline response or the report:
  `TestBilledKeylessResponseIsDeliveredAfterTheDrainTimeout` and `TestDrainTimeoutDeliversAnInlineResponse` do.
