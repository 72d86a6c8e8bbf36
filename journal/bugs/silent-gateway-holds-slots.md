# A killed or paused gateway's slots stay used for 1 s

- **Found by** an independent tester (a model) of the worker's fixes.
- **Symptom.** With 600 ms requests, a deadline of 1 s and 95% of the traffic on that gateway, 2 to 9 of 775 conforming requests on the other were late. 0.3.0 does the same after a pause.
- **Cause.** The gateway reports its jobs' outcomes. The leader asks the workers only once the gateway's session has expired.
- **Fix.** Once all holders of a ticket have been silent for 200 ms, the leader sends `StopProbe`. The worker answers with the job's state, and again when it ends, and changes nothing.
  The leader only frees the slots. The outcome still comes from the gateway, which knows the time of the first token, or after its session has expired.
  `StopNone` would have fenced unstarted jobs and published withheld completions, and `StopOrphan` would have failed keyless jobs earlier.
- **Measured**, one run each. After a pause and a kill, 4 and 3 of 775 were late before, and none after. The slowest took 1.03 s before, and 0.67 s after.
- **Cost.** One more `StopReason`, and up to three more `Stop`s for each assigned ticket of a silent gateway. An assignment that it never dispatched still counts as a used slot for 1 s.
- **Test.** `TestSilentGatewayHoldsNoSlotForAThirdOfADeadline`, `TestProbeChangesNoJob`.
