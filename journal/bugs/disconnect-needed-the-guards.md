# A disconnect was ignored while its gateway could not reach the guards

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A gateway was cut off from the guards for 10 s, and three clients left. Their requests ran to the end, and each was billed 2,000 tokens.
- **Cause.** Only the leader's `Stop` cancelled a job. The worker knew of the departure, but not whether it cancels.
- **Fix.** `Detach` carries the reason. The worker applies it once the job has had no client for 3 s. A `Stop` that shows a holder, or
  the leader's release of the departed hold, prevents that. A keyless unary job that completes after its client has left without content is cancelled, unbilled.
- **Test.** `TestDepartureStopsAJobWithoutTheLeader`, `TestKeylessJobThatCompletesAfterItsDepartureIsNotBilled`, `TestDepartureStopsNoJobThatAnotherClientNeeds`.
- **Cost.** One byte in each `Detach`. During such a partition a stream is billed for 3 s more than it would otherwise be.
- **Regression.** The first version waited only 250 ms without a key. An independent tester (a model) of billing repeated such a stream with its `X-Request-Id` on a gateway that lost
  packets for 0.4 s, and the waiting client got `cancelled` and a bill. Every job now waits 3 s, and a stream's completion is never made a cancellation. `TestKeylessStreamWaitsForALateDuplicate`.
- **Second fix.** A keyless stream that completed within those 3 s was then billed again, although its client had left before any content. Its completion is now withheld
  (`keyless-completion-after-gateway-death.md`), so a duplicate still gets it, and the departure otherwise cancels it. On real processes, 6 of 6 were billed before and none after.
  `TestKeylessStreamThatCompletesAfterItsDepartureIsNotBilled`.
- **Stricter test.** `TestDepartureStopsAJobWithoutTheLeader` allowed over 4 s. On its simulated clock, it now requires no stop at 2,999 ms and every stop at 3,000 ms.
