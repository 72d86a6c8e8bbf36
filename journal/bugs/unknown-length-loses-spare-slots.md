# Conforming requests of unknown length ran as borrowed beside spare slots (open)

- **Found by:** independent testers (models) of preemption and of the slot shares.
- **Symptom:** After a leader handover, 29 of 296 requests in bursts with `max_tokens=2000` were late, and 54 were logged as beyond the share. Requests without `max_tokens` lost their priority when outcomes were delayed (simulated).
- **Cause:** A new leader takes any `max_tokens` above 512 for a long request, and without `max_tokens` a late outcome looks like one. Such jobs were denied slots beyond the share even if no other contract could need them.
- **Tried, and undone** for `spare-slots-are-not-reclaimed.md`: They ran as conforming in the slots beyond the reserve and all other contracts' bursts, and were not logged as beyond the share for their `max_tokens` alone. Then none of 296 was late or logged so.
- **A first attempt** protected them for a deadline. In simulation, long ones then left no worker with room for another contract's `n=8`: 49 of 266 were late, against 1. So other conforming jobs could preempt them, as a last choice.
  Over 54 such simulated setups, 2,755 requests of the other contract were late, against 2,812 before; nearly all are those of `TestSequencesStartBesideUnexpectedlyLongConformingJobs`.
- **Kept:** A request of one sequence is not logged as beyond the share for its `max_tokens` alone.
- **Test:** `TestNewLeaderLogsNoBurstAsOutsideTheShareForItsMaxTokens`, `TestLongJobsInUncontendedSlotsDelayNoOtherContract`;
  expected to fail: `TestBurstWithGenerousMaxTokensKeepsItsAllowanceUnderANewLeader`, `TestDelayedOutcomesDemoteNoJobWithoutMaxTokens`.
