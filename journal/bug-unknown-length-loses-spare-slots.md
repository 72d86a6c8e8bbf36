# Conforming requests of unknown length ran as borrowed beside spare slots

- **Found by:** independent testers (models) of preemption and of the slot shares.
- **Symptom:** After a leader handover, 29 of 296 requests in bursts with `max_tokens=2000` were late, and 54 were logged as beyond the share. Requests without `max_tokens` lost their priority when outcomes were delayed (simulated).
- **Cause:** A new leader takes any `max_tokens` above 512 for a long request, and without `max_tokens` a late outcome looks like one. Such jobs were denied slots beyond the share even if no other contract could need them.
- **Fix:** They run as conforming in the slots beyond the reserve and all other contracts' bursts, and are not logged as beyond the share for their `max_tokens` alone. Then none of 296 was late or logged so.
- **A first attempt** protected them for a deadline. In simulation, long ones then left no worker with room for another contract's `n=8`: 49 of 266 were late, against 1. So other conforming jobs may preempt them, as a last choice.
  Over 54 such simulated setups, 2,755 requests of the other contract were late, against 2,812 before; nearly all are those of `TestSequencesStartBesideUnexpectedlyLongConformingJobs`.
- **Cost:** These jobs preempt borrowed ones. They can still be preempted, above all by a request of several sequences.
- **Still open:** Without spare slots, the jobs run as borrowed. Giving them the slots there is the bug of `TestSimultaneousStartOfLongRequestsDelaysNoContract`.
- **Changed tests:** `TestLowerFloorDemotesTheNewestLongRunningJobs` and `TestSequencesCountTowardTheSlotShare` relied on the bug for their long jobs. The first now counts the jobs that are not provisional, and the second trains the scheduler first. Their assertions are the same.
- **Test:** `TestBurstWithGenerousMaxTokensKeepsItsAllowanceUnderANewLeader`, `TestNewLeaderLogsNoBurstAsOutsideTheShareForItsMaxTokens`, `TestDelayedOutcomesDemoteNoJobWithoutMaxTokens`,
  `TestJobInAnUncontendedSlotYieldsToSeveralSequences`, `TestLongJobsInUncontendedSlotsDelayNoOtherContract`; expected to fail: `TestBurstOfUnknownLengthKeepsItsAllowanceBesideOtherContractsBursts`.
