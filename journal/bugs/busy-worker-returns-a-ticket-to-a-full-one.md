# A ticket returned to a full worker while the other was briefly busy

- **Found by** an independent tester (a model) of [the first fix](one-full-worker-ends-a-ticket.md).
- **Symptom.** 4 of 25 in-floor requests of 1 s with a deadline of 6 s got `result_storage_full`. With the fix, none did.
- **Cause.** The job avoided the full process for only 250 ms, and then treated it like any other.
- **Fix.** It waits until a third of its deadline, counted from its arrival so that the waits in a contract's queue do not add up. After that, it takes a full process only if no other can take it.
- **Cost.** The contract's later requests can wait for a third of the deadline too.
- **Open.** The ticket still fails if the others stay busy.
- **An attempt** (`experiments/full-worker-job-waits-until-its-deadline.patch`): the job waits for its whole deadline, behind its contract's other jobs. The expected failure passes, and `TestWaitOfAJobOfAFullWorkerCountsFromItsArrival`, which asserts the old wait, fails.
  But while the other worker has no slot, the job returns to the first after 6 s of its 6 s instead of 2 s (virtual time). If the tenant has fetched its results meanwhile, a request that is now on time becomes late. So it was not kept.
  The guard would have to learn when a process has room again, which no message tells it.
- **Test.** `TestJobOfAFullWorkerWaitsForAnother`, `TestWaitOfAJobOfAFullWorkerCountsFromItsArrival`. `TestJobOfAFullWorkerWaitsForAnotherUntilItsDeadline` is expected to fail.
