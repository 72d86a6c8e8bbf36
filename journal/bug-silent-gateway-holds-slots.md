# A killed or paused gateway's slots stay used for 1 s (open)

- **Found by** an independent tester (a model) of the worker's fixes.
- **Symptom.** With 600 ms requests, a deadline of 1 s and 95% of the traffic on that gateway, 2 to 9 of 775 conforming requests on the other were late. 0.3.0 does the same after a pause.
- **Cause.** The gateway reports its jobs' outcomes. The leader asks the workers only once the gateway's session has expired.
- **Fix.** None was attempted.
- **Test.** `TestSilentGatewayHoldsNoSlotForAThirdOfADeadline`, which is expected to fail.
