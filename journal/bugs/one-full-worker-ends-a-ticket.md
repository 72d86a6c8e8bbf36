# One full worker ended an in-floor ticket, although others had room

- **Found by** a reviewer (a model) of the known issues.
- **Symptom.** With two worker processes, one of them with `--max-unfetched-bytes` of 1 MB, some of 60 asynchronous in-floor requests got `result_storage_full` in 2 of 3 runs. With the fix, none did in 5 runs.
- **Cause.** The leader logged the first refusal as the outcome, although the worker had fenced the assignment.
- **Fix.** From cluster version 1, the leader queues an assured ticket again, up to three times. The job avoids the processes that refused it, for a third of its deadline ([at first at most 250 ms](busy-worker-returns-a-ticket-to-a-full-one.md)).
  The worker's health is unchanged, so no other tenant is affected.
- **Trap.** A gateway kept the refusal's body as the request's output. Had the next outcome overtaken its worker's response, that body would have been the billed answer. It now has a field of its own, and that is why the retry waits for the version.
- **Rejected.** An ordinary rejection by the worker marks it as slow or congested for all tenants, and has no bound. Avoiding a full process for good would keep the job, and its contract's queue behind it, waiting for `queue_timeout` if no other had a slot.
- **Cost.** A tenant that is full everywhere costs four assignments for each in-floor request instead of one, with their commits and bodies. A job has 8 more bytes.
- **Open.** The scheduler does not remember which workers a tenant has filled, so in a large pool four tries can miss the one with room. When all are full, [finite storage must refuse](unfetched-results-refuse-in-floor-requests.md).
- **Test.** `TestInFloorTicketFailsOnlyOnceEachWorkerIsFull`, `TestFullWorkerEndsItsTicketUntilTheUpgradeIsFinalized`, `TestRefusalOfAFullWorkerIsNoResponseOfTheNextAssignment`.
