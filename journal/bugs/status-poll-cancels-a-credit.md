# A status poll cancelled the credit of a lost result

- **Found by:** an independent tester (a model) of the core, from recorded histories.
- **Symptom:** After `result_unavailable`, a `HEAD`, a repeated asynchronous `POST` or an abandoned `GET` left 11 of 15 results billed for good.
- **Cause:** Any request for the ticket cleared its unavailable state, and only a failed read set it again.
- **Fix:** Nothing clears that state now; the barrier alone protects a read in progress. From cluster version 1, a request also says that it reads no result, so that fast polls cannot renew the barrier without end.
- **Cost:** One byte in each query.
- **Test:** `TestAbandonedReadDoesNotCancelACredit`, `TestRequestThatReadsNoResultChangesNoSettlement`, and `TestEveryCompletionEndsInOneJustifiedSettlement` (17 of 17 seeds failed before).
  `TestReadThatFollowsAFailedOneIsNotOvertakenByItsCredit` had a reader that was silent for a minute, which was the bug. Its reader now echoes the barriers.
