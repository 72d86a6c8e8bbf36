# In-floor requests lost their priority

- **Found by:** independent testers (models) of preemption and of floors.
- **Symptom:** On four shards and 2 cores, 15 to 101 of 6,000 assured requests of 20 ms were preempted. A move, or a lower `queue_timeout`, failed or delayed queued conforming tickets.
- **Cause:** Delayed outcomes and reordered arrivals counted against the slot share, and a `borrowed` request could be preempted just before its end. A sealed shard dropped the contract's share and deadline.
  Expiry times were computed once, from the old `queue_timeout`.
- **Fix:** Conforming requests of at most nominal size stay conforming while their contract keeps completing and has not used up its burst's slot time. A short `borrowed` request of one sequence has a minimum run time.
  A sealed shard keeps the terms for its open tickets. A change of `queue_timeout` recomputes the expiry times.
- **Cost:** A conforming request can wait up to a quarter of the shortest deadline for a `borrowed` one's slot. With that minimum for whole-worker requests too, contracts missed 99.9% in 13 of 40 simulated runs, so they have none.
- **Test:** `TestDelayedOutcomesDemoteNoSmallJob`, `TestQueuedJobKeepsItsDeadline`, `TestShortBorrowedJobHasAMinRunTime`, `TestBorrowedJobIsPreemptedOnlyAfterItsMinRunTime`.
- **Without `max_tokens`,** a late outcome looks like a long request: see `unknown-length-loses-spare-slots.md`.
