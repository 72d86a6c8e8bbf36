# A ticket returned to a full worker while the other was briefly busy

- **Found by** an independent tester (a model) of [the first fix](one-full-worker-ends-a-ticket.md).
- **Symptom.** 4 of 25 in-floor requests of 1 s with a deadline of 6 s got `result_storage_full`. With the fix, none did.
- **Cause.** The job avoided the full process for only 250 ms, and then treated it like any other.
- **Fix.** It waits until a third of its deadline, counted from its arrival so that the waits in a contract's queue do not add up. After that, it takes a full process only if no other can take it.
- **Cost.** The contract's later requests can wait for a third of the deadline too.
- **Open.** A longer wait would make those late, so the ticket still fails if the others stay busy. A queue of its own for such jobs would allow it, and was not built.
- **Test.** `TestJobOfAFullWorkerWaitsForAnother`, `TestWaitOfAJobOfAFullWorkerCountsFromItsArrival`. `TestJobOfAFullWorkerWaitsForAnotherUntilItsDeadline` is expected to fail.
