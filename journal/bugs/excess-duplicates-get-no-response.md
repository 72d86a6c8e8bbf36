# Duplicates of a key beyond 1,024 did not get its response

- **Found by** a review (by a model) of the promises against the gateway's limits.
- **Symptom.** Of 1,500 concurrent requests with one key on one gateway, 1,025 got the response and 475 got `guard_unavailable`, for unary requests and for streams.
- **Cause.** Each waiting duplicate holds the ticket at the leader and reads from the worker. The limit keeps their count from [stalling a failover](duplicates-stall-a-failover.md).
- **Fix.** A further duplicate releases its hold and waits in the gateway. It restates the hold when an earlier one ends, or when no holder has a client any more, and then gets the outcome and the output as a retry does. All 1,500 now get the same bytes, from one billed run.
- **Not built.** One hold and one reader for all further duplicates would change how a stream's delivery and cancellation are billed.
- **Cost.** Such a stream begins only when its turn comes, usually after the job's end, from the worker's cache.
- **Test.** `TestEveryConcurrentDuplicateWaitsForItsResponse` and four others in its file. With the limit set to 1, 600 simulated seeds suspended 133 duplicates and had no violation.
