# Duplicates of a key beyond 1,024 do not get its response (open)

- **Found by** a review (by a model) of the promises against the gateway's limits.
- **Symptom.** A repeated key should get the running request's response. Of 1,100 concurrent duplicates on one gateway, 1,024 got it and 76 got 503. A later retry got 200.
- **Cause.** Each waiting duplicate holds the ticket at the leader and reads from the worker. The limit keeps their count from [stalling a failover](duplicates-stall-a-failover.md).
- **Fix.** None was built. Without the limit, one tenant could add unbounded work for a new leader and the worker. The further duplicates would have to share one hold and one reader,
  which changes how a stream's delivery and cancellation are billed.
- **Test.** `TestEveryConcurrentDuplicateWaitsForItsResponse`, which is expected to fail.
