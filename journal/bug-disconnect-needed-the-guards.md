# A disconnect was ignored while its gateway could not reach the guards

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A gateway was cut off from the guards for 10 s, and three clients left. Their requests ran to the end, and each was billed 2,000 tokens.
- **Cause.** Only the leader's `Stop` cancelled a job. The worker knew of the departure, but not whether it cancels.
- **Fix.** `Detach` carries the reason. The worker applies it once the job has had no client for 250 ms, or for 3 s if it has a key. A `Stop` that shows a holder, or
  the leader's release of the departed hold, prevents that. A keyless job that completes after its client has left without content is cancelled, unbilled.
- **Test.** `TestDepartureStopsAJobWithoutTheLeader`, `TestKeylessJobThatCompletesAfterItsDepartureIsNotBilled`, `TestDepartureStopsNoJobThatAnotherClientNeeds`.
- **Cost.** One byte in each `Detach`. During such a partition a keyed stream is billed for 3 s more than it would otherwise be.
