# A raised floor could not take back spare slots

- **Found by:** an independent tester (a model) of the scheduler, before a release.
- **Symptom:** A contract with a share of 10 of 64 slots ran 50 long requests without `max_tokens`. After another contract's floor was raised, 252 of its 330 requests were late. The loss of a worker had a similar effect.
- **Cause:** The change of `unknown-length-loses-spare-slots.md` ran those requests as conforming. Their workers would have preempted them, but the scheduler counted their slots as taken.
- **Fix:** That change is undone, and 1 of 330 was late, by 3 ms, against 1 before it. Counting the slots as claimable was tried first: 0 were late, but 254 after a failover,
  because the log does not say which conforming jobs are preemptible. With the change undone, that run had 0.
- **Cost:** The earlier bug is open again.
- **Test:** `TestRaisedFloorGetsItsSlotsFromJobsWithoutMaxTokens`. `TestSequencesCountTowardTheSlotShare` has its untrained case again.
